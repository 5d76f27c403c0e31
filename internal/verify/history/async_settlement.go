package history

import (
	"cmp"
	"slices"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// findSettledPrewrite returns the prewrite of the primary key if c is a CheckSecondaryLocks of a
// pessimistic async commit. The adapter then checks all keys of the transaction, and may commit that key.
func (r *round) findSettledPrewrite(c *command) *kvrpcpb.PrewriteRequest {
	check, isCheck := c.request.(*kvrpcpb.CheckSecondaryLocksRequest)
	if !isCheck {
		return nil
	}
	for _, other := range r.commands {
		if prewrite, _ := other.request.(*kvrpcpb.PrewriteRequest); prewrite.GetStartVersion() == check.StartVersion &&
			prewrite.ForUpdateTs != 0 && len(prewrite.Secondaries) > 0 {
			return prewrite
		}
	}
	return nil
}

// listAsyncSettlements returns those checks and commits as unanswered commands, since no client sees them.
func listAsyncSettlements(r *round) (settlements []*command) {
	for _, c := range r.commands {
		prewrite := r.findSettledPrewrite(c)
		if prewrite == nil {
			continue
		}
		startTS, primaryKeys := prewrite.StartVersion, [][]byte{prewrite.PrimaryLock}
		requests := []proto.Message{&kvrpcpb.CheckSecondaryLocksRequest{StartVersion: startTS, Keys: slices.Concat(primaryKeys, prewrite.Secondaries)}}
		if commitTS := cmp.Or(r.findCommitTS(string(prewrite.PrimaryLock), startTS), r.lockCommits[startTS]); commitTS != 0 {
			requests = append(requests, &kvrpcpb.CommitRequest{StartVersion: startTS, CommitVersion: commitTS, Keys: primaryKeys})
		}
		for _, request := range requests {
			settlements = append(settlements, newInternalCommand(c, request))
		}
	}
	return settlements
}

// reportsSettledRollback reports whether c may have answered from another key. checkFinalStates judges that answer.
func (r *round) reportsSettledRollback(c *command) bool {
	commitTS, isFinal := c.getFinalState()
	return isFinal && commitTS == 0 && r.findSettledPrewrite(c) != nil
}
