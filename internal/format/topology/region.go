package topology

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// PeerCount is the number of adapters that a region lists, if that many exist.
	PeerCount = 3
	// initialTerm is the term of a TiKV region after its first election.
	initialTerm = 6
)

// Peer is an adapter that a region lists to clients. Only the owner serves
// requests; the other peers redirect to it and are preferred at a failover.
type Peer struct {
	ID      uint64
	StoreID uint64
}

// Meta returns the peer in its wire form.
func (p Peer) Meta() *metapb.Peer {
	return &metapb.Peer{Id: p.ID, StoreId: p.StoreID}
}

// Region is a key range with one owner. It is immutable once it is part of a
// Topology.
type Region struct {
	ID uint64
	// StartKey and EndKey are memcomparable. An empty key is unbounded.
	StartKey, EndKey []byte
	// Version rises when the bounds change, and ConfVersion when the peers do.
	Version, ConfVersion uint64
	// Term rises when the owner changes.
	Term  uint64
	Peers []Peer
	// OwnerStoreID is the store id of one of Peers. The current incarnation of
	// that adapter serves the region.
	OwnerStoreID uint64
	// OwnerSequence is the sequence number of the last Change that gave any key
	// of the region to the owner.
	OwnerSequence    uint64
	IsInFlashback    bool
	FlashbackStartTS uint64
}

// Meta returns the region in its wire form. The result shares the key slices.
func (r *Region) Meta() *metapb.Region {
	meta := &metapb.Region{
		Id:               r.ID,
		StartKey:         r.StartKey,
		EndKey:           r.EndKey,
		RegionEpoch:      r.Epoch(),
		Peers:            make([]*metapb.Peer, len(r.Peers)),
		IsInFlashback:    r.IsInFlashback,
		FlashbackStartTs: r.FlashbackStartTS,
	}
	for index, peer := range r.Peers {
		meta.Peers[index] = peer.Meta()
	}
	return meta
}

// Epoch returns the region's epoch in its wire form.
func (r *Region) Epoch() *metapb.RegionEpoch {
	return &metapb.RegionEpoch{ConfVer: r.ConfVersion, Version: r.Version}
}

// Leader returns the owner's peer in its wire form.
func (r *Region) Leader() *metapb.Peer {
	peer, _ := r.FindPeer(r.OwnerStoreID)
	return peer.Meta()
}

// FindPeer returns the region's peer on the adapter storeID.
func (r *Region) FindPeer(storeID uint64) (Peer, bool) {
	for _, peer := range r.Peers {
		if peer.StoreID == storeID {
			return peer, true
		}
	}
	return Peer{}, false
}

// HasPeer reports whether the region lists the adapter storeID.
func (r *Region) HasPeer(storeID uint64) bool {
	_, found := r.FindPeer(storeID)
	return found
}

// Contains reports whether the memcomparable key lies in the region.
func (r *Region) Contains(key []byte) bool {
	return bytes.Compare(r.StartKey, key) <= 0 && (len(r.EndKey) == 0 || bytes.Compare(key, r.EndKey) < 0)
}

// DecodeBounds returns the region's bounds as raw keys.
func (r *Region) DecodeBounds() (start, end []byte, err error) {
	start, startErr := DecodeKey(r.StartKey)
	end, endErr := DecodeKey(r.EndKey)
	if err := errors.Join(startErr, endErr); err != nil {
		return nil, nil, fmt.Errorf("bounds of region %d: %w", r.ID, err)
	}
	return start, end, nil
}

// EncodeKey returns the memcomparable form of raw. An empty key stays empty.
func EncodeKey(raw []byte) []byte {
	if len(raw) == 0 {
		return nil
	}
	return codec.EncodeBytes(nil, raw)
}

// DecodeKey is the inverse of EncodeKey. It refuses what EncodeKey cannot return.
func DecodeKey(encoded []byte) ([]byte, error) {
	return mvcc.DecodeBound(encoded)
}
