package etcdmember

import (
	"crypto/sha256"
	"encoding/binary"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/pbutil"
)

// keyChecksum covers the keys that exist at Revision, with their values,
// revisions and leases. It is the same for all intact replicas, however far they
// are compacted. The zero value matches every replica.
type keyChecksum struct {
	Revision int64  `json:"revision"`
	Sum      uint64 `json:"sum"`
}

// keyHashes computes a keyChecksum from changes in revision order.
type keyHashes struct {
	checksum keyChecksum
	byKey    map[string]uint64
}

func newKeyHashes() *keyHashes {
	// An empty etcd is at revision 1.
	return &keyHashes{checksum: keyChecksum{Revision: 1}, byKey: map[string]uint64{}}
}

func (h *keyHashes) applyChange(revision int64, pair *mvccpb.KeyValue, isDeletion bool) {
	h.checksum.Revision = revision
	h.checksum.Sum -= h.byKey[string(pair.Key)]
	if isDeletion {
		delete(h.byKey, string(pair.Key))
		return
	}
	hash := computePairHash(pair)
	h.byKey[string(pair.Key)] = hash
	h.checksum.Sum += hash
}

func computePairHash(pair *mvccpb.KeyValue) uint64 {
	digest := sha256.Sum256(pbutil.MustMarshal(pair))
	return binary.BigEndian.Uint64(digest[:])
}
