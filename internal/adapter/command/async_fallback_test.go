package command

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

// buildAsyncPrewrite returns the batch of keys that client-go sends for an optimistic async commit.
func (f *fixture) buildAsyncPrewrite(startTS uint64, primaryKey []byte, keys ...[]byte) *kvrpcpb.PrewriteRequest {
	request := f.buildPrewrite(startTS, []byte("new"), keys...)
	request.PrimaryLock, request.UseAsyncCommit, request.MaxCommitTs = primaryKey, true, addDuration(startTS, 2*time.Second)
	return request
}

func TestAsyncCommitThatFailsItsExistenceCheckIsNotCommitted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rowKey, uniqueKey := []byte("row"), []byte("unique")
		f.putKeys("old", uniqueKey)
		startTS := f.allocateTS()
		require.Zero(t, f.requirePrewrite(f.buildAsyncPrewrite(startTS, rowKey, rowKey)).MinCommitTs)
		f.advanceTime(time.Minute)
		require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(rowKey, startTS).Action)

		check := f.buildAsyncPrewrite(startTS, rowKey, uniqueKey)
		check.Mutations[0].Op = kvrpcpb.Op_CheckNotExists
		require.NotNil(t, f.requireKeyError(check).AlreadyExist)
		require.Equal(t, map[string]int{"old": 1}, f.countValues(f.allocateTS()))
	})
}

func TestFallbackLeavesOtherPrewritesUnchanged(t *testing.T) {
	for name, changeRequest := range map[string]func(*fixture, *kvrpcpb.PrewriteRequest){
		"one phase":        func(_ *fixture, request *kvrpcpb.PrewriteRequest) { request.TryOnePc = true },
		"no max_commit_ts": func(_ *fixture, request *kvrpcpb.PrewriteRequest) { request.MaxCommitTs = 0 },
		"only a check": func(_ *fixture, request *kvrpcpb.PrewriteRequest) {
			request.Mutations[0].Op = kvrpcpb.Op_CheckNotExists
		},
		"switch": func(f *fixture, _ *kvrpcpb.PrewriteRequest) { f.config.UsesTiKVAsyncCommit = true },
		"pessimistic": func(_ *fixture, request *kvrpcpb.PrewriteRequest) {
			request.ForUpdateTs = request.StartVersion
			request.PessimisticActions = []kvrpcpb.PrewriteRequest_PessimisticAction{kvrpcpb.PrewriteRequest_SKIP_PESSIMISTIC_CHECK}
		},
		// The client must not choose a commit timestamp while a resolver can compute another.
		"async lock of an earlier attempt": func(f *fixture, request *kvrpcpb.PrewriteRequest) {
			f.config.UsesTiKVAsyncCommit = true
			f.requirePrewrite(request)
			f.config.UsesTiKVAsyncCommit = false
		},
		"commit of an earlier attempt": func(f *fixture, request *kvrpcpb.PrewriteRequest) {
			request.TryOnePc = true
			f.requirePrewrite(request)
			request.TryOnePc = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				key := []byte("row")
				request := f.buildAsyncPrewrite(f.allocateTS(), key, key)
				changeRequest(f, request)
				require.Greater(t, f.requirePrewrite(request).MinCommitTs, request.StartVersion)
			})
		})
	}
}

// An async lock on the secondary key would have a min_commit_ts above the client's commit timestamp.
func TestFallbackCommitsSecondaryKeyAfterReadAtFutureTimestamp(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys, startTS := buildKeys(2), f.allocateTS()
		require.True(t, f.getKey(keys[1], addDuration(startTS, time.Second), false).NotFound)
		for _, key := range keys {
			f.requirePrewrite(f.buildAsyncPrewrite(startTS, keys[0], key))
		}
		f.commitKeys(startTS, keys...)
	})
}
