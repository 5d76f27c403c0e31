package engine

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/adapter/engine/overlay"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxLogOverrun is the multiple of Config.LogBytes at which writes wait for checkpoints.
const maxLogOverrun = 2

// logState is what the engine knows about its own commit log. A sequence number is
// the size of all earlier entries, so the difference of two is a length in bytes.
type logState struct {
	// isStarted means that the store has the log's header.
	isStarted atomic.Bool
	// truncated is set while the log is full, and resolved when it no longer is.
	truncated atomic.Pointer[future.Future]
	// hasWork wakes the idle checkpointer.
	hasWork chan struct{}

	mutex        sync.Mutex
	nextSequence uint64
	// floor is the stored commitlog.Header.Floor.
	floor uint64
	// dirtyStreams holds each *stream with entries that the tables lack, oldest first.
	dirtyStreams list.List
	witnesses    witnessState
}

// stream is one Range's part of the log.
type stream struct {
	engine  *Engine
	id      uint64
	overlay overlay.Overlay
	// handOvers is replaced under logState.mutex.
	handOvers atomic.Pointer[handOverList]
	// startKey is the region's, and isRegistered means that the store has it under commitlog.RegistrationKey.
	startKey     []byte
	isRegistered atomic.Bool

	// logState.mutex guards these. dirtyElement is nil while the tables hold every
	// entry; otherwise they hold those below dirtySequence.
	dirtyElement  *list.Element
	dirtySequence uint64
	dirtyTime     time.Time
	// lastSequence belongs to the newest entry with mutations.
	lastSequence uint64
	// unsettled lists the entries whose store commit has no outcome yet.
	unsettled []uint64
	// settled is set while waitUntilSettled waits, and closed when unsettled becomes empty.
	settled chan struct{}

	// checkpointMutex is held from the choice of a checkpoint's step until its commit
	// is settled, so no checkpoint of a key can land over a newer one.
	checkpointMutex *semaphore.Weighted
	checkpoint      checkpointState
	// remainingBytes is the size of checkpoint.remaining, and snapshotFloor the latest
	// checkpoint.nextFloor. They can be read without checkpointMutex.
	remainingBytes      atomic.Int64
	snapshotFloor       atomic.Uint64
	checkpointStepCount atomic.Int64
}

// route turns step into a request. Its table mutations become a log entry, unless there
// is no log, or prefersTables is set and nothing in the log can overwrite them later.
// The caller holds the latches of the keys, and must call settle with the outcome.
func (s *stream) route(step mvcc.Step, prefersTables bool) groupcommit.Request {
	request := groupcommit.Request{Step: step, Bytes: step.Size()}
	if !s.engine.log.isStarted.Load() {
		return request
	}
	var direct, logged mvcc.Step = nil, step
	if slices.ContainsFunc(step, isDirect) {
		direct = slices.DeleteFunc(slices.Clone(step), isLoggable)
		logged = slices.DeleteFunc(slices.Clone(step), isDirect)
	}
	if len(logged) == 0 || prefersTables && !s.overlay.HasAnyKey(logged) {
		return request
	}
	request.Step, request.Entry = direct, commitlog.Entry{Stream: s.id, Mutations: logged}
	s.assignSequence(&request.Entry, request.Bytes-direct.Size())
	s.addRegistration(&request)
	return request
}

func isDirect(mutation kv.Mutation) bool {
	return mvcc.GetTableClass(mutation.Key) == mvcc.DirectClass || mutation.Type == kv.ClearRange
}

func isLoggable(mutation kv.Mutation) bool {
	return !isDirect(mutation)
}

func (s *stream) assignSequence(entry *commitlog.Entry, byteCount int) {
	log := &s.engine.log
	log.mutex.Lock()
	defer log.mutex.Unlock()
	entry.Sequence, log.nextSequence = log.nextSequence, log.nextSequence+uint64(byteCount)
	if s.unsettled = append(s.unsettled, entry.Sequence); len(entry.Mutations) > 0 {
		s.lastSequence = entry.Sequence
	}
	if s.dirtyElement == nil {
		s.dirtyElement, s.dirtySequence, s.dirtyTime = log.dirtyStreams.PushBack(s), entry.Sequence, time.Now()
		groupcommit.SendSignal(log.hasWork)
	}
	s.engine.updateBackPressure()
}

// publish makes a durable request visible to reads of the tables.
func (s *stream) publish(request *groupcommit.Request, version kv.Version, wasUnlocked func(storeKey []byte) bool) {
	// The marker can prove a commit at a version that has not passed the fence check.
	s.engine.store.Versions.Latest.Raise(version)
	s.recordRegistration(request)
	if !slices.ContainsFunc(request.Step, func(m kv.Mutation) bool { return mvcc.GetTableClass(m.Key) != mvcc.DirectClass }) {
		version = 0
	}
	s.overlay.Publish(&request.Entry, version, wasUnlocked)
}

