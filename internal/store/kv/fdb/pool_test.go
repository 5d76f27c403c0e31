package fdb

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

type fakeTransaction struct {
	// cancelStarts receives one element at the start of each Cancel.
	cancelStarts chan struct{}
	isCanceled   atomic.Bool
}

func (f *fakeTransaction) Cancel() {
	f.cancelStarts <- struct{}{}
	runtime.Gosched()
	f.isCanceled.Store(true)
}

func (f *fakeTransaction) Reset() { f.isCanceled.Store(false) }

func TestCanceledTransactionIsReusedInItsInitialState(t *testing.T) {
	const readCount = 1000
	for name, isCancelStarted := range map[string]bool{"released before Cancel": false, "released during Cancel": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				createdCount := 0
				pool := newTransactionPool(func() (*fakeTransaction, error) {
					createdCount++
					return &fakeTransaction{cancelStarts: make(chan struct{}, readCount)}, nil
				})
				for range readCount {
					transaction, err := pool.acquireTransaction()
					require.NoError(t, err)
					synctest.Wait()
					require.False(t, transaction.isCanceled.Load())
					ctx, cancel := context.WithCancel(t.Context())
					release := pool.bindContext(ctx, transaction)
					if cancel(); isCancelStarted {
						<-transaction.cancelStarts
					}
					release()
				}
				require.Equal(t, 1, createdCount)
			})
		})
	}
}
