package election

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// defaultLockTTL is client-go's TTL for the locks of a small transaction.
const defaultLockTTL = 3 * time.Second

var (
	startTime      = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	errUnreachable = errors.New("store is unreachable")
)

// simulation steps electors on a manual clock, on the test's goroutine.
type simulation struct {
	t   require.TestingT
	db  kv.DB
	now time.Duration
	// members also lists the processes that were replaced.
	members     []*simulatedMember
	memberCount int
	last        Timestamp
}

// simulatedMember is an elector and its own connection to the store.
type simulatedMember struct {
	kv.DB
	name    string
	elector *Elector
	// monotonicTime does not advance while isClockStopped.
	monotonicTime  time.Duration
	isClockStopped bool
	wallOffset     time.Duration
	nextStepTime   time.Duration
	isPaused       bool
	isCutOff       bool
	// beforeCommit and afterCommit run once, around the next commit.
	beforeCommit, afterCommit func() error
}

func (m *simulatedMember) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	if m.isCutOff {
		return 0, errUnreachable
	}
	return m.DB.GetReadVersion(ctx, priority)
}

func (m *simulatedMember) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if err := runOnce(&m.beforeCommit); err != nil {
		return 0, err
	}
	version, err := m.DB.Commit(ctx, commit)
	return version, errors.Join(err, runOnce(&m.afterCommit))
}

func runOnce(hook *func() error) error {
	run := *hook
	if *hook = nil; run == nil {
		return nil
	}
	return run()
}

func newSimulation(t require.TestingT, memberCount int) *simulation {
	s := &simulation{t: t, memberCount: memberCount, db: memkv.NewWithOptions(memkv.Options{ManualClock: true})}
	for index := range memberCount {
		s.members = append(s.members, &simulatedMember{DB: s.db, name: fmt.Sprint(index)})
		s.restartMember(index)
	}
	s.advance(time.Second)
	return s
}

func (s *simulation) restartMember(index int) {
	member := s.members[index]
	member.monotonicTime = 0 // Each process has its own monotonic origin.
	member.elector = NewElector(Config{
		DB: member, Name: member.name, MemberCount: s.memberCount, InstanceID: 1 << (index + 1),
		Logger: slog.New(slog.DiscardHandler), OnElected: func(*Term) {},
		NewConfirmer: func(term *Term) Confirmer { return simulatedConfirmer{s, member, term} },
		Clock: Clock{
			GetMonotonicTime: func() time.Duration { return member.monotonicTime },
			GetWallTime:      func() time.Time { return startTime.Add(s.now + member.wallOffset) },
		},
	})
}

// simulatedConfirmer runs a round on the caller's goroutine.
type simulatedConfirmer struct {
	*simulation
	member *simulatedMember
	term   *Term
}

func (c simulatedConfirmer) Start(onDone func(error)) {
	if slices.ContainsFunc(c.members, func(other *simulatedMember) bool {
		report := other.elector.GetReport()
		return other != c.member && c.term.AcceptsReport(report) && c.isReportedByOthers(c.member, report.TermID)
	}) {
		onDone(nil)
	} else {
		onDone(c.term.ConfirmByStore(context.Background()))
	}
}

// isReportedByOthers reports whether a running process of each other name reports termID.
func (s *simulation) isReportedByOthers(member *simulatedMember, termID uint64) bool {
	names := map[string]bool{member.name: true}
	for _, other := range s.members {
		if !other.isPaused && other.elector.GetReport().TermID == termID {
			names[other.name] = true
		}
	}
	return len(names) == s.memberCount
}

func (s *simulation) advanceClocks(duration time.Duration) {
	s.now += duration
	s.db.(*memkv.DB).AdvanceVersion(kv.Version(duration.Seconds() * float64(kv.VersionsPerSecond)))
	for _, member := range s.members {
		if !member.isClockStopped {
			member.monotonicTime += duration
		}
	}
}

func (s *simulation) advance(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.advanceClocks(10 * time.Millisecond) {
		for _, member := range s.members {
			if member.isPaused || s.now < member.nextStepTime {
				continue
			}
			err := member.elector.updateLease(context.Background())
			member.nextStepTime = s.now + member.elector.getStepInterval(err)
		}
	}
}

