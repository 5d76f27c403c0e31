package deadlock

import (
	"cmp"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
)

// Between adapters, WaitForEntry.WaitTime is the start of the wait in Unix nanoseconds.
// It orders the waits that do not reach a graph as they start.
// All nodes compare the same numbers, so a clock offset cannot give a cycle two victims.

// resentFlag is set in the WaitTime of a request that was sent after the start of its wait.
const resentFlag = 1 << 63

// MarkResent sets resentFlag in request, and returns it.
func MarkResent(request *deadlockpb.DeadlockRequest) *deadlockpb.DeadlockRequest {
	request.Entry.WaitTime |= resentFlag
	return request
}

func getStartTime(entry *deadlockpb.WaitForEntry) uint64 { return entry.WaitTime &^ resentFlag }

func compareByStartTime(a, b *deadlockpb.DeadlockRequest) int {
	return cmp.Or(cmp.Compare(getStartTime(&a.Entry), getStartTime(&b.Entry)),
		cmp.Compare(a.Entry.Txn, b.Entry.Txn), cmp.Compare(a.Entry.KeyHash, b.Entry.KeyHash))
}
