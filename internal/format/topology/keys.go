package topology

import (
	"encoding/binary"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// The key space. Ids and sequence numbers are 8 bytes, big-endian.
const (
	headerKey       = "Rh" // header; every Change conflicts on it
	regionPrefix    = "Rr" // + region id: Region
	adapterPrefix   = "Ra" // + store id: Adapter
	changePrefix    = "Rc" // + sequence number + chunk index: Change
	fencePrefix     = "Rf" // + store id: incarnation, absent once revoked
	heartbeatPrefix = "Rb" // + store id: incarnation + heartbeat number
)

func makeKey(prefix string, numbers ...uint64) []byte {
	key := append(make([]byte, 0, len(prefix)+8*len(numbers)), prefix...)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// parseKeyNumber returns the first number of a key from makeKey, or 0.
func parseKeyNumber(key []byte) uint64 {
	if len(key) < len(regionPrefix)+8 {
		return 0
	}
	return binary.BigEndian.Uint64(key[len(regionPrefix):])
}

func makePrefixRange(prefix string, numbers ...uint64) kv.Range {
	return kv.PrefixRange(makeKey(prefix, numbers...))
}

// FenceKey returns the key on which every write of the adapter conflicts.
func FenceKey(storeID uint64) []byte {
	return makeKey(fencePrefix, storeID)
}

// FenceValue returns the value of the fence key while incarnation holds it.
func FenceValue(incarnation uint64) []byte {
	return makeKey("", incarnation)
}

// HeartbeatKey returns the key that the adapter writes to renew its lease.
func HeartbeatKey(storeID uint64) []byte {
	return makeKey(heartbeatPrefix, storeID)
}

// HeartbeatValue returns a value that no other heartbeat has, so that an equal
// value proves that no heartbeat committed in between. Registration writes
// number 0.
func HeartbeatValue(incarnation, number uint64) []byte {
	return makeKey("", incarnation, number)
}

// heartbeatCounterBits is the width of the counter in a heartbeat's number.
const heartbeatCounterBits = 48

// ComposeHeartbeatNumber marks counter as that of 955d00c or a later release. 955d00c reads
// the high bits as 1 plus the milliseconds for which the adapter defers lock expiry.
func ComposeHeartbeatNumber(counter uint64) uint64 {
	return 1<<heartbeatCounterBits | counter
}

// IsMarkedHeartbeat reports whether the number in a HeartbeatValue is of 955d00c or a later release.
func IsMarkedHeartbeat(heartbeat []byte) bool {
	return len(heartbeat) == 16 && binary.BigEndian.Uint64(heartbeat[8:])>>heartbeatCounterBits != 0
}
