package writelog

import (
	"fmt"
	"sync"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxForegroundBytes is the largest step that shares a commit with foreground work.
const maxForegroundBytes = 256 << 10

// Acknowledgement is the earliest point at which a write may be published. The
// store commit follows in any case, and publishes the write if it ends first.
type Acknowledgement uint8

const (
	// AfterStore waits for the store commit.
	AfterStore Acknowledgement = iota
	// AfterWitnesses waits for a majority of the witnesses.
	AfterWitnesses
	// AsLockGrant is AfterWitnesses for a write that must become a LockGrant.
	AsLockGrant
	// Immediately publishes a write that a crash can still lose.
	Immediately
)

// WriteOptions describes a command's write.
type WriteOptions struct {
	// IsBulk selects the Bulk queue, which a large write uses in any case.
	IsBulk bool
	// SkipsCommitInterval lets a foreground write commit before Config.CommitInterval has passed.
	SkipsCommitInterval bool
	// IsDeferrable means that no client waits for a foreground write, which can then share a later commit.
	IsDeferrable    bool
	Acknowledgement Acknowledgement
	// GrantsLock makes the write urgent for the witnesses, as SkipsCommitInterval does.
	GrantsLock bool
	// Updates are the changes that the plan encodes.
	Updates []mvcc.KeyUpdate
	// Dependencies must not reach the store after the write. The last one's CanBeDependencyOf must hold.
	Dependencies LockGrants
}

// Publisher is the owner of a Write. Its methods must not block.
type Publisher interface {
	// WasUnlocked reports whether the store key of a lock was absent before the write.
	WasUnlocked(storeKey []byte) bool
	// Publish is called once. With nil, the overlay or the tables have the write.
	Publish(err error)
}

// Write is one command's changes on their way to the store. It must not be copied.
type Write struct {
	region    *RegionLog
	publisher Publisher
	// request is the only step of a write that has one.
	request groupcommit.Request
	grant   *LockGrant
	// isWitnessed means that a copy of the request's entry has been sent to the witnesses.
	isWitnessed bool

	// mutex guards the fields below. The store and the witnesses race to set isPublished.
	mutex       sync.Mutex
	isPublished bool
}

// Submit starts to commit plan, and does not block. The caller holds the latches of its keys
// until publisher.Publish. The result is nil unless the write has become a LockGrant.
func (w *Write) Submit(region *RegionLog, plan *mvcc.Plan, options WriteOptions, publisher Publisher) *LockGrant {
	if options.IsBulk {
		for _, step := range plan.Steps {
			region.log.chargeBulkWrite(step.Size())
		}
	}
	isBulk := options.IsBulk || plan.Steps[0].Size() > maxForegroundBytes
	if len(plan.Steps) > 1 || isBulk && region.canBeAppend(plan.Steps[0]) {
		go region.runPlan(plan, publisher)
		return nil
	}
	w.region, w.publisher, w.request = region, publisher, region.route(plan.Steps[0])
	if w.request.Completion = w; isBulk {
		region.log.queues[Bulk].Submit(w.request)
		return nil
	}
	w.request.SkipsCommitInterval, w.request.IsDeferrable = options.SkipsCommitInterval, options.IsDeferrable
	w.addDependencies(options.Dependencies)
	w.acknowledgeBeforeCommit(&options)
	region.log.queues[Foreground].Submit(w.request)
	return w.grant
}

// runPlan commits the steps of a large command in order. mvcc.Plan describes
// what a crash between two of them leaves.
func (r *RegionLog) runPlan(plan *mvcc.Plan, publisher Publisher) {
	if len(plan.Steps) > 1 {
		multiStepCommands.Inc()
	}
	var err error
	for index, step := range plan.Steps {
		if err = r.CommitStep(Bulk, step, true); err != nil {
			if plan.HasIntent && index > 0 {
				// The next owner completes the command if its intent was written.
				err = fmt.Errorf("%w: %s", fencedstore.ErrUnknownOutcome, err.Error())
			}
			break
		}
	}
	publisher.Publish(err)
}

func (w *Write) addDependencies(grants LockGrants) {
	if entry := &w.request.Entry; len(grants) > 0 && entry.Sequence == 0 {
		// A record's key is its highest sequence number, which must not be a copy's.
		entry.Stream = w.region.id
		w.region.assignSequence(entry, floorEntryBytes)
	}
	for _, grant := range grants {
		entry := grant.write.request.Entry
		w.request.DependencyEntries = append(w.request.DependencyEntries, entry)
		w.request.Bytes += mvcc.Step(entry.Mutations).Size()
	}
}

// acknowledgeBeforeCommit applies options.Acknowledgement to a request that is only a log entry.
func (w *Write) acknowledgeBeforeCommit(options *WriteOptions) {
	log, request := w.region.log, &w.request
	if options.Acknowledgement == AfterStore || request.Entry.Sequence == 0 || len(request.Step) > 0 {
		return
	}
	if options.Acknowledgement == Immediately {
		request.IsDeferrable = true
		w.publishEarly()
		return
	}
	if w.isWitnessed = log.reserveWitnesses(request.Bytes, options.GrantsLock || options.SkipsCommitInterval); !w.isWitnessed {
		return
	}
	if options.Acknowledgement == AsLockGrant {
		w.grant = &LockGrant{updates: options.Updates, write: w}
	} else {
		// The prewrite needs the early commits, and takes this entry with it.
		request.SkipsCommitInterval, request.IsDeferrable = false, true
	}
	log.config.Witnesses.Append(request.Entry.Sequence, request.Entry.Append(make([]byte, 0, request.Bytes)), w.onWitnessed)
}

func (w *Write) onWitnessed() {
	w.region.log.store.Events.Post(w.publishWitnessed)
}

func (w *Write) publishWitnessed() {
	// After a long pause the quorum can consist of replaced witnesses, which no recovery seals.
	if w.region.log.store.CheckLease() == nil {
		w.publishEarly()
	}
}

// publishEarly precedes the store commit. A later entry of the write's keys has a
// higher sequence number, so the two may reach the store in either order.
func (w *Write) publishEarly() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isPublished {
		return
	}
	if w.isPublished = true; w.grant != nil {
		w.region.addLockGrant(w.grant)
	}
	w.region.overlay.PublishUnstored(&w.request.Entry, w.publisher.WasUnlocked)
	w.publisher.Publish(nil)
	earlyAnswers.Inc()
}

// OnCommitted implements groupcommit.Completion.
func (w *Write) OnCommitted(version kv.Version, err error) {
	if w.isWitnessed {
		err = w.region.log.releaseWitnesses(&w.request, err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isFirst := !w.isPublished
	if w.isPublished = true; isFirst && err == nil {
		w.region.publish(&w.request, version, w.publisher.WasUnlocked)
	}
	if w.region.markResolved(&w.request.Entry); isFirst {
		w.publisher.Publish(err)
	}
	if w.grant != nil {
		w.region.endLockGrant(w.grant, err)
	}
}
