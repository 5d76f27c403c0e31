package formats

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

const lockTTLMilliseconds = 3000

func (s *session) sendRequest(key string, command tikvrpc.CmdType, request any) any {
	return testcluster.SendRequest(s.ctx, s.t, s.txn, []byte(key), command, request)
}

func (s *session) prewrite(lock entry) []*kvrpcpb.KeyError {
	request := &kvrpcpb.PrewriteRequest{
		Mutations:   []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_Put, Key: []byte(lock.Key), Value: lock.makeValue()}},
		PrimaryLock: []byte(lock.Key), StartVersion: lock.Timestamp, LockTtl: lockTTLMilliseconds,
	}
	if s.getLock(lock.Key).GetType() == kvrpcpb.Op_PessimisticLock {
		request.ForUpdateTs = lock.Timestamp
		request.PessimisticActions = []kvrpcpb.PrewriteRequest_PessimisticAction{kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK}
	}
	return s.sendRequest(lock.Key, tikvrpc.CmdPrewrite, request).(*kvrpcpb.PrewriteResponse).Errors
}

func (s *session) lockPessimistically(lock entry) {
	require.Empty(s.t, s.sendRequest(lock.Key, tikvrpc.CmdPessimisticLock, &kvrpcpb.PessimisticLockRequest{
		Mutations:   []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: []byte(lock.Key)}},
		PrimaryLock: []byte(lock.Key), StartVersion: lock.Timestamp, ForUpdateTs: lock.Timestamp, LockTtl: lockTTLMilliseconds,
	}).(*kvrpcpb.PessimisticLockResponse).Errors)
}

func (s *session) commit(lock entry) {
	require.Nil(s.t, s.sendRequest(lock.Key, tikvrpc.CmdCommit, &kvrpcpb.CommitRequest{
		Keys: [][]byte{[]byte(lock.Key)}, StartVersion: lock.Timestamp, CommitVersion: s.getTimestamp(),
	}).(*kvrpcpb.CommitResponse).Error)
}

func (s *session) rollBack(lock entry) {
	require.Nil(s.t, s.sendRequest(lock.Key, tikvrpc.CmdBatchRollback, &kvrpcpb.BatchRollbackRequest{
		Keys: [][]byte{[]byte(lock.Key)}, StartVersion: lock.Timestamp,
	}).(*kvrpcpb.BatchRollbackResponse).Error)
}

func (s *session) getMvccInfo(key string) *kvrpcpb.MvccInfo {
	return s.sendRequest(key, tikvrpc.CmdMvccGetByKey, &kvrpcpb.MvccGetByKeyRequest{Key: []byte(key)}).(*kvrpcpb.MvccGetByKeyResponse).Info
}

func (s *session) getLock(key string) *kvrpcpb.MvccLock { return s.getMvccInfo(key).GetLock() }
