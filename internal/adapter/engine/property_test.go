package engine

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

// Timestamps are multiples of testTSStep, so that they span ten generations.
const maxTestTS, testTSStep = 40, 1 << 31

var testKeys = []string{"", "\x00", "a", "a\x00", "ab", "b", "c", "cccccccc", "d", "e", "f", "\xff"}

// expectedKey is the state of a key in plain form.
type expectedKey struct {
	lock    string
	records map[uint64]expectedRecord
}

type expectedRecord struct {
	recordType mvcc.RecordType
	value      string
}

func (k expectedKey) seek(minTS, maxTS uint64, versionsOnly bool) string {
	for _, ts := range slices.Backward(slices.Sorted(maps.Keys(k.records))) {
		if record := k.records[ts]; minTS <= ts && ts <= maxTS && (!versionsOnly || record.recordType <= mvcc.RecordDelete) {
			return fmt.Sprint(ts, record)
		}
	}
	return ""
}

// simulation applies random operations to an engine and to plain maps.
type simulation struct {
	*owner
	random   *rand.Rand
	expected map[string]expectedKey
}

func (s *simulation) drawKey() string { return testKeys[s.random.IntN(len(testKeys))] }
func (s *simulation) drawTS() uint64  { return s.random.Uint64N(maxTestTS) * testTSStep }

func (s *simulation) drawValue() string {
	return strings.Repeat(string(rune('a'+s.random.IntN(26))), []int{0, 3, 40, 300, 900}[s.random.IntN(5)])
}

func describeRecord(reader mvcc.KeyReader, key []byte, record *mvcc.Record) (string, error) {
	if record == nil {
		return "", nil
	}
	value, err := reader.LoadValue(key, record.Value)
	return fmt.Sprint(record.CommitTS, expectedRecord{record.Type, string(value)}), err
}

func describeLock(reader mvcc.KeyReader, key []byte, lock *mvcc.Lock) (string, error) {
	if lock == nil {
		return "", nil
	}
	value, err := reader.LoadValue(key, lock.Value)
	return fmt.Sprint(lock.StartTS, "/", len(lock.Primary), "/", string(value)), err
}

// compareKey returns the reader's error, so that the engine can repeat a read.
func (s *simulation) compareKey(reader mvcc.KeyReader, name string) error {
	key, expected, minTS, maxTS := []byte(name), s.expected[name], s.drawTS()/2, s.drawTS()
	lock, err := reader.GetLock(key)
	require.NoError(s.t, err)
	description, err := describeLock(reader, key, lock)
	if err != nil {
		return err
	}
	require.Equal(s.t, expected.lock, description)
	for _, versionsOnly := range []bool{false, true} {
		record, err := reader.SeekRecord(key, minTS, maxTS)
		if versionsOnly {
			minTS = 0
			record, err = reader.GetVersion(key, maxTS)
		}
		require.NoError(s.t, err)
		description, err = describeRecord(reader, key, record)
		require.NoError(s.t, err)
		require.Equal(s.t, expected.seek(minTS, maxTS, versionsOnly), description)
	}
	hasRollback, err := reader.HasRollback(key, maxTS)
	require.Equal(s.t, expected.records[maxTS].recordType == mvcc.RecordRollback, hasRollback)
	return err
}

func (s *simulation) changeKey(w mvcc.Writer, name string) {
	key, expected, ts, value := []byte(name), s.expected[name], s.drawTS(), s.drawValue()
	expected.records = maps.Collect(maps.All(expected.records))
	lock, err := w.GetLock(key)
	require.NoError(s.t, err)
	switch choice := s.random.IntN(8); {
	case choice < 2:
		lock := &mvcc.Lock{StartTS: ts, Primary: []byte(s.drawValue()), Value: mvcc.NewValue([]byte(value))}
		w.PutLock(key, lock)
		expected.lock = fmt.Sprint(ts, "/", len(lock.Primary), "/", value)
	case choice < 4 && lock != nil:
		w.PutRecord(key, &mvcc.Record{Type: mvcc.RecordPut, CommitTS: ts, Value: lock.Value})
		expected.records[ts] = expectedRecord{mvcc.RecordPut, strings.Split(expected.lock, "/")[2]}
		fallthrough
	case choice == 4:
		w.DeleteLock(key)
		expected.lock = ""
	case choice == 5:
		w.DeleteRecord(key, ts)
		delete(expected.records, ts)
	default:
		record := &mvcc.Record{Type: mvcc.RecordType(s.random.IntN(4)), StartTS: ts, CommitTS: ts}
		if record.Type != mvcc.RecordPut {
			value = ""
		}
		record.Value = mvcc.NewValue([]byte(value))
		w.PutRecord(key, record)
		expected.records[ts] = expectedRecord{record.Type, value}
	}
	s.expected[name] = expected
}

func (s *simulation) runWrite() {
	var keys [][]byte
	for range 1 + s.random.IntN(3)*s.random.IntN(12) {
		keys = append(keys, []byte(s.drawKey()))
	}
	require.NoError(s.t, s.Write(s.t.Context(), WriteOptions{Keys: keys, IsBulk: s.random.IntN(3) == 0}, func(w mvcc.Writer) error {
		require.NoError(s.t, w.Prefetch(keys[:s.random.IntN(len(keys))], mvcc.PrefetchDepth(s.random.IntN(3))))
		for _, key := range keys {
			savepoint, before := w.GetSavepoint(), s.expected[string(key)]
			s.changeKey(w, string(key))
			if s.random.IntN(8) == 0 {
				w.RollBackTo(savepoint)
				s.expected[string(key)] = before
			}
			if s.random.IntN(2) == 0 {
				require.NoError(s.t, s.compareKey(w, string(key)))
			}
		}
		return nil
	}))
}

