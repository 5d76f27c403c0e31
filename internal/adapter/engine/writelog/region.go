package writelog

import (
	"container/list"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/adapter/engine/overlay"
	"github.com/parvane/kvbridge/internal/adapter/engine/packer"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/packed"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// RegionLog is one region's part of the log, which package commitlog calls a stream.
type RegionLog struct {
	log     *Log
	bounds  mvcc.Bounds
	id      uint64
	overlay overlay.Overlay
	// lockGrants is replaced under Log.mutex.
	lockGrants atomic.Pointer[LockGrants]
	// isRegistered means that the store has the start of bounds under commitlog.RegistrationKey.
	isRegistered atomic.Bool

	// Log.mutex guards these. dirtyElement is nil while the tables hold every
	// entry; otherwise they hold those below dirtySequence, and no live entry refers to those.
	dirtyElement  *list.Element
	dirtySequence uint64
	dirtyTime     time.Time
	// lastSequence belongs to the newest entry with mutations.
	lastSequence uint64
	// unsettled lists the entries whose store commit has no outcome yet.
	unsettled []uint64
	// settled is set while WaitUntilSettled waits, and closed when unsettled becomes empty.
	settled chan struct{}

	// checkpointMutex is held from the choice of a checkpoint's step until its commit
	// is settled, so no checkpoint of a key can land over a newer one.
	checkpointMutex *semaphore.Weighted
	checkpoint      checkpointState
	directory       *packed.Directory
	scanRuns        packer.ScanFunc
	// hasUnknownChange means that directory may differ from the store, so that no change can follow.
	hasUnknownChange bool
	// remainingBytes is the size of checkpoint.remaining, and snapshotFloor the latest
	// checkpoint.nextFloor. They can be read without checkpointMutex.
	remainingBytes      atomic.Int64
	snapshotFloor       atomic.Uint64
	checkpointStepCount atomic.Int64
	// stagedBytes is what the change in progress has written.
	stagedBytes atomic.Int64
}

// OpenRegion returns the empty log of a region. The tables hold all its earlier writes at the store's latest version.
func (l *Log) OpenRegion(bounds mvcc.Bounds) *RegionLog {
	region := &RegionLog{log: l, id: l.lastRegionID.Add(1), bounds: bounds, checkpointMutex: semaphore.NewWeighted(1)}
	region.overlay.Publish(&commitlog.Entry{}, l.store.Versions.Latest.Load(), nil)
	return region
}

// GetOverlay returns the published writes that the tables may lack. Only the RegionLog changes them.
func (r *RegionLog) GetOverlay() *overlay.Overlay {
	return &r.overlay
}

// route turns step into a request, in which its table mutations are a log entry.
// The caller holds the latches of the keys, and must call markResolved with the outcome.
func (r *RegionLog) route(step mvcc.Step) groupcommit.Request {
	request := groupcommit.Request{Step: step, Bytes: step.Size()}
	var direct, logged mvcc.Step = nil, step
	if slices.ContainsFunc(step, isDirect) {
		direct = slices.DeleteFunc(slices.Clone(step), isLoggable)
		logged = slices.DeleteFunc(slices.Clone(step), isDirect)
	}
	if len(logged) == 0 {
		return request
	}
	request.Step, request.Entry = direct, commitlog.Entry{Stream: r.id, Mutations: logged}
	if r.log.config.GetFormat().Version >= mvcc.FormatVersion4 {
		request.Entry.References = r.overlay.FindReferences(logged)
	}
	r.assignSequence(&request.Entry, request.Bytes-direct.Size())
	r.addRegistration(&request)
	return request
}

func isDirect(mutation kv.Mutation) bool {
	return mvcc.GetTableClass(mutation.Key) == mvcc.DirectClass || mutation.Type == kv.ClearRange
}

func isLoggable(mutation kv.Mutation) bool {
	return !isDirect(mutation)
}

func (r *RegionLog) assignSequence(entry *commitlog.Entry, byteCount int) {
	log := r.log
	log.mutex.Lock()
	defer log.mutex.Unlock()
	entry.Sequence, log.nextSequence = log.nextSequence, log.nextSequence+uint64(byteCount)
	if r.unsettled = append(r.unsettled, entry.Sequence); len(entry.Mutations) > 0 {
		r.lastSequence = entry.Sequence
	}
	if r.dirtyElement == nil {
		r.dirtyElement, r.dirtySequence, r.dirtyTime = log.dirtyRegions.PushBack(r), entry.Sequence, time.Now()
		select {
		case log.hasWork <- struct{}{}:
		default:
		}
	}
	// The log may have been truncated up to dirtySequence, which a checkpoint raises only to getMinSourceSequence.
	minSequence := max(r.dirtySequence, log.getMinSourceSequence(entry.Sequence))
	entry.References = slices.DeleteFunc(entry.References, func(reference commitlog.Reference) bool { return reference.SourceSequence < minSequence })
	r.log.updateBackPressure()
}

// getMinSourceSequence returns the oldest entry to which those from sequence on can refer.
func (l *Log) getMinSourceSequence(sequence uint64) uint64 {
	const referenceWindowDivisor = 32
	return sequence - min(sequence, uint64(l.config.LogBytes/referenceWindowDivisor))
}

// publish makes a durable request visible to reads of the tables.
func (r *RegionLog) publish(request *groupcommit.Request, version kv.Version, wasUnlocked func(storeKey []byte) bool) {
	// The marker can prove a commit at a version that has not passed the fence check.
	r.log.store.Versions.Latest.Raise(version)
	r.recordRegistration(request)
	if !slices.ContainsFunc(request.Step, func(m kv.Mutation) bool { return mvcc.GetTableClass(m.Key) != mvcc.DirectClass }) {
		version = 0
	}
	r.overlay.Publish(&request.Entry, version, wasUnlocked)
}

// markResolved records that the store commit of entry has its outcome. A successful one must be published first.
func (r *RegionLog) markResolved(entry *commitlog.Entry) {
	if entry.Sequence == 0 {
		return
	}
	r.log.mutex.Lock()
	defer r.log.mutex.Unlock()
	index := slices.Index(r.unsettled, entry.Sequence)
	if r.unsettled = slices.Delete(r.unsettled, index, index+1); len(r.unsettled) == 0 && r.settled != nil {
		close(r.settled)
		r.settled = nil
	}
}

// getSettledSequence returns the sequence number below which all of the region's
// entries are settled. It requires Log.mutex.
func (r *RegionLog) getSettledSequence() uint64 {
	if len(r.unsettled) > 0 {
		return r.unsettled[0]
	}
	return r.log.nextSequence
}

// WaitUntilSettled waits for the entries of writes that released their latches early.
func (r *RegionLog) WaitUntilSettled(ctx context.Context) error {
	r.log.mutex.Lock()
	if len(r.unsettled) > 0 && r.settled == nil {
		r.settled = make(chan struct{})
	}
	settled := r.settled
	if r.log.mutex.Unlock(); settled == nil {
		return nil
	}
	select {
	case <-settled:
		return nil
	case <-ctx.Done():
		return fencedstore.ErrNotOwner
	}
}

// CommitStep commits step and adds it to the overlay, or with allowsAppend to the tables if tryAppend can.
// The caller holds the latches of its keys.
func (r *RegionLog) CommitStep(queue Queue, step mvcc.Step, allowsAppend bool) error {
	if allowsAppend {
		if isAppended, err := r.tryAppend(queue, step); isAppended || err != nil {
			return err
		}
	}
	request := r.route(step)
	version, err := r.log.queues[queue].CommitRequest(request)
	if err == nil {
		r.publish(&request, version, nil)
	}
	r.markResolved(&request.Entry)
	return err
}
