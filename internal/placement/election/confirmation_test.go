package election

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeposedLeaderIssuesNoTimestampAfterHiddenPause(t *testing.T) {
	s := newSimulation(t, 2)
	_, leaderIndex := s.waitForTimestamp()
	term := s.members[leaderIndex].elector.GetTerm()
	s.setHiddenPause(true, leaderIndex)
	s.waitForTimestamp()

	for _, restartsSuccessor := range []bool{false, true} {
		if restartsSuccessor {
			s.restartMember(1 - leaderIndex)
		}
		_, isAllocated := s.tryAllocate(leaderIndex, 1)
		require.False(t, isAllocated)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.Error(t, term.ConfirmLease(ctx))
	}
}

// An adapter could otherwise join the first term's last timestamp with reports that were delayed until the third.
func TestReportOfALaterTermOfTheSameProcessConfirmsNoEarlierOne(t *testing.T) {
	s := newSimulation(t, 2)
	firstReport := s.members[0].elector.GetReport()
	require.Equal(t, firstReport.TermID, s.members[1].elector.GetReport().TermID)
	for index, successorName := range []string{"1", "0"} {
		require.NoError(t, s.members[index].elector.Resign(t.Context(), successorName))
		s.advance(renewInterval)
		require.NotNil(t, s.members[1-index].elector.GetTerm())
	}
	require.NotContains(t, []uint64{0, firstReport.TermID}, s.members[1].elector.GetReport().TermID)
}

func TestOnlyTheLeaderReportsATimestampAndItCoversEarlierTerms(t *testing.T) {
	s := newSimulation(t, 2)
	s.waitForTimestamp()
	require.Equal(t, s.last.ToUint64(), s.members[0].elector.GetReport().LastTimestamp)
	require.Zero(t, s.members[1].elector.GetReport().LastTimestamp)

	s.members[0].isPaused = true
	s.advance(2 * takeoverDelay)
	require.Greater(t, s.members[1].elector.GetReport().LastTimestamp, s.last.ToUint64())
}

// Its replacement may have taken over meanwhile.
func TestMemberReportsNoTermWithoutARecentStoreRead(t *testing.T) {
	s := newSimulation(t, 2)
	s.members[1].isCutOff = true
	require.NotZero(t, s.members[1].elector.GetReport().TermID)
	s.advance(leaseDuration)
	require.Zero(t, s.members[1].elector.GetReport())
}
