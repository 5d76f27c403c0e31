package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullQueueRefusesTheYoungestTransactionOfTheSameClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newControllerWithHolders(0)
		fillLimiter(c)
		c.budgets[queued].Capacity = 6 * commandOverheadBytes
		refused := make(chan uint64, 100)
		// startCommand returns the start timestamp of the command that is then refused, or 0.
		startCommand := func(ctx context.Context, startTS uint64) uint64 {
			go func() {
				if _, err := c.Admit(ctx, Command{NewWorkTS: startTS}); err != nil {
					refused <- startTS
				}
			}()
			if synctest.Wait(); len(refused) == 0 {
				return 0
			}
			return <-refused
		}
		client, otherClient := WithClient(t.Context(), &Client{}), WithClient(t.Context(), &Client{})
		require.Zero(t, startCommand(otherClient, 900))
		lastTS := uint64(100)
		for startCommand(client, lastTS+1) == 0 {
			lastTS++
		}
		usedBytes := c.GetUsedBytes(queued)
		require.Equal(t, lastTS, startCommand(client, 50))
		require.Equal(t, lastTS-1, startCommand(client, 51))
		require.Equal(t, uint64(200), startCommand(client, 200))
		require.Equal(t, usedBytes, c.GetUsedBytes(queued))

		c.limiter.update(time.Now(), 0, 0, 0)
		synctest.Wait()
		require.Empty(t, refused)
		require.Zero(t, c.GetUsedBytes(queued))
	})
}
