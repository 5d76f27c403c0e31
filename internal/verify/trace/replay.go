package trace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gogo/protobuf/proto"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/retry"
	"github.com/parvane/kvbridge/internal/verify/model"
)

// Cluster is anything that speaks TiKV's and PD's protocols.
type Cluster interface {
	GetTimestamp(ctx context.Context) (uint64, error)
	// ScanRegions returns the regions that overlap an encoded key range.
	ScanRegions(ctx context.Context, start, end []byte) ([]model.Region, error)
	ListStores(ctx context.Context) ([]uint64, error)
	// Send returns an error if the outcome of the request is unknown.
	Send(ctx context.Context, storeID uint64, request proto.Message, transport Transport) (proto.Message, error)
	// TransferLeader only has to start the move.
	TransferLeader(ctx context.Context, regionID, storeID uint64) error
	SetSafePoint(ctx context.Context, ts uint64) error
}

// Options control a Replayer. The zero value is safe beside other traffic.
type Options struct {
	// Model must match the cluster's settings.
	Model model.Config
	// Transport is for steps that name none; the default is TransportBatch.
	Transport Transport
	// RetryTimeout bounds the retries of one step; the default is 30 s.
	RetryTimeout time.Duration
	// AllowsSafePoint permits safe_point steps, which make the whole cluster
	// discard its history.
	AllowsSafePoint bool
	// SendsInvalid sends the requests that crash TiKV, and expects any error.
	SendsInvalid bool
	// SendsRepeatedWrites sends the requests that crash TiKV only through its
	// resolved-ts component. SendsInvalid implies it.
	SendsRepeatedWrites bool
	// IsExact is for a healthy cluster with no other client. Timestamps then run
	// ahead of PD's, so the trace alone determines max_ts, and no variation in
	// commit timestamps, the status cache or lock storage is accepted. A section
	// fails if PD's timestamps pass its own and raise a commit timestamp.
	IsExact bool
	// MayMissDeadlocks accepts best-effort deadlock detection despite IsExact.
	MayMissDeadlocks bool
	// Record, if set, receives the answer of each step that has one, by its index in the section. It needs IsExact.
	Record func(index int, answer proto.Message)
}

// Stats counts what a Replayer did.
type Stats struct {
	// CommandCount is the number of responses that were compared and agreed.
	CommandCount int
	// SkippedCount is the number of commands that were not sent, because they
	// crash TiKV or TiKV's answer is unspecified.
	SkippedCount int
	// RetryCount counts retryable errors, and UnknownCount transport failures.
	RetryCount, UnknownCount int
	// VariationCount counts responses that agreed only by an invariant.
	VariationCount int
	// AbandonedCount counts sections that were cut short because a lock wait
	// raced with its timeout or too many states had become possible.
	AbandonedCount int
	// AnswerCount counts the responses that were also compared with a recorded answer.
	AnswerCount int
	// These count the lock waits and deadlocks that were compared, and the region changes that took place.
	WaitCount, DeadlockCount, SplitCount, MergeCount, MoveCount int
}

// Add accumulates other.
func (s *Stats) Add(other Stats) {
	s.CommandCount += other.CommandCount
	s.SkippedCount += other.SkippedCount
	s.RetryCount += other.RetryCount
	s.UnknownCount += other.UnknownCount
	s.VariationCount += other.VariationCount
	s.AbandonedCount += other.AbandonedCount
	s.AnswerCount += other.AnswerCount
	s.WaitCount += other.WaitCount
	s.DeadlockCount += other.DeadlockCount
	s.SplitCount += other.SplitCount
	s.MergeCount += other.MergeCount
	s.MoveCount += other.MoveCount
}

func (s *Stats) countDeadlock(response proto.Message) {
	if getDeadlock(response) != nil {
		s.DeadlockCount++
	}
}

