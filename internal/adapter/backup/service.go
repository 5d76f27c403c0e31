package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/command"
	"github.com/parvane/kvbridge/internal/adapter/externalstorage"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/memory"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// DefaultMaxFileBytes is the default of Config.MaxFileBytes, and TiKV's.
	DefaultMaxFileBytes = 384 << 20
	// taskBytes is about the most memory that the backup of one region holds: a page, and the parts of two uploads.
	taskBytes    = 48 << 20
	maxTaskCount = 4
	// safePointTimeout lets a finished scan outlast a failover of placement.
	safePointTimeout    = 30 * time.Second
	safePointRetryDelay = 100 * time.Millisecond
)

var (
	backupBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_backup_bytes_total", Help: "Keys and values of the backup files that this adapter has completed.",
	})
	compressions = map[brpb.CompressionType]blocktable.Compression{
		brpb.CompressionType_SNAPPY: blocktable.CompressionSnappy, brpb.CompressionType_ZSTD: blocktable.CompressionZstd,
	}
)

// Config holds the dependencies of a Service.
type Config struct {
	ClusterID uint64
	Regions   *ownership.Manager
	Commands  *command.Service
	Storage   externalstorage.AllowList
	// GetSafePoint returns the current safe point of garbage collection.
	GetSafePoint func(ctx context.Context) (uint64, error)
	// MaxFileBytes is the size of keys and values at which a region's next files begin; 0 selects DefaultMaxFileBytes.
	MaxFileBytes uint64
}

// service implements brpb.BackupServer.
type service struct {
	refusals
	config Config
	// memory bounds the tasks of all requests.
	memory *memory.Account
	names  nameGenerator
}

// RegisterService adds the Backup service to server, and refusals for log backup.
func RegisterService(server *grpc.Server, config Config) {
	config.MaxFileBytes = cmp.Or(config.MaxFileBytes, DefaultMaxFileBytes)
	brpb.RegisterBackupServer(server, &service{config: config, memory: &memory.Account{Capacity: maxTaskCount * taskBytes}})
	registerLogBackup(server)
}

// job is one request.
type job struct {
	*service
	request *brpb.BackupRequest
	storage externalstorage.Storage
	cipher  sst.Cipher
	limiter externalstorage.RateLimiter
	options blocktable.WriterOptions
}

