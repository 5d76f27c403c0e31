package importsst

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parvane/kvbridge/internal/adapter/externalstorage"
)

const (
	// TiKV v8.5.8 has these fields of SetDownloadSpeedLimitRequest, and the pinned kvproto lacks them.
	taskIDField, ttlSecondsField protowire.Number = 2, 3

	maxSpeedLimitCount = 1024
	maxTaskIDBytes     = 1024
)

// speedLimitTable applies the least of the tasks' limits to the reads of backup files.
type speedLimitTable struct {
	limiter externalstorage.RateLimiter

	mutex  sync.Mutex
	limits map[string]speedLimit
}

type speedLimit struct {
	bytesPerSecond uint64
	startTime      time.Time
	// ttlSeconds is 0 if the limit does not expire.
	ttlSeconds uint64
}

func newSpeedLimitTable() *speedLimitTable {
	return &speedLimitTable{limiter: externalstorage.NewRateLimiter(0), limits: map[string]speedLimit{}}
}

// SetDownloadSpeedLimit sets or, with 0, removes one task's limit on this adapter's reads of backup files.
func (s *Service) SetDownloadSpeedLimit(_ context.Context, request *import_sstpb.SetDownloadSpeedLimitRequest) (*import_sstpb.SetDownloadSpeedLimitResponse, error) {
	taskID, ttlSeconds, err := decodeTaskFields(request.XXX_unrecognized)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "task_id or ttl_seconds: %v", err)
	} else if err := s.speedLimits.setLimit(taskID, speedLimit{request.SpeedLimit, time.Now(), ttlSeconds}); err != nil {
		return nil, err
	}
	return &import_sstpb.SetDownloadSpeedLimitResponse{}, nil
}

func decodeTaskFields(data []byte) (taskID string, ttlSeconds uint64, _ error) {
	for len(data) > 0 {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			return "", 0, protowire.ParseError(length)
		}
		_, _, tagLength := protowire.ConsumeTag(data)
		if number == taskIDField && wireType == protowire.BytesType {
			taskID, _ = protowire.ConsumeString(data[tagLength:])
		} else if number == ttlSecondsField && wireType == protowire.VarintType {
			ttlSeconds, _ = protowire.ConsumeVarint(data[tagLength:])
		}
		data = data[length:]
	}
	return taskID, ttlSeconds, nil
}

func (t *speedLimitTable) setLimit(taskID string, limit speedLimit) error {
	t.applyLimits() // It removes the expired ones.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch _, isKnown := t.limits[taskID]; {
	case limit.bytesPerSecond == 0:
		delete(t.limits, taskID)
	case taskID != "" && limit.ttlSeconds == 0:
		return newTiKVError("ttl_seconds must be greater than 0 when task_id is not empty")
	case len(taskID) > maxTaskIDBytes:
		return status.Errorf(codes.InvalidArgument, "task_id has %d bytes; the limit is %d", len(taskID), maxTaskIDBytes)
	case !isKnown && len(t.limits) == maxSpeedLimitCount:
		return status.Errorf(codes.ResourceExhausted, "%d tasks have a speed limit already", maxSpeedLimitCount)
	default:
		t.limits[taskID] = limit
	}
	return nil
}

// applyLimits gives the limiter the least unexpired limit, and returns that or 0.
func (t *speedLimitTable) applyLimits() (bytesPerSecond uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for taskID, limit := range t.limits {
		if limit.ttlSeconds != 0 && time.Since(limit.startTime).Seconds() >= float64(limit.ttlSeconds) {
			delete(t.limits, taskID)
		} else if bytesPerSecond == 0 || limit.bytesPerSecond < bytesPerSecond {
			bytesPerSecond = limit.bytesPerSecond
		}
	}
	t.limiter.SetLimit(bytesPerSecond)
	return bytesPerSecond
}

// waitForBytes waits for one second's bytes at a time, so that it follows a limit that changes or expires.
func (t *speedLimitTable) waitForBytes(ctx context.Context, byteCount int) (err error) {
	for byteCount > 0 && err == nil {
		stepBytes := min(byteCount, int(min(t.applyLimits(), math.MaxInt32)))
		if stepBytes == 0 {
			break
		}
		byteCount, err = byteCount-stepBytes, t.limiter.Wait(ctx, stepBytes)
	}
	return err
}
