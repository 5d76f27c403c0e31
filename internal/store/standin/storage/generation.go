package storage

import (
	"bytes"
	"hash/maphash"
	"math"
	"math/bits"
	"sync"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	arenaChunkBytes = 1 << 20
	// recordOverheadBytes estimates a record with its hash slot and index slot.
	recordOverheadBytes = 80
	noRecord            = math.MaxUint32
	// tombstoneLength is the value length of a Clear.
	tombstoneLength = math.MaxUint32
)

var hashSeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(hashSeed, key) }

// record is one Set or Clear. Its ID is its index, which orders mutations.
type record struct {
	version kv.Version
	// The key starts at offset in chunk, and the value follows it.
	chunk, offset          uint32
	keyLength, valueLength uint32
	// previousID is the next older record of the key.
	previousID uint32
	// newestID is maintained only in a key's first record, to which the indexes refer.
	newestID uint32
}

// generation holds the mutations of a slice of the version window. Its bulk data
// has no pointers, and it expires as a whole.
//
// One goroutine writes, under mutex. Bytes in chunks never change once a record
// refers to them, so readers may keep slices after unlocking.
type generation struct {
	mutex   sync.RWMutex
	chunks  [][]byte
	records []record
	// slots is an open-addressing table of hash<<32 | first record ID + 1.
	slots  []uint64
	keys   keyIndex
	clears clearSet

	// These fields belong to the writer, and are constant once it has moved on.
	startVersion kv.Version
	end          logState
	usedBytes    int
	byteCount    int64
}

// newGeneration sizes the tables for about as many records as previous has.
func newGeneration(startVersion kv.Version, previous *generation) *generation {
	created := &generation{startVersion: startVersion}
	keyCount := 0
	if previous != nil {
		keyCount = previous.keys.keyCount
		created.records = make([]record, 0, len(previous.records)*9/8)
	}
	created.slots = make([]uint64, 1<<bits.Len(uint(keyCount*2+8)))
	created.keys.getKey = created.getKey
	return created
}

// allocate returns length bytes at the end of the last chunk. The caller fills
// them without the lock.
func (g *generation) allocate(length int) []byte {
	if len(g.chunks) == 0 || g.usedBytes+length > len(g.chunks[len(g.chunks)-1]) {
		chunk := make([]byte, max(length, min(arenaChunkBytes, int(g.byteCount)+4096)))
		g.mutex.Lock()
		g.chunks = append(g.chunks, chunk)
		g.mutex.Unlock()
		g.usedBytes, g.byteCount = 0, g.byteCount+int64(len(chunk))
	}
	g.usedBytes += length
	return g.chunks[len(g.chunks)-1][g.usedBytes-length : g.usedBytes]
}

func (g *generation) getKey(recordID uint32) []byte {
	stored := &g.records[recordID]
	return g.chunks[stored.chunk][stored.offset : stored.offset+stored.keyLength]
}

// getValue returns nil for a Clear.
func (g *generation) getValue(recordID uint32) []byte {
	stored := &g.records[recordID]
	if stored.valueLength == tombstoneLength {
		return nil
	}
	return g.chunks[stored.chunk][stored.offset+stored.keyLength:][:stored.valueLength]
}

// findSlot returns the slot of key, or the free slot where it belongs.
func (g *generation) findSlot(key []byte, hash uint64) *uint64 {
	mask := uint64(len(g.slots) - 1)
	for index := hash >> 32; ; index++ {
		slot := &g.slots[index&mask]
		if *slot == 0 || *slot>>32 == hash>>32 && bytes.Equal(g.getKey(uint32(*slot)-1), key) {
			return slot
		}
	}
}

// getHomeSlot returns the content of the first slot that findSlot examines.
func (g *generation) getHomeSlot(hash uint64) uint64 {
	return g.slots[hash>>32&uint64(len(g.slots)-1)]
}

func (g *generation) growSlots() {
	slots := make([]uint64, 4*len(g.slots))
	mask := uint64(len(slots) - 1)
	for _, slot := range g.slots {
		if slot != 0 {
			index := slot >> 32
			for slots[index&mask] != 0 {
				index++
			}
			slots[index&mask] = slot
		}
	}
	g.slots = slots
}

// decodedMutation lies in a generation's last allocation, followed by remainingBytes of it.
type decodedMutation struct {
	kv.Mutation
	hash           uint64
	remainingBytes int
}

// add applies a mutation. The caller holds the lock.
func (g *generation) add(mutation *decodedMutation, version kv.Version) {
	recordID := uint32(len(g.records))
	g.byteCount += recordOverheadBytes
	if mutation.Type == kv.ClearRange {
		if keys := (kv.Range{Begin: mutation.Key, End: mutation.Value}); !keys.IsEmpty() {
			g.clears.add(keys, version, recordID)
		}
		return
	}
	added := record{
		version: version, chunk: uint32(len(g.chunks) - 1),
		offset:    uint32(g.usedBytes - mutation.remainingBytes - len(mutation.Value) - len(mutation.Key)),
		keyLength: uint32(len(mutation.Key)), valueLength: uint32(len(mutation.Value)),
		previousID: noRecord, newestID: recordID,
	}
	if mutation.Type == kv.Clear {
		added.valueLength = tombstoneLength
	}
	slot := g.findSlot(mutation.Key, mutation.hash)
	if *slot != 0 {
		first := &g.records[uint32(*slot)-1]
		added.previousID, first.newestID = first.newestID, recordID
		g.records = append(g.records, added)
		return
	}
	*slot = mutation.hash>>32<<32 | uint64(recordID+1)
	g.records = append(g.records, added)
	g.keys.insert(mutation.Key, recordID)
	if g.keys.keyCount*8 > len(g.slots)*5 {
		g.growSlots()
	}
}

// findVisible returns the newest record at or below version of the key whose first record is firstID.
func (g *generation) findVisible(firstID uint32, version kv.Version) uint32 {
	recordID := g.records[firstID].newestID
	for recordID != noRecord && g.records[recordID].version > version {
		recordID = g.records[recordID].previousID
	}
	return recordID
}

// resolve returns the value of key given its visible record, which can be
// noRecord. isDecided is false if an older generation determines the value.
func (g *generation) resolve(key []byte, recordID uint32, version kv.Version) (value []byte, isDecided bool) {
	if g.clears.markCount > 0 {
		if mark, _ := g.clears.find(key, version); mark != nil && (recordID == noRecord || recordID < mark.recordCount) {
			return nil, true
		}
	}
	if recordID == noRecord {
		return nil, false
	}
	return g.getValue(recordID), true
}

// get returns the value of key at version, which is nil if the key is absent.
// The caller holds the read lock unless a newer generation exists.
func (g *generation) get(key []byte, hash uint64, version kv.Version) (value []byte, isDecided bool) {
	recordID := uint32(noRecord)
	if slot := *g.findSlot(key, hash); slot != 0 {
		recordID = g.findVisible(uint32(slot)-1, version)
	}
	return g.resolve(key, recordID, version)
}