// tryAllocate asks one member without waiting, and checks the order of all answers.
func (s *simulation) tryAllocate(index int, count uint32) (time.Time, bool) {
	term := s.members[index].elector.GetTerm()
	if term == nil {
		return time.Time{}, false
	}
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	timestamp, err := term.Allocate(ctx, count)
	if err != nil {
		return time.Time{}, false
	}
	require.GreaterOrEqual(s.t, timestamp.Logical, int64(count))
	require.LessOrEqual(s.t, timestamp.Logical, int64(MaxCount))
	require.Greater(s.t, timestamp.ToUint64()-uint64(count)+1, s.last.ToUint64(), "timestamp went back")
	s.last = timestamp
	return time.UnixMilli(timestamp.Physical), true
}

// waitForTimestamp advances until a member that is not paused answers.
func (s *simulation) waitForTimestamp() (physical time.Time, leaderIndex int) {
	for range 500 {
		for index, member := range s.members {
			if member.isPaused {
				continue
			}
			if physical, ok := s.tryAllocate(index, 1); ok {
				return physical, index
			}
		}
		s.advance(10 * time.Millisecond)
	}
	require.Fail(s.t, "no leader within 5 s")
	return time.Time{}, 0
}

// A bound that runs 5 s ahead, as PD's does, fails this test: the successor's
// first timestamp would lie past the lock's TTL less than 2 s after the lock.
func TestFailoverDoesNotExpireLiveLock(t *testing.T) {
	for _, successorWallOffset := range []time.Duration{0, time.Hour, -time.Hour} {
		s := newSimulation(t, 2)
		s.members[1].wallOffset = successorWallOffset
		lockTime, leaderIndex := s.waitForTimestamp()
		killTime := s.now
		s.members[leaderIndex].isPaused = true

		firstTime, _ := s.waitForTimestamp()
		require.Less(t, s.now-killTime, 2*time.Second)
		require.Less(t, firstTime.Sub(lockTime), defaultLockTTL)
		require.WithinDuration(t, lockTime.Add(s.now-killTime), firstTime, 2*pollInterval)
	}
}

func TestResignationHandsOverWithoutJump(t *testing.T) {
	s := newSimulation(t, 3)
	before, _ := s.waitForTimestamp()
	resignTime := s.now
	require.NoError(t, s.members[0].elector.Resign(context.Background(), "2"))
	after, leaderIndex := s.waitForTimestamp()
	require.Equal(t, 2, leaderIndex)
	require.LessOrEqual(t, s.now-resignTime, 2*pollInterval)
	require.WithinDuration(t, before, after, 2*pollInterval)
}

// Without the bound, the restarted member would start from its wall clock.
func TestRestartWithEarlierWallClockStaysAboveBound(t *testing.T) {
	s := newSimulation(t, 1)
	for range 2000 {
		s.tryAllocate(0, MaxCount) // Each call takes a whole millisecond.
	}
	stored, err := leaseCell.Load(context.Background(), s.db)
	require.NoError(t, err)
	require.Equal(t, stored.Bound, s.last.Physical)
	require.LessOrEqual(t, stored.Bound, startTime.Add(s.now+time.Second).UnixMilli())

	s.members[0].wallOffset = -time.Hour
	s.restartMember(0)
	physical, _ := s.waitForTimestamp()
	require.WithinRange(t, physical, time.UnixMilli(stored.Bound+1), time.UnixMilli(stored.Bound).Add(pollInterval))
}

func TestWallClockStepIsSlewed(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		s := newSimulation(t, 1)
		before, _ := s.waitForTimestamp()
		s.members[0].wallOffset = step
		s.advance(10 * time.Second)
		after, _ := s.waitForTimestamp()
		require.WithinDuration(t, before.Add(10*time.Second), after, 500*time.Millisecond)
	}
	s := newSimulation(t, 1)
	s.members[0].wallOffset = 300 * time.Millisecond
	s.advance(10 * time.Second)
	physical, _ := s.waitForTimestamp()
	require.WithinDuration(t, startTime.Add(s.now+300*time.Millisecond), physical, time.Millisecond)
}

