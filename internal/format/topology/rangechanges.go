package topology

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	rangeChangePrefix = "Rd" // + EndTS + StartTS: RangeChange

	rangeChangeFormatVersion = 1
	maxRangeChangeBoundBytes = 1 << 10
)

// RangeChange records a range deletion, an ingest or a flashback for change feeds, which
// cannot find one by comparing commit timestamps with their checkpoint.
type RangeChange struct {
	// StartTS precedes the operation and identifies it. EndTS follows its last write.
	StartTS, EndTS uint64
	// FlashbackCommitTS is 0 for a range deletion.
	FlashbackCommitTS uint64
	// StartKey and EndKey are transactional keys, and an empty EndKey is unbounded.
	// Long bounds are stored as those of an enclosing range.
	StartKey, EndKey []byte
	// boundsDigest identifies the original bounds of a decoded record with such a range.
	boundsDigest []byte
}

func computeBoundsDigest(startKey, endKey []byte) []byte {
	digest := sha256.Sum256(append(binaryreader.AppendPrefixed(nil, startKey), endKey...))
	return digest[:]
}

// HasBounds reports whether the record was written with exactly startKey and endKey.
func (c RangeChange) HasBounds(startKey, endKey []byte) bool {
	if c.boundsDigest != nil {
		return bytes.Equal(c.boundsDigest, computeBoundsDigest(startKey, endKey))
	}
	return bytes.Equal(c.StartKey, startKey) && bytes.Equal(c.EndKey, endKey)
}

func (c RangeChange) makeKey() []byte {
	return binary.BigEndian.AppendUint64(makeKey(rangeChangePrefix, c.EndTS), c.StartTS)
}

func (c RangeChange) encode(maxBoundBytes int) []byte {
	start, end := c.StartKey[:min(len(c.StartKey), maxBoundBytes)], c.EndKey
	if len(end) > maxBoundBytes {
		for end = bytes.Clone(end[:maxBoundBytes]); len(end) > 0; end = end[:len(end)-1] {
			if end[len(end)-1]++; end[len(end)-1] != 0 {
				break
			}
		}
	}
	buffer := []byte{rangeChangeFormatVersion}
	for _, timestamp := range []uint64{c.StartTS, c.EndTS, c.FlashbackCommitTS} {
		buffer = binary.BigEndian.AppendUint64(buffer, timestamp)
	}
	buffer = binaryreader.AppendPrefixed(binaryreader.AppendPrefixed(buffer, start), end)
	if max(len(c.StartKey), len(c.EndKey)) > maxBoundBytes {
		buffer = append(buffer, computeBoundsDigest(c.StartKey, c.EndKey)...)
	}
	return buffer
}

func decodeRangeChange(data []byte) (RangeChange, error) {
	d := binaryreader.Reader{Rest: data}
	version := d.ReadUint8()
	change := RangeChange{
		StartTS: d.ReadBigEndian(), EndTS: d.ReadBigEndian(), FlashbackCommitTS: d.ReadBigEndian(), StartKey: d.ReadPrefixed(), EndKey: d.ReadPrefixed(),
	}
	if len(d.Rest) == sha256.Size {
		change.boundsDigest, d.Rest = d.Rest, nil
	}
	if d.IsInvalid || len(d.Rest) > 0 || version != rangeChangeFormatVersion {
		return RangeChange{}, fmt.Errorf("%w: range change record of %d bytes is not in format %d", ErrCorrupt, len(data), rangeChangeFormatVersion)
	}
	return change, nil
}

// MakePair returns the record as a store with limits holds it.
func (c RangeChange) MakePair(limits kv.Limits) kv.Pair {
	return kv.Pair{Key: c.makeKey(), Value: c.encode(min(maxRangeChangeBoundBytes, limits.ValueBytes/4))}
}

// WriteRangeChange stores change and deletes the replaced records in one transaction.
func WriteRangeChange(ctx context.Context, db kv.DB, change RangeChange, replaced ...RangeChange) error {
	_, err := kv.Transact(ctx, db, kv.TransactOptions{RetryUnknown: true}, func(transaction *kv.Transaction) error {
		for _, previous := range replaced {
			transaction.Clear(previous.makeKey())
		}
		pair := change.MakePair(db.Limits())
		transaction.Set(pair.Key, pair.Value)
		return nil
	})
	return err
}

// ReadRangeChanges returns the records whose EndTS is at least minEndTS.
func ReadRangeChanges(ctx context.Context, db kv.DB, minEndTS uint64) (changes []RangeChange, err error) {
	keys := kv.Range{Begin: makeKey(rangeChangePrefix, minEndTS), End: makePrefixRange(rangeChangePrefix).End}
	_, err = kv.Transact(ctx, db, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
		pairs, err := transaction.GetRange(ctx, keys, 0)
		changes = make([]RangeChange, len(pairs))
		for index := 0; index < len(pairs) && err == nil; index++ {
			changes[index], err = decodeRangeChange(pairs[index].Value)
		}
		return err
	})
	return changes, err
}

// DeleteRangeChanges deletes the records whose EndTS is below safePoint.
func DeleteRangeChanges(ctx context.Context, db kv.DB, safePoint uint64) error {
	keys := kv.Range{Begin: []byte(rangeChangePrefix), End: makeKey(rangeChangePrefix, safePoint)}
	_, err := kv.Transact(ctx, db, kv.TransactOptions{RetryUnknown: true}, func(transaction *kv.Transaction) error {
		pairs, err := transaction.GetRange(ctx, keys, 1)
		if len(pairs) > 0 {
			transaction.ClearRange(keys)
		}
		return err
	})
	return err
}
