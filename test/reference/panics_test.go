package reference

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/mpp"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/verify/pddouble/tikvtest"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

// fatalRequest is a request for which docs/reference/compatibility.md says that TiKV panics.
type fatalRequest struct {
	name string
	// pattern matches kvbridge's answer.
	pattern string
	build   func(s *session, key []byte) proto.Message
}

// relockCommittedKey leaves a lock beside the commit record of its own transaction.
func (s *session) relockCommittedKey(key []byte) (startTS uint64) {
	lock := buildLockRequest(s.commitMutations(kvrpcpb.Op_Put, "v", key), kvrpcpb.Op_PessimisticLock, key)
	lock.ForUpdateTs = s.allocateTS()
	s.requireSuccess(lock)
	return lock.StartVersion
}

var fatalRequests = []fatalRequest{
	{"commit_without_keys", "abort", func(*session, []byte) proto.Message {
		return &kvrpcpb.CommitRequest{StartVersion: 1, CommitVersion: 2}
	}},
	{"rollback_beside_commit", "abort", func(s *session, key []byte) proto.Message {
		return &kvrpcpb.BatchRollbackRequest{StartVersion: s.relockCommittedKey(key), Keys: [][]byte{key}}
	}},
	{"secondary_beside_commit", "^region_error:<message", func(s *session, key []byte) proto.Message {
		return &kvrpcpb.CheckSecondaryLocksRequest{StartVersion: s.relockCommittedKey(key), Keys: [][]byte{key}}
	}},
	{"rollback_of_shared_primary", "abort", func(s *session, key []byte) proto.Message {
		s.requireSuccess(buildLockRequest(s.allocateTS(), kvrpcpb.Op_SharedPessimisticLock, key))
		return &kvrpcpb.BatchRollbackRequest{StartVersion: s.lastTS, Keys: [][]byte{key}}
	}},
	{"resolve_of_two_members", "^$", func(s *session, key []byte) proto.Message {
		request := &kvrpcpb.ResolveLockRequest{}
		for range 2 {
			lock := buildLockRequest(s.allocateTS(), kvrpcpb.Op_SharedPessimisticLock, key)
			lock.PrimaryLock = s.makeKey("primary")
			s.requireSuccess(lock)
			request.TxnInfos = append(request.TxnInfos, &kvrpcpb.TxnInfo{Txn: lock.StartVersion})
		}
		return request
	}},
	{"prewrite_op", "abort", func(s *session, key []byte) proto.Message {
		return buildPrewrite(s.lastTS, kvrpcpb.Op_Rollback, nil, key)
	}},
	{"lock_op", "abort", func(s *session, key []byte) proto.Message { return buildLockRequest(s.lastTS, kvrpcpb.Op_Put, key) }},
	{"one_phase_at_maximum", "abort", func(_ *session, key []byte) proto.Message {
		request := buildPrewrite(1<<64-1, kvrpcpb.Op_Put, nil, key)
		request.TryOnePc = true
		return request
	}},
	{"resolve_without_version", "abort", func(_ *session, key []byte) proto.Message {
		return &kvrpcpb.ResolveLockRequest{Keys: [][]byte{key}}
	}},
	{"flush_of_shared_lock", "abort", func(s *session, key []byte) proto.Message {
		s.requireSuccess(buildLockRequest(s.allocateTS(), kvrpcpb.Op_SharedPessimisticLock, key))
		return &kvrpcpb.FlushRequest{Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_SharedLock, Key: key}}, StartTs: s.allocateTS(), Generation: 1}
	}},
	{"buffer_get_without_value", "abort", func(s *session, key []byte) proto.Message {
		s.requireSuccess(buildPrewrite(s.lastTS, kvrpcpb.Op_Lock, nil, key))
		return &kvrpcpb.BufferBatchGetRequest{Keys: [][]byte{key}, Version: s.lastTS}
	}},
	{"completed_without_outcome", "^$", func(s *session, _ []byte) proto.Message {
		return &kvrpcpb.BroadcastTxnStatusRequest{TxnStatus: []*kvrpcpb.TxnStatus{{StartTs: s.lastTS, IsCompleted: true}}}
	}},
	{"destroy_without_end", "^error", func(_ *session, key []byte) proto.Message { return &kvrpcpb.UnsafeDestroyRangeRequest{StartKey: key} }},
	{"flashback_below_commit", "^error", func(s *session, key []byte) proto.Message {
		version := s.lastTS
		s.commitMutations(kvrpcpb.Op_Put, "v", key)
		startTS, commitTS := s.allocateTS(), s.allocateTS()
		s.commitMutations(kvrpcpb.Op_Put, "v", s.makeKey("z"))
		s.requireSuccess(&kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: s.start, EndKey: s.end, Version: version, StartTs: startTS})
		return &kvrpcpb.FlashbackToVersionRequest{StartKey: s.start, EndKey: s.end, Version: version, StartTs: startTS, CommitTs: commitTS}
	}},
	{"raw_put_without_pairs", "^error", func(*session, []byte) proto.Message { return &kvrpcpb.RawBatchPutRequest{ForCas: true} }},
	{"raw_delete_without_keys", "^error", func(*session, []byte) proto.Message { return &kvrpcpb.RawBatchDeleteRequest{ForCas: true} }},
	{"raw_ttl", "^error", func(s *session, _ []byte) proto.Message { return &kvrpcpb.RawGetKeyTTLRequest{Key: s.makeRawKey("k")} }},
	{"import", "Unimplemented", func(*session, []byte) proto.Message { return &kvrpcpb.ImportRequest{} }},
	{"import_in_batch", "not implemented", func(*session, []byte) proto.Message { return wrapCommand(&kvrpcpb.ImportRequest{}) }},
	{"batch_coprocessor", "Unimplemented", func(*session, []byte) proto.Message { return &coprocessor.BatchRequest{} }},
	{"mpp_connection", "Unimplemented", func(*session, []byte) proto.Message { return &mpp.EstablishMPPConnectionRequest{} }},
	{"mpp_dispatch", "Unimplemented", func(*session, []byte) proto.Message { return &mpp.DispatchTaskRequest{} }},
	{"mpp_cancel", "Unimplemented", func(*session, []byte) proto.Message { return &mpp.CancelTaskRequest{} }},
}

