package txn

import (
	"bytes"
	"cmp"
	"hash/crc64"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// The raw commands use a key space without locks or history. Their keys compare
// directly with the region's wire bounds.

// getRawVersion returns a record whose value is either loaded or stored under key itself.
func getRawVersion(reader mvcc.KeyReader, key []byte) (*mvcc.Record, error) {
	storedKeys, _ := reader.ListStoredKeys(key)
	for _, storedKey := range storedKeys {
		version, err := reader.GetVersion(storedKey, mvcc.RawTimestamp)
		if err == nil {
			_, version, err = mvcc.DetachKey(reader, storedKey, version)
		}
		if version != nil || err != nil {
			return version, err
		}
	}
	return nil, nil
}

// RawGet returns the value of key, if it has one.
func RawGet(r *Reader, key []byte) (Pair, bool, error) {
	if !r.Region.Contains(key) {
		return Pair{}, false, r.Region.newRawKeyOutsideRegionError(key)
	}
	version, err := getRawVersion(r.snapshot, key)
	if err != nil {
		return Pair{}, false, err
	}
	return r.readVersion(key, version, false)
}

// RawBatchGet returns a pair for each key that has a value or an error.
func RawBatchGet(r *Reader, keys [][]byte) ([]*kvrpcpb.KvPair, error) {
	if err := r.Prefetch(keys); err != nil {
		return nil, err
	}
	pairs := r.newPairList(len(keys))
	for _, key := range keys {
		pair, found, err := RawGet(r, key)
		if found {
			err = pairs.add(Pair{Key: key, Value: pair.Value})
		} else {
			err = pairs.addError(err)
		}
		if err != nil {
			return nil, err
		}
	}
	return pairs.pairs, nil
}

// visitRawPairs scans from the start of keys toward its end, which is unbounded
// if empty, until visit returns false. A reverse scan excludes its start.
func (r *Reader) visitRawPairs(keys *kvrpcpb.KeyRange, options ScanOptions, visit func(Pair) bool) error {
	options.Start, options.End = keys.GetStartKey(), keys.GetEndKey()
	if !r.Region.IsSeekable(options.Start) {
		return r.Region.NewKeyNotInRegionError(options.Start)
	}
	if options.Reverse {
		if options.Start, options.End = options.End, options.Start; len(options.End) == 0 {
			return nil
		}
	}
	scanner := Scanner{reader: r, options: options, rows: scanWholeKeys(r.snapshot, options, mvcc.RawTimestamp)}
	for {
		pair, found, err := scanner.Next()
		if !found || !visit(Pair{Key: pair.Key, Value: pair.Value}) {
			return err
		}
	}
}

func (r *Reader) announceRawRanges(ranges []*kvrpcpb.KeyRange, isReverse bool) {
	spans := make([]mvcc.Span, len(ranges))
	for index, keys := range ranges {
		if spans[index] = (mvcc.Span{Start: keys.GetStartKey(), End: keys.GetEndKey()}); isReverse {
			spans[index] = mvcc.Span{Start: keys.GetEndKey(), End: keys.GetStartKey()}
		}
	}
	r.AnnounceScans(spans)
}

// RawScan returns up to options.ExpectedRowCount pairs of each range.
func RawScan(r *Reader, ranges []*kvrpcpb.KeyRange, options ScanOptions) ([]*kvrpcpb.KvPair, error) {
	if options.ExpectedRowCount == 0 {
		return nil, nil
	}
	r.announceRawRanges(ranges, options.Reverse)
	pairs := r.newPairList(options.ExpectedRowCount)
	for _, keys := range ranges {
		limit := len(pairs.pairs) + options.ExpectedRowCount
		var addErr error
		err := r.visitRawPairs(keys, options, func(pair Pair) bool {
			if options.KeyOnly {
				pair = pair.clone()
			}
			addErr = pairs.add(pair)
			return addErr == nil && len(pairs.pairs) < limit
		})
		if err = cmp.Or(err, addErr); err != nil {
			return nil, err
		}
	}
	return pairs.pairs, nil
}

// CompleteRawRanges ends each unbounded range of a batch scan, except the last,
// at the start of the next. It refuses an empty or inverted range.
func CompleteRawRanges(ranges []*kvrpcpb.KeyRange, isReverse bool) ([]*kvrpcpb.KeyRange, error) {
	completed := make([]*kvrpcpb.KeyRange, len(ranges))
	for index, keys := range ranges {
		start, end := keys.GetStartKey(), keys.GetEndKey()
		if len(end) == 0 && index+1 < len(ranges) {
			end = ranges[index+1].GetStartKey()
		}
		if order := bytes.Compare(start, end); len(end) > 0 && (order == 0 || (order < 0) == isReverse) {
			return nil, newAbortError("Invalid KeyRanges", `Error(Other("[src/storage/mod.rs:2930]: Invalid KeyRanges"))`)
		}
		completed[index] = &kvrpcpb.KeyRange{StartKey: start, EndKey: end}
	}
	return completed, nil
}

// RawChecksum returns the XOR of the CRC-64 of each pair in ranges.
func RawChecksum(r *Reader, ranges []*kvrpcpb.KeyRange) (*kvrpcpb.RawChecksumResponse, error) {
	response, table := &kvrpcpb.RawChecksumResponse{}, crc64.MakeTable(crc64.ECMA)
	r.announceRawRanges(ranges, false)
	for _, keys := range ranges {
		err := r.visitRawPairs(keys, ScanOptions{}, func(pair Pair) bool {
			response.Checksum ^= crc64.Update(crc64.Checksum(pair.Key, table), table, pair.Value)
			response.TotalKvs++
			response.TotalBytes += uint64(len(pair.Key) + len(pair.Value))
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	return response, nil
}

// RawWrite is an atomic write of raw keys.
type RawWrite struct {
	Context      *kvrpcpb.Context
	ColumnFamily string
	Keys         [][]byte
	// Values has one value for each key, or is nil to delete the keys.
	Values        [][]byte
	MaxEntryBytes int
	// IsAtomic is the for_cas flag. All raw writes are latched here, so it only selects TiKV's checks.
	IsAtomic bool
}

// Apply adds the write to writer.
func (w *RawWrite) Apply(writer mvcc.Writer, region *Region) error {
	family, size := w.ColumnFamily, 0
	if family == "default" {
		family = defaultFamily
	}
	for index, key := range w.Keys {
		valueBytes := 0
		if w.Values != nil {
			valueBytes = len(w.Values[index])
		}
		size += computeRequestBytes(family, len(key), valueBytes)
	}
	var header entryHeader
	if w.IsAtomic {
		header.term = region.Record.Term
	}
	if err := checkEntrySize(size, w.Context, header, w.MaxEntryBytes); err != nil {
		return err
	}
	for index, key := range w.Keys {
		if !region.Contains(key) {
			return region.NewKeyNotInRegionError(key)
		}
		storedKeys, writeIndex := writer.ListStoredKeys(key)
		for position, storedKey := range storedKeys {
			if w.Values == nil || position != writeIndex {
				writer.DeleteRecord(storedKey, mvcc.RawTimestamp)
				continue
			}
			writer.PutRecord(storedKey, mvcc.AttachKey(key, &mvcc.Record{
				Type: mvcc.RecordPut, StartTS: mvcc.RawTimestamp, CommitTS: mvcc.RawTimestamp, Value: mvcc.NewValue(w.Values[index])}))
		}
	}
	return nil
}

// RawCompare reports whether the key of request has the expected state, and
// returns that state.
func RawCompare(writer mvcc.Writer, region *Region, request *kvrpcpb.RawCASRequest) (*kvrpcpb.RawCASResponse, error) {
	if !region.Contains(request.Key) {
		return nil, region.newRawKeyOutsideRegionError(request.Key)
	}
	version, err := getRawVersion(writer, request.Key)
	if err != nil || version == nil {
		return &kvrpcpb.RawCASResponse{PreviousNotExist: true, Succeed: request.PreviousNotExist}, err
	}
	value, err := writer.LoadValue(request.Key, version.Value)
	return &kvrpcpb.RawCASResponse{
		PreviousValue: value, Succeed: !request.PreviousNotExist && bytes.Equal(value, request.PreviousValue)}, err
}