// settle notes that the store commit of entry has its outcome. A successful one must be published first.
func (s *stream) settle(entry *commitlog.Entry) {
	if entry.Sequence == 0 {
		return
	}
	s.engine.log.mutex.Lock()
	defer s.engine.log.mutex.Unlock()
	index := slices.Index(s.unsettled, entry.Sequence)
	if s.unsettled = slices.Delete(s.unsettled, index, index+1); len(s.unsettled) == 0 && s.settled != nil {
		close(s.settled)
		s.settled = nil
	}
}

// getSettledSequence returns the sequence number below which all of the stream's
// entries are settled. It requires logState.mutex.
func (s *stream) getSettledSequence() uint64 {
	if len(s.unsettled) > 0 {
		return s.unsettled[0]
	}
	return s.engine.log.nextSequence
}

// waitUntilSettled waits for the entries of writes that released their latches early.
func (s *stream) waitUntilSettled(ctx context.Context) error {
	s.engine.log.mutex.Lock()
	if len(s.unsettled) > 0 && s.settled == nil {
		s.settled = make(chan struct{})
	}
	settled := s.settled
	if s.engine.log.mutex.Unlock(); settled == nil {
		return nil
	}
	select {
	case <-settled:
		return nil
	case <-ctx.Done():
		return ErrNotOwner
	}
}

// commitStep routes, commits and publishes step.
func (s *stream) commitStep(queue *groupcommit.Queue, step mvcc.Step, prefersTables bool) error {
	request := s.route(step, prefersTables)
	version, err := queue.CommitRequest(request)
	if err == nil {
		s.publish(&request, version, nil)
	}
	s.settle(&request.Entry)
	return err
}

// updateBackPressure requires logState.mutex.
func (e *Engine) updateBackPressure() {
	isFull := e.log.nextSequence-e.log.floor > maxLogOverrun*uint64(e.config.LogBytes)
	if truncated := e.log.truncated.Load(); isFull && truncated == nil {
		e.log.truncated.Store(&future.Future{})
	} else if !isFull && truncated != nil {
		e.log.truncated.Store(nil)
		truncated.Resolve(nil)
	}
}

// waitForLogSpace delays a write, before it takes its latches, while the log is full.
func (e *Engine) waitForLogSpace(ctx context.Context, noWait bool) error {
	truncated := e.log.truncated.Load()
	if truncated == nil {
		return nil
	} else if noWait {
		return ErrWouldBlock
	}
	logFullWaits.Inc()
	limited, cancel := context.WithTimeout(ctx, e.config.StoreTimeout)
	defer cancel()
	err := e.store.Wait(limited, truncated)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return fmt.Errorf("%w: the commit log stayed full for %v", ErrUnavailable, e.config.StoreTimeout)
	}
	return err
}

// computeHeader returns the log's header with the highest floor that is safe now.
func (e *Engine) computeHeader() commitlog.Header {
	e.log.mutex.Lock()
	defer e.log.mutex.Unlock()
	header := commitlog.Header{Incarnation: e.store.Lease.Incarnation(), Floor: e.log.nextSequence, Settled: e.log.nextSequence}
	for element := e.log.dirtyStreams.Front(); element != nil; element = element.Next() {
		s := element.Value.(*stream)
		header.Floor, header.Settled = min(header.Floor, s.dirtySequence), min(header.Settled, s.getSettledSequence())
	}
	// A failover needs the witnesses only while the engine may be using them.
	state := &e.log.witnesses
	usesWitnesses := e.config.Witnesses != nil && e.log.dirtyStreams.Len() > 0 && e.config.Witnesses.IsAvailable()
	state.isEnabled = usesWitnesses && state.isAnnounced
	header.NeedsWitnesses = usesWitnesses || state.unsettledBytes > 0
	logBytes.Set(float64(e.log.nextSequence - header.Floor))
	return header
}

// truncateLog removes the records that no replay needs. One goroutine calls it at a time.
func (e *Engine) truncateLog() error {
	header := e.computeHeader()
	if header.Floor == e.log.floor && header.NeedsWitnesses == e.log.witnesses.isAnnounced {
		return nil
	}
	if _, err := e.background.Commit(commitlog.Truncate(header, e.log.floor)); err != nil {
		return err
	}
	e.log.mutex.Lock()
	defer e.log.mutex.Unlock()
	e.log.floor, e.log.witnesses.isAnnounced = header.Floor, header.NeedsWitnesses
	e.updateBackPressure()
	return nil
}

// SetClusterFormat selects the format of later writes. Every node must be able to read it.
// From mvcc.LoggedFormatVersion on, writes go through the commit log.
func (e *Engine) SetClusterFormat(version uint64) {
	format := *e.format.Load()
	if format.Version >= version {
		return
	}
	format.Version = version
	e.format.Store(&format)
	if version >= mvcc.LoggedFormatVersion {
		go func() {
			if e.truncateLog() == nil {
				e.log.isStarted.Store(true)
				e.runCheckpoints()
			}
		}()
	}
}
