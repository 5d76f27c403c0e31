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