func (s Stats) String() string {
	return fmt.Sprintf("commands=%d skipped=%d retries=%d unknown_outcomes=%d variations=%d abandoned_sections=%d",
		s.CommandCount, s.SkippedCount, s.RetryCount, s.UnknownCount, s.VariationCount, s.AbandonedCount)
}

// Replayer runs traces on a cluster and on the model, one at a time.
type Replayer struct {
	cluster Cluster
	options Options
	// highestTS is above every timestamp of earlier sections.
	highestTS uint64
	// Stats accumulates over all calls of Replay.
	Stats Stats
}

// NewReplayer returns a Replayer. Several may share a cluster unless IsExact is set.
func NewReplayer(cluster Cluster, options Options) *Replayer {
	options.Transport = cmp.Or(options.Transport, TransportBatch)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, 30*time.Second)
	return &Replayer{cluster: cluster, options: options}
}

var errAbandoned = errors.New("the section's outcome is no longer determined")

// errSectionTooSlow fails a replay but is no Mismatch, because a correct cluster can give the response.
var errSectionTooSlow = errors.New("the section is too slow")

// ErrIncompleteRecording means that Options.Record missed answers because of timing. Another replay can supply them.
var ErrIncompleteRecording = errors.New("the section's answers were not all recorded")

// newAbandonment excuses a difference by the timing of a lock wait.
func newAbandonment(excused *Mismatch) error {
	return fmt.Errorf("%w: %s: %s", errAbandoned, excused.Step.Op, excused.Difference)
}

// Replay checks the trace's expectations on the model, then compares every
// response of the cluster with the model's. A difference is a *Mismatch.
func (r *Replayer) Replay(ctx context.Context, trace Trace) error {
	if index := slices.IndexFunc(trace, func(s Step) bool { return s.Op == OpSafePoint }); index >= 0 && !r.options.AllowsSafePoint {
		return fmt.Errorf("line %d: safe_point discards the history of the whole cluster and needs --allow-gc", trace[index].Line)
	}
	if err := Simulate(trace, r.options.Model, nil); err != nil {
		return fmt.Errorf("the model does not meet an expectation: %w", err)
	}
	for _, section := range trace.SplitSections() {
		if err := r.replaySection(ctx, section); errors.Is(err, errAbandoned) {
			if r.options.Record != nil {
				return fmt.Errorf("%w: %w", ErrIncompleteRecording, err)
			}
			slog.Debug("section abandoned", "section", section[0].Note, "cause", err)
			r.Stats.AbandonedCount++
		} else if err != nil {
			return err
		}
	}
	return nil
}

// run is the replay of one section.
type run struct {
	*Replayer
	mapping
	section Trace
	regions []model.Region
	// candidates holds each state that the cluster may be in. There are several
	// after a lost response or a variation, until responses tell them apart.
	candidates []*model.Model
	waiters    map[int]*backgroundRequest
	// seenWaits holds each pair of a waiter and its holder that has existed.
	seenWaits map[[2]uint64]bool
	safePoint uint64
	// sentTS is the highest timestamp that may have raised max_ts unknown to the model.
	sentTS uint64
	// hasRaisedCommitTS is set once the cluster has chosen a higher commit timestamp
	// than the trace determines. Recorded answers do not apply afterwards.
	hasRaisedCommitTS bool
	startTime         time.Time
	// sectionNumber is consecutive across all replayers of the cluster.
	sectionNumber uint64
}

func (r *Replayer) replaySection(ctx context.Context, section Trace) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	run := &run{
		Replayer: r, section: section, candidates: []*model.Model{model.New()}, waiters: map[int]*backgroundRequest{},
		seenWaits: map[[2]uint64]bool{}, mapping: mapping{prefix: newPrefix(), claimsTiDBOrigin: r.options.IsExact},
		startTime: time.Now(),
	}
	run.candidates[0].Config = r.options.Model
	if err := run.refreshRegions(ctx); err != nil {
		return fmt.Errorf("split off a key range: %w", err)
	}
	if err := run.chooseOffset(ctx); err != nil {
		return fmt.Errorf("choose timestamps: %w", err)
	}
	defer func() { err = cmp.Or(err, run.cleanUp(ctx)) }()
	for index, step := range section {
		if err := cmp.Or(run.runStep(ctx, index), ctx.Err()); err != nil {
			if _, isMismatch := errors.AsType[*Mismatch](err); !isMismatch {
				err = fmt.Errorf("line %d, step %d (%s): %w", step.Line, index+1, step.Op, err)
			}
			return err
		}
	}
	return run.expireWaiters(ctx)
}

