package history

import (
	"testing"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/model"
)

// Without mergeRepeatedResolves, the search tries 2^copyCount subsets.
func TestConcurrentCopiesOfResolveLockAreChecked(t *testing.T) {
	const copyCount, firstReturnTime = 40, 1000
	r, key, reference := newRound("k"), []byte("k0"), model.New()
	addCommand := func(request, response proto.Message, callTime, returnTime int64) {
		r.commands = append(r.commands, &command{request: request, response: response, callTime: callTime, returnTime: returnTime})
	}
	prewrite := &kvrpcpb.PrewriteRequest{Mutations: []*kvrpcpb.Mutation{{Key: key, Value: key}}, PrimaryLock: key, StartVersion: 10}
	addCommand(prewrite, reference.Execute(prewrite), 0, 1)
	get := &kvrpcpb.GetRequest{Key: key, Version: 20}
	lockError := reference.Execute(get)
	for index := range int64(copyCount) {
		addCommand(&kvrpcpb.ResolveLockRequest{StartVersion: 10, Keys: [][]byte{key}}, &kvrpcpb.ResolveLockResponse{}, 10+10*index, firstReturnTime+10*index)
		addCommand(get, lockError, 500+10*index, 501+10*index)
	}
	require.Empty(t, checkLinearizability(r))

	addCommand(get, lockError, firstReturnTime+1, firstReturnTime+2)
	failures := checkLinearizability(r)
	require.Len(t, failures, 1)
	require.ErrorContains(t, failures[0], "violation of linearizability")
}

// The second copy lies between a new lock and a command that still meets that lock.
func TestCopyOfResolveLockAfterNewLockIsChecked(t *testing.T) {
	r, key, reference := newRound("k"), []byte("k0"), model.New()
	makeCommand := func(request proto.Message, callTime int64) *command {
		return &command{request: request, response: reference.Execute(request), callTime: callTime, returnTime: callTime + 1}
	}
	lock := makeCommand(&kvrpcpb.PessimisticLockRequest{
		Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: key}}, PrimaryLock: key, StartVersion: 10, ForUpdateTs: 30}, 20)
	heartbeat := makeCommand(&kvrpcpb.TxnHeartBeatRequest{PrimaryLock: key, StartVersion: 10}, 70)
	makeResolve := func(callTime, returnTime int64) *command {
		request := &kvrpcpb.ResolveLockRequest{StartVersion: 10, Keys: [][]byte{key}}
		return &command{request: request, response: &kvrpcpb.ResolveLockResponse{}, callTime: callTime, returnTime: returnTime}
	}
	// A later rollback record replaces the unprotected one, so transaction 10 can lock the key again.
	collapse := &command{request: &kvrpcpb.BatchRollbackRequest{StartVersion: 12, Keys: [][]byte{key}}, response: &kvrpcpb.BatchRollbackResponse{}, callTime: 5, returnTime: 6}
	r.commands = []*command{makeResolve(0, 100), collapse, lock, makeResolve(50, 80), makeResolve(55, 200), heartbeat}
	require.Empty(t, checkLinearizability(r))
	r.commands[3].returnTime = 60
	require.Len(t, checkLinearizability(r), 1)
}

func TestLockAfterRollbackOfUnansweredPrewriteIsViolation(t *testing.T) {
	r, key, reference := newRound("k"), []byte("k0"), model.New()
	prewrite := &kvrpcpb.PrewriteRequest{Mutations: []*kvrpcpb.Mutation{{Key: key, Value: key}}, PrimaryLock: key, StartVersion: 10, UseAsyncCommit: true}
	reference.Execute(prewrite)
	get := &kvrpcpb.GetRequest{Key: key, Version: 20}
	r.commands = []*command{
		{request: prewrite},
		{request: &kvrpcpb.BatchRollbackRequest{StartVersion: 10, Keys: [][]byte{key}}, response: &kvrpcpb.BatchRollbackResponse{}, callTime: 10, returnTime: 11},
		{request: get, response: reference.Execute(get), callTime: 20, returnTime: 21},
	}
	require.Len(t, checkLinearizability(r), 1)
	r.isTiKV = true
	require.Empty(t, checkLinearizability(r))
}
