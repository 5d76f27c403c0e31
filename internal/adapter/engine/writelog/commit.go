package writelog

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const maxCommandsPerCommit = 4096

// slot carries one store commit at a time.
type slot struct {
	log      *Log
	priority kv.Priority
	// marker holds the sequence number of the slot's last applied commit.
	marker kv.Range
	// sequence is the marker's value, which starts with commitCount.
	commitCount uint64
	sequence    []byte
	startTime   time.Time
	commit      kv.Commit
	record      commitlog.RecordBuilder
	// chain follows the commits that are known to be applied, and nextChain the one in progress too.
	chain, nextChain commitlog.Chain
}

// newCommitQueue returns a queue with the next slotCount marker keys.
func (l *Log) newCommitQueue(events *eventqueue.Queue, priority kv.Priority, slotCount int) *groupcommit.Queue {
	fence := kv.KeyRange(l.store.Lease.Fence().Key)
	slots := make([]groupcommit.StartFunc, slotCount)
	for index := range slots {
		marker := kv.KeyRange(mvcc.MarkerKey(l.store.Lease.Incarnation(), l.slotCount))
		l.slotCount++
		s := &slot{log: l, priority: priority, marker: marker, commit: kv.Commit{
			ReadConflicts:  []kv.Range{fence, marker},
			WriteConflicts: []kv.Range{marker},
		}}
		if slots[index] = s.startOnGoroutine; events == l.store.Events {
			slots[index], s.commit.ThrottleQueue = s.startOnLoop, &l.throttleQueue
		}
	}
	return groupcommit.NewQueue(groupcommit.Config{
		Interval: l.config.CommitInterval, MaxRequestCount: maxCommandsPerCommit, MaxBytes: l.stepBytes}, events, slots)
}

// startOnLoop encodes and publishes the group on the driver of the store's events. Only a failed attempt takes a goroutine.
func (s *slot) startOnLoop(group []groupcommit.Request, onSettled func(kv.Version, error)) {
	store := s.log.store
	finish := func(version kv.Version, err error) { onSettled(version, s.finishCommit(err)) }
	if err := s.encodeGroup(group); err != nil {
		kv.PostResult(store.Events, 0, err, finish)
		return
	}
	kv.StartCommit(store.Lifetime, store.DB, store.Events, &s.commit, func(version kv.Version, err error) {
		if err == nil {
			finish(s.settleCommit(version, nil))
		} else {
			kv.StartBlockingCall(store.Events, func() (kv.Version, error) { return s.settleCommit(version, err) }, finish)
		}
	})
}

// startOnGoroutine is for groups of up to a megabyte, whose encoding and publication would delay a loop.
func (s *slot) startOnGoroutine(group []groupcommit.Request, onSettled func(kv.Version, error)) {
	go func() {
		version, err := kv.Version(0), s.encodeGroup(group)
		if err == nil {
			version, err = s.settleCommit(s.log.store.DB.Commit(s.log.store.Lifetime, &s.commit))
		}
		onSettled(version, s.finishCommit(err))
	}()
}

// encodeGroup prepares the first attempt. It fails if the incarnation has closed.
func (s *slot) encodeGroup(group []groupcommit.Request) error {
	s.startTime = time.Now()
	s.commitCount++
	mutations := s.commit.Mutations[:0]
	for index := range group {
		if mutations = append(mutations, group[index].Step...); group[index].Entry.Sequence != 0 {
			s.record.Add(&group[index].Entry)
		}
		for _, entry := range group[index].DependencyEntries {
			s.record.Add(&entry)
		}
	}
	mutations = s.finishRecord(mutations)
	s.sequence = commitlog.EncodeMarker(s.commitCount, s.nextChain)
	s.commit.Mutations = append(mutations, kv.Mutation{Type: kv.Set, Key: s.marker.Begin, Value: s.sequence})
	s.commit.ReadVersion, s.commit.Priority = s.log.store.Versions.Verified.Load(), s.priority
	commandsPerCommit.Observe(float64(len(group)))
	if s.log.store.Lifetime.Err() != nil {
		return fencedstore.ErrNotOwner
	}
	return nil
}

