package command

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// regionProbeConcurrency bounds the requests of one decision. client-go's async commit has at most 256 keys.
const regionProbeConcurrency = 64

// probeTag is the resource group tag that selects probeSecondaryLocks in an adapter's request.
// Release 0.5.0 ignores it, and rolls back a missing lock as any resolver may.
const probeTag = "probe"

var errLockMissing = errors.New("a key has no lock of the transaction")

// KvCheckSecondaryLocks decides an async commit from its secondary keys. A resolver commits if it finds all
// locks, but client-go can still roll back the primary key of a pessimistic transaction that has them.
// So such locks are reported only once that race is decided. See journal/abandoned-async-commit.md.
func (s *Service) KvCheckSecondaryLocks(
	ctx context.Context, request *kvrpcpb.CheckSecondaryLocksRequest,
) (*kvrpcpb.CheckSecondaryLocksResponse, error) {
	isFromAdapter := request.Context.GetRequestSource() == adapterRequestSource
	if isFromAdapter && string(request.Context.ResourceGroupTag) == probeTag {
		return s.probeSecondaryLocks(ctx, request)
	}
	response, err := s.checkSecondaryLocks(ctx, request)
	isOtherLock := func(lock *kvrpcpb.LockInfo) bool { return !lock.UseAsyncCommit || lock.LockForUpdateTs == 0 }
	if err != nil || len(response.Locks) == 0 || slices.ContainsFunc(response.Locks, isOtherLock) || isFromAdapter || s.config.UsesTiKVAsyncCommit {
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
// the primary key decides it in one run for all concurrent requests, and each other adapter asks that owner likewise.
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

// checkLocksInAllRegions is checkSecondaryLocks for keys of any regions. It first probes all regions
// concurrently, and then checks those that lack a lock in the order of keys, so it stops at the first missing lock.
func (s *Service) checkLocksInAllRegions(ctx context.Context, keys [][]byte, startTS uint64) (*kvrpcpb.CheckSecondaryLocksResponse, error) {
	type regionKeys struct {
		owner ownership.Owner
		keys  [][]byte
		// locks is set if the probe has found all of them.
		locks []*kvrpcpb.LockInfo
	}
	var parts []*regionKeys
	for len(keys) > 0 {
		owner, isKnown := s.config.Regions.GetOwnerByKey(keys[0])
		if !isKnown {
			return nil, engine.ErrNotOwner
		}
		keyCount := 1
		for keyCount < len(keys) && owner.Region.Contains(topology.EncodeKey(keys[keyCount])) {
			keyCount++
		}
		parts, keys = append(parts, &regionKeys{owner: owner, keys: keys[:keyCount]}), keys[keyCount:]
	}
	var probes errgroup.Group
	probes.SetLimit(regionProbeConcurrency)
	for _, part := range parts {
		probes.Go(func() error {
			request := &kvrpcpb.CheckSecondaryLocksRequest{Context: buildOwnerContext(part.owner), Keys: part.keys, StartVersion: startTS}
			request.Context.ResourceGroupTag = []byte(probeTag)
			response, _ := callOwner(ctx, s, part.owner, s.probeSecondaryLocks, tikvpb.TikvClient.KvCheckSecondaryLocks, request)
			part.locks = response.GetLocks()
			return nil
		})
	}
	_ = probes.Wait() // The check that follows a failed probe reports its error.
	result := &kvrpcpb.CheckSecondaryLocksResponse{}
	for _, part := range parts {
		if len(part.locks) == 0 {
			response, err := s.checkLocksAtOwner(ctx, part.owner, part.keys, startTS)
			if err != nil || len(response.Locks) == 0 {
				return response, err
			}
			part.locks = response.Locks
		}
		result.Locks = append(result.Locks, part.locks...)
	}
	return result, nil
}

// probeSecondaryLocks is checkSecondaryLocks without its writes. A response without locks decides nothing.
func (s *Service) probeSecondaryLocks(ctx context.Context, request *kvrpcpb.CheckSecondaryLocksRequest) (*kvrpcpb.CheckSecondaryLocksResponse, error) {
	command := newFinishCommand(request.Context, request.Keys...)
	command.lockTS = request.StartVersion
	var response *kvrpcpb.CheckSecondaryLocksResponse
	if err := s.write(ctx, command, func(batch *txn.Batch) (err error) {
		if response, err = txn.CheckSecondaryLocks(batch, request); err == nil && len(response.Locks) == 0 {
			return errLockMissing
		}
		return err
	}); err != nil {
		response = &kvrpcpb.CheckSecondaryLocksResponse{}
	}
	return response, nil
}
