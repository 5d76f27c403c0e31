package migrate

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// joinTimeout is how long JoinCopy waits for the first process of a copy.
const joinTimeout = time.Minute

var (
	// ErrNoSnapshot means that JoinCopy has found no copy to join.
	ErrNoSnapshot = errors.New("no 'kvbridge migrate copy' from --from-pd to --to-pd has started; run it without --join on one machine")

	errSnapshotComplete  = errors.New("the snapshot is complete")
	errAssignmentRevoked = fmt.Errorf("%w, or this process was silent for %v and has lost its ranges; run the command again to continue", ErrSuperseded, heartbeatTimeout)
)

// assignment holds the ranges that one process is copying. The process may write only while the state has it.
type assignment struct {
	Spans spanSet `json:"spans,omitempty"`
	// HeartbeatCount grows with each update, from 1.
	HeartbeatCount uint64 `json:"heartbeat_count"`
}

func (s *state) setAssignment(writerID string, spans spanSet) {
	if s.Assignments == nil {
		s.Assignments = map[string]assignment{}
	}
	s.Assignments[writerID] = assignment{Spans: spans, HeartbeatCount: s.Assignments[writerID].HeartbeatCount + 1}
}

func (s *state) revokeAssignment(writerID string) {
	s.Unfenced = s.Unfenced.addSet(s.Assignments[writerID].Spans)
	delete(s.Assignments, writerID)
}

func (s *state) revokeAllAssignments() {
	for writerID := range s.Assignments {
		s.revokeAssignment(writerID)
	}
}

// inheritSnapshot prepares s to replace current, whose writer was previousID. The processes that
// have joined continue if the snapshot is the same. It modifies current.
func (s *state) inheritSnapshot(current *state, previousID string) {
	if current.SyncPoint == s.SyncPoint && current.Generation == s.Generation {
		current.revokeAssignment(previousID)
		s.Copied, s.IngestTS = current.Copied, current.IngestTS
	} else {
		current.revokeAllAssignments()
	}
	s.Assignments, s.Unfenced = current.Assignments, current.Unfenced
}

// listFreeSpans returns up to maxCount spans that are neither copied nor assigned.
// Each lies in one of ranges, which partition all keys.
func (s *state) listFreeSpans(ranges []mvcc.Span, maxCount int) (spans []mvcc.Span) {
	unavailable := s.Copied
	for _, assigned := range s.Assignments {
		unavailable = unavailable.addSet(assigned.Spans)
	}
	for _, gap := range unavailable.listGaps() {
		for _, current := range ranges[findSpanIndex(ranges, gap.Start):] {
			span := gap.Intersect(current)
			if span.IsEmpty() || len(spans) == maxCount {
				break
			}
			spans = append(spans, span)
		}
	}
	return spans
}

// assignmentMonitor is keyed by the IDs in state.Assignments.
type assignmentMonitor map[string]heartbeatMonitor

// revokeStopped revokes the assignments that it has seen unchanged for heartbeatTimeout.
func (m assignmentMonitor) revokeStopped(current *state, readTime time.Time) {
	for writerID, assigned := range current.Assignments {
		heartbeat := m[writerID]
		if heartbeat.hasStopped(assigned.HeartbeatCount, readTime) {
			current.revokeAssignment(writerID)
		}
		m[writerID] = heartbeat
	}
}

// joinSnapshot adds an assignment to the snapshot that is being copied. The writer is never nil.
func (m *Migration) joinSnapshot(ctx context.Context) (w *writer, initial state, _ error) {
	w = &writer{Migration: m, id: rand.Text(), hasJoined: true}
	w.syncPoint.Store(&SyncPoint{})
	for deadline := time.Now().Add(joinTimeout); ; {
		stored, opposite, err := m.readStates(ctx)
		if err != nil {
			return w, state{}, err
		} else if opposite != nil || stored.Generation == 0 && time.Now().After(deadline) {
			return w, state{}, ErrNoSnapshot
		} else if stored.Generation != 0 {
			break
		}
		m.printProgress("copy: waiting for 'kvbridge migrate copy' without --join to start")
		if err := clock.Sleep(ctx, progressInterval); err != nil {
			return w, state{}, err
		}
	}
	err := m.target.updateState(ctx, func(current *state) error {
		if current.SourceID == m.source.id && current.hasSyncPoint() {
			return errSnapshotComplete
		} else if current.SourceID != m.source.id || current.IngestTS == 0 || current.WriterID == "" {
			return ErrNoSnapshot
		}
		current.setAssignment(w.id, nil)
		initial = *current
		return nil
	})
	w.syncPoint.Store(new(initial.SyncPoint))
	return w, initial, err
}

// stopSnapshotCopy ensures that no process of an incomplete copy from sourceID writes to c again.
func (c *cluster) stopSnapshotCopy(ctx context.Context, sourceID uint64) error {
	var unfenced spanSet
	err := c.updateState(ctx, func(current *state) error {
		if current.SourceID != sourceID || current.hasSyncPoint() {
			return errStateUnchanged
		}
		current.revokeAllAssignments()
		current.WriterID, unfenced = "", current.Unfenced
		return nil
	})
	for index := 0; index < len(unfenced) && err == nil; index++ {
		err = c.fenceIngests(ctx, unfenced[index])
	}
	return err
}
