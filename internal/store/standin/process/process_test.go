package process

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCloseReleasesResourcesAfterTasks(t *testing.T) {
	lifecycle, closeError, hasTaskEnded := NewLifecycle("log", "a"), errors.New("close failed"), false
	lifecycle.Tasks.Go(func() {
		<-lifecycle.Context.Done()
		lifecycle.Fail(lifecycle.Context.Err())
		hasTaskEnded = true
	})
	lifecycle.CloseAfterStop(func() error {
		if !hasTaskEnded {
			return errors.New("a task is still running")
		}
		return closeError
	})
	require.ErrorIs(t, lifecycle.Close(), closeError)
}

func TestFailureStopsNodeWithBlockedTask(t *testing.T) {
	lifecycle, failure := NewLifecycle("storage", "a"), errors.New("disk is full")
	lifecycle.Tasks.Go(func() { <-t.Context().Done() })
	lifecycle.CloseAfterStop(func() error { return nil })
	lifecycle.Fail(failure)
	lifecycle.Fail(errors.New("later error"))
	<-lifecycle.Done()
	require.ErrorIs(t, lifecycle.Close(), failure)
}
