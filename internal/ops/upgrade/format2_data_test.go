package upgrade_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// originalKeyBytes is the length of a shortened key of format 2 under the test's empty key prefix.
const originalKeyBytes = 8855

// rollbackTimestamps holds the records of each rolled-back key by its length. Only a second record is in the history table.
var rollbackTimestamps = map[int][]uint64{8840: {5, 7, 9}, 9000: {5}, 20_000: {5, 7, 9}}

// format2Cluster has long keys in the forms of format 2, and long region bounds.
type format2Cluster struct {
	*ownershiptest.Cluster
	t      *testing.T
	random *rand.Rand
	// rawRows holds the expected value of each of rawKeys that has a row.
	rawKeys, rolledBackKeys [][]byte
	rawKeyspace             mvcc.Keyspace
	rawRows                 map[string]string
}

func startFormat2Cluster(t *testing.T, seed uint64) *format2Cluster {
	db := newOldStore(t, 2)
	require.NoError(t, adoptStore(t, db))
	c := &format2Cluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), rawKeyspace: mvcc.Raw + mvcc.Keyspace(seed%3), rawRows: map[string]string{}}
	for length := 8820 + c.random.IntN(8); length < 8865; length += 4 + c.random.IntN(12) {
		c.rawKeys = append(c.rawKeys, bytes.Repeat([]byte("k"), length))
	}
	c.rawKeys = append(c.rawKeys, bytes.Repeat([]byte("k"), 12_000), []byte("short"))
	for _, key := range c.rawKeys {
		formBytes := 8823 + 8*c.random.IntN(5)
		if c.random.IntN(3) == 0 && len(key) > formBytes && formBytes != originalKeyBytes {
			// c28cc45 did not find this row under its own prefix, and wrote a second one.
			c.putFormat2Records(db, c.rawKeyspace, key, formBytes, newRawRecord("outdated"))
			formBytes = originalKeyBytes
		}
		c.rawRows[string(key)] = c.newValue()
		c.putFormat2Records(db, c.rawKeyspace, key, formBytes, newRawRecord(c.rawRows[string(key)]))
	}
	for _, length := range slices.Sorted(maps.Keys(rollbackTimestamps)) {
		var records []*mvcc.Record
		for _, timestamp := range rollbackTimestamps[length] {
			records = append(records, &mvcc.Record{Type: mvcc.RecordRollback, StartTS: timestamp, CommitTS: timestamp})
		}
		c.rolledBackKeys = append(c.rolledBackKeys, bytes.Repeat([]byte("r"), length))
		c.putFormat2Records(db, mvcc.Transactional, c.rolledBackKeys[len(c.rolledBackKeys)-1], originalKeyBytes, records...)
	}

	c.Cluster = ownershiptest.Start(t, ownershiptest.Options{AdapterCount: 2, Store: db})
	view, err := topology.NewCatalog(db, nil).Update(t.Context(), func(change *topology.Change) error {
		var bounds [][]byte
		for _, key := range [][]byte{bytes.Repeat([]byte("b"), 7808), bytes.Repeat([]byte("c"), 44_000), bytes.Repeat([]byte("d"), 7807)} {
			bounds = append(bounds, topology.EncodeKey(key))
		}
		_, err := change.Split(change.Base().FindRegion(nil).ID, bounds)
		return err
	})
	require.NoError(t, err)
	c.WaitUntil(time.Minute, "the router has the split", func() bool { return c.Router().Topology().Sequence() >= view.Sequence() })
	c.Transfer("c", c.ListAdapters()[1])
	return c
}

func newRawRecord(value string) *mvcc.Record {
	return &mvcc.Record{Type: mvcc.RecordPut, StartTS: mvcc.RawTimestamp, CommitTS: mvcc.RawTimestamp, Value: mvcc.NewValue([]byte(value))}
}

// newValue returns an inline or a chunked value.
func (c *format2Cluster) newValue() string {
	return fmt.Sprint(string(make([]byte, 20_000*c.random.IntN(2))), c.random.Uint64())
}

// putFormat2Records stores the records of key in the form whose limit is formBytes. It encodes
// them under a key of the present length, and then replaces that key in the mutations.
func (c *format2Cluster) putFormat2Records(db kv.DB, keyspace mvcc.Keyspace, key []byte, formBytes int, records ...*mvcc.Record) {
	storedKey := key
	if digest := sha256.Sum256(key); len(key) > formBytes {
		storedKey = slices.Concat(key[:formBytes-len(digest)], digest[:])
	}
	state := &mvcc.KeyState{Keyspace: keyspace, Key: make([]byte, mvcc.ShortenedKeyBytes)}
	for _, record := range records {
		if len(storedKey) == formBytes {
			record = mvcc.AttachKey(key, record)
		}
		state.PushChange(mvcc.Change{CommitTS: record.CommitTS, Record: record})
	}
	// A generation that is not open puts the garbage marker in the history table.
	batch := mvcc.Batch{FirstGeneration: mvcc.Generation(c.random.IntN(2)), Format: &mvcc.Format{
		Limits: db.Limits(), InlineValueBytes: 4096, NewChunkID: func() mvcc.ChunkID { return mvcc.ChunkID{Incarnation: 1 << 40, Sequence: c.random.Uint64()} }}}
	if len(key) < mvcc.ShortenedKeyBytes {
		state.Key = key
	}
	require.NoError(c.t, batch.AddKey(nil, state))
	transact(c.t, db, func(transaction *kv.Transaction, _ func(string) []byte) {
		for _, mutation := range batch.MakePlan(keyspace, 1<<20).Steps[0] {
			storeKey := bytes.Replace(mutation.Key, topology.EncodeKey(state.Key), topology.EncodeKey(storedKey), 1)
			if mvcc.GetTableClass(storeKey) == mvcc.HeadClass {
				storeKey = mvcc.HeadKey(keyspace, storedKey)
			}
			transaction.Set(storeKey, mutation.Value)
		}
	})
}