// Backup answers for the regions that the adapter owns, and omits the others. The client asks again for what no answer has covered.
func (s *service) Backup(request *brpb.BackupRequest, stream brpb.Backup_BackupServer) error {
	if !isColumnFamily(request.Cf) {
		return status.Errorf(codes.Unknown, "InvalidCf { cf: %.64q }", request.Cf)
	} else if id := request.ClusterId; id != 0 && id != s.config.ClusterID {
		return stream.Send(&brpb.BackupResponse{Error: &brpb.Error{
			Msg: "cluster id mismatch", Detail: &brpb.Error_ClusterIdError{ClusterIdError: &brpb.ClusterIDError{Current: s.config.ClusterID, Request: id}}}})
	}
	j, err := s.newJob(request)
	if err != nil {
		return stream.Send(newErrorResponse(err))
	}
	var sendMutex sync.Mutex
	tasks, ctx := errgroup.WithContext(stream.Context())
	tasks.SetLimit(maxTaskCount)
	ranges := request.SubRanges
	if len(ranges) == 0 {
		ranges = []*kvrpcpb.KeyRange{{StartKey: request.StartKey, EndKey: request.EndKey}}
	}
	for _, keys := range ranges {
		span := mvcc.Span{Start: keys.GetStartKey(), End: keys.GetEndKey()}
		for _, region := range j.listRegions(span) {
			if ctx.Err() != nil {
				break
			}
			tasks.Go(func() error {
				responses, err := j.backUpRegion(ctx, region, span)
				if err != nil {
					responses = append(responses, newErrorResponse(err))
				}
				sendMutex.Lock()
				defer sendMutex.Unlock()
				for _, response := range responses {
					if err := stream.Send(response); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return cmp.Or(tasks.Wait(), status.FromContextError(stream.Context().Err()).Err())
}

func isColumnFamily(name string) bool {
	return name == "" || name == sst.DefaultFamily || name == sst.WriteFamily || name == "lock" || name == "raft"
}

func (s *service) newJob(request *brpb.BackupRequest) (_ *job, err error) {
	switch {
	case request.DstApiVersion != kvrpcpb.APIVersion_V1:
		return nil, fmt.Errorf("invalid backup version: dst_api_version is %v, and kvbridge serves only API V1", request.DstApiVersion)
	case request.ReplicaRead:
		return nil, errors.New("kvbridge does not serve replica_read in a backup: send the request to every store without it")
	case request.IsRawKv && cmp.Or(request.Cf, sst.DefaultFamily) != sst.DefaultFamily:
		return nil, fmt.Errorf("kvbridge backs up raw keys only of the column family default, and cf is %q", request.Cf)
	case request.IsRawKv:
		request.StartVersion, request.EndVersion = 0, 0
	}
	j := &job{service: s, request: request, limiter: externalstorage.NewRateLimiter(request.RateLimit), options: blocktable.WriterOptions{
		Compression: cmp.Or(compressions[request.CompressionType], blocktable.CompressionLZ4), ZstdLevel: int(request.CompressionLevel),
		MaxBlockBytes: sst.ComputeMaxBlockBytes(command.LargestMaxEntryBytes),
	}}
	if j.cipher, err = sst.NewCipher(request.CipherInfo); err == nil {
		j.storage, err = s.config.Storage.Open(request.StorageBackend)
	}
	return j, err
}

func (j *job) listRegions(span mvcc.Span) []*topology.Region {
	switch regions := j.config.Regions; {
	case span.IsEmpty():
		return nil
	case j.request.IsRawKv:
		return regions.Topology().ListOwnedRegions(regions.StoreID(), span.Start, span.End)
	default:
		return regions.ListOwnedRegions(span.Start, span.End)
	}
}

// backUpRegion returns responses that cover the part of span in region, once their files are durable.
// The responses beside an error cover less.
func (j *job) backUpRegion(ctx context.Context, region *topology.Region, span mvcc.Span) (responses []*brpb.BackupResponse, _ error) {
	if err := j.memory.Acquire(ctx, taskBytes); err != nil {
		return nil, err
	}
	defer j.memory.Release(nil, taskBytes)
	bounds, err := mvcc.NewBounds(region.StartKey, region.EndKey)
	if err != nil {
		return nil, err
	}
	keyspace := mvcc.Transactional
	if j.request.IsRawKv {
		keyspace = mvcc.Raw
	}
	for rest := span.Intersect(bounds.GetSpan(keyspace)); ; {
		writer := &rangeWriter{job: j, ctx: ctx, region: region, span: rest}
		added, err := j.backUpSnapshot(ctx, writer)
		if err != nil {
			return responses, err
		} else if responses = append(responses, added...); bytes.Equal(writer.span.End, rest.End) {
			return responses, nil
		}
		rest.Start = writer.span.End
	}
}

// backUpSnapshot returns the responses of one read, and shortens the span of writer to what they cover.
func (j *job) backUpSnapshot(ctx context.Context, writer *rangeWriter) ([]*brpb.BackupResponse, error) {
	request, region := j.request, writer.region
	defer writer.Reset()
	endKey, err := j.config.Commands.ReadBackup(ctx, command.BackupRead{
		Context: &kvrpcpb.Context{RegionId: region.ID, RegionEpoch: region.Epoch(), Peer: region.Leader(), ResolvedLocks: request.Context.GetResolvedLocks()},
		Span:    writer.span, IsRaw: request.IsRawKv, StartTS: request.StartVersion, EndTS: request.EndVersion,
	}, writer)
	if err == nil && !request.IsRawKv {
		err = j.verifyNotCollected(ctx, region.ID)
	}
	if err != nil {
		return nil, err
	}
	writer.span.End = endKey
	return writer.finishRange()
}

// verifyNotCollected follows a scan. Below the safe point, a full backup can lack rows, and an incremental one Deletes.
func (j *job) verifyNotCollected(ctx context.Context, regionID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, safePointTimeout)
	defer cancel()
	safePoint, err := j.config.GetSafePoint(ctx)
	for err != nil && clock.Sleep(ctx, safePointRetryDelay) == nil {
		safePoint, err = j.config.GetSafePoint(ctx)
	}
	if err != nil {
		return regionerror.NewUnavailable(regionID, "read the GC safe point: "+err.Error())
	} else if oldestTS := min(cmp.Or(j.request.StartVersion, mvcc.MaxTimestamp), j.request.EndVersion); oldestTS < safePoint {
		return fmt.Errorf("GC safe point %d has passed the backup's version %d", safePoint, oldestTS)
	}
	return nil
}

func newErrorResponse(err error) *brpb.BackupResponse {
	wire := &brpb.Error{}
	switch regionError, keyError, _ := txn.SplitError(err); {
	case regionError != nil:
		wire.Detail = &brpb.Error_RegionError{RegionError: regionError}
	case keyError.GetLocked() != nil:
		wire.Detail = &brpb.Error_KvError{KvError: keyError}
	default:
		wire.Msg = externalstorage.FormatError(err)
	}
	return &brpb.BackupResponse{Error: wire}
}
