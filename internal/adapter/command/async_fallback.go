package command

import "github.com/pingcap/kvproto/pkg/kvrpcpb"

// forceTwoPhaseFallback returns request, or for an optimistic async commit a copy that falls back to
// two phases. Another batch of that transaction can have only CheckNotExists keys, which client-go omits
// from the secondaries, so a resolver would commit it without them. See journal/failed-existence-check.md.
func (s *Service) forceTwoPhaseFallback(request *kvrpcpb.PrewriteRequest) *kvrpcpb.PrewriteRequest {
	// A one-phase request holds the whole transaction, and a pessimistic transaction has no CheckNotExists key.
	canOmitCheck := request.UseAsyncCommit && !request.TryOnePc && request.ForUpdateTs == 0
	// TiKV never falls back without max_commit_ts, so such a client need not handle min_commit_ts 0.
	if !canOmitCheck || request.MaxCommitTs == 0 || s.config.UsesTiKVAsyncCommit {
		return request
	}
	// use_async_commit stays set, so that a retry still reports its existing async locks or its commit.
	fallback := *request
	fallback.MaxCommitTs = 1
	return &fallback
}
