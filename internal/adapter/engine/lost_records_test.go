package engine

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
	"github.com/parvane/kvbridge/internal/verify/mutation"
)

// lossScenario leaves data in a store, whose owner then crashes.
type lossScenario struct {
	newStore func() kv.DB
	// tables must each have a key whose loss gives an error.
	tables []string
	keys   []string
	fill   func(o *owner) *owner
}

func (o *owner) putLock(key, value string) {
	require.NoError(o.t, o.write(key, func(w mvcc.Writer, key []byte) {
		w.PutLock(key, &mvcc.Lock{Type: mvcc.LockPut, Primary: key, StartTS: 35, Value: mvcc.NewValue([]byte(value))})
	}))
}

var lossScenarios = map[string]lossScenario{
	"tables and log": {newDefaultStore, []string{"a", "c", "e", "g", "l", "r", "w"}, []string{"a", "b", "c", "d"}, func(o *owner) *owner {
		for index, value := range []string{"first", strings.Repeat("chunked", 5000), "third", "fourth"} {
			require.NoError(o.t, o.put("a", uint64(10*(index+1)), value))
		}
		o.putLock("b", "inline")
		o.putLock("c", strings.Repeat("chunked", 5000))
		require.NoError(o.t, runCheckpoint(o))
		for commitTS := uint64(1); commitTS <= 40; commitTS++ { // Each commit slot gets several records.
			require.NoError(o.t, o.putWithOptions(WriteOptions{IsBulk: commitTS == 20}, "d", commitTS, fmt.Sprint(commitTS)))
		}
		return o
	}},
	"adopted log": {newDefaultStore, []string{"w"}, []string{"a"}, func(o *owner) *owner {
		require.NoError(o.t, o.put("a", 10, "old"))
		o = o.failOver()
		require.NoError(o.t, o.put("a", 20, "new"))
		require.NoError(o.t, runCheckpoint(o))
		return o
	}},
	"interrupted command": {newSmallStore, []string{"c", "i"}, []string{"key000000", "key000119"}, func(o *owner) *owner {
		hold := o.faults.HoldCommit(matchLoggedHead("key000119"), faultkv.BeforeStore)
		startAsync(func() error { return o.putAll(makeKeys(120), 10, "value") })
		receive(o.t, hold.Reached())
		o.t.Cleanup(hold.Release)
		return o
	}},
	"interrupted ingest": {newDefaultStore, []string{"r", "ud", "uf", "ui", "ur"}, []string{formatIngestKey(0), formatIngestKey(3), formatIngestKey(6)}, func(o *owner) *owner {
		file := o.stageFile(makeIngestRows(0, 8, "i"))
		hold := o.faults.HoldCommit(faultkv.MatchWrittenKey([]byte("ui")), faultkv.AfterStore)
		startAsync(func() error { return o.ingest(file) })
		receive(o.t, hold.Reached())
		o.t.Cleanup(hold.Release)
		return o
	}},
}

func readAllPairs(t testing.TB, store kv.DB) []kv.Pair {
	version, err := store.GetReadVersion(t.Context(), kv.PriorityDefault)
	require.NoError(t, err)
	pairs, err := kv.ReadRange(t.Context(), store, version, kv.Query{End: []byte{0xff}})
	require.NoError(t, err)
	return pairs
}

// readAnswers stores pairs, and returns the answers of a new owner that are no errors, and whether a check of the pairs fails.
func (s lossScenario) readAnswers(t *testing.T, pairs []kv.Pair) (answers map[string]string, hasProblem bool) {
	o := startUnloadedOwner(t, s.newStore(), newIngestConfig())
	defer o.stop()
	for _, pair := range pairs {
		o.changeFence(func(tx *kv.Transaction) { tx.Set(pair.Key, pair.Value) })
	}
	data, dataErr := mvcc.Check(t.Context(), o.store)
	uploads, uploadErr := upload.Check(t.Context(), o.store)
	require.NoError(t, o.engine.store.RefreshVersion(t.Context()))
	// The markers of a log must outlive this.
	_ = o.engine.CollectAbandoned(t.Context(), o.lease.IsRevoked)
	answers = map[string]string{}
	for _, key := range s.keys {
		for _, ts := range []uint64{10, 20, 30, 40} {
			var answer string
			if o.Read(context.Background(), ReadOptions{Timestamp: ts}, func(s mvcc.Snapshot) (err error) {
				answer, err = describeKey(s, []byte(key), ts)
				return err
			}) == nil {
				answers[fmt.Sprint(key, "@", ts)] = answer
			}
		}
	}
	return answers, dataErr != nil || uploadErr != nil || data.ProblemCount+len(uploads.Problems) > 0
}

// describeKey returns the values of key's lock and of its version at ts.
func describeKey(s mvcc.Snapshot, key []byte, ts uint64) (description string, _ error) {
	var values []mvcc.Value
	if lock, err := s.GetLock(key); err != nil {
		return "", err
	} else if lock != nil {
		values = append(values, lock.Value)
	}
	if version, err := s.GetVersion(key, ts); err != nil {
		return "", err
	} else if version != nil {
		values = append(values, version.Value)
	}
	for _, value := range values {
		data, err := s.LoadValue(key, value)
		if err != nil {
			return "", err
		}
		description += fmt.Sprintf("%.10s:%d ", data, len(data))
	}
	return description, nil
}

