package writelog

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/commitlog"
)

const (
	// prefetchLifetime is how long a prefetched copy is kept, and so the least interval between two prefetches of one log.
	prefetchLifetime = 5 * time.Second
	// maxSettledLagBytes causes a write of the header without a truncation. It bounds what an adoption reads again.
	maxSettledLagBytes = 1 << 20
)

// prefetchedLog is a copy of a log that may still grow. commitlog.Log.Update completes it after the revocation.
type prefetchedLog struct {
	// done is closed once stored has been read from the store.
	done   chan struct{}
	stored atomic.Pointer[commitlog.Log]
}

// PrefetchLog reads the log of an incarnation that is likely to be revoked, so that its adoption reads only the
// entries above commitlog.Header.Settled again. It returns after prefetchLifetime. See journal/failover-load.md.
func (l *Log) PrefetchLog(ctx context.Context, incarnation uint64) {
	prefetched := &prefetchedLog{done: make(chan struct{})}
	if _, exists := l.revoked.prefetched.LoadOrStore(incarnation, prefetched); exists {
		return
	}
	defer l.revoked.prefetched.Delete(incarnation)
	prefetched.stored.Store(l.readGrowingLog(ctx, incarnation))
	close(prefetched.done)
	_ = clock.Sleep(ctx, prefetchLifetime)
}

// readGrowingLog returns nil after an error, which a concurrent truncation can cause.
func (l *Log) readGrowingLog(ctx context.Context, incarnation uint64) *commitlog.Log {
	if l.store.RefreshVersion(ctx) != nil {
		return nil
	}
	var stored commitlog.Log
	if header, isFound, _ := l.readHeader(incarnation); !isFound || stored.Prefetch(l.config.ReadStore, header) != nil {
		return nil
	}
	return &stored
}

// takePrefetchedLog waits for a running PrefetchLog and returns its copy, or else an empty one.
func (l *Log) takePrefetchedLog(incarnation uint64) (stored *commitlog.Log) {
	if value, exists := l.revoked.prefetched.Load(incarnation); exists {
		prefetched := value.(*prefetchedLog)
		<-prefetched.done
		stored = prefetched.stored.Swap(nil)
	}
	if stored == nil {
		return &commitlog.Log{}
	}
	return stored
}
