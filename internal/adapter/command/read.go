package command

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const bufferBatchGetName = "buffer_batch_get"

// readCommand describes a read to Service.read.
type readCommand struct {
	context *kvrpcpb.Context
	// keys are the keys of a point read, for admission.
	keys   [][]byte
	class  admission.Class
	lookup ownership.LookupOptions
	// newWorkTS is admission.Command.NewWorkTS.
	newWorkTS uint64
	options   engine.ReadOptions
	// skipsFenceCheck is set if the lease covers the read's timestamp, or the caller confirms the fence.
	skipsFenceCheck bool
}

// readState is the working state of one call of Service.read.
type readState struct {
	timeout scheduler.Timeout
	reader  txn.Reader
}

var readStatePool = sync.Pool{New: func() any { return new(readState) }}

// recycle reuses the state of a command that is still on its loop. No other goroutine has seen its context.
func (r *readState) recycle(ctx context.Context) {
	if scheduler.GetLoop(ctx) != nil {
		*r = readState{}
		readStatePool.Put(r)
	}
}

// read runs rule on a snapshot of the request's region. It can run rule more
// than once; only the last run's outputs count, and only without an error.
func (s *Service) read(ctx context.Context, command readCommand, rule func(*txn.Reader) error) (err error) {
	state := readStatePool.Get().(*readState)
	defer state.recycle(ctx)
	// A client of BatchCommands cannot cancel, so only this limit drops a read that it has given up.
	if limit := command.context.GetMaxExecutionDurationMs(); limit != 0 && limit <= math.MaxInt32 {
		parent, timeout := ctx, &state.timeout
		timeout.Start(parent, time.Duration(limit)*time.Millisecond)
		ctx = timeout
		defer func() {
			if errors.Is(err, context.DeadlineExceeded) && timeout.HasExpired() && parent.Err() == nil {
				err = regionerror.NewDeadlineExceeded()
			}
			timeout.Stop()
		}()
	}
	if len(command.keys) >= bulkKeyCount {
		command.class = admission.BulkRead
	}
	permit, err := s.admission.Admit(ctx, admission.Command{
		Class: command.class, Keys: command.keys, NewWorkTS: command.newWorkTS, Priority: getPriority(command.context)})
	if err != nil {
		return err
	}
	defer permit.Release()
	return s.runInRegion(ctx, command.context, command.lookup, func(region *ownership.Region) error {
		read := func() error {
			return region.Range.Read(ctx, command.options, func(snapshot mvcc.Snapshot) error {
				state.reader = txn.NewReader(snapshot, viewRegion(region, command.options.Keyspace), command.context, command.options.Timestamp)
				err := rule(&state.reader)
				region.RecordRead(state.reader.ReadBytes)
				region.RecordReadKeys(state.reader.ReadKeyCount)
				return err
			})
		}
		if command.skipsFenceCheck {
			return read()
		} else if len(command.keys) > 0 {
			return region.Range.Engine().RunDuringConfirmation(ctx, read)
		}
		// A range read can stream its results.
		if err := region.Range.Engine().ConfirmFence(ctx); err != nil {
			return err
		}
		return read()
	})
}

// readAt is read for the commands that read at a timestamp under the lock rules.
// keys are the keys of a point read.
func (s *Service) readAt(
	ctx context.Context, name string, request *kvrpcpb.Context, ts uint64,
	lookup ownership.LookupOptions, keys [][]byte, rule func(*txn.Reader) error,
) error {
	lookup.ReadTS = ts
	if err := txn.CheckAPIVersion(request, name); err != nil {
		return err
	}
	if request.GetStaleRead() && !s.CanServeStaleRead(ctx, request, ts) {
		return s.refuseStaleRead(ctx, request, lookup)
	}
	if err := s.timestamps.validate(ctx, ts, maxTimestampDrift); err != nil {
		return err
	}
	// Only a snapshot read is determined by ts. RCCheckTS also reports the versions above it, RC skips
	// a lock that another owner may have committed, and a buffer read returns the latest flush.
	isCovered := s.config.Regions.IsCoveredByLease(ts) && request.GetIsolationLevel() == kvrpcpb.IsolationLevel_SI && name != bufferBatchGetName
	// Without locks or a fixed timestamp, only one store snapshot keeps several
	// keys consistent with each other.
	ignoresLocks := request.GetIsolationLevel() == kvrpcpb.IsolationLevel_RC || ts == mvcc.MaxTimestamp
	// A read through a committed lock compares the lock with the key's version, so those two must be consistent too.
	isAtomic := ignoresLocks && (len(keys) != 1 || len(request.GetCommittedLocks()) > 0)
	// A read does not say whether its transaction holds locks. Admission knows those with locks on this adapter.
	newWorkTS := ts
	if ts == mvcc.MaxTimestamp {
		newWorkTS = s.timestamps.latest.Load()
	}
	return s.read(ctx, readCommand{
		context: request, keys: keys, newWorkTS: newWorkTS, lookup: lookup, skipsFenceCheck: isCovered,
		options: engine.ReadOptions{Timestamp: ts, Atomic: isAtomic, CanOutliveRange: true},
	}, rule)
}