func TestLossOfAnyStoredKeyChangesNoAnswer(t *testing.T) {
	for name, scenario := range lossScenarios {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := newTestConfig()
				if slices.Contains(scenario.tables, "ur") {
					config = newIngestConfig()
				}
				o := scenario.fill(startOwner(t, scenario.newStore(), config))
				synctest.Wait()
				pairs := readAllPairs(t, o.store)
				o.stop()
				o.revoke()
				expected, hasProblem := scenario.readAnswers(t, pairs)
				require.False(t, hasProblem)
				require.Len(t, expected, 4*len(scenario.keys))
				remainingTables := slices.Clone(scenario.tables)
				for index, lost := range pairs {
					answers, hasProblem := scenario.readAnswers(t, slices.Delete(slices.Clone(pairs), index, index+1))
					for _, read := range slices.Sorted(maps.Keys(answers)) {
						require.Equal(t, expected[read], answers[read], "%s without %q", read, lost.Key)
					}
					if len(answers) < len(expected) {
						require.True(t, hasProblem, "the check misses the loss of %q", lost.Key)
						remainingTables = slices.DeleteFunc(remainingTables, func(table string) bool { return strings.HasPrefix(string(lost.Key), table) })
					}
				}
				require.Empty(t, remainingTables)
			})
		})
	}
}

func TestLostLockFailsOnlyItsKeyUntilARangeDeletion(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		o.putLock("a", "value")
		o.putLock("b", "value")
		require.NoError(t, runCheckpoint(o))
		o.changeFence(func(tx *kv.Transaction) { tx.Clear(mvcc.LockKey([]byte("a"))) })
		o = o.failOver()
		_, err := o.scanKeys(mvcc.ScanOptions{Timestamp: 40}, func() {})
		require.ErrorIs(t, err, mvcc.ErrCorrupt)
		require.ErrorIs(t, o.put("a", 40, "value"), mvcc.ErrCorrupt)
		require.NoError(t, o.put("c", 40, "value"))
		require.NoError(t, o.DeleteRange(t.Context(), mvcc.Transactional, []byte("a"), []byte("b")))
		keys, err := o.scanKeys(mvcc.ScanOptions{Timestamp: 40}, func() {})
		require.NoError(t, err)
		require.Equal(t, []string{"b", "c"}, keys)
		o.checkStore()
	})
}

func TestLostSegmentIsAnError(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		require.NoError(t, o.put("key", 10, "value"))
		o.checkpointAndTruncate()
		require.NotEmpty(t, o.readManifests())
		o.changeFence(func(tx *kv.Transaction) {
			tx.ClearRange(kv.PrefixRange([]byte{segment.ManifestTable}))
			tx.ClearRange(kv.PrefixRange([]byte{segment.RunTable}))
		})
		o.stop()
		o.revoke()
		var violation error
		if answer := startUnloadedOwner(t, o.store, newTestConfig()).getAt("key", 10); answer == "absent" {
			violation = errors.New("the row reads as absent")
		}
		knownbug.Expect(t, "a key that is lost together with its proof", violation)
	})
}

// The successor of an adapter of format 4 can still assume format 3.
func TestFormat3WritesNoSentinelOrChainAndRemovesSentinels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := startOwner(t, memkv.New(), newTestConfig())
		o.putLock("a", "value")
		require.NoError(t, runCheckpoint(o))
		o = o.failOver()
		o.setFormat2()
		o.engine.SetClusterFormat(mvcc.FormatVersion3)
		o.putLock("b", "value")
		require.NoError(t, o.write("a", func(w mvcc.Writer, key []byte) { w.DeleteLock(key) }))
		require.NoError(t, runCheckpoint(o))
		require.NoError(t, o.put("c", 10, "format 3"))
		incarnation := string(commitlog.HeaderKey(o.lease.incarnation)[1:])
		for _, pair := range readAllPairs(t, o.store) {
			require.False(t, strings.HasPrefix(string(pair.Key), "zl"), "%q", pair.Key)
			if pair.Key[0] == 'w' && strings.HasPrefix(string(pair.Key[2:]), incarnation) {
				require.EqualValues(t, 1, pair.Value[0], "format of a record")
			}
		}

		o.engine.SetClusterFormat(mvcc.FormatVersion4)
		require.NoError(t, o.put("c", 20, "format 4"))
		o = o.failOver()
		require.Equal(t, []string{"format 3", "format 4"}, []string{o.getAt("c", 10), o.getAt("c", 20)})
		require.Equal(t, 1, o.checkStore().LockCount)
	})
}

func TestLostRecordTestsCatchBugs(t *testing.T) {
	const test = "TestLossOfAnyStoredKeyChangesNoAnswer"
	mutation.Suite{}.Run(t, []mutation.Bug{
		{Name: "commits store no sentinel", File: "writelog/commit.go", Test: test,
			Original: "sentinel.AppendMutations(mutations, isFormat4)", Replacement: "sentinel.AppendMutations(mutations, false)"},
		{Name: "record does not name its predecessor", File: "writelog/commit.go", Test: test,
			Original: "append(s.nextChain[:0], s.chain...)", Replacement: "nil"},
		{Name: "marker does not name the last record", File: "writelog/commit.go", Test: test,
			Original: "EncodeMarker(s.commitCount, s.nextChain)", Replacement: "EncodeMarker(s.commitCount, nil)"},
		{Name: "format 3 stores sentinels", File: "writelog/commit.go", Test: "TestFormat3WritesNoSentinelOrChainAndRemovesSentinels",
			Original: "Version >= mvcc.FormatVersion4", Replacement: "Version >= mvcc.FormatVersion3"},
	})
}
