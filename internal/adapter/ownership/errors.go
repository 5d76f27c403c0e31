package ownership

import (
	"fmt"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// wireError lets regionError embed the message and still have an Error method.
type wireError = errorpb.Error

// regionError is a refusal in TiKV's form. It always means "not applied".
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
	return &regionError{kind: "other", wireError: wireError{Message: fmt.Sprintf(format, arguments...)}}
}

func newStoreNotMatchError(requestStoreID, actualStoreID uint64) *regionError {
	return &regionError{kind: "store_not_match", wireError: wireError{
		Message:       fmt.Sprintf("to store id %d, mine %d", requestStoreID, actualStoreID),
		StoreNotMatch: &errorpb.StoreNotMatch{RequestStoreId: requestStoreID, ActualStoreId: actualStoreID},
	}}
}

func newRegionNotFoundError(id uint64) *regionError {
	return &regionError{kind: "region_not_found", wireError: wireError{
		Message:        fmt.Sprintf("region %d not found", id),
		RegionNotFound: &errorpb.RegionNotFound{RegionId: id},
	}}
}

func newMismatchPeerIDError(requestPeerID, storePeerID uint64) *regionError {
	return &regionError{kind: "mismatch_peer_id", dependsOnPeers: true, wireError: wireError{
		Message:        fmt.Sprintf("mismatch peer id %d != %d", requestPeerID, storePeerID),
		MismatchPeerId: &errorpb.MismatchPeerId{RequestPeerId: requestPeerID, StorePeerId: storePeerID},
	}}
}

// newNotLeaderError redirects the client to leader. With a nil leader the
// client backs off and tries another peer.
func newNotLeaderError(id uint64, leader *metapb.Peer) *regionError {
	hint := "None"
	if leader != nil {
		hint = fmt.Sprintf("Some(id: %d store_id: %d)", leader.Id, leader.StoreId)
	}
	return &regionError{kind: "not_leader", wireError: wireError{
		Message:   fmt.Sprintf("peer is not leader for region %d, leader may %s", id, hint),
		NotLeader: &errorpb.NotLeader{RegionId: id, Leader: leader},
	}}
}

func newStaleCommandError() *regionError {
	return &regionError{kind: "stale_command", wireError: wireError{Message: "stale command", StaleCommand: &errorpb.StaleCommand{}}}
}

func newEpochNotMatchError(record *topology.Region, request *metapb.RegionEpoch, siblings []*topology.Region) *regionError {
	currentRegions := []*metapb.Region{record.Meta()}
	for _, sibling := range siblings {
		currentRegions = append(currentRegions, sibling.Meta())
	}
	return &regionError{kind: "epoch_not_match", wireError: wireError{
		Message: fmt.Sprintf("EpochNotMatch current epoch of region %d is conf_ver: %d version: %d, but you sent conf_ver: %d version: %d",
			record.ID, record.ConfVersion, record.Version, request.GetConfVer(), request.GetVersion()),
		EpochNotMatch: &errorpb.EpochNotMatch{CurrentRegions: currentRegions},
	}}
}

func newFlashbackInProgressError(record *topology.Region) *regionError {
	return &regionError{kind: "flashback_in_progress", wireError: wireError{
		Message:             fmt.Sprintf("region %d is in the flashback progress with start_ts %d", record.ID, record.FlashbackStartTS),
		FlashbackInProgress: &errorpb.FlashbackInProgress{RegionId: record.ID, FlashbackStartTs: record.FlashbackStartTS},
	}}
}

func newMaxTimestampNotSyncedError(id uint64) *regionError {
	return &regionError{kind: "max_timestamp_not_synced", wireError: wireError{
		Message:               fmt.Sprintf("max timestamp of region %d is not synced with placement", id),
		MaxTimestampNotSynced: &errorpb.MaxTimestampNotSynced{},
	}}
}

func newKeyNotInRegionError(record *topology.Region, rawKey []byte) *regionError {
	return &regionError{kind: "key_not_in_region", wireError: wireError{
		Message: fmt.Sprintf("key is not in region key range for region %d", record.ID),
		KeyNotInRegion: &errorpb.KeyNotInRegion{
			Key: codec.EncodeBytes(nil, rawKey), RegionId: record.ID, StartKey: record.StartKey, EndKey: record.EndKey,
		},
	}}
}