// CanServeStaleRead reports whether a stale read at ts may run as an ordinary read.
// It must raise max_ts, or a delayed one-phase commit could land below it. A ts from
// the future must not, or later commits would be invisible at fresh timestamps.
// As in TiKV, a follower serves it only up to the region's safe timestamp.
func (s *Service) CanServeStaleRead(ctx context.Context, request *kvrpcpb.Context, ts uint64) bool {
	scheduler.Detach(ctx) // A read of the safe timestamp waits for other commands.
	owner, isKnown := s.config.Regions.GetOwnerByRegionID(request.RegionId)
	if isKnown && !owner.IsLocal && owner.Region.Version == request.RegionEpoch.GetVersion() {
		return ts <= s.safeTS.ReadRegionSafeTS(ctx, request.RegionId, ts)
	}
	return ts == mvcc.MaxTimestamp || s.timestamps.isIssued(ctx, ts)
}

// refuseStaleRead returns DataIsNotReady, after the region checks that apply to any peer.
func (s *Service) refuseStaleRead(ctx context.Context, request *kvrpcpb.Context, lookup ownership.LookupOptions) error {
	ts := lookup.ReadTS
	_, regionError := s.config.Regions.Lookup(ctx, request, lookup)
	if regionError != nil && regionError.NotLeader == nil {
		return &txn.RegionError{Wire: regionError}
	}
	safeTS := s.safeTS.ReadRegionSafeTS(ctx, request.RegionId, ts)
	return regionerror.NewDataIsNotReady(request.RegionId, request.Peer.GetId(), min(safeTS, ts-1))
}

// newKeyLookup returns the options of a lookup that counts toward the load on the first of keys.
func newKeyLookup(keys ...[]byte) ownership.LookupOptions {
	if len(keys) == 0 {
		return ownership.LookupOptions{}
	}
	return ownership.LookupOptions{Key: keys[0]}
}

// ReadSnapshot runs read on the request's region at ts, with the checks of KvScan.
// It can run read more than once, so read must reset its outputs. txn.SplitError
// gives the wire form of the error. The read counts toward the load on firstKey.
func (s *Service) ReadSnapshot(ctx context.Context, request *kvrpcpb.Context, ts uint64, firstKey []byte, read func(*txn.Reader) error) error {
	return s.readAt(ctx, "scan", request, ts, newKeyLookup(firstKey), nil, read)
}

// ReadSnapshotDuringFlashback is ReadSnapshot, but it passes a flashback mark, as TiKV's checksum does.
func (s *Service) ReadSnapshotDuringFlashback(ctx context.Context, request *kvrpcpb.Context, ts uint64, firstKey []byte, read func(*txn.Reader) error) error {
	return s.readAt(ctx, "scan", request, ts, ownership.LookupOptions{Key: firstKey, IsFlashback: true}, nil, read)
}

// KvGet reads one key.
func (s *Service) KvGet(ctx context.Context, request *kvrpcpb.GetRequest) (response *kvrpcpb.GetResponse, err error) {
	err = s.readAt(ctx, "get", request.Context, request.Version, newKeyLookup(request.Key), [][]byte{request.Key}, func(reader *txn.Reader) (err error) {
		startTime := time.Now()
		if response, err = txn.Get(reader, request); err == nil {
			response.ExecDetailsV2 = newReadDetails(startTime, reader.GetWaitTime(), reader.GetStatistics)
		}
		return err
	})
	if err != nil {
		response = &kvrpcpb.GetResponse{}
		response.RegionError, response.Error, err = txn.SplitError(err)
	}
	return response, err
}

// KvBatchGet reads several keys.
func (s *Service) KvBatchGet(ctx context.Context, request *kvrpcpb.BatchGetRequest) (*kvrpcpb.BatchGetResponse, error) {
	var details *kvrpcpb.ExecDetailsV2
	pairs, err := s.resolverLeases.readOnceResolved(ctx, request.Context, request.Version, func() (pairs []*kvrpcpb.KvPair, err error) {
		err = s.readAt(ctx, "batch_get", request.Context, request.Version, newKeyLookup(request.Keys...), request.Keys, func(reader *txn.Reader) (err error) {
			startTime := time.Now()
			pairs, err = txn.BatchGet(reader, request)
			details = newReadDetails(startTime, reader.GetWaitTime(), reader.GetStatistics)
			return err
		})
		return pairs, err
	})
	response := &kvrpcpb.BatchGetResponse{Pairs: selectPairs(pairs, err)}
	if err == nil {
		response.ExecDetailsV2 = details
	}
	response.RegionError, response.Error, err = txn.SplitError(err)
	return response, err
}

