package election

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// replaceMember starts a process with the member's name on another machine, and returns its index. The old one keeps its state.
func (s *simulation) replaceMember(index int) int {
	s.members = append(s.members, &simulatedMember{DB: s.db, name: s.members[index].name})
	s.restartMember(len(s.members) - 1)
	return len(s.members) - 1
}

// setHiddenPause pauses or resumes members together with their clocks.
func (s *simulation) setHiddenPause(isPaused bool, indexes ...int) {
	for _, index := range indexes {
		s.members[index].isPaused, s.members[index].isClockStopped = isPaused, isPaused
	}
}

// requireNoOldReport fails if the members would confirm an adapter whose lease ends below an issued timestamp.
func (s *simulation) requireNoOldReport() {
	for _, member := range s.members {
		if report := member.elector.GetReport(); report.TermID != 0 && report.LastTimestamp != 0 && s.isReportedByOthers(member, report.TermID) {
			require.GreaterOrEqual(s.t, report.LastTimestamp, s.last.ToUint64(), "members confirm an old timestamp")
		}
	}
}

// askAllMembers checks the answers of each process, the newest first, as if all had just resumed.
func (s *simulation) askAllMembers() {
	for _, member := range s.members {
		defer func(wasPaused bool) { member.isPaused = wasPaused }(member.isPaused)
		member.isPaused = false
	}
	for index := range slices.Backward(s.members) {
		s.tryAllocate(index, 1)
		s.requireNoOldReport()
	}
}

func TestReplacedMembersConfirmNoDeposedLeaderAfterHiddenPause(t *testing.T) {
	for _, replacedIndexes := range [][]int{{0}, {1}, {0, 1}, {1, 2}} {
		t.Run(fmt.Sprint(replacedIndexes), func(t *testing.T) {
			s := newSimulation(t, 3)
			s.waitForTimestamp()
			s.setHiddenPause(true, 0, 1, 2)
			for _, index := range replacedIndexes {
				s.replaceMember(index)
			}
			s.advance(3 * takeoverDelay)
			s.askAllMembers()
			s.setHiddenPause(false, 0, 1, 2)
			s.waitForTimestamp()
		})
	}
}

// Member 1 leaves the roster before it takes over. Its old process must not confirm for it.
func TestProcessOutsideTheRosterConfirmsNothing(t *testing.T) {
	s := newSimulation(t, 3)
	replacement := s.replaceMember(1)
	s.advance(time.Second)
	s.waitForTimestamp()
	s.setHiddenPause(true, 0, 1, 2)
	_, leaderIndex := s.waitForTimestamp()
	require.Equal(t, replacement, leaderIndex)
	s.askAllMembers()
}

func TestReportOfAnEarlierRosterConfirmsNothing(t *testing.T) {
	for _, commitResult := range []error{nil, kv.ErrUnknownResult} {
		s := newSimulation(t, 3)
		s.waitForTimestamp()
		s.setHiddenPause(true, 0, 1, 2)
		replacement := s.replaceMember(1)
		s.advance(pollInterval)
		leader := s.members[0]
		leader.afterCommit = func() error { leader.isCutOff = true; return commitResult }
		_ = leader.elector.updateLease(t.Context())
		_, leaderIndex := s.waitForTimestamp()
		require.Equal(t, replacement, leaderIndex)
		s.askAllMembers()
	}
}

func TestReplacementOfARunningLeaderDoesNotEnterItsRoster(t *testing.T) {
	s := newSimulation(t, 3)
	s.replaceMember(0)
	s.advance(time.Second)
	require.True(t, s.isReportedByOthers(s.members[0], s.members[0].elector.GetReport().TermID))
	s.setHiddenPause(true, 0, 1, 2)
	s.advance(3 * takeoverDelay)
	s.askAllMembers()
}

func TestLeaderIsElectedAfterTheLossOfAllProcesses(t *testing.T) {
	for name, startMembers := range map[string]func(*simulation){
		"one restarts on its running machine": func(s *simulation) { s.restartMember(1); s.members[1].isPaused = false },
		"all machines restart":                func(s *simulation) { s.replaceMember(0); s.replaceMember(1); s.replaceMember(2) },
		"one had retired, and the other machines restart": func(s *simulation) {
			require.NoError(t, s.members[2].elector.Retire(t.Context()))
			s.replaceMember(0)
			s.replaceMember(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 3)
			s.waitForTimestamp()
			for _, member := range s.members {
				member.isPaused = true
			}
			startMembers(s)
			s.waitForTimestamp()
		})
	}
}

func TestReplacementConfirmsAfterOneRenewal(t *testing.T) {
	s := newSimulation(t, 3)
	s.members[1].isPaused = true
	s.replaceMember(1)
	s.advance(renewInterval + 2*pollInterval)
	s.members[0].isCutOff = true
	_, isAllocated := s.tryAllocate(0, 1)
	require.True(t, isAllocated)
}

// Member 2 is never replaced, because no rule can fence a cluster whose processes were all paused and replaced.
func TestAnswersAreCurrentUnderRandomHiddenPausesAndReplacements(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulation(t, 3)
		for range 20 {
			index := rapid.IntRange(0, len(s.members)-1).Draw(t, "member")
			member := s.members[index]
			switch rapid.IntRange(0, 5).Draw(t, "fault") {
			case 0:
				s.setHiddenPause(!member.isPaused, index)
			case 1:
				for index := range s.members {
					s.setHiddenPause(true, index)
				}
			case 2:
				s.replaceMember(index % 2)
			case 3:
				s.restartMember(index)
			case 4:
				_ = member.elector.Resign(context.Background(), "") // It fails while cut off.
			case 5:
				member.isCutOff = false
				member.afterCommit = func() error { member.isCutOff = true; return kv.ErrUnknownResult }
			}
			s.advance(rapid.SampledFrom([]time.Duration{0, pollInterval, renewInterval, 2 * time.Second}).Draw(t, "duration"))
			s.askAllMembers()
		}
	})
}
