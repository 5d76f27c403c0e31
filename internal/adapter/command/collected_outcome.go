package command

import (
	"context"
	"errors"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/txn"
)

// primaryCheckTimeout is client-go's timeout for a prewrite.
const primaryCheckTimeout = 30 * time.Second

// deferOutcomeToCommit replaces txn.ErrOutcomeCollected for a divided one-phase commit. client-go takes
// every error of such a prewrite for a failure, and reports an undetermined result only from a commit.
// A nil result acknowledges the prewrite without locks, as if a reader had resolved them. That needs
// a final record on the primary key, or else the transaction could commit without the request's keys.
func (s *Service) deferOutcomeToCommit(ctx context.Context, options Options, request *kvrpcpb.PrewriteRequest) error {
	if options.NoWait {
		return engine.ErrWouldBlock
	}
	status, err := s.checkPrimaryKey(ctx, request.PrimaryLock, request.StartVersion)
	switch {
	case err != nil || status.RegionError != nil:
		return regionerror.NewUnavailable(request.Context.GetRegionId(), "region of the primary key is unavailable")
	case status.Error != nil || status.LockInfo != nil:
		return txn.NewBelowSafePointError(request.Mutations[0].Key, request.StartVersion)
	case s.config.Regions.RecordUnknownOutcome(ctx, request.StartVersion) != nil:
		return convertEngineError(engine.ErrUnavailable, request.Context.GetRegionId())
	}
	return nil
}

// checkPrimaryKey runs a status check on the owner of key. It rolls back a missing lock, and changes no existing one.
func (s *Service) checkPrimaryKey(ctx context.Context, key []byte, startTS uint64) (*kvrpcpb.CheckTxnStatusResponse, error) {
	owner, isKnown := s.config.Regions.GetOwnerByKey(key)
	if !isKnown {
		return nil, engine.ErrNotOwner
	}
	request := &kvrpcpb.CheckTxnStatusRequest{
		Context:    &kvrpcpb.Context{RegionId: owner.Region.ID, RegionEpoch: owner.Region.Epoch(), Peer: owner.Region.Leader()},
		PrimaryKey: key, LockTs: startTS, RollbackIfNotExist: true,
	}
	ctx, cancel := context.WithTimeout(ctx, primaryCheckTimeout)
	defer cancel()
	if owner.IsLocal {
		return s.KvCheckTxnStatus(ctx, request)
	}
	connection, err := s.config.Dial(owner.Address)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return tikvpb.NewTikvClient(connection).KvCheckTxnStatus(ctx, request)
}

// resolveCommitError returns commitError, or txn.ErrOutcomeCollected after deferOutcomeToCommit.
func (s *Service) resolveCommitError(ctx context.Context, options Options, request *kvrpcpb.CommitRequest, commitError error) error {
	if !errors.Is(commitError, txn.ErrLocksMissingBelowSafePoint) {
		return commitError
	}
	if options.NoWait {
		return engine.ErrWouldBlock
	}
	switch isUnknown, err := s.config.Regions.HasUnknownOutcome(ctx, request.StartVersion); {
	case err != nil:
		return convertEngineError(engine.ErrUnavailable, request.Context.GetRegionId())
	case isUnknown:
		return txn.ErrOutcomeCollected
	}
	return commitError
}
