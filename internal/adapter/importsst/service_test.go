package importsst_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/ops/importclient"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// matchPublication selects the commit that stores an ingest's record.
func matchPublication(commit *kv.Commit) bool {
	return slices.ContainsFunc(commit.Mutations, func(m kv.Mutation) bool { return m.Type == kv.Set && upload.IngestRange().Contains(m.Key) })
}

func TestThreePeersStoreOneCopyAndAnyOwnerIngestsIt(t *testing.T) {
	t.Parallel()
	f := startFixture(t, nil)
	const valueBytes, rowCount = 1000, 20_000
	pairs := makePairs("t", rowCount, valueBytes, "")
	var writtenBytes atomic.Int64
	for _, db := range f.faults {
		db.HoldCommit(func(commit *kv.Commit) bool {
			for _, mutation := range commit.Mutations {
				writtenBytes.Add(int64(len(mutation.Value)))
			}
			return false
		}, faultkv.BeforeStore)
	}
	writer, timestamp := f.openFile(f.newMeta("t")), f.getTimestamp()
	for batch := range slices.Chunk(pairs, 1000) {
		writer.SendPairs(timestamp, batch...)
	}
	files := f.closeFile(writer)
	f.requireRows("t", nil)

	stager := slices.Index(f.storeIDs[:], f.listFiles()[0].StoreID)
	require.NoError(t, f.moveRegion("t", (stager+1)%adapterCount))
	f.KillAdapter(stager)
	require.Empty(t, f.ingest("t", files))
	f.requireRows("t", pairs)
	require.InEpsilon(t, rowCount*valueBytes, writtenBytes.Load(), 0.1)
	changes, err := topology.ReadRangeChanges(t.Context(), f.DB, timestamp)
	require.NoError(t, err)
	require.Len(t, changes, 1)
	require.True(t, changes[0].HasBounds(pairs[0].Key, kv.KeyAfter(pairs[rowCount-1].Key)))
	f.checkStore()
}

func TestStagerDiesAfterTheOtherPeersHaveReplied(t *testing.T) {
	t.Parallel()
	f := startFixture(t, nil)
	require.NoError(t, f.moveRegion("t", 1))
	pairs, meta, timestamp := makePairs("t", 2000, 1000, ""), f.newMeta("t"), f.getTimestamp()
	first := f.openFile(meta, 0).SendPairs(timestamp, pairs...)
	f.waitForFileCount(1)
	files := f.closeFile(f.openFile(meta, 1, 2).SendPairs(timestamp, pairs...))
	f.KillAdapter(0)
	_, err := first.Close()
	require.Error(t, err)
	require.Contains(t, f.ingest("t", files), "stale_command")
	f.waitForFileCount(0)
	f.checkStore()
	require.Empty(t, f.ingest("t", f.closeFile(f.openFile(meta, 1, 2).SendPairs(timestamp, pairs...))))
	f.requireRows("t", pairs)
}

func TestRetryAfterTheOwnersDeathFindsTheIngestApplied(t *testing.T) {
	t.Parallel()
	f := startFixture(t, nil)
	pairs, owner := makePairs("t", 3000, 1000, ""), f.getOwnerIndex(f.getRegion("t"))
	files := f.writeFile(pairs)
	hold := f.faults[owner].HoldCommit(matchPublication, faultkv.AfterStore)
	wait := startAsync(func() string { return f.ingest("t", files) })
	<-hold.Reached()
	f.KillAdapter(owner)
	require.Contains(t, wait(), "rpc error")
	f.requireRows("t", pairs)
	require.Empty(t, f.ingest("t", files))
	f.checkStore()
}

