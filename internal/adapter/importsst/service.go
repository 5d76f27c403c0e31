// Package importsst serves TiKV's ImportSST service, which loads sorted rows without transactions.
//
// Write and RawWrite stage rows in the store, and Download accepts a backup's file. Ingest and MultiIngest
// make their rows visible, and DuplicateDetect finds the keys that got several. See docs/reference/import.md.
package importsst

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/command"
	"github.com/parvane/kvbridge/internal/adapter/externalstorage"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/rangechange"
	"github.com/parvane/kvbridge/internal/base/fairshare"
	"github.com/parvane/kvbridge/internal/base/memory"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// DefaultMaxFileBytes is the default of Config.MaxFileBytes: 8 times the size of a region.
	DefaultMaxFileBytes = 2 << 30
	// maxSuspension is TiKV's limit for SuspendImportRPC.
	maxSuspension = 6 * time.Hour
)

var (
	errAPIVersion = status.Error(codes.Unimplemented, "kvbridge imports only API V1 without TTL: keyspaces and API V2 are not served")
	errUpload     = status.Error(codes.Unimplemented, "kvbridge does not serve Upload: send the rows with Write or RawWrite, or the file with Download")
	errLogBackup  = status.Error(codes.Unimplemented, "kvbridge does not serve log backup or point-in-time restore")
)

// Config holds the dependencies of a Service.
type Config struct {
	DB        kv.DB
	ClusterID uint64
	Regions   *ownership.Manager
	Commands  *command.Service
	Changes   *rangechange.Recorder
	// GetTimestamp returns a fresh timestamp from placement.
	GetTimestamp func(ctx context.Context) (uint64, error)
	// MaxFileBytes limits the keys and values of one Write or RawWrite; 0 selects DefaultMaxFileBytes.
	MaxFileBytes uint64
	// Storage is what Download may read. A value in such a file can have at least MaxEntryBytes.
	Storage       externalstorage.AllowList
	MaxEntryBytes int
}

// Service implements import_sstpb.ImportSSTServer.
type Service struct {
	// TiKV does not implement GetMode either.
	import_sstpb.UnimplementedImportSSTServer
	config Config

	streams streamTable
	// stagingBytes bounds the parts on their way to the store, and ingests the ingests whose gates are closed.
	stagingBytes *memory.Account
	ingests      *semaphore.Weighted
	downloads    downloadTable
	speedLimits  *speedLimitTable
	// readingBytes bounds the open backup files.
	readingBytes *memory.Account
	// suspensionEnd is nil or the time until which ingests are refused.
	suspensionEnd atomic.Pointer[time.Time]
}

// NewService returns a Service that is registered on server.
func NewService(server *grpc.Server, config Config) *Service {
	if config.MaxFileBytes == 0 {
		config.MaxFileBytes = DefaultMaxFileBytes
	}
	s := &Service{config: config, stagingBytes: &memory.Account{Capacity: maxStagingBytes}, ingests: semaphore.NewWeighted(maxConcurrentIngests)}
	s.speedLimits, s.readingBytes = newSpeedLimitTable(), &memory.Account{Capacity: maxReadingBytes}
	s.streams.budget.Capacity, s.streams.shares = maxStreamCount, map[*transport.Connection]*fairshare.Share{}
	import_sstpb.RegisterImportSSTServer(server, s)
	return s
}

// newTiKVError returns the status of a failed call, whose text clients match.
func newTiKVError(format string, arguments ...any) error {
	return status.Errorf(codes.Unknown, format, arguments...)
}

func (s *Service) checkFormat(ctx context.Context) error {
	return s.requireFormat(ctx, mvcc.FormatVersion3)
}

func (s *Service) requireFormat(ctx context.Context, format uint64) error {
	if s.config.Regions.Topology().ClusterFormat() >= format {
		return nil
	}
	view, err := s.config.Regions.ReadCurrentTopology(ctx)
	if err == nil && view.ClusterFormat() < format {
		return status.Errorf(codes.FailedPrecondition, "import needs storage format %d: upgrade all nodes, then run `kvbridge upgrade-format`", format)
	}
	return err
}

