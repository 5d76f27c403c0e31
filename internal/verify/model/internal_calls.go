package model

import "github.com/pingcap/kvproto/pkg/kvrpcpb"

// runOnLeader runs a command that an adapter sends to the leader of key on behalf of e.
func (e *execution) runOnLeader(key []byte, run func(leader *execution) *failure) {
	context := &kvrpcpb.Context{RequestOrigin: kvrpcpb.RequestOrigin_RequestOriginTiDB}
	for _, region := range e.regions {
		if region.Contains(EncodeKey(key)) {
			context.RegionId, context.RegionEpoch, context.Peer = region.Meta.Id, region.Meta.RegionEpoch, region.Leader
		}
	}
	leader := e.newExecution(Call{Request: &kvrpcpb.CheckSecondaryLocksRequest{Context: context}})
	leader.result = e.result
	if err := run(leader); err != nil && err.keyError.GetTxnNotFound() == nil {
		e.result.Unspecified = "a command cannot check another key of its transaction"
	}
}

// checkKeyOnLeader returns the answer to TiKV's CheckSecondaryLocks of key, and has its effects.
func (e *execution) checkKeyOnLeader(key []byte, startTS uint64) *kvrpcpb.CheckSecondaryLocksResponse {
	response := &kvrpcpb.CheckSecondaryLocksResponse{}
	e.runOnLeader(key, func(leader *execution) *failure {
		return leader.checkListedLocks(&kvrpcpb.CheckSecondaryLocksRequest{StartVersion: startTS, Keys: [][]byte{key}}, response)
	})
	return response
}