func TestSplitMoveAndDuplicateWaitForAnIngest(t *testing.T) {
	t.Parallel()
	f := startFixture(t, nil)
	for prefix, change := range map[string]func(owner int) error{
		"move":  func(owner int) error { return f.moveRegion("move", (owner+1)%adapterCount) },
		"split": func(int) error { return f.splitRegion("split001000") },
	} {
		pairs, region := makePairs(prefix, 2000, 1000, ""), f.getRegion(prefix)
		files, owner := f.writeFile(pairs), f.getOwnerIndex(region)
		hold := f.faults[owner].HoldCommit(matchPublication, faultkv.AfterStore)
		waitForIngest := startAsync(func() string { return f.ingest(prefix, files) })
		<-hold.Reached()
		waitForDuplicate := startAsync(func() string { return f.ingest(prefix, files) })
		waitForChange := startAsync(func() error { return change(owner) })
		time.Sleep(300 * time.Millisecond)
		f.requireRows(prefix+"x", nil)
		require.Equal(t, region, f.getRegion(prefix))
		hold.Release()
		require.Empty(t, waitForIngest())
		require.NoError(t, waitForChange())
		require.Regexp(t, `^$|not_leader|epoch_not_match`, waitForDuplicate())
		f.requireRows(prefix, pairs)
	}
	f.checkStore()
}

func TestFileOfAnEarlierEpochIsRefusedAndAllFilesExpire(t *testing.T) {
	t.Parallel()
	f := startFixture(t, nil)
	pairs := makePairs("t", 10, 10, "")
	open := f.openFile(f.newMeta("t"), 0).SendPairs(f.getTimestamp(), pairs...)
	f.waitForFileCount(1)
	require.NoError(t, f.splitRegion("s"))
	require.Contains(t, f.ingest("t", f.closeFile(open)), "epoch_not_match")

	beforePeerChange := f.writeFile(pairs)
	_, err := f.catalog.Update(t.Context(), func(change *topology.Change) error {
		region := f.getRegion("t")
		follower := f.storeIDs[(f.getOwnerIndex(region)+1)%adapterCount]
		change.RemovePeer(region.ID, follower)
		change.AddPeer(region.ID, follower)
		return nil
	})
	require.NoError(t, err)
	ingested, abandoned := f.writeFile(pairs), f.writeFile(makePairs("u", 10, 10, ""))
	require.Contains(t, f.ingest("t", beforePeerChange), "epoch_not_match")
	require.Empty(t, f.ingest("t", ingested))
	stalled := f.openFile(f.newMeta("v"), 0).SendPairs(f.getTimestamp(), makePairs("v", 10, 10, "")...)
	f.waitForFileCount(5)

	f.advanceTime(2 * time.Minute)
	f.waitForFileCount(3)
	require.Empty(t, f.ingest("t", ingested))
	f.advanceTime(10 * time.Minute)
	f.waitForFileCount(2)
	f.advanceTime(time.Hour)
	f.waitForFileCount(0)
	require.Contains(t, f.ingest("u", abandoned), "stale_command")
	_, err = stalled.Close()
	require.ErrorContains(t, err, "has expired")
	f.checkStore()
}

func TestFileThatARangeDeletionHasDamagedIsNotIngested(t *testing.T) {
	t.Parallel()
	f := startFixture(t, nil)
	require.Empty(t, f.ingest("t", f.writeFile(makePairs("t", 3000, 500, "old"))))
	pairs := append(makePairs("t", 2000, 500, "new"), makePairs("tw", 2, 50_000, "new")...)
	files := f.writeFile(pairs)
	// The goroutines of client-go's own call race on one request.
	response, err := tikvpb.NewTikvClient(f.connections[0]).UnsafeDestroyRange(t.Context(), &kvrpcpb.UnsafeDestroyRangeRequest{StartKey: []byte("a"), EndKey: []byte("z")})
	require.NoError(t, err)
	require.Empty(t, response.Error)
	require.Contains(t, f.ingest("t", files), "stale_command")
	f.requireRows("t", nil)
	require.Empty(t, f.ingest("t", f.writeFile(pairs)))
	f.requireRows("t", pairs)
	f.checkStore()
}

func TestBadFilesAreRefusedAndLeaveNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, nil)
	require.NoError(t, f.splitRegion("u"))
	valid := makePairs("t", 1000, 2000, "")
	for expected, last := range map[string][]*import_sstpb.Pair{
		"strict ascending order":        valid[:1],
		"pair 1000 of file .* outside":  {{Key: []byte("u")}},
		"undefined op 7":                {{Key: []byte("tz"), Op: 7}},
		"key of 8193 bytes":             {{Key: []byte(strings.Repeat("t", 8193))}},
		"past its limit of 25165824 by": makePairs("tz", 24, 1<<20, ""),
	} {
		timestamp := f.getTimestamp()
		for _, indexes := range [][]int{nil, {0}} {
			_, err := f.openFile(f.newMeta("t"), indexes...).SendPairs(timestamp, valid...).SendPairs(timestamp, last...).Close()
			require.Regexp(t, expected, err)
			require.Empty(t, f.listFiles())
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	importclient.OpenWriter(ctx, f.connections[:], f.newMeta("t"), false).SendPairs(1, valid...)
	f.waitForFileCount(1)
	cancel()
	f.waitForFileCount(0)

	raw := f.closeFile(importclient.OpenWriter(t.Context(), f.connections[:], f.newMeta("t"), true).SendPairs(0, valid[0]))
	require.Contains(t, f.ingest("t", append(raw, f.writeFile(valid)...)), "both raw and transactional")
	require.Contains(t, f.ingest("t", slices.Repeat(raw, 257)), "the limit is 256")
	require.Contains(t, f.ingest("u", raw), "region_not_found")
	f.requireRows("t", nil)

	longest := []*import_sstpb.Pair{{Key: []byte(strings.Repeat("t", 8192)), Value: makePairs("", 1, 12<<20, "")[0].Value}}
	require.Empty(t, f.ingest("t", f.writeFile(longest)))
	f.requireRows("t", longest)
	f.checkStore()
}

func TestOneConnectionCannotTakeAllStreams(t *testing.T) {
	t.Parallel()
	f := startFixture(t, nil)
	const shareCount = 342
	var writers []*importclient.Writer
	for range shareCount {
		writers = append(writers, f.openFile(f.newMeta("t"), 0))
	}
	f.waitForFileCount(shareCount)
	_, err := f.openFile(f.newMeta("t"), 0).Close()
	require.ErrorContains(t, err, "ResourceNotEnough")
	f.closeFile(importclient.OpenWriter(t.Context(), []*grpc.ClientConn{f.dialAdapter(0)}, f.newMeta("t"), false))
	for _, writer := range writers {
		f.closeFile(writer)
	}
	f.writeFile(makePairs("t", 1, 1, ""), 0)
}

func TestWritersWithAnUnreachablePeerLeaveNoStreamOpen(t *testing.T) {
	t.Parallel()
	f := startFixture(t, nil)
	unreachable, meta := f.dialAdapter(1), f.newMeta("t")
	require.NoError(t, unreachable.Close())
	// This exceeds a connection's share of the streams.
	for range 400 {
		_, err := importclient.OpenWriter(t.Context(), []*grpc.ClientConn{f.connections[0], unreachable}, meta, false).Close()
		require.Error(t, err)
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := f.openFile(meta, 0).Close()
		assert.NoError(t, err)
	}, testTimeout, pollInterval)
}

func TestImportIsRefusedBeforeFormat3(t *testing.T) {
	t.Parallel()
	db := memkv.New()
	_, err := topology.NewCatalog(db, nil).Update(t.Context(), func(change *topology.Change) error {
		change.SetInitialFormat(2)
		return nil
	})
	require.NoError(t, err)
	f := startFixture(t, db)
	_, err = f.openFile(f.newMeta("t")).SendPairs(1, makePairs("t", 1, 1, "")...).Close()
	require.ErrorContains(t, err, "kvbridge upgrade-format")
	require.Contains(t, f.ingest("t", nil), "kvbridge upgrade-format")
	require.Empty(t, f.listFiles())
}