// KvBufferBatchGet reads the values that a pipelined transaction has flushed.
func (s *Service) KvBufferBatchGet(ctx context.Context, request *kvrpcpb.BufferBatchGetRequest) (*kvrpcpb.BufferBatchGetResponse, error) {
	response := &kvrpcpb.BufferBatchGetResponse{}
	err := s.readAt(ctx, bufferBatchGetName, request.Context, request.Version, newKeyLookup(request.Keys...), request.Keys, func(reader *txn.Reader) (err error) {
		startTime := time.Now()
		response.Pairs, err = txn.BufferBatchGet(reader, request)
		response.ExecDetailsV2 = newReadDetails(startTime, reader.GetWaitTime(), txn.GetStatistics{})
		return err
	})
	if err != nil {
		response.Pairs, response.ExecDetailsV2 = nil, nil
		response.RegionError, response.Error, err = txn.SplitError(err)
	}
	return response, err
}

// KvScan reads a range.
func (s *Service) KvScan(ctx context.Context, request *kvrpcpb.ScanRequest) (*kvrpcpb.ScanResponse, error) {
	response := &kvrpcpb.ScanResponse{}
	err := s.readAt(ctx, "scan", request.Context, request.Version, newKeyLookup(request.StartKey), nil, func(reader *txn.Reader) (err error) {
		response.Pairs, err = txn.Scan(reader, request)
		return err
	})
	response.Pairs = selectPairs(response.Pairs, err)
	response.RegionError, response.Error, err = txn.SplitError(err)
	return response, err
}

// KvScanLock lists the locks in a range.
func (s *Service) KvScanLock(ctx context.Context, request *kvrpcpb.ScanLockRequest) (*kvrpcpb.ScanLockResponse, error) {
	response := &kvrpcpb.ScanLockResponse{}
	err := s.timestamps.validate(ctx, request.MaxVersion, getAllowedDrift(request.Context))
	if err == nil {
		command := readCommand{context: request.Context, options: engine.ReadOptions{Timestamp: request.MaxVersion}}
		err = s.read(ctx, command, func(reader *txn.Reader) (err error) {
			response.Locks, err = txn.ScanLock(reader, request)
			return err
		})
	}
	if err != nil {
		response.Locks = nil
		response.RegionError, response.Error, err = txn.SplitError(err)
	}
	return response, err
}

// historyReadOptions show the stored state without affecting any transaction.
var historyReadOptions = engine.ReadOptions{Timestamp: mvcc.MaxTimestamp, KeepMaxTS: true, Atomic: true}

// MvccGetByKey returns the lock and the history of a key.
func (s *Service) MvccGetByKey(ctx context.Context, request *kvrpcpb.MvccGetByKeyRequest) (*kvrpcpb.MvccGetByKeyResponse, error) {
	response := &kvrpcpb.MvccGetByKeyResponse{}
	err := s.read(ctx, readCommand{context: request.Context, options: historyReadOptions}, func(reader *txn.Reader) (err error) {
		response.Info, err = txn.GetMvccInfo(reader, request.Key, mvcc.MaxTimestamp)
		return err
	})
	if err != nil {
		response.Info = nil
		response.RegionError, response.Error, err = splitErrorText(err)
	}
	return response, err
}

// MvccGetByStartTs returns the history of the first key that a transaction wrote.
func (s *Service) MvccGetByStartTs(ctx context.Context, request *kvrpcpb.MvccGetByStartTsRequest) (*kvrpcpb.MvccGetByStartTsResponse, error) {
	response := &kvrpcpb.MvccGetByStartTsResponse{}
	var search txn.KeySearch
	var err error
	for !search.IsFinished && err == nil {
		start := search.Key
		err = s.read(ctx, readCommand{context: request.Context, options: historyReadOptions}, func(reader *txn.Reader) (err error) {
			search, err = txn.FindKeyByStartTS(reader, request.StartTs, start)
			if response.Key, response.Info = search.Key, (&kvrpcpb.MvccInfo{}); search.IsFound && err == nil {
				response.Info, err = txn.GetMvccInfo(reader, search.Key, search.CommitTS)
			}
			return err
		})
	}
	if err != nil {
		response.Key, response.Info = nil, nil
		response.RegionError, response.Error, err = splitErrorText(err)
	}
	return response, err
}
