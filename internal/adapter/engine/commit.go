package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// commitRequest is one step that waits for a group commit.
type commitRequest struct {
	step      mvcc.Step
	stepBytes int
	isUrgent  bool
	// onDone runs on the slot's goroutine and must not block. After a success,
	// version is at or above the commit's version.
	onDone func(version kv.Version, err error)
	// signal is sent after onDone of the whole group, so that one wake-up finds all results.
	signal chan<- struct{}
}

// lane merges the steps of all regions into store commits. A step that finds no
// commit in flight is sent at once. Otherwise it joins the next group, which
// leaves when the last commit returns or, on a free slot, with the first step or
// result that arrives a commit interval after the previous group. There is no timer.
// Once in each commit interval, an urgent step makes its group leave at once.
// The queue has at most one entry for each write that the caller has admitted.
type lane struct {
	engine    *Engine
	slotCount int
	priority  kv.Priority

	mutex sync.Mutex
	// lastStart is when a slot was last started or took a group.
	lastStart time.Time
	// lastUrgentStart is when an urgent step last shortened the interval.
	lastUrgentStart time.Time
	queue           []commitRequest
	queueBytes      int
	idleSlots       []*slot
}

// slot carries one store commit at a time.
type slot struct {
	lane *lane
	// marker holds the sequence number of the slot's last applied commit.
	marker   kv.Range
	sequence uint64
	requests []commitRequest
	commit   kv.Commit
}

func newLane(engine *Engine, priority kv.Priority, firstSlot, slotCount int) *lane {
	l := &lane{engine: engine, slotCount: slotCount, priority: priority}
	fence := kv.KeyRange(engine.lease.Fence().Key)
	for index := range slotCount {
		marker := kv.KeyRange(mvcc.MarkerKey(engine.lease.Incarnation(), firstSlot+index))
		l.idleSlots = append(l.idleSlots, &slot{lane: l, marker: marker, commit: kv.Commit{
			ReadConflicts:  []kv.Range{fence, marker},
			WriteConflicts: []kv.Range{marker},
		}})
	}
	return l
}

func (l *lane) submit(request commitRequest) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue, l.queueBytes = append(l.queue, request), l.queueBytes+request.stepBytes
	if last := len(l.idleSlots) - 1; last >= 0 && l.isGroupDue(l.slotCount-len(l.idleSlots), request.isUrgent) {
		go l.idleSlots[last].run()
		l.idleSlots = l.idleSlots[:last]
	}
}

// isGroupDue reports whether a group may leave beside inFlightCount other
// commits, and if so notes the time. The caller holds l.mutex.
func (l *lane) isGroupDue(inFlightCount int, isUrgent bool) bool {
	now, e := time.Now(), l.engine
	isLarge := len(l.queue) >= e.config.MaxCommandsPerCommit || l.queueBytes >= e.stepBytes/2
	if inFlightCount > 0 && !isLarge && now.Sub(l.lastStart) < e.config.CommitInterval {
		if !isUrgent || now.Sub(l.lastUrgentStart) < e.config.CommitInterval {
			return false
		}
		l.lastUrgentStart = now
	}
	l.lastStart = now
	return true
}

// commitStep commits step and waits until its outcome is settled.
func (l *lane) commitStep(step mvcc.Step) (version kv.Version, err error) {
	done := make(chan struct{})
	l.submit(commitRequest{step: step, stepBytes: step.Size(), onDone: func(commitVersion kv.Version, commitErr error) {
		version, err = commitVersion, commitErr
		close(done)
	}})
	<-done
	return version, err
}

