package topology

import (
	"encoding/binary"
	"time"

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

// ComposeHeartbeatNumber adds to counter the time, from 0 to one minute, for which the adapter
// still defers lock expiry. The high bits hold its milliseconds plus 1; they are 0 at registration.
func ComposeHeartbeatNumber(counter uint64, remainingRecovery time.Duration) uint64 {
	return uint64(remainingRecovery.Milliseconds()+1)<<heartbeatCounterBits | counter
}

// ParseRemainingRecovery returns the duration that ComposeHeartbeatNumber put into a HeartbeatValue.
func ParseRemainingRecovery(heartbeat []byte) (remainingRecovery time.Duration, isPresent bool) {
	if len(heartbeat) != 16 {
		return 0, false
	}
	field := binary.BigEndian.Uint64(heartbeat[8:]) >> heartbeatCounterBits
	return time.Duration(field-1) * time.Millisecond, field != 0
}
