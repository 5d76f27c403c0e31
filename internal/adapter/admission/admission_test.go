package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/memory"
)

func TestOneClientExhaustsNoBudget(t *testing.T) {
	const connectionCount = 4 // client-go's default
	for _, class := range []Class{Read, Write, Finish} {
		controller, admittedCount := NewController(), 0
		for range connectionCount {
			greedy := WithClient(t.Context(), &Client{})
			for _, err := controller.Admit(greedy, Command{Class: class}); err == nil; _, err = controller.Admit(greedy, Command{Class: class}) {
				admittedCount++
			}
		}
		require.Greater(t, admittedCount, 10_000)
		_, err := controller.Admit(WithClient(t.Context(), &Client{}), Command{Class: class})
		require.NoError(t, err)
	}
}

func TestFullProcessRefusesNewWorkAndNoCommit(t *testing.T) {
	defer memory.SetProcessLimit(memory.SetProcessLimit(0))
	controller := NewController()
	countAdmitted := func(class Class) (count int64) {
		for permit, err := controller.Admit(t.Context(), Command{Class: class}); err == nil; permit, err = controller.Admit(t.Context(), Command{Class: class}) {
			t.Cleanup(permit.Release)
			count++
		}
		return count
	}
	require.InDelta(t, 1024, countAdmitted(Write), 1)
	require.InDelta(t, 1024, countAdmitted(Read), 1)
	require.Equal(t, classes[Finish].budgetBytes/commandOverheadBytes, countAdmitted(Finish))
}