// Each round ingests a new range and replaces all rows of the previous one, at the same timestamp.
func TestReadersSeeWholeIngestsBesideKillsAndMoves(t *testing.T) {
	t.Parallel()
	const roundCount, rowCount = 24, 1500
	f := startFixture(t, nil)
	timestamp, formatPrefix := f.getTimestamp(), func(round int64) string { return fmt.Sprintf("t%02d/", round/2) }
	var round, readCount atomic.Int64
	var tasks sync.WaitGroup
	for range 2 {
		tasks.Go(func() {
			for current := round.Load(); current < roundCount; current = round.Load() {
				pairs, err := f.readRows(formatPrefix(current), 2*rowCount)
				if readCount.Add(1); !assert.NoError(t, err) || len(pairs) == 0 && current%2 == 0 {
					continue
				}
				tags := slices.CompactFunc(slices.Clone(pairs), func(a, b *import_sstpb.Pair) bool { return a.Value[0] == b.Value[0] })
				assert.Equal(t, []int{rowCount, 1}, []int{len(pairs), len(tags)}, "round %d", current)
			}
		})
	}
	defer func() { round.Store(roundCount); tasks.Wait() }()
	random := rand.New(rand.NewPCG(1, 1))
	for ; round.Load() < roundCount; round.Add(1) {
		prefix, tag := formatPrefix(round.Load()), fmt.Sprint(round.Load()%2)
		pairs := makePairs(prefix, rowCount, []int{20, 700, 5000}[round.Load()/2%3], tag)
		wait := startAsync(func() bool {
			return assert.Eventually(t, func() bool {
				files, err := f.openFile(f.newMeta(prefix)).SendPairs(timestamp, pairs...).Close()
				return err == nil && f.ingest(prefix, files) == ""
			}, testTimeout, pollInterval)
		})
		time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
		if owner := f.getOwnerIndex(f.getRegion(prefix)); round.Load()%5 == 4 {
			f.KillAdapter(owner)
			f.RestartAdapter(owner)
		} else {
			_ = f.moveRegion(prefix, (owner+1)%adapterCount) // An adapter that has just restarted can refuse.
		}
		require.True(t, wait())
		f.requireRows(prefix, pairs)
	}
	require.Positive(t, readCount.Load())
	f.checkStore()
}

// FuzzWrite sends any two messages after a valid meta. A file that Write accepts must be ingested.
func FuzzWrite(f *testing.F) {
	encode := func(timestamp uint64, pairs ...*import_sstpb.Pair) []byte {
		data, _ := (&import_sstpb.WriteRequest{Chunk: &import_sstpb.WriteRequest_Batch{Batch: &import_sstpb.WriteBatch{CommitTs: timestamp, Pairs: pairs}}}).Marshal()
		return data
	}
	f.Add(encode(5, makePairs("a", 2, 300, "")...), encode(4, &import_sstpb.Pair{Key: []byte("a000001"), Op: import_sstpb.Pair_Delete}), false)
	f.Add(encode(0, &import_sstpb.Pair{}), encode(0, &import_sstpb.Pair{Key: []byte{0xff, 0xff}}), false)
	f.Add(encode(0, &import_sstpb.Pair{}), encode(0, &import_sstpb.Pair{Key: []byte{0xff}, Op: import_sstpb.Pair_Delete}), true)
	cluster := startFixture(f, nil)
	f.Fuzz(func(t *testing.T, first, second []byte, isRaw bool) {
		cluster.t = t
		writer := importclient.OpenWriter(t.Context(), cluster.connections[:], cluster.newMeta(""), isRaw)
		for _, data := range [][]byte{first, second} {
			// RawWriteRequest has the same field numbers.
			if request := (&import_sstpb.WriteRequest{}); request.Unmarshal(data) == nil {
				writer.Send(request)
			}
		}
		if files, err := writer.Close(); err != nil {
			require.NotRegexp(t, "internal error|Unavailable|a peer has answered", err)
		} else if len(files) > 0 {
			require.Empty(t, cluster.ingest("", files))
		}
	})
}
