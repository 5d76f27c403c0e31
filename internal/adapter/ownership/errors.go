package ownership

import (
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// wireError lets regionError embed the message and still have an Error method.
type wireError = errorpb.Error

// regionError is an error of package regionerror with what Lookup needs to know about it.
type regionError struct {
	wireError
	// kind is the metric label.
	kind string
	// dependsOnPeers is set if a change of peers, which the placement leader
	// makes without the owner, can be the cause.
	dependsOnPeers bool
}

func (e *regionError) Error() string { return e.Message }

// report counts the error and returns its wire form. A nil error stays nil.
func (e *regionError) report() *errorpb.Error {
	if e == nil {
		return nil
	}
	regionErrors.WithLabelValues(e.kind).Inc()
	return &e.wireError
}

func newMessageError(format string, arguments ...any) *regionError {
	return &regionError{kind: "other", wireError: *regionerror.NewMessage(format, arguments...).Wire}
}

func newStoreNotMatchError(requestStoreID, actualStoreID uint64) *regionError {
	return &regionError{kind: "store_not_match", wireError: *regionerror.NewStoreNotMatch(requestStoreID, actualStoreID).Wire}
}

func newRegionNotFoundError(id uint64) *regionError {
	return &regionError{kind: "region_not_found", wireError: *regionerror.NewRegionNotFound(id).Wire}
}

func newMismatchPeerIDError(requestPeerID, storePeerID uint64) *regionError {
	return &regionError{kind: "mismatch_peer_id", dependsOnPeers: true, wireError: *regionerror.NewMismatchPeerID(requestPeerID, storePeerID).Wire}
}

func newNotLeaderError(id uint64, leader *metapb.Peer) *regionError {
	return &regionError{kind: "not_leader", wireError: *regionerror.NewNotLeader(id, leader).Wire}
}

func newStaleCommandError() *regionError {
	return &regionError{kind: "stale_command", wireError: *regionerror.NewStaleCommand().Wire}
}

func newEpochNotMatchError(record *topology.Region, request *metapb.RegionEpoch, siblings []*topology.Region) *regionError {
	return &regionError{kind: "epoch_not_match", wireError: *regionerror.NewEpochNotMatch(record, request, siblings).Wire}
}

func newFlashbackInProgressError(record *topology.Region) *regionError {
	return &regionError{kind: "flashback_in_progress", wireError: *regionerror.NewFlashbackInProgress(record).Wire}
}

func newMaxTimestampNotSyncedError(id uint64) *regionError {
	return &regionError{kind: "max_timestamp_not_synced", wireError: *regionerror.NewMaxTimestampNotSynced(id).Wire}
}

func newKeyNotInRegionError(record *topology.Region, rawKey []byte) *regionError {
	return &regionError{kind: "key_not_in_region", wireError: *regionerror.NewKeyNotInRegion(record, codec.EncodeBytes(nil, rawKey)).Wire}
}
