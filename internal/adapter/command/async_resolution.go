package command

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// regionCheckConcurrency bounds the requests of one decision. client-go's async commit has at most 256 keys.
const regionCheckConcurrency = 64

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
	isRolledBack, err := s.waitForDecision(ctx, response.Locks[0], request.StartVersion)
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

// waitForDecision returns the outcome of the async commit startTS, which has lock on this adapter. The owner of
// the primary key decides it once, and each other adapter asks that owner once.
func (s *Service) waitForDecision(ctx context.Context, lock *kvrpcpb.LockInfo, startTS uint64) (isRolledBack bool, _ error) {
	primaryKey := lock.PrimaryLock
	owner, isKnown := s.config.Regions.GetOwnerByKey(primaryKey)
	if !isKnown {
		return false, engine.ErrNotOwner
	}
	id := decisionID{startTS: startTS, primaryKeyHash: sha256.Sum256(primaryKey), isRemote: !owner.IsLocal && !bytes.Equal(lock.Key, primaryKey)}
	return s.peers.decisions.waitForResult(ctx, &s.peers.tasks, id, func(ctx context.Context) (bool, error) {
		if id.isRemote {
			return s.requestDecision(ctx, owner, primaryKey, startTS)
		}
		return s.decideAsyncCommit(ctx, primaryKey, startTS)
	})
}

// requestDecision checks primaryKey as a client would, so owner answers only after its decision.
func (s *Service) requestDecision(ctx context.Context, owner ownership.Owner, primaryKey []byte, startTS uint64) (isRolledBack bool, _ error) {
	request := &kvrpcpb.CheckSecondaryLocksRequest{Context: buildOwnerContext(owner), Keys: [][]byte{primaryKey}, StartVersion: startTS}
	request.Context.RequestSource = ""
	response, err := callOwner(ctx, s, owner, s.KvCheckSecondaryLocks, tikvpb.TikvClient.KvCheckSecondaryLocks, request)
	if err = cmp.Or(err, getResponseError(response)); err != nil {
		return false, err
	}
	return len(response.Locks) == 0 && response.CommitTs == 0, nil
}

// decideAsyncCommit commits primaryKey if the transaction startTS has all its async-commit locks.
func (s *Service) decideAsyncCommit(ctx context.Context, primaryKey []byte, startTS uint64) (isRolledBack bool, _ error) {
	primary, err := s.checkPrimaryLock(ctx, primaryKey, startTS)
	switch {
	case err != nil:
		return false, err
	case len(primary.Locks) == 0:
		return primary.CommitTs == 0, nil
	case !primary.Locks[0].UseAsyncCommit:
		return false, nil
	}
	keys, commitTS := slices.SortedFunc(slices.Values(primary.Locks[0].Secondaries), bytes.Compare), primary.Locks[0].MinCommitTs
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

// checkLocksAtOwner is checkSecondaryLocks for keys of owner's region. It returns a region error or key error as an error.
func (s *Service) checkLocksAtOwner(ctx context.Context, owner ownership.Owner, keys [][]byte, startTS uint64) (*kvrpcpb.CheckSecondaryLocksResponse, error) {
	response, err := callOwner(ctx, s, owner, s.checkSecondaryLocks, tikvpb.TikvClient.KvCheckSecondaryLocks,
		&kvrpcpb.CheckSecondaryLocksRequest{Context: buildOwnerContext(owner), Keys: keys, StartVersion: startTS})
	return response, cmp.Or(err, getResponseError(response))
}

// checkPrimaryLock is checkLocksAtOwner for one key of any region.
func (s *Service) checkPrimaryLock(ctx context.Context, primaryKey []byte, startTS uint64) (*kvrpcpb.CheckSecondaryLocksResponse, error) {
	owner, isKnown := s.config.Regions.GetOwnerByKey(primaryKey)
	if !isKnown {
		return nil, engine.ErrNotOwner
	}
	return s.checkLocksAtOwner(ctx, owner, [][]byte{primaryKey}, startTS)
}

// checkLocksInAllRegions is checkSecondaryLocks for sorted keys of any regions, with one concurrent request for each
// region. A missing lock decides the transaction, so it hides the errors of other regions.
func (s *Service) checkLocksInAllRegions(ctx context.Context, keys [][]byte, startTS uint64) (*kvrpcpb.CheckSecondaryLocksResponse, error) {
	var mutex sync.Mutex
	result, hasMissingLock := &kvrpcpb.CheckSecondaryLocksResponse{}, false
	var checks errgroup.Group
	checks.SetLimit(regionCheckConcurrency)
	for len(keys) > 0 {
		owner, isKnown := s.config.Regions.GetOwnerByKey(keys[0])
		if !isKnown {
			return nil, cmp.Or(checks.Wait(), engine.ErrNotOwner)
		}
		keyCount := 1
		for keyCount < len(keys) && owner.Region.Contains(topology.EncodeKey(keys[keyCount])) {
			keyCount++
		}
		regionKeys := keys[:keyCount]
		keys = keys[keyCount:]
		checks.Go(func() error {
			response, err := s.checkLocksAtOwner(ctx, owner, regionKeys, startTS)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			result.Locks, result.CommitTs = append(result.Locks, response.Locks...), max(result.CommitTs, response.CommitTs)
			hasMissingLock = hasMissingLock || len(response.Locks) == 0
			return nil
		})
	}
	if err := checks.Wait(); err != nil && !hasMissingLock {
		return nil, err
	}
	return result, nil
}
