package replybudget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExtensionsAreBoundedAndCoverNoReply(t *testing.T) {
	var holder Charge
	require.NoError(t, holder.AddReply(largePoolBytes+1))
	for range 2 {
		oversized := Charge{IsLastPage: true}
		require.ErrorIs(t, oversized.AddLoad(extensionBytes+1), ErrExhausted)
		charges := make([]Charge, maxExtensionCount)
		for index := range charges {
			charges[index].IsLastPage = true
			require.NoError(t, charges[index].AddLoad(extensionBytes/2))
			require.NoError(t, charges[index].AddLoad(extensionBytes/2))
			require.ErrorIs(t, charges[index].AddLoad(1), ErrExhausted)
		}
		excess := Charge{IsLastPage: true}
		require.ErrorIs(t, excess.AddLoad(extensionBytes), ErrExhausted)
		for index := range charges {
			charges[index].IsLastPage = false
			require.ErrorIs(t, charges[index].AddReply(extensionBytes), ErrExhausted)
			charges[index].Release()
		}
	}
	holder.Release()
	requireAllReleased(t)
}
