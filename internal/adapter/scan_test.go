package adapter_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

func TestScanAtMaxTimestampKeepsItsSnapshotAcrossASplit(t *testing.T) {
	rows, pairs := scanAcrossSplit(t, 0)
	require.Equal(t, len(rows), len(pairs))
	require.Equal(t, rows[len(rows)-1].Value, pairs[len(pairs)-1].Value)
}

func TestScanAcrossASplitIsRepeatedAfterAFutureCommit(t *testing.T) {
	rows, pairs := scanAcrossSplit(t, mvcc.MaxTimestamp-1)
	require.Equal(t, len(rows)/2, len(pairs), "the repeated scan ends at the split key")
}

// scanAcrossSplit stores futureCommitTS as the bound on future commits, and splits rows in the middle while a scan reads them.
func scanAcrossSplit(t *testing.T, futureCommitTS uint64) (rows []*kvrpcpb.Mutation, pairs []*kvrpcpb.KvPair) {
	db, ctx := faultkv.Wrap(memkv.New()), t.Context()
	client := testcluster.Start(t, testcluster.Options{DB: db, AdapterCount: 1}).NewClient()
	_, err := topology.RaiseFutureCommitTS(ctx, db, futureCommitTS)
	require.NoError(t, err)
	getTimestamp := func() uint64 {
		ts, err := client.GetTimestamp(ctx)
		require.NoError(t, err)
		return ts
	}
	commitMutations := func(mutations ...*kvrpcpb.Mutation) {
		prewrite := &kvrpcpb.PrewriteRequest{Mutations: mutations, PrimaryLock: mutations[0].Key, StartVersion: getTimestamp()}
		require.Empty(t, testcluster.SendRequest(ctx, t, client, prewrite.PrimaryLock, tikvrpc.CmdPrewrite, prewrite).(*kvrpcpb.PrewriteResponse).Errors)
		commit := &kvrpcpb.CommitRequest{StartVersion: prewrite.StartVersion, CommitVersion: getTimestamp()}
		for _, mutation := range mutations {
			commit.Keys = append(commit.Keys, mutation.Key)
		}
		require.Nil(t, testcluster.SendRequest(ctx, t, client, prewrite.PrimaryLock, tikvrpc.CmdCommit, commit).(*kvrpcpb.CommitResponse).Error)
	}
	// The rows fill more than one page.
	rows = make([]*kvrpcpb.Mutation, 600)
	for index := range rows {
		rows[index] = &kvrpcpb.Mutation{Key: fmt.Appendf(nil, "row%03d", index), Value: make([]byte, 3000)}
	}
	commitMutations(rows...)
	// The checkpoint of a split writes them to the tables.
	_, err = client.SplitRegions(ctx, [][]byte{[]byte("a")}, false, nil)
	require.NoError(t, err)
	firstKey, lastRow := []byte("row"), rows[len(rows)-1]
	// A scan outlives its region only if the adapter has a timestamp above the last commit. ScanLock fetches one.
	testcluster.SendRequest(ctx, t, client, firstKey, tikvrpc.CmdScanLock, &kvrpcpb.ScanLockRequest{MaxVersion: getTimestamp()})
	// This read raises max_ts above the timestamp of the next commit.
	testcluster.SendRequest(ctx, t, client, firstKey, tikvrpc.CmdGet, &kvrpcpb.GetRequest{Key: firstKey, Version: getTimestamp() + oracle.ComposeTS(30_000, 0)})

	isRowRead := func(queries []kv.Query) bool {
		return slices.ContainsFunc(queries, func(query kv.Query) bool { return query.Begin[0] == segment.RunTable })
	}
	hold := db.HoldRead(isRowRead, faultkv.AfterStore)
	var scan sync.WaitGroup
	scan.Go(func() {
		request := &kvrpcpb.ScanRequest{StartKey: firstKey, Limit: uint32(len(rows)), Version: mvcc.MaxTimestamp}
		pairs = testcluster.SendRequest(ctx, t, client, firstKey, tikvrpc.CmdScan, request).(*kvrpcpb.ScanResponse).Pairs
	})
	<-hold.Reached()
	_, err = client.SplitRegions(ctx, [][]byte{rows[len(rows)/2].Key}, false, nil)
	require.NoError(t, err)
	commitMutations(&kvrpcpb.Mutation{Key: lastRow.Key, Value: []byte("new")})
	// The checkpoint of a second split writes that commit to the tables, which the scan reads.
	_, err = client.SplitRegions(ctx, [][]byte{lastRow.Key}, false, nil)
	require.NoError(t, err)
	// The scan's store version has expired, so its next page reads a current one.
	db.FailRead(isRowRead, kv.ErrTooOld)
	hold.Release()
	scan.Wait()
	require.Equal(t, 1, db.GetStats().ErrorCount)
	return rows, pairs
}
