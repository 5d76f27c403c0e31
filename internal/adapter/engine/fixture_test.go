package engine

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/placement/safepoint"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

const (
	testTimeout = time.Minute
	// blockedPeriod is how long an operation that must wait is given to finish
	// wrongly. A slow machine can hide a bug but never fails a correct engine.
	blockedPeriod = 50 * time.Millisecond
)

// The tests expect these limits of package writelog.
const (
	maxForegroundBytes     = 256 << 10
	maxCheckpointStepBytes = 256 << 10
	maxStepBytes           = 1 << 20
	maxLogOverrun          = 2
	truncationInterval     = 250 * time.Millisecond
)

var (
	lastIncarnation     atomic.Uint64
	revokedIncarnations sync.Map
)

type testLease struct {
	incarnation uint64
	isLapsed    atomic.Bool
	ctx         context.Context
	cancel      context.CancelFunc
}

func (l *testLease) Incarnation() uint64      { return l.incarnation }
func (l *testLease) IsValid() bool            { return !l.isLapsed.Load() }
func (l *testLease) Context() context.Context { return l.ctx }
func (l *testLease) OnFenced()                { l.isLapsed.Store(true) }

func (l *testLease) IsRevoked(incarnation uint64) bool {
	_, isRevoked := revokedIncarnations.Load(incarnation)
	return isRevoked
}

func (l *testLease) Fence() kv.Pair {
	return kv.Pair{Key: fmt.Appendf(nil, "Rfence%d", l.incarnation), Value: []byte("held")}
}

// owner is one incarnation with one range over all keys.
type owner struct {
	*Range
	t      testing.TB
	store  kv.DB
	faults *faultkv.DB
	lease  *testLease

	initialCommitCount int
}

func (o *owner) countCommits() int {
	return o.faults.GetStats().CommitCount - o.initialCommitCount
}

func newTestConfig() Config {
	config := DefaultConfig()
	// Tests hold one commit and expect the next to pass it.
	config.CacheBytes, config.CommitInterval = 1, 0
	// Only the test starts checkpoints.
	config.CheckpointDelay, config.LogBytes = 1000*time.Hour, 1<<40
	return config
}

// newSmallStore has limits that commands of a few hundred bytes cross.
func newSmallStore() kv.DB {
	return memkv.NewWithOptions(memkv.Options{Limits: kv.Limits{ValueBytes: 200, TransactionBytes: 4000}})
}

func startOwner(t testing.TB, store kv.DB, config Config) *owner {
	t.Helper()
	o := startUnloadedOwner(t, store, config)
	require.NoError(t, o.Load(t.Context()))
	return o
}

// newOwner returns an incarnation that holds its fence and has no engine.
func newOwner(t testing.TB, store kv.DB) *owner {
	lease := &testLease{incarnation: lastIncarnation.Add(1)}
	lease.ctx, lease.cancel = context.WithCancel(context.Background())
	o := &owner{t: t, store: store, faults: faultkv.Wrap(store), lease: lease}
	o.changeFence(func(tx *kv.Transaction) { tx.Set(lease.Fence().Key, lease.Fence().Value) })
	return o
}

func (o *owner) startEngine(db kv.DB, config Config) {
	o.Range = NewEngine(db, o.lease, config).OpenRange(mvcc.Bounds{}, nil, o.getReadVersion())
	o.t.Cleanup(o.stop)
	o.engine.SetClusterFormat(mvcc.FormatVersion4)
}

func startUnloadedOwner(t testing.TB, store kv.DB, config Config) *owner {
	o := newOwner(t, store)
	o.startUnloaded(config)
	return o
}

func (o *owner) startUnloaded(config Config) {
	o.startEngine(o.faults, config)
	require.NoError(o.t, o.engine.log.WaitUntilStarted())
	o.initialCommitCount = o.faults.GetStats().CommitCount
}

func (o *owner) getReadVersion() kv.Version {
	version, err := o.store.GetReadVersion(o.t.Context(), kv.PriorityDefault)
	require.NoError(o.t, err)
	return version
}

func (o *owner) changeFence(change func(*kv.Transaction)) {
	_, err := kv.Transact(o.t.Context(), o.store, kv.TransactOptions{}, func(tx *kv.Transaction) error {
		change(tx)
		return nil
	})
	require.NoError(o.t, err)
}

// CollectGarbage first stores a safe point, as placement does.
func (o *owner) CollectGarbage(ctx context.Context, collectionTS uint64) error {
	_, err := safepoint.UpdateGC(ctx, o.store, collectionTS+1)
	return errors.Join(err, o.Range.CollectGarbage(ctx, collectionTS))
}

