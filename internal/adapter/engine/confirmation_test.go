package engine

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestReadOverlapsItsConfirmationAndIsAnsweredOnlyAfterIt(t *testing.T) {
	errLocked := errors.New("key is locked")
	for _, test := range []struct{ readErr, confirmationErr, expected error }{
		{}, {readErr: errLocked, expected: errLocked}, {confirmationErr: ErrNotOwner, expected: ErrNotOwner}, {errLocked, ErrNotOwner, ErrNotOwner},
	} {
		synctest.Test(t, func(t *testing.T) {
			config, confirmations := newTestConfig(), make(chan func(error), 1)
			config.StartConfirmation = func(onDone func(error)) { confirmations <- onDone }
			o, hasRead := startOwner(t, memkv.New(), config), new(atomic.Bool)
			result := startAsync(func() error {
				return o.engine.RunDuringConfirmation(t.Context(), func() error { hasRead.Store(true); return test.readErr })
			})
			requireBlocked(t, result)
			require.True(t, hasRead.Load())
			(<-confirmations)(test.confirmationErr)
			require.Equal(t, test.expected, receive(t, result))
		})
	}
}

func TestConfirmationTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{{
		Name: "error of a read needs no confirmation", File: "confirmation.go", Test: "TestReadOverlapsItsConfirmationAndIsAnsweredOnlyAfterIt",
		Original:    "cmp.Or(e.store.WaitForResult(ctx, outcome), err)",
		Replacement: "cmp.Or(err, e.store.WaitForResult(ctx, outcome))",
	}})
}
