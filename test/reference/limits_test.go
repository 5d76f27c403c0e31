package reference

import (
	"fmt"
	"slices"
	"strings"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
)

const maxEntryBytes = 8 << 20

func init() {
	scenarios["key_sizes"] = compareKeySizes
	scenarios["entry_sizes"] = compareEntrySizes
	scenarios["reply_size"] = checkReplyLimit
	scenarios["resolve_steps"] = compareResolveSteps
}

func padKey(key []byte, length int) []byte {
	return append(key, strings.Repeat("x", length-len(key))...)
}

func (s *session) makeKeys(prefix string, count int) (keys [][]byte) {
	for index := range count {
		keys = append(keys, s.makeKey(fmt.Sprintf("%s%06d", prefix, index)))
	}
	return keys
}

func compareKeySizes(s *session) {
	for _, length := range []int{7279, 7280, 8192, 8193, 14_000} {
		for _, request := range append(s.buildKeyRequests(padKey(s.makeKey(""), length)), s.buildRawRequests(padKey(s.makeRawKey(""), length), "")...) {
			s.compareAnswer(fmt.Sprintf("key of %d bytes", length), request)
		}
	}
	key := padKey(s.makeRawKey(""), 14_000)
	s.compareAnswer("long key", &kvrpcpb.RawPutRequest{Key: key, Value: []byte("v"), ForCas: true})
	s.compareAnswer("long key", &kvrpcpb.RawScanRequest{StartKey: s.region.StartKey, Limit: 9})
}

// compareEntrySize compares the size of a refused entry without its region, peer and epoch.
func (s *session) compareEntrySize(label string, request proto.Message) {
	requestContext := s.newContext()
	headerBytes := requestContext.Size()
	requestContext.ResourceControlContext = &kvrpcpb.ResourceControlContext{ResourceGroupName: "default"}
	response, err := s.sendRequest(setContext(request, requestContext))
	require.NoError(s.t, err, "%s, isTiKV=%t", label, s.isTiKV)
	refusal := response.(interface{ GetRegionError() *errorpb.Error }).GetRegionError().GetRaftEntryTooLarge()
	require.NotNil(s.t, refusal, "%s, isTiKV=%t: %.300s", label, s.isTiKV, response)
	s.recordText(label, int(refusal.EntrySize)-headerBytes)
}

func compareEntrySizes(s *session) {
	key, keys := s.makeKey("k"), s.makeKeys("many", 100_000)
	s.compareEntrySize("one value", buildPrewrite(s.allocateTS(), kvrpcpb.Op_Put, make([]byte, maxEntryBytes), key))
	s.compareEntrySize("short values", buildPrewrite(s.allocateTS(), kvrpcpb.Op_Put, make([]byte, 255), keys[:30_000]...))
	s.compareEntrySize("pessimistic locks", buildLockRequest(s.allocateTS(), kvrpcpb.Op_PessimisticLock, keys...))
	for _, isAtomic := range []bool{false, true} {
		s.compareEntrySize("raw value", &kvrpcpb.RawPutRequest{Key: s.makeRawKey("k"), Value: make([]byte, maxEntryBytes), ForCas: isAtomic})
	}
	onePhase := buildPrewrite(s.allocateTS(), kvrpcpb.Op_Put, make([]byte, 256), keys[:30_000]...)
	onePhase.TryOnePc = true
	s.compareEntrySize("one-phase commit", onePhase)

	startTS := s.allocateTS()
	// TiKV's commit and rollback take quadratic time, so these use fewer and longer keys.
	keys = keys[:4000]
	for index := range keys {
		keys[index] = padKey(keys[index], 1000)
	}
	for part := range slices.Chunk(keys, 1000) {
		s.requireSuccess(buildPrewrite(startTS, kvrpcpb.Op_Put, make([]byte, 256), part...))
	}
	s.compareEntrySize("commit", &kvrpcpb.CommitRequest{StartVersion: startTS, CommitVersion: s.allocateTS(), Keys: keys})
	s.compareEntrySize("rollback", &kvrpcpb.BatchRollbackRequest{StartVersion: startTS, Keys: keys})
	s.compareAnswer("region-wide rollback", &kvrpcpb.ResolveLockRequest{StartVersion: startTS})
	require.Empty(s.t, s.scanLocks(1))

	s.commitMutations(kvrpcpb.Op_Put, strings.Repeat("v", maxEntryBytes-1024), key)
	s.recordText("largest value", len(s.requireSuccess(&kvrpcpb.GetRequest{Key: key, Version: s.allocateTS()}).(*kvrpcpb.GetResponse).Value))
}

// compareResolveSteps makes a region-wide resolution fail on one key, which reveals where its steps end.
func compareResolveSteps(s *session) {
	keys := s.makeKeys("", 700)
	for _, valueBytes := range []int{1, 255, 256} {
		for _, failingIndex := range []int{100, 255, 256, 699} {
			for _, isCommit := range []bool{false, true} {
				startTS, failingTS, commitTS := s.allocateTS(), s.allocateTS(), s.allocateTS()
				if !isCommit {
					commitTS = 0
				}
				s.requireSuccess(buildPrewrite(startTS, kvrpcpb.Op_Put, make([]byte, valueBytes), slices.Concat(keys[:failingIndex], keys[failingIndex+1:])...))
				s.requireSuccess(buildPrewrite(failingTS, kvrpcpb.Op_Put, nil, keys[failingIndex]))
				label := fmt.Sprintf("valueBytes=%d failingIndex=%d isCommit=%t", valueBytes, failingIndex, isCommit)
				s.compareAnswer(label, &kvrpcpb.ResolveLockRequest{TxnInfos: []*kvrpcpb.TxnInfo{{Txn: startTS, Status: commitTS}, {Txn: failingTS, Status: failingTS}}})
				s.recordText(label, len(s.scanLocks(0)))
				s.requireSuccess(&kvrpcpb.ResolveLockRequest{TxnInfos: []*kvrpcpb.TxnInfo{{Txn: startTS, Status: commitTS}, {Txn: failingTS}}})
			}
		}
	}
}

// checkReplyLimit repeats a key, since a region splits before it holds 512 MiB.
func checkReplyLimit(s *session) {
	key := s.makeKey("k")
	s.commitMutations(kvrpcpb.Op_Put, strings.Repeat("v", 7<<20), key)
	request := &kvrpcpb.BatchGetRequest{Context: s.newContext(), Keys: slices.Repeat([][]byte{key}, 75), Version: s.allocateTS()}
	response, err := tikvpb.NewTikvClient(s.connections[s.leader.StoreId]).KvBatchGet(s.t.Context(), request, grpc.MaxCallRecvMsgSize(1<<30))
	require.NoError(s.t, err)
	s.checkDeviation("reply of 525 MiB", fmt.Sprint(len(response.Pairs), response.RegionError), "^75 ", "raft_entry_too_large")
}
