package engine

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// loopProbingStore runs another command on loop, if set, during each read.
type loopProbingStore struct {
	kv.DB
	loop         atomic.Pointer[scheduler.Loop]
	isLoopHalted atomic.Bool
}

func (s *loopProbingStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	if loop := s.loop.Load(); loop != nil && !s.isLoopHalted.Load() {
		hasRun := make(chan struct{})
		go loop.Do(context.Background(), func(context.Context) { close(hasRun) })
		select {
		case <-hasRun:
		case <-time.After(testTimeout):
			s.isLoopHalted.Store(true)
		}
	}
	return s.DB.Read(ctx, version, queries)
}

// Each read of the lock is followed by a change, so its chunks are read again at the lock's version.
func TestReadOfAChangingChunkedLockDoesNotBlockTheLoop(t *testing.T) {
	t.Parallel()
	probe := &loopProbingStore{DB: newSmallStore()}
	store := &lockReadObserver{DB: probe}
	o := startOwner(t, store, newTestConfig())
	replaceMember := o.newMemberReplacer()
	replaceMember()
	store.afterRead.Store(&replaceMember)
	loop := scheduler.NewLoop()
	defer loop.Close()
	probe.loop.Store(loop)
	defer probe.loop.Store(nil)
	var row *mvcc.Row
	var err error
	loop.Do(t.Context(), func(ctx context.Context) {
		err = o.Read(ctx, ReadOptions{Timestamp: 10, Atomic: true}, func(s mvcc.Snapshot) (err error) {
			row, err = s.Scan(mvcc.ScanOptions{Timestamp: 10}).Next()
			return err
		})
	})
	require.NoError(t, err)
	require.NotEmpty(t, row.Lock.Members)
	require.False(t, probe.isLoopHalted.Load())
}

// newMemberReplacer returns a function that writes a chunked shared lock with one member replaced.
func (o *owner) newMemberReplacer() func() {
	firstTS := uint64(100)
	return func() {
		firstTS++
		require.NoError(o.t, o.write("parent", func(w mvcc.Writer, key []byte) { w.PutLock(key, makeSharedLock(firstTS)) }))
	}
}

const sharedLockMemberCount = 40

func makeSharedLock(firstTS uint64) *mvcc.Lock {
	lock := &mvcc.Lock{Type: mvcc.LockShared}
	for startTS := firstTS; startTS < firstTS+sharedLockMemberCount; startTS++ {
		lock.Members = append(lock.Members, &mvcc.Lock{Type: mvcc.LockPessimistic, Primary: []byte("child"), StartTS: startTS, ForUpdateTS: startTS})
	}
	return lock
}
