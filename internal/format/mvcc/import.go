package mvcc

import "github.com/parvane/kvbridge/internal/store/kv"

// GetMaxRowKeyBytes returns the length of the longest key that can have a row under its own bytes in every keyspace.
func GetMaxRowKeyBytes(limits kv.Limits) int {
	return min(OrderedKeyBytes, computeMaxKeyBytes(limits.KeyBytes)-1)
}

// HasOlderRecords reports false if the key has no stored record but its newest.
func (k *KeyState) HasOlderRecords() bool {
	head := &k.head
	return head.history.isSet || len(head.pointers) > 0 || head.Version != nil && head.Version != head.Newest
}

// AppendImportedHead appends the head of a key whose only record is put. It reports false if the value belongs in chunks.
func (f *Format) AppendImportedHead(buffer []byte, put *Record) (_ []byte, isInline bool) {
	if put.Value.length > max(0, min(f.InlineValueBytes, f.Limits.ValueBytes-maxHeadOverheadBytes)) {
		return buffer, false
	}
	return appendRecord(append(buffer, 0), put), true
}

// stagedRunPrefix is followed by the id of an upload, and the prefix of one of its runs that no manifest lists yet.
const stagedRunPrefix = "ur"

// MakeStagedRunKey returns the store key that lists a run of an upload. With an empty runPrefix it starts all those of the upload.
func MakeStagedRunKey(uploadID ChunkID, runPrefix []byte) []byte {
	return append(appendChunkID([]byte(stagedRunPrefix), uploadID), runPrefix...)
}

// StagedRunRange returns all results of MakeStagedRunKey.
func StagedRunRange() kv.Range {
	return kv.PrefixRange([]byte(stagedRunPrefix))
}

// GetStagedRunPrefix returns the runPrefix of a result of MakeStagedRunKey.
func GetStagedRunPrefix(storeKey []byte) []byte {
	return storeKey[min(len(storeKey), len(stagedRunPrefix)+chunkIDBytes):]
}
