package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExecutionDelayIsLeastWaitOfOldestCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay executionDelay
		var lastDelay time.Duration
		runIteration := func(waits ...time.Duration) time.Duration {
			time.Sleep(delayWindow / 2)
			for index, wait := range waits {
				require.Equal(t, index == 0, delay.addCommand(time.Now().Add(-wait)))
			}
			return delay.endIteration()
		}
		require.Zero(t, runIteration(0, 30), "the loop was idle before")
		for range minIterationCount {
			runIteration(30)
		}
		require.Zero(t, runIteration(1, 20, 2), "the window has not ended")
		require.EqualValues(t, 20, runIteration(40))
		runIteration(0)
		require.Zero(t, runIteration(50), "one iteration without a wait shows that the queue has emptied")

		require.False(t, delay.addStarvedIteration(time.Now()))
		for range minIterationCount + 1 {
			time.Sleep(delayWindow)
			require.True(t, delay.addStarvedIteration(time.Now()))
			lastDelay = delay.endIteration()
		}
		require.Equal(t, 2*delayWindow+50, lastDelay, "the delay grows while no command can start")
	})
}

func TestStallsOfALoopThatKeepsUpAreNoExecutionDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay executionDelay
		for index := range 10 * minIterationCount {
			wait := 2 * delayWindow
			if time.Sleep(wait); index%minIterationCount == 0 {
				wait = 0
			}
			delay.addCommand(time.Now().Add(-wait))
			require.Zero(t, delay.endIteration())
		}
	})
}