// runInLastRegion calls run with the region that holds all long keys.
func (c *format2Cluster) runInLastRegion(run func(*ownership.Region) error) {
	require.NoError(c.t, c.RunInRegion(c.t.Context(), "z", 0, run))
}

func (c *format2Cluster) requireRawRows() {
	c.runInLastRegion(func(region *ownership.Region) error {
		options := engine.ReadOptions{Keyspace: c.rawKeyspace, Timestamp: mvcc.RawTimestamp, Atomic: true}
		return region.Range.Read(c.t.Context(), options, func(snapshot mvcc.Snapshot) error {
			reader := txn.NewReader(snapshot, txn.Region{}, nil, mvcc.RawTimestamp)
			batch, err := txn.RawBatchGet(&reader, c.rawKeys)
			require.NoError(c.t, err)
			scanned, err := txn.RawScan(&reader, []*kvrpcpb.KeyRange{{StartKey: []byte("k")}}, txn.ScanOptions{ExpectedRowCount: 100})
			for _, pairs := range [][]*kvrpcpb.KvPair{batch, scanned} {
				require.True(c.t, slices.EqualFunc(slices.Sorted(maps.Keys(c.rawRows)), pairs, func(key string, pair *kvrpcpb.KvPair) bool {
					return key == string(pair.Key) && c.rawRows[key] == string(pair.Value)
				}), "%d pairs differ from the %d expected ones", len(pairs), len(c.rawRows))
			}
			return err
		})
	})
}

// writeRandomRawRow compares a row with c.rawRows, and then puts or deletes it in both.
func (c *format2Cluster) writeRandomRawRow() {
	key := c.rawKeys[c.random.IntN(len(c.rawKeys))]
	previous, exists := c.rawRows[string(key)]
	write := txn.RawWrite{Keys: [][]byte{key}, MaxEntryBytes: 1 << 20}
	if delete(c.rawRows, string(key)); c.random.IntN(3) > 0 {
		c.rawRows[string(key)] = c.newValue()
		write.Values = [][]byte{[]byte(c.rawRows[string(key)])}
	}
	c.runInLastRegion(func(region *ownership.Region) error {
		return region.Range.Write(c.t.Context(), engine.WriteOptions{Keyspace: c.rawKeyspace, Keys: write.Keys}, func(writer mvcc.Writer) error {
			response, err := txn.RawCompare(writer, &txn.Region{}, &kvrpcpb.RawCASRequest{Key: key, PreviousValue: []byte(previous), PreviousNotExist: !exists})
			if err != nil {
				return err
			} else if !response.Succeed {
				return fmt.Errorf("a key of %d bytes has an unexpected value", len(key))
			}
			return write.Apply(writer, &txn.Region{})
		})
	})
}

func (c *format2Cluster) requireRollbacks() {
	c.runInLastRegion(func(region *ownership.Region) error {
		return region.Range.Read(c.t.Context(), engine.ReadOptions{Timestamp: mvcc.MaxTimestamp}, func(snapshot mvcc.Snapshot) error {
			for _, key := range c.rolledBackKeys {
				for _, timestamp := range rollbackTimestamps[len(key)] {
					record, err := snapshot.SeekRecord(key, timestamp, timestamp)
					require.NoError(c.t, err)
					wholeKey, record, err := mvcc.DetachKey(snapshot, key, record)
					require.NoError(c.t, err)
					require.True(c.t, record != nil && record.IsRollback() && bytes.Equal(key, wholeKey), "key of %d bytes at %d", len(key), timestamp)
				}
			}
			return nil
		})
	})
}

// failOverAllRegions leaves the commit logs without a checkpoint.
func (c *format2Cluster) failOverAllRegions() {
	for _, adapter := range c.ListAdapters() {
		adapter.Kill()
	}
	successor := c.AddAdapter()
	c.WaitUntil(time.Minute, "all regions fail over", func() bool {
		view := c.Router().Topology()
		return view.GetCounts(successor.StoreID()).Owned == view.RegionCount()
	})
}

func (c *format2Cluster) checkStore() mvcc.CheckReport {
	report, err := mvcc.Check(c.t.Context(), c.Store)
	require.NoError(c.t, err)
	require.Empty(c.t, report.Problems)
	return report
}