// cleanUp also runs after an interruption. It first lets the waiters end, since
// one could still be granted a lock.
func (r *run) cleanUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.options.RetryTimeout+maxLockWait)
	defer cancel()
	for _, w := range r.waiters {
		select {
		case <-w.done:
		case <-ctx.Done():
		}
	}
	return r.deleteData(ctx)
}

func (r *run) runStep(ctx context.Context, index int) error {
	r.recordWaits()
	// After a variation the step that was to end a wait may no longer end it.
	if !r.options.IsExact && r.isWaiterNearTimeout(time.Now().Add(maxLockWait/4)) {
		if err := r.expireWaiters(ctx); err != nil {
			return err
		}
	}
	switch step := r.section[index]; step.Op {
	case OpBegin:
		return nil
	case OpTransferLeader:
		return r.transferLeader(ctx, step)
	case OpMergeRegion:
		return r.mergeRegion(ctx, step)
	case OpSafePoint:
		if err := r.expireWaitersBeforeSafePoint(ctx, step.TS+r.offset); err != nil {
			return err
		}
		r.safePoint = max(r.safePoint, step.TS+r.offset)
		for _, candidate := range r.candidates {
			candidate.CollectGarbage(r.safePoint)
		}
		return r.retry(ctx, func() error { return r.cluster.SetSafePoint(ctx, r.safePoint) })
	case OpAwait:
		return r.expireWaiters(ctx)
	}
	return r.runCommand(ctx, index)
}

const (
	// exactLeadMS is the minimum lead that keeps an exact replay ahead of the cluster's own max_ts updates.
	exactLeadMS = 20_000
	// exactSectionTimeout is exactLeadMS less a margin for the jump of timestamps at a change of PD's leader.
	exactSectionTimeout = exactLeadMS*time.Millisecond - 5*time.Second
	// maxLeadMS stays inside the 60 s that TiKV allows a timestamp to be ahead.
	maxLeadMS = 55_000
	// maxWaitMS bounds the wait for PD to pass a section's timestamps.
	maxWaitMS = 5_000
	// maxSafePointWaitMS replaces maxWaitMS for a section that would otherwise start below the safe point.
	maxSafePointWaitMS = 60_000
	// Concurrent sections get different logical offsets, because a store's
	// status cache is keyed by start_ts alone.
	logicalSlotSize, logicalSlotCount = 2048, 64
	// Sections with equal logical offsets get different distances from the safe point.
	// physicalSlotMS is prime, because the timestamps of a trace often differ by round numbers.
	physicalSlotMS, physicalSlotCount = 61, 64
)

// sectionCounter is a Cluster that replayers of several processes can share.
type sectionCounter interface {
	// countSection returns consecutive numbers, across all processes.
	countSection(ctx context.Context) (uint64, error)
}

// localSectionCount numbers the sections of a Cluster that lives in this process.
var localSectionCount atomic.Uint64

func (r *run) allocateLogicalOffset(ctx context.Context) (offset uint64, err error) {
	r.sectionNumber = localSectionCount.Add(1)
	if counter, isShared := r.cluster.(sectionCounter); isShared {
		err = r.retry(ctx, func() (err error) {
			r.sectionNumber, err = counter.countSection(ctx)
			return err
		})
	}
	return r.sectionNumber % logicalSlotCount * logicalSlotSize, err
}

