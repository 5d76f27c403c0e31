package topology

import (
	"context"
	"encoding/binary"
	"fmt"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	waitListPrefix = "Rw" // + store id + list index: WaitList
	// maxWaitListCount bounds the records of one adapter, each of which is one store value.
	maxWaitListCount = 10
	// waitOverheadBytes bounds the tag and length of an entry, and the header of a record.
	waitOverheadBytes = 1 + binary.MaxVarintLen64
)

// WaitList holds lock waits that one adapter listed after the store had reached Version.
type WaitList struct {
	Version kv.Version
	Entries []deadlockpb.WaitForEntry
}

func encodeWaitList(list WaitList) []byte {
	entries, _ := (&deadlockpb.WaitForEntriesResponse{Entries: list.Entries}).Marshal() // It has no failing case.
	return append(appendNumbers([]byte{formatVersion}, uint64(list.Version)), entries...)
}

func decodeWaitList(value []byte) (WaitList, error) {
	d := newDecoder(value)
	version := kv.Version(d.ReadUvarint())
	var message deadlockpb.WaitForEntriesResponse
	if err := message.Unmarshal(d.Rest); err != nil {
		d.recordError(fmt.Errorf("%w: %w", ErrCorrupt, err))
	}
	return WaitList{version, message.Entries}, d.getError()
}

// ExchangeWaits returns the lists of all adapters with the version at which it read them. It then replaces
// those of storeID with the result of listWaits, without the entries that exceed maxWaitListCount values.
func ExchangeWaits(ctx context.Context, db kv.DB, storeID uint64, listWaits func() []deadlockpb.WaitForEntry) ([]WaitList, kv.Version, error) {
	pairs, version, err := readLatest(ctx, db, makePrefixRange(waitListPrefix), 0)
	if err != nil {
		return nil, 0, err
	}
	var lists []WaitList
	for _, pair := range pairs {
		// An unreadable list hides only its own waits.
		if list, err := decodeWaitList(pair.Value); err == nil {
			lists = append(lists, list)
		}
	}
	own, entries := makePrefixRange(waitListPrefix, storeID), listWaits()
	mutations := []kv.Mutation{{Type: kv.ClearRange, Key: own.Begin, Value: own.End}}
	for index := uint64(0); index < maxWaitListCount && len(entries) > 0; index++ {
		count := 0
		for byteCount := waitOverheadBytes; count < len(entries); count++ {
			if byteCount += entries[count].Size() + waitOverheadBytes; byteCount > db.Limits().ValueBytes {
				break
			}
		}
		mutations = append(mutations, kv.Mutation{Key: makeKey(waitListPrefix, storeID, index), Value: encodeWaitList(WaitList{version, entries[:count]})})
		entries = entries[max(count, 1):]
	}
	_, err = commitWithTimeout(ctx, db, &kv.Commit{ReadVersion: version, WriteConflicts: []kv.Range{own}, Mutations: mutations})
	return lists, version, err
}
