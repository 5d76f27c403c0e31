// Package regionerror builds every region error that an adapter returns.
package regionerror

import (
	"fmt"
	"strings"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// Error tells the client that the command was not applied and how to retry.
type Error struct {
	Wire *errorpb.Error
}

// Error returns the message without row keys, for logs.
func (e *Error) Error() string {
	if outside := e.Wire.GetKeyNotInRegion(); outside != nil {
		return fmt.Sprintf("region error: key is not in region %d", outside.RegionId)
	}
	message, _, _ := strings.Cut(e.Wire.GetMessage(), ", start_key: ")
	return "region error: " + message
}

// NewMessage returns an error that has only a message.
func NewMessage(format string, arguments ...any) *Error {
	return &Error{&errorpb.Error{Message: fmt.Sprintf(format, arguments...)}}
}

// newStoreError returns a message that TiKV v8.5.8 builds at location, a file and line of its raftstore.
func newStoreError(location, format string, arguments ...any) *Error {
	return NewMessage(`"[components/raftstore/src/%s]: %s"`, location, fmt.Sprintf(format, arguments...))
}

// NewInvertedDeletion refuses the deletion of an empty range, whose bounds are formatted.
func NewInvertedDeletion(start, end string) *Error {
	return newStoreError("store/fsm/apply.rs:1979", "invalid delete range command, start_key: %s, end_key: %s", start, end)
}

// NewMissingSplitKey refuses a split without keys.
func NewMissingSplitKey(regionID, peerID uint64) *Error {
	return newStoreError("store/util.rs:1834", "[region %d] %d no split key is specified.", regionID, peerID)
}

// NewEmptySplitKey refuses a split at the empty raw key.
func NewEmptySplitKey(regionID, peerID uint64) *Error {
	return newStoreError("store/util.rs:1856", "[region %d] %d split key should not be empty", regionID, peerID)
}

// NewUselessSplit refuses a split whose only key is the region's start.
func NewUselessSplit() *Error {
	return NewMessage(`Coprocessor [components/raftstore/src/coprocessor/split_observer.rs:153]: no valid key found for split.`)
}

// NewStoreNotMatch refuses a request for another adapter.
func NewStoreNotMatch(requestStoreID, actualStoreID uint64) *Error {
	return &Error{&errorpb.Error{
		Message:       fmt.Sprintf("to store id %d, mine %d", requestStoreID, actualStoreID),
		StoreNotMatch: &errorpb.StoreNotMatch{RequestStoreId: requestStoreID, ActualStoreId: actualStoreID},
	}}
}

// NewRegionNotFound refuses a request for a region of which the adapter is no peer.
func NewRegionNotFound(regionID uint64) *Error {
	return &Error{&errorpb.Error{
		Message: fmt.Sprintf("region %d not found", regionID), RegionNotFound: &errorpb.RegionNotFound{RegionId: regionID}}}
}

// NewMismatchPeerID refuses a request for a former peer.
func NewMismatchPeerID(requestPeerID, storePeerID uint64) *Error {
	return &Error{&errorpb.Error{
		Message:        fmt.Sprintf("mismatch peer id %d != %d", requestPeerID, storePeerID),
		MismatchPeerId: &errorpb.MismatchPeerId{RequestPeerId: requestPeerID, StorePeerId: storePeerID},
	}}
}

// NewNotLeader redirects the client to leader. With a nil leader the client backs
// off and tries another peer.
func NewNotLeader(regionID uint64, leader *metapb.Peer) *Error {
	hint := "None"
	if leader != nil {
		hint = fmt.Sprintf("Some(id: %d store_id: %d)", leader.Id, leader.StoreId)
	}
	return &Error{&errorpb.Error{
		Message:   fmt.Sprintf("peer is not leader for region %d, leader may %s", regionID, hint),
		NotLeader: &errorpb.NotLeader{RegionId: regionID, Leader: leader},
	}}
}

// NewStaleCommand refuses a request from an old term.
func NewStaleCommand() *Error {
	return &Error{&errorpb.Error{Message: "stale command", StaleCommand: &errorpb.StaleCommand{}}}
}

// NewEpochNotMatch lists record and then siblings as the current regions.
func NewEpochNotMatch(record *topology.Region, request *metapb.RegionEpoch, siblings []*topology.Region) *Error {
	currentRegions := []*metapb.Region{record.Meta()}
	for _, sibling := range siblings {
		currentRegions = append(currentRegions, sibling.Meta())
	}
	return &Error{&errorpb.Error{
		Message: fmt.Sprintf("EpochNotMatch current epoch of region %d is %s, but you sent %s",
			record.ID, FormatEpoch(record.Epoch()), FormatEpoch(request)),
		EpochNotMatch: &errorpb.EpochNotMatch{CurrentRegions: currentRegions},
	}}
}

// SetSplitMessage gives an EpochNotMatch the message that it has for a split. It ignores any other err, also nil.
func SetSplitMessage(err *errorpb.Error, storeID uint64, request *metapb.RegionEpoch) {
	for _, region := range err.GetEpochNotMatch().GetCurrentRegions() {
		for _, peer := range region.Peers {
			if peer.StoreId == storeID {
				err.Message = fmt.Sprintf("EpochNotMatch [region %d] %d epoch changed %s != %s, retry later",
					region.Id, peer.Id, FormatEpoch(region.RegionEpoch), FormatEpoch(request))
			}
		}
	}
}

// FormatEpoch omits zero fields, as the protobuf text format does.
// FormatEpoch returns the text of epoch in TiKV's messages.
func FormatEpoch(epoch *metapb.RegionEpoch) string {
	var fields []string
	if epoch.GetConfVer() != 0 {
		fields = append(fields, fmt.Sprintf("conf_ver: %d", epoch.ConfVer))
	}
	if epoch.GetVersion() != 0 {
		fields = append(fields, fmt.Sprintf("version: %d", epoch.Version))
	}
	return strings.Join(fields, " ")
}

// NewFlashbackInProgress refuses a command on a region with a flashback mark.
func NewFlashbackInProgress(record *topology.Region) *Error {
	return &Error{&errorpb.Error{
		Message:             fmt.Sprintf("region %d is in the flashback progress with start_ts %d", record.ID, record.FlashbackStartTS),
		FlashbackInProgress: &errorpb.FlashbackInProgress{RegionId: record.ID, FlashbackStartTs: record.FlashbackStartTS},
	}}
}

// NewFlashbackNotPrepared refuses a flashback that was not prepared.
func NewFlashbackNotPrepared(regionID uint64) *Error {
	return &Error{&errorpb.Error{FlashbackNotPrepared: &errorpb.FlashbackNotPrepared{RegionId: regionID}}}
}

// NewMaxTimestampNotSynced refuses a command on a region whose new owner has no timestamp yet.
func NewMaxTimestampNotSynced(regionID uint64) *Error {
	return &Error{&errorpb.Error{
		Message:               fmt.Sprintf("max timestamp of region %d is not synced with placement", regionID),
		MaxTimestampNotSynced: &errorpb.MaxTimestampNotSynced{},
	}}
}

// NewDataIsNotReady refuses a stale read above safeTS.
func NewDataIsNotReady(regionID, peerID, safeTS uint64) *Error {
	return &Error{&errorpb.Error{
		Message:        fmt.Sprintf("peer %d is not ready, safe_ts %d, region %d", peerID, safeTS, regionID),
		DataIsNotReady: &errorpb.DataIsNotReady{RegionId: regionID, PeerId: peerID, SafeTs: safeTS},
	}}
}

// NewKeyNotInRegion reports wireKey, which is in the form of the region's wire bounds.
func NewKeyNotInRegion(record *topology.Region, wireKey []byte) *Error {
	return &Error{&errorpb.Error{
		Message:        fmt.Sprintf("key %X is not in region key range [%X, %X) for region %d", wireKey, record.StartKey, record.EndKey, record.ID),
		KeyNotInRegion: &errorpb.KeyNotInRegion{Key: wireKey, RegionId: record.ID, StartKey: record.StartKey, EndKey: record.EndKey},
	}}
}

// NewEntryTooLarge refuses writes that would make a Raft entry of size bytes.
func NewEntryTooLarge(regionID uint64, size int) *Error {
	return &Error{&errorpb.Error{
		Message:           fmt.Sprintf("raft entry is too large, region %d, entry size %d", regionID, size),
		RaftEntryTooLarge: &errorpb.RaftEntryTooLarge{RegionId: regionID, EntrySize: uint64(size)},
	}}
}

// NewReplyTooLarge has the one form that client-go returns to the caller of every
// command. Its raw client would take a key error for an empty row.
func NewReplyTooLarge(regionID uint64, message string) *Error {
	return &Error{&errorpb.Error{Message: message, RaftEntryTooLarge: &errorpb.RaftEntryTooLarge{RegionId: regionID}}}
}

// NewServerIsBusy makes client-go sleep for at least a second, outside its retry budget.
func NewServerIsBusy(message, reason string) *Error {
	return &Error{&errorpb.Error{Message: message, ServerIsBusy: &errorpb.ServerIsBusy{Reason: reason}}}
}

// NewBusy is the answer of TiKV's scheduler at its limits.
func NewBusy() *Error {
	return NewServerIsBusy("", "scheduler is busy")
}

// NewDeadlineExceeded reports that max_execution_duration_ms passed. client-go matches both strings.
func NewDeadlineExceeded() *Error {
	return NewServerIsBusy("Deadline is exceeded", "deadline is exceeded")
}

// NewUnavailable makes client-go retry after 2 to 500 ms without dropping its
// routing or marking the adapter as slow.
func NewUnavailable(regionID uint64, reason string) *Error {
	return &Error{&errorpb.Error{Message: reason, ReadIndexNotReady: &errorpb.ReadIndexNotReady{RegionId: regionID, Reason: reason}}}
}