// finishRecord appends the record, and from format 4 what proves that no part of the commit gets lost.
func (s *slot) finishRecord(mutations []kv.Mutation) []kv.Mutation {
	incarnation, isFormat4 := s.log.store.Lease.Incarnation(), s.log.config.GetFormat().Version >= mvcc.FormatVersion4
	if mutations = sentinel.AppendMutations(mutations, isFormat4); !isFormat4 {
		return s.record.Finish(mutations, incarnation, s.log.valueBytes)
	}
	mutations, s.nextChain = s.record.FinishChained(mutations, incarnation, s.log.valueBytes, append(s.nextChain[:0], s.chain...))
	if len(s.chain) == 0 && len(s.nextChain) > 0 {
		// The header may have been stored in an earlier format.
		mutations = append(mutations, sentinel.MakeMutation(commitlog.HeaderKey(incarnation)))
	}
	return mutations
}

// finishCommit returns err, the settled outcome.
func (s *slot) finishCommit(err error) error {
	clear(s.commit.Mutations)
	latency := time.Since(s.startTime)
	if commitSeconds.Observe(latency.Seconds()); err == nil {
		s.log.baseLatency.addSample(s.startTime, latency)
		s.chain = append(s.chain[:0], s.nextChain...)
	}
	return err
}

// settleCommit takes the result of the first attempt, and blocks only after a failure. It applies
// the slot's commit exactly once, unless the fence is revoked or the incarnation closes.
//
// Every attempt reads and writes the marker, and is sent only after the marker
// was seen without this sequence number at the attempt's read version. So when
// an attempt with an unknown result is still on its way, either it or the retry
// lands, and the other conflicts.
func (s *slot) settleCommit(version kv.Version, err error) (kv.Version, error) {
	l, mayBeApplied := s.log, false
	for attempt := 0; ; attempt++ {
		if err == nil {
			l.store.Versions.RaiseVerified(version)
			return version, nil
		}
		if !kv.IsNotCommitted(err) {
			mayBeApplied = true
			unknownCommitResults.Inc()
		}
		// A store can refuse batch priority for minutes, and foreground commands wait
		// for this commit's latches. See journal/bulk-work.md.
		if s.priority == kv.PriorityBatch {
			s.commit.Priority = kv.PriorityDefault
		}
		isApplied := false
		if !kv.IsInvalid(err) {
			isApplied, err = s.prepareRetry(attempt)
		}
		switch {
		case isApplied:
			return s.commit.ReadVersion, nil
		case err == nil:
		case mayBeApplied:
			// An absent marker proves nothing after a revocation: it may have been collected.
			// Only a successor can settle the commit, also if the fence is still held.
			l.store.Lease.OnFenced()
			return 0, fmt.Errorf("%w: %s", fencedstore.ErrUnknownOutcome, err.Error())
		case kv.IsInvalid(err):
			// Each step was validated alone, so a command can succeed in another group.
			return 0, fmt.Errorf("%w: %s", fencedstore.ErrUnavailable, err.Error())
		default:
			return 0, fencedstore.ErrNotOwner
		}
		version, err = l.store.DB.Commit(l.store.Lifetime, &s.commit)
	}
}

// prepareRetry reads the fence and the marker at a fresh version, which becomes
// the commit's read version. It fails only if the incarnation has stopped or lost its fence.
func (s *slot) prepareRetry(attempt int) (isApplied bool, err error) {
	l := s.log
	for ; ; attempt++ {
		if err := fencedstore.Backoff.Sleep(l.store.Lifetime, attempt); err != nil {
			return false, err
		}
		version, results, err := l.store.ReadFresh(l.store.Lifetime, l.store.MakeFenceQuery(), kv.Query{Begin: s.marker.Begin})
		if errors.Is(err, kv.ErrClosed) {
			return false, err
		}
		if err == nil {
			s.commit.ReadVersion = version
			marker := results[1].Pairs
			return len(marker) > 0 && bytes.Equal(marker[0].Value, s.sequence), l.store.VerifyFence(version, results[0])
		}
	}
}
