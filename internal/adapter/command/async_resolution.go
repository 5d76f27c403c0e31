package command

import (
	"cmp"
	"context"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// KvCheckSecondaryLocks decides an async commit from its secondary keys. A resolver commits if it finds all
// locks, but client-go can still roll back the primary key of a pessimistic transaction that has them.
// So such locks are reported only once that race is decided. See journal/abandoned-async-commit.md.
func (s *Service) KvCheckSecondaryLocks(
	ctx context.Context, request *kvrpcpb.CheckSecondaryLocksRequest,
) (*kvrpcpb.CheckSecondaryLocksResponse, error) {
	response, err := s.checkSecondaryLocks(ctx, request)
	isOtherLock := func(lock *kvrpcpb.LockInfo) bool { return !lock.UseAsyncCommit || lock.LockForUpdateTs == 0 }
	if err != nil || len(response.Locks) == 0 || slices.ContainsFunc(response.Locks, isOtherLock) ||
		request.Context.GetRequestSource() == adapterRequestSource || s.config.UsesTiKVAsyncCommit {
		return response, err
	}
	isRolledBack, err := s.decideAsyncCommit(ctx, response.Locks[0].PrimaryLock, request.StartVersion)
	if err != nil {
		// client-go would take a key error for a rollback.
		unavailable := regionerror.NewUnavailable(request.Context.GetRegionId(), "cannot decide the async commit: "+err.Error())
		return &kvrpcpb.CheckSecondaryLocksResponse{RegionError: unavailable.Wire}, nil
	}
	if isRolledBack {
		// The resolver can have seen the missing lock before its rollback.
		return &kvrpcpb.CheckSecondaryLocksResponse{}, nil
	}
	return response, nil
}

// decideAsyncCommit commits primaryKey if the transaction startTS has all its async-commit locks.
func (s *Service) decideAsyncCommit(ctx context.Context, primaryKey []byte, startTS uint64) (isRolledBack bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, primaryCheckTimeout)
	defer cancel()
	primary, err := s.checkLocksInAllRegions(ctx, [][]byte{primaryKey}, startTS)
	switch {
	case err != nil:
		return false, err
	case len(primary.Locks) == 0:
		return primary.CommitTs == 0, nil
	case !primary.Locks[0].UseAsyncCommit:
		return false, nil
	}
	keys, commitTS := primary.Locks[0].Secondaries, primary.Locks[0].MinCommitTs
	secondaries, err := s.checkLocksInAllRegions(ctx, keys, startTS)
	if err != nil {
		return false, err
	} else if len(secondaries.Locks) < len(keys) {
		return secondaries.CommitTs == 0, nil
	}
	for _, lock := range secondaries.Locks {
		if !lock.UseAsyncCommit {
			// The client has fallen back to two phases, so the primary key alone decides.
			return false, nil
		}
		commitTS = max(commitTS, lock.MinCommitTs)
	}
	owner, isKnown := s.config.Regions.GetOwnerByKey(primaryKey)
	if !isKnown {
		return false, engine.ErrNotOwner
	}
	response, err := callOwner(ctx, s, owner, s.KvCommit, tikvpb.TikvClient.KvCommit,
		&kvrpcpb.CommitRequest{Context: buildOwnerContext(owner), Keys: [][]byte{primaryKey}, StartVersion: startTS, CommitVersion: commitTS})
	// If a rollback has come first, the resolver's retry finds its record.
	return false, cmp.Or(err, getResponseError(response))
}

// checkLocksInAllRegions is checkSecondaryLocks for keys of any regions. It stops at the first missing lock.
func (s *Service) checkLocksInAllRegions(ctx context.Context, keys [][]byte, startTS uint64) (*kvrpcpb.CheckSecondaryLocksResponse, error) {
	result := &kvrpcpb.CheckSecondaryLocksResponse{}
	for len(keys) > 0 {
		owner, isKnown := s.config.Regions.GetOwnerByKey(keys[0])
		if !isKnown {
			return nil, engine.ErrNotOwner
		}
		keyCount := 1
		for keyCount < len(keys) && owner.Region.Contains(topology.EncodeKey(keys[keyCount])) {
			keyCount++
		}
		response, err := callOwner(ctx, s, owner, s.checkSecondaryLocks, tikvpb.TikvClient.KvCheckSecondaryLocks,
			&kvrpcpb.CheckSecondaryLocksRequest{Context: buildOwnerContext(owner), Keys: keys[:keyCount], StartVersion: startTS})
		if err = cmp.Or(err, getResponseError(response)); err != nil || len(response.Locks) == 0 {
			return response, err
		}
		result.Locks, keys = append(result.Locks, response.Locks...), keys[keyCount:]
	}
	return result, nil
}