// checkClusterID makes the server's check of unary requests for a stream.
func (s *Service) checkClusterID(request *kvrpcpb.Context) error {
	if id := request.GetClusterId(); id != 0 && id != s.config.ClusterID {
		return status.Errorf(codes.InvalidArgument, "cluster id mismatch: the request has %d, and the cluster %d", id, s.config.ClusterID)
	}
	return nil
}

// DuplicateDetect streams the versions of the keys that have several.
func (s *Service) DuplicateDetect(request *import_sstpb.DuplicateDetectRequest, stream import_sstpb.ImportSST_DuplicateDetectServer) error {
	if err := s.checkClusterID(request.Context); err != nil {
		return err
	}
	return convertError(s.config.Commands.DetectDuplicates(stream.Context(), request, stream.Send))
}

// convertError hides the store's errors behind a status after which clients repeat the call.
func convertError(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	return status.Error(codes.Unavailable, err.Error())
}

// SuspendImportRPC makes this adapter refuse ingests for a period, or ends that period.
func (s *Service) SuspendImportRPC(_ context.Context, request *import_sstpb.SuspendImportRPCRequest) (*import_sstpb.SuspendImportRPCResponse, error) {
	end := time.Now()
	if request.ShouldSuspendImports {
		if request.DurationInSecs > uint64(maxSuspension.Seconds()) {
			return nil, newTiKVError("duration_in_secs %d exceeds the limit of %.0f", request.DurationInSecs, maxSuspension.Seconds())
		}
		end = end.Add(time.Duration(request.DurationInSecs) * time.Second)
	}
	previous := s.suspensionEnd.Swap(&end)
	return &import_sstpb.SuspendImportRPCResponse{AlreadySuspended: previous != nil && time.Until(*previous) > 0}, nil
}

// SwitchMode tunes RocksDB on TiKV, and has nothing to do here.
func (*Service) SwitchMode(context.Context, *import_sstpb.SwitchModeRequest) (*import_sstpb.SwitchModeResponse, error) {
	return &import_sstpb.SwitchModeResponse{}, nil
}

// Compact is like SwitchMode.
func (*Service) Compact(context.Context, *import_sstpb.CompactRequest) (*import_sstpb.CompactResponse, error) {
	return &import_sstpb.CompactResponse{}, nil
}

// AddForcePartitionRange is like SwitchMode.
func (*Service) AddForcePartitionRange(context.Context, *import_sstpb.AddPartitionRangeRequest) (*import_sstpb.AddPartitionRangeResponse, error) {
	return &import_sstpb.AddPartitionRangeResponse{}, nil
}

// RemoveForcePartitionRange is like SwitchMode.
func (*Service) RemoveForcePartitionRange(context.Context, *import_sstpb.RemovePartitionRangeRequest) (*import_sstpb.RemovePartitionRangeResponse, error) {
	return &import_sstpb.RemovePartitionRangeResponse{}, nil
}

// Upload is not served.
func (*Service) Upload(import_sstpb.ImportSST_UploadServer) error {
	return errUpload
}

// BatchDownload is not served: it merges the files of a compacted log backup.
func (*Service) BatchDownload(context.Context, *import_sstpb.DownloadRequest) (*import_sstpb.DownloadResponse, error) {
	return nil, errLogBackup
}

// Apply is not served.
func (*Service) Apply(context.Context, *import_sstpb.ApplyRequest) (*import_sstpb.ApplyResponse, error) {
	return nil, errLogBackup
}

// ClearFiles is not served.
func (*Service) ClearFiles(context.Context, *import_sstpb.ClearRequest) (*import_sstpb.ClearResponse, error) {
	return nil, errLogBackup
}