// takeGroup moves the next group from the queue to the slot, or makes it idle.
func (s *slot) takeGroup(isDue bool) bool {
	l := s.lane
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queue) == 0 || !isDue && !l.isGroupDue(l.slotCount-len(l.idleSlots)-1, false) {
		l.idleSlots = append(l.idleSlots, s)
		return false
	}
	count, groupBytes := 1, l.queue[0].stepBytes
	for count < min(len(l.queue), l.engine.config.MaxCommandsPerCommit) {
		if groupBytes+l.queue[count].stepBytes > l.engine.stepBytes {
			break
		}
		count, groupBytes = count+1, groupBytes+l.queue[count].stepBytes
	}
	l.queueBytes -= groupBytes
	s.requests = append(s.requests[:0], l.queue[:count]...)
	clear(l.queue[:count])
	if count == len(l.queue) {
		l.queue = l.queue[:0]
	} else {
		l.queue = l.queue[count:]
	}
	return true
}

func (s *slot) run() {
	for isFirst := true; s.takeGroup(isFirst); isFirst = false {
		s.sequence++
		sequence := binary.BigEndian.AppendUint64(nil, s.sequence)
		mutations := s.commit.Mutations[:0]
		for _, request := range s.requests {
			mutations = append(mutations, request.step...)
		}
		s.commit.Mutations = append(mutations, kv.Mutation{Type: kv.Set, Key: s.marker.Begin, Value: sequence})

		start := time.Now()
		version, err := s.commitUntilSettled(sequence)
		commitSeconds.Observe(time.Since(start).Seconds())
		commandsPerCommit.Observe(float64(len(s.requests)))
		for _, request := range s.requests {
			request.onDone(version, err)
		}
		for _, request := range s.requests {
			SendSignal(request.signal)
		}
		clear(s.requests)
		clear(s.commit.Mutations)
	}
}

// commitUntilSettled applies the slot's commit exactly once, unless the fence is
// revoked or the engine closes.
//
// Every attempt reads and writes the marker, and is sent only after the marker
// was seen without this sequence number at the attempt's read version. So when
// an attempt with an unknown result is still on its way, either it or the retry
// lands, and the other conflicts.
func (s *slot) commitUntilSettled(sequence []byte) (kv.Version, error) {
	e := s.lane.engine
	if e.lifetime.Err() != nil {
		return 0, ErrNotOwner
	}
	s.commit.ReadVersion, s.commit.Priority = e.versions.verified.get(), s.lane.priority
	mayBeApplied := false
	for attempt := 0; ; attempt++ {
		version, err := e.db.Commit(e.lifetime, &s.commit)
		if err == nil {
			e.versions.raiseVerified(version)
			return version, nil
		}
		if !kv.IsNotCommitted(err) {
			mayBeApplied = true
			unknownCommitResults.Inc()
		}
		// A store can refuse batch priority for minutes, and foreground commands wait
		// for this commit's latches. See journal/bulk-work.md.
		s.commit.Priority = kv.PriorityDefault
		isApplied := false
		if !kv.IsInvalid(err) {
			isApplied, err = s.prepareRetry(attempt, sequence)
		}
		switch {
		case isApplied:
			return s.commit.ReadVersion, nil
		case err == nil:
		case mayBeApplied:
			// An absent marker proves nothing after a revocation: it may have been collected.
			return 0, fmt.Errorf("%w: %s", ErrUnknownOutcome, err.Error())
		case kv.IsInvalid(err):
			return 0, fmt.Errorf("%w: %s", mvcc.ErrKeyTooLarge, err.Error())
		default:
			return 0, ErrNotOwner
		}
	}
}

// prepareRetry reads the fence and the marker at a fresh version, which becomes
// the commit's read version. It fails only if the engine cannot go on.
func (s *slot) prepareRetry(attempt int, sequence []byte) (isApplied bool, err error) {
	e := s.lane.engine
	for ; ; attempt++ {
		if err := backOff(e.lifetime, attempt); err != nil {
			return false, err
		}
		version, results, err := e.readFresh(e.lifetime, e.makeFenceQuery(), kv.Query{Begin: s.marker.Begin})
		if errors.Is(err, kv.ErrClosed) {
			return false, err
		}
		if err == nil {
			s.commit.ReadVersion = version
			marker := results[1].Pairs
			return len(marker) > 0 && bytes.Equal(marker[0].Value, sequence), e.verifyFence(version, results[0])
		}
	}
}
