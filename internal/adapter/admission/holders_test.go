package admission

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fillLimiter returns the count of the commands that c admits as new work, and leaves them running.
func fillLimiter(c *Controller) (admittedCount int) {
	for c.limiter.tryEnter() {
		admittedCount++
	}
	return admittedCount
}

// newControllerWithHolders returns a controller with 10 slots, of which 2 are reserved, and holders with the start timestamps from 0 on.
func newControllerWithHolders(holderCount uint64) *Controller {
	c := NewController()
	c.limiter.updateHolders(time.Now(), true)
	c.limiter.update(time.Now(), 10, 2, 0)
	for startTS := range holderCount {
		c.AddLockHolder(startTS)
		c.AddLockHolder(startTS)
	}
	return c
}

func TestLockHolderOccupiesOneSlotUntilItsReleaseOrDeadline(t *testing.T) {
	c := newControllerWithHolders(6)
	require.Equal(t, 4, fillLimiter(c))
	c.RemoveLockHolder(0)
	c.RemoveLockHolder(0)
	require.Equal(t, 1, fillLimiter(c))
	c.limiter.updateHolders(time.Now().Add(maxHolderDuration), true)
	require.Equal(t, 5, fillLimiter(c))
}

// Prewrites of optimistic transactions take locks without passing the limiter.
func TestLockHoldersLeaveReservedSlotsToNewWork(t *testing.T) {
	require.Equal(t, 2, fillLimiter(newControllerWithHolders(100)))
}

func TestLockHoldersAreNotStoredWithoutOverload(t *testing.T) {
	c := newControllerWithHolders(5)
	c.limiter.updateHolders(time.Now(), false)
	c.AddLockHolder(7)
	require.Empty(t, c.limiter.holderDeadlines)
}

func TestReadOfLockHolderPassesTheLimiter(t *testing.T) {
	c := newControllerWithHolders(3)
	canceled, cancel := context.WithCancel(t.Context())
	cancel() // A command that must wait then fails.
	isAdmitted := func(ts uint64) bool {
		fillLimiter(c)
		_, err := c.Admit(canceled, Command{Class: Read, NewWorkTS: ts})
		return err == nil
	}
	require.True(t, isAdmitted(1))
	require.False(t, isAdmitted(3))
	c.limiter.updateHolders(time.Now().Add(maxHolderDuration), true)
	require.True(t, isAdmitted(1), "the holder occupies no slot any more")
	c.RemoveLockHolder(1)
	require.False(t, isAdmitted(1))
	c.limiter.updateHolders(time.Now().Add(2*maxIdleDuration), true)
	require.False(t, isAdmitted(2))
}
