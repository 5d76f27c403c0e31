package history

import (
	"bytes"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// reportsPendingLock reports whether read failed on the lock of an async-commit or
// one-phase prewrite that was in progress. TiKV shows such a lock from memory even if
// it is never written, so the answer says nothing about the key's state.
func reportsPendingLock(r *round, read *command) bool {
	failed, hasError := read.response.(interface{ GetError() *kvrpcpb.KeyError })
	if !hasError || !isRead(read.request) || failed.GetError().GetLocked() == nil {
		return false
	}
	lock := failed.GetError().Locked
	return slices.ContainsFunc(r.commands, func(c *command) bool {
		prewrite, _ := c.request.(*kvrpcpb.PrewriteRequest)
		return (prewrite.GetUseAsyncCommit() || prewrite.GetTryOnePc()) &&
			c.callTime <= read.returnTime && (c.response == nil || read.callTime <= c.returnTime) &&
			prewrite.StartVersion == lock.LockVersion && bytes.Equal(prewrite.PrimaryLock, lock.PrimaryLock) &&
			slices.ContainsFunc(prewrite.Mutations, func(m *kvrpcpb.Mutation) bool { return bytes.Equal(m.Key, lock.Key) })
	})
}