// revoke takes the fence without telling the owner.
func (o *owner) revoke() {
	o.changeFence(func(tx *kv.Transaction) { tx.Clear(o.lease.Fence().Key) })
	revokedIncarnations.Store(o.lease.incarnation, true)
}

func (o *owner) stop() {
	o.lease.cancel()
	o.engine.Close()
	require.NoError(o.t, o.faults.Close())
}

// failOver stops the owner as a crash would and returns its successor.
func (o *owner) failOver() *owner {
	o.stop()
	o.revoke()
	return startOwner(o.t, o.store, o.engine.config)
}

// reopen hands the keys in [start, end) to a new range of the same engine.
func (o *owner) reopen(start, end string, keepsState bool) *owner {
	require.NoError(o.t, o.Close(o.t.Context()))
	var predecessor *Range
	if keepsState {
		predecessor = o.Range
	}
	successor := o.openRange(start, end, predecessor)
	o.Release()
	return successor
}

// openRange returns the owner of a new range of the same engine.
func (o *owner) openRange(start, end string, predecessor *Range) *owner {
	encode := func(key string) []byte {
		if key == "" {
			return nil
		}
		return codec.EncodeBytes(nil, []byte(key))
	}
	bounds, err := mvcc.NewBounds(encode(start), encode(end))
	require.NoError(o.t, err)
	successor := *o
	successor.Range = o.engine.OpenRange(bounds, predecessor, o.getReadVersion())
	return &successor
}

func makePut(commitTS uint64, value string) *mvcc.Record {
	return &mvcc.Record{Type: mvcc.RecordPut, StartTS: commitTS - 1, CommitTS: commitTS, Value: mvcc.NewValue([]byte(value))}
}

func (o *owner) write(key string, rule func(w mvcc.Writer, key []byte)) error {
	return o.Write(context.Background(), WriteOptions{Keys: [][]byte{[]byte(key)}}, func(w mvcc.Writer) error {
		rule(w, []byte(key))
		return nil
	})
}

func (o *owner) put(key string, commitTS uint64, value string) error {
	return o.write(key, func(w mvcc.Writer, key []byte) { w.PutRecord(key, makePut(commitTS, value)) })
}

// get returns the value of key at ts, "absent", or the error's text.
func (o *owner) get(key string, options ReadOptions) string {
	value := "absent"
	err := o.Read(context.Background(), options, func(s mvcc.Snapshot) error {
		version, err := s.GetVersion([]byte(key), options.Timestamp)
		if err != nil || version == nil || version.Type != mvcc.RecordPut {
			return err
		}
		data, err := s.LoadValue([]byte(key), version.Value)
		value = string(data)
		return err
	})
	if err != nil {
		return err.Error()
	}
	return value
}

func (o *owner) getAt(key string, ts uint64) string {
	return o.get(key, ReadOptions{Timestamp: ts})
}

// scanKeys returns the keys that have a lock or a Put at ts.
func (o *owner) scanKeys(options mvcc.ScanOptions, onRow func()) (keys []string, err error) {
	err = o.Read(context.Background(), ReadOptions{Timestamp: options.Timestamp}, func(s mvcc.Snapshot) error {
		keys = nil
		for iterator := s.Scan(options); ; onRow() {
			row, err := iterator.Next()
			if row == nil {
				return err
			}
			if row.Lock != nil || row.Version != nil && row.Version.Type == mvcc.RecordPut {
				keys = append(keys, string(row.Key))
			}
		}
	})
	return keys, err
}

func (o *owner) checkStore() mvcc.CheckReport {
	o.t.Helper()
	report, err := mvcc.Check(o.t.Context(), o.store)
	require.NoError(o.t, err)
	require.Empty(o.t, report.Problems)
	return report
}

func startAsync[Result any](operation func() Result) <-chan Result {
	result := make(chan Result, 1)
	go func() { result <- operation() }()
	return result
}

func receive[Result any](t testing.TB, results <-chan Result) (result Result) {
	t.Helper()
	select {
	case result = <-results:
	case <-time.After(testTimeout):
		t.Fatal("operation did not finish")
	}
	return result
}

func requireBlocked[Result any](t testing.TB, results <-chan Result) {
	t.Helper()
	select {
	case result := <-results:
		t.Fatalf("operation finished with %v, expected it to wait", result)
	case <-time.After(blockedPeriod):
	}
}

func (o *owner) putInBulk(key string, commitTS uint64, value string) error {
	return o.putWithOptions(WriteOptions{IsBulk: true}, key, commitTS, value)
}

// closeArchive sends the old versions of the first generation to the history table.
func (o *owner) closeArchive() {
	o.firstGeneration.Store(1)
}