// TestFatalRequestsEndOnlyTiKV verifies the deviations that rest on a panic of TiKV.
func TestFatalRequestsEndOnlyTiKV(t *testing.T) {
	info := tikvtest.Start(t, "--cores", "4", "--cache-mib", "128", "--balance-leaders=false",
		"--tikv-setting", "raftstore.raft-base-tick-interval=200ms", "--tikv-setting", "raftstore.raft-store-max-leader-lease=1800ms",
		"--tikv-setting", "raftstore.hibernate-regions=false")
	tikv := connectEngine(t, info.PDAddresses, true)
	kvbridge := connectEngine(t, testcluster.Start(t, testcluster.Options{}).PlacementAddresses(), false)
	// endLeader sends request, waits for the exit of the node, restarts it and returns its log.
	endLeader := func(s *session, request fatalRequest) string {
		node := &info.Nodes[slices.IndexFunc(info.Nodes, func(node launcher.NodeInfo) bool { return node.Address == s.addresses[s.leader.StoreId] })]
		require.NoError(s.t, os.Truncate(node.LogFile, 0))
		// A background thread can panic after the reply.
		_, _ = s.sendRequest(request.build(s, s.makeKey("k")))
		s.waitUntil("the exit of "+node.Name, func() bool { return syscall.Kill(node.PID, 0) != nil })
		output, err := os.ReadFile(node.LogFile)
		require.NoError(s.t, err)

		restarted := &launcher.Node{NodeInfo: *node}
		require.NoError(s.t, restarted.Start())
		t.Cleanup(restarted.Kill)
		node.PID = restarted.PID
		s.waitUntil("the restart of "+node.Name, func() bool { return formatAnswer(s.sendRequest(&kvrpcpb.GetLockWaitInfoRequest{})) == "" })
		return string(output)
	}
	for _, request := range fatalRequests {
		t.Run(request.name, func(t *testing.T) {
			s := kvbridge.openSession(t, request.name, kvbridge.getTimestamp(t))
			require.Regexp(t, request.pattern, formatAnswer(s.sendRequest(request.build(s, s.makeKey("k")))))

			// TiKV's exit can precede the flush of its log. Every attempt must end it, and one must show the panic.
			const maxAttemptCount = 3
			for attempt := range maxAttemptCount {
				s = tikv.openSession(t, fmt.Sprintf("%s_%d", request.name, attempt), tikv.getTimestamp(t))
				if strings.Contains(endLeader(s, request), "[FATAL]") {
					return
				}
			}
			t.Fatalf("TiKV ended %d times without a panic", maxAttemptCount)
		})
	}
}