func TestRestartAfterDowntimeFollowsWallClock(t *testing.T) {
	s := newSimulation(t, 1)
	s.advanceClocks(24 * time.Hour)
	s.restartMember(0)
	physical, _ := s.waitForTimestamp()
	require.WithinDuration(t, startTime.Add(s.now), physical, time.Millisecond)
}

func TestLeaderKeepsTermAcrossStoreOutage(t *testing.T) {
	s := newSimulation(t, 3)
	term := s.members[0].elector.GetTerm()
	for _, member := range s.members {
		member.isCutOff = true
	}
	s.advance(10 * time.Second)
	_, ok := s.tryAllocate(0, 1)
	require.False(t, ok)
	require.Empty(t, s.members[0].elector.GetLeaderName())
	require.Zero(t, testutil.ToFloat64(leaderGauge))

	s.members[1].isCutOff, s.members[2].isCutOff = false, false
	s.advance(700 * time.Millisecond)
	s.members[0].isCutOff = false
	s.advance(5 * time.Second)
	require.Same(t, term, s.members[0].elector.GetTerm())
	require.EqualValues(t, 1, testutil.ToFloat64(leaderGauge))
	_, ok = s.tryAllocate(0, 1)
	require.True(t, ok)
}

// The renewal commits, but its reply arrives after a successor has started.
func TestLateRenewalReplyGrantsNothing(t *testing.T) {
	s := newSimulation(t, 2)
	leader := s.members[0]
	leader.afterCommit = func() error {
		leader.isPaused = true
		s.advance(renewInterval)
		s.advance(takeoverDelay)
		_, ok := s.tryAllocate(1, 1)
		require.True(t, ok)
		return nil
	}
	require.NoError(t, leader.elector.updateLease(context.Background()))
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	require.Error(t, leader.elector.GetTerm().ConfirmLease(ctx))
}

// The leader renews between the follower's last poll and its takeover.
func TestTakeoverConflictsWithRenewal(t *testing.T) {
	s := newSimulation(t, 2)
	leader, follower := s.members[0], s.members[1]
	leader.isPaused = true
	follower.beforeCommit = func() error {
		leader.isPaused = false
		return leader.elector.updateLease(context.Background())
	}
	s.advance(3 * time.Second)
	require.False(t, leader.isPaused)
	require.Nil(t, follower.elector.GetTerm())
}

func TestTimestampsIncreaseUnderRandomFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulation(t, 3)
		for range 60 {
			index := rapid.IntRange(0, 2).Draw(t, "member")
			member := s.members[index]
			switch rapid.IntRange(0, 6).Draw(t, "fault") {
			case 0:
				member.isPaused = !member.isPaused
			case 1:
				member.isCutOff = !member.isCutOff
			case 2:
				member.wallOffset = time.Duration(rapid.IntRange(-1, 1).Draw(t, "hours")) * time.Hour
			case 3:
				s.restartMember(index)
			case 4:
				_ = member.elector.Resign(context.Background(), "") // It fails while cut off.
			case 5:
				member.afterCommit = func() error { member.isCutOff = true; return kv.ErrUnknownResult }
			}
			s.advance(time.Duration(rapid.IntRange(0, 2000).Draw(t, "milliseconds")) * time.Millisecond)
			for range 6 {
				s.tryAllocate(rapid.IntRange(0, 2).Draw(t, "asked"), rapid.SampledFrom([]uint32{1, 1000, MaxCount}).Draw(t, "count"))
			}
		}
		for _, member := range s.members {
			member.isPaused, member.isCutOff, member.afterCommit = false, false, nil
		}
		s.waitForTimestamp()
	})
}

func TestRestartedMemberHasATimelineOnlyAfterARenewal(t *testing.T) {
	s := newSimulation(t, 2)
	_, leaderIndex := s.waitForTimestamp()
	require.True(t, s.members[leaderIndex].elector.HasTimeline())
	s.restartMember(1 - leaderIndex)
	follower := s.members[1-leaderIndex].elector
	require.NoError(t, follower.updateLease(t.Context()))
	require.NotEmpty(t, follower.GetLeaderName())
	require.False(t, follower.HasTimeline())
	s.advance(2 * renewInterval)
	require.True(t, follower.HasTimeline())
}