func (s *simulation) runScan() {
	options := mvcc.ScanOptions{Start: []byte(s.drawKey()), End: []byte(s.drawKey()), Reverse: s.random.IntN(2) == 0,
		Timestamp: s.drawTS(), ExpectedRowCount: s.random.IntN(4), KeyOnly: s.random.IntN(2) == 0, ReusesRows: s.random.IntN(2) == 0}
	var expected, expectedLocks, actual, actualLocks []string
	for _, name := range testKeys {
		if key := s.expected[name]; (mvcc.Span{Start: options.Start, End: options.End}).Contains([]byte(name)) {
			if key.lock != "" || len(key.records) > 0 {
				expected = append(expected, name+":"+key.lock+":"+key.seek(0, options.Timestamp, true))
			}
			if strings.HasPrefix(key.lock, "0/") || strings.HasPrefix(key.lock, fmt.Sprint(7*testTSStep, "/")) {
				expectedLocks = append(expectedLocks, name)
			}
		}
	}
	if options.Reverse {
		slices.Reverse(expected)
	}
	require.NoError(s.t, s.Read(s.t.Context(), ReadOptions{Timestamp: options.Timestamp}, func(snapshot mvcc.Snapshot) error {
		actual, actualLocks = nil, nil
		for iterator := snapshot.Scan(options); ; {
			row, err := iterator.Next()
			require.NoError(s.t, err)
			if row == nil {
				break
			}
			lock, err := describeLock(snapshot, row.Key, row.Lock)
			if err != nil {
				return err
			}
			version, err := describeRecord(snapshot, row.Key, row.Version)
			require.NoError(s.t, err)
			actual = append(actual, string(row.Key)+":"+lock+":"+version)
		}
		lockOptions := mvcc.ScanLocksOptions{Start: options.Start, End: options.End, StartTimestamps: []uint64{7 * testTSStep, 0, 7 * testTSStep}}
		return snapshot.ScanLocks(lockOptions, func(key []byte, _ *mvcc.Lock) bool {
			actualLocks = append(actualLocks, string(key))
			return true
		})
	}))
	require.Equal(s.t, expected, actual)
	require.Equal(s.t, expectedLocks, actualLocks)
}

func (s *simulation) runGarbageCollection() {
	safePoint := s.drawTS()
	require.NoError(s.t, s.CollectGarbage(s.t.Context(), safePoint))
	for _, key := range s.expected {
		latest := key.seek(0, safePoint, true)
		maps.DeleteFunc(key.records, func(ts uint64, record expectedRecord) bool {
			return ts <= safePoint && (record.recordType != mvcc.RecordPut || fmt.Sprint(ts, record) != latest)
		})
	}
}

func (s *simulation) runStep() {
	switch choice := s.random.IntN(100); {
	case choice < 1:
		// In a cluster, the successor reads the safe point that placement has stored.
		maxCollectedTS := s.engine.GetMaxCollectedTS()
		s.owner = s.failOver()
		s.engine.tables.MaxCollectedTS.Raise(maxCollectedTS)
	case choice < 4:
		require.NoError(s.t, s.Checkpoint(s.t.Context()))
	case choice < 50:
		s.runWrite()
	case choice < 75:
		key, options := s.drawKey(), ReadOptions{Timestamp: s.drawTS(), Atomic: choice < 55}
		require.NoError(s.t, s.Read(s.t.Context(), options, func(snapshot mvcc.Snapshot) error { return s.compareKey(snapshot, key) }))
	case choice < 93:
		s.runScan()
	case choice < 95:
		s.runGarbageCollection()
	case choice < 96:
		span := mvcc.Span{Start: []byte(s.drawKey()), End: bytes.Repeat([]byte(s.drawKey()), 1+s.random.IntN(2))}
		require.NoError(s.t, s.DeleteRange(s.t.Context(), mvcc.Transactional, span.Start, span.End))
		maps.DeleteFunc(s.expected, func(key string, _ expectedKey) bool { return span.Contains([]byte(key)) })
	case choice < 98:
		s.owner = s.reopen("", "", choice == 96)
	default:
		require.NoError(s.t, s.RestoreLockTable(s.t.Context()))
	}
}

func TestEngineMatchesPlainMaps(t *testing.T) {
	uncached := newTestConfig()
	uncached.CacheBytes, uncached.LockTableBytes, uncached.OwnershipCheck = 0, 0, CheckShared
	configs := map[string]Config{"default": newTestConfig(), "no cache or lock table": uncached}
	small := newTestConfig()
	small.LockTableBytes = 4000
	configs["small lock table"] = small
	short := newTestConfig()
	short.LogBytes, short.CheckpointDelay = 20_000, time.Millisecond
	configs["short log"] = short
	for name, config := range configs {
		for seed := range uint64(6) {
			t.Run(fmt.Sprintf("%s/seed %d", name, seed), func(t *testing.T) {
				t.Parallel()
				config := config
				config.Packing = PackingConfig{BlockBytes: 60, SegmentBytes: []int{150, 1000, 8000}[seed%3], TailBytes: 50, FanOut: 2}
				s := simulation{startOwner(t, newSmallStore(), config), rand.New(rand.NewPCG(seed, 1)), map[string]expectedKey{}}
				if seed%2 == 1 {
					s.faults.SetFaults(faultkv.NewErrorFaults(seed))
				}
				for range 800 {
					s.runStep()
				}
				recordCount := 0
				for _, key := range s.expected {
					recordCount += len(key.records)
				}
				report := s.checkStore()
				require.Equal(t, recordCount, report.RecordCount)
				require.Zero(t, report.StagedChunkCount)
				s.Release()
				require.Zero(t, s.engine.GetLockTableBytes())
			})
		}
	}
}