// chooseOffset moves the section to just after the present and waits until PD
// has passed it, so no timestamp is in the future. A section that spans more
// than maxWaitMS starts in the past instead.
func (r *run) chooseOffset(ctx context.Context) error {
	lowest, highest := findTimestampRange(r.section...)
	spanMS := highest>>logicalBits - lowest>>logicalBits + 1
	logicalOffset, err := r.allocateLogicalOffset(ctx)
	if err != nil {
		return err
	}
	now, err := r.getTimestamp(ctx)
	if err != nil {
		return err
	}
	startMS, leadMS := now>>logicalBits+1, uint64(0)
	if r.options.IsExact {
		if spanMS > maxLeadMS-exactLeadMS {
			return fmt.Errorf("the section spans %d ms; an exact replay allows %d ms", spanMS, maxLeadMS-exactLeadMS)
		}
		if r.highestTS == 0 {
			// An earlier exact replay can have raised max_ts this far.
			r.highestTS = now + maxLeadMS<<logicalBits
		}
		// The longest lead gives the section the most time before PD's timestamps pass it.
		startMS, leadMS = max(startMS+maxLeadMS-spanMS, r.highestTS>>logicalBits+1), maxLeadMS
	} else if spanMS > maxWaitMS {
		if startMS, err = r.choosePastStart(ctx, startMS-min(spanMS, startMS-1)); err != nil {
			return err
		}
	}
	r.offset = (startMS-lowest>>logicalBits)<<logicalBits + logicalOffset
	r.sentTS, r.highestTS = startMS<<logicalBits, highest+r.offset+1<<logicalBits
	for now>>logicalBits+leadMS <= r.highestTS>>logicalBits && err == nil {
		if err = clock.Sleep(ctx, 5*time.Millisecond); err == nil {
			now, err = r.getTimestamp(ctx)
		}
	}
	r.candidates[0].SetCurrentTS(r.highestTS)
	return err
}

// safePointReader is a Cluster that can have a safe point from before the section.
type safePointReader interface {
	getSafePoint(ctx context.Context) (uint64, error)
}

// choosePastStart raises startMS above the cluster's safe point. If that takes more
// than maxSafePointWaitMS, the commands at or below the safe point are skipped instead.
func (r *run) choosePastStart(ctx context.Context, startMS uint64) (uint64, error) {
	reader, hasSafePoint := r.cluster.(safePointReader)
	if !hasSafePoint {
		return startMS, nil
	}
	var safePoint uint64
	err := r.retry(ctx, func() (err error) {
		safePoint, err = reader.getSafePoint(ctx)
		return err
	})
	if minStartMS := safePoint>>logicalBits + 1; minStartMS <= startMS+maxSafePointWaitMS {
		return max(startMS, minStartMS+r.sectionNumber/logicalSlotCount%physicalSlotCount*physicalSlotMS), err
	}
	r.safePoint = safePoint
	return startMS, err
}

func (r *run) getTimestamp(ctx context.Context) (ts uint64, err error) {
	err = r.retry(ctx, func() (err error) {
		ts, err = r.cluster.GetTimestamp(ctx)
		return err
	})
	return ts, err
}

// retry repeats attempt until it succeeds or RetryTimeout has passed.
func (r *run) retry(ctx context.Context, attempt func() error) error {
	backoff := newBackoff(r.options.RetryTimeout)
	for {
		err := attempt()
		if err == nil || !backoff.wait(ctx) {
			return err
		}
	}
}

var replayBackoff = retry.Backoff{InitialDelay: 400 * time.Microsecond, MaxDelay: 200 * time.Millisecond}

// backoff applies replayBackoff until a deadline.
type backoff struct {
	deadline     time.Time
	attemptCount int
}

func newBackoff(timeout time.Duration) *backoff {
	return &backoff{deadline: time.Now().Add(timeout)}
}

// wait sleeps and reports whether another attempt is allowed.
func (b *backoff) wait(ctx context.Context) bool {
	b.attemptCount++
	return time.Now().Before(b.deadline) && replayBackoff.Sleep(ctx, b.attemptCount-1) == nil
}
