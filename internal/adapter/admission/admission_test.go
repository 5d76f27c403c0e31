package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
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
