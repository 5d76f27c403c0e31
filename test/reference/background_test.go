package reference

import (
	"fmt"
	"testing"

	"github.com/pingcap/kvproto/pkg/debugpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/parvane/kvbridge/internal/verify/pddouble/tikvtest"
)

// TestBackgroundWorkChangesTiKVAnswers is the evidence for two differences in docs/reference/compatibility.md.
func TestBackgroundWorkChangesTiKVAnswers(t *testing.T) {
	tikv := connectEngine(t, tikvtest.Start(t, "--cores", "2", "--cache-mib", "128", "--balance-leaders=false",
		"--tikv-setting", "coprocessor.region-split-size=1MiB", "--tikv-setting", "raftstore.split-region-check-tick-interval=1s").PDAddresses, true)
	t.Run("compaction", func(t *testing.T) {
		checkTotalVersionsAfterCompaction(tikv.openSession(t, "compaction", tikv.getTimestamp(t)))
	})
	t.Run("split", func(t *testing.T) { checkAutomaticRawSplit(tikv.openSession(t, "split", tikv.getTimestamp(t))) })
}

func checkTotalVersionsAfterCompaction(s *session) {
	key := s.makeKey("row")
	for _, operation := range []kvrpcpb.Op{kvrpcpb.Op_Put, kvrpcpb.Op_Lock, kvrpcpb.Op_Lock, kvrpcpb.Op_Lock} {
		s.commitMutations(operation, "", key)
	}
	ts := s.allocateTS()
	_, err := s.pd.UpdateGCSafePoint(s.t.Context(), ts)
	require.NoError(s.t, err)
	getTotalVersions := func() uint64 {
		response, err := s.sendRequest(&kvrpcpb.GetRequest{Key: key, Version: ts})
		require.NoError(s.t, err)
		return response.(*kvrpcpb.GetResponse).ExecDetailsV2.ScanDetailV2.TotalVersions
	}
	require.EqualValues(s.t, 4, getTotalVersions())
	s.waitUntil("total_versions of 1", func() bool {
		_, err := debugpb.NewDebugClient(s.connections[s.leader.StoreId]).Compact(s.t.Context(), &debugpb.CompactRequest{
			Db: debugpb.DB_KV, Cf: "write", Threads: 1, BottommostLevelCompaction: debugpb.BottommostLevelCompaction_Force})
		require.NoError(s.t, err)
		return getTotalVersions() == 1
	})
}

// checkAutomaticRawSplit lets TiKV divide raw keys with a long common prefix, beside a committed row.
func checkAutomaticRawSplit(s *session) {
	key, regionID, prefix := s.makeKey("row"), s.region.Id, s.makeKey("table-row-")
	s.commitMutations(kvrpcpb.Op_Put, "v", key)
	readRow := func() error {
		client, err := txnkv.NewClient(s.pdAddresses)
		require.NoError(s.t, err)
		defer client.Close()
		_, err = client.GetSnapshot(s.getTimestamp(s.t)).Get(s.t.Context(), key)
		return err
	}
	require.NoError(s.t, readRow())
	request := &kvrpcpb.RawBatchPutRequest{}
	for index := range 3000 {
		request.Pairs = append(request.Pairs, &kvrpcpb.KvPair{Key: fmt.Appendf(nil, "%s%04d", prefix, index), Value: make([]byte, 1000)})
	}
	s.requireSuccess(request)
	// TiKV checks a region only after writes, and ends the check if its estimate of the memtable is small.
	const pollsPerWrite = 100
	pollCount := 0
	s.waitUntil("the split", func() bool {
		if pollCount++; pollCount%pollsPerWrite == 0 {
			request.Context = s.newContext()
			_, _ = s.sendOnce(s.t.Context(), s.leader.StoreId, request) // It fails after the split.
		}
		return s.locateRegion(key) && s.region.Id != regionID
	})
	require.Contains(s.t, string(s.region.EndKey), string(prefix))
	err := readRow()
	s.t.Logf("after the split at %q: %v", s.region.EndKey, err)
	require.ErrorContains(s.t, err, "decode")
}
