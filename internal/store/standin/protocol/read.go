package protocol

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	queryIsRange = 1 << iota
	queryIsReverse
)

// A result is a sequence of resultPair records and one terminator.
const (
	resultPair = iota
	resultEnd
	resultEndWithMore
)

// ReadRequest is a decoded KindRead request. Its slices alias the payload.
//
// The reply holds results for a non-empty prefix of the queries. The client asks
// again for the rest, which bounds the size of a reply.
type ReadRequest struct {
	ClusterID uint64
	Version   kv.Version
	Queries   []kv.Query
}

// AppendReadHeader starts a KindRead request. The caller appends its queries.
func AppendReadHeader(buffer []byte, clusterID uint64, version kv.Version) []byte {
	return AppendVersion(binary.LittleEndian.AppendUint64(buffer, clusterID), version)
}

// AppendQuery appends one query to a KindRead request.
func AppendQuery(buffer []byte, query *kv.Query) []byte {
	if query.End == nil {
		return binaryreader.AppendPrefixed(append(buffer, 0), query.Begin)
	}
	flags := byte(queryIsRange)
	if query.Reverse {
		flags |= queryIsReverse
	}
	buffer = binaryreader.AppendPrefixed(binaryreader.AppendPrefixed(append(buffer, flags), query.Begin), query.End)
	buffer = binary.AppendUvarint(buffer, uint64(max(query.Limit, 0)))
	return binary.AppendUvarint(buffer, uint64(max(query.ByteLimit, 0)))
}

// Decode fills the request from payload and reuses its query slice.
func (r *ReadRequest) Decode(payload []byte) error {
	input := newDecoder(payload)
	r.ClusterID = input.ReadLittleEndian()
	r.Version = kv.Version(input.ReadLittleEndian())
	r.Queries = r.Queries[:0]
	for len(input.Rest) > 0 {
		flags := input.ReadUint8()
		query := kv.Query{Begin: input.ReadPrefixed()}
		if flags&queryIsRange != 0 {
			query.End, query.Reverse = input.ReadPrefixed(), flags&queryIsReverse != 0
			query.Limit = int(min(input.ReadUvarint(), math.MaxInt32))
			query.ByteLimit = int(min(input.ReadUvarint(), math.MaxInt32))
		}
		if err := kv.ValidateQuery(query); err != nil {
			return err
		}
		r.Queries = append(r.Queries, query)
	}
	return input.getError()
}

// AppendPair appends one pair to the current result of a reply.
func AppendPair(buffer, key, value []byte) []byte {
	return binaryreader.AppendPrefixed(binaryreader.AppendPrefixed(append(buffer, resultPair), key), value)
}

// AppendResultEnd terminates the current result of a reply.
func AppendResultEnd(buffer []byte, hasMore bool) []byte {
	if hasMore {
		return append(buffer, resultEndWithMore)
	}
	return append(buffer, resultEnd)
}

// DecodeResult appends the pairs of the first result in payload to pairs, and
// returns the bytes after that result.
func DecodeResult(payload []byte, pairs []kv.Pair) (result kv.Result, rest []byte, err error) {
	// Counting first costs less than growing pairs through a page of small rows.
	pairCount := 0
	for input := newDecoder(payload); input.ReadUint8() == resultPair && !input.IsInvalid; pairCount++ {
		input.ReadPrefixed()
		input.ReadPrefixed()
	}
	pairs = slices.Grow(pairs, pairCount)
	input := newDecoder(payload)
	for {
		marker := input.ReadUint8()
		if input.IsInvalid || marker > resultEndWithMore {
			return kv.Result{}, nil, ErrMalformed
		}
		if marker != resultPair {
			return kv.Result{Pairs: pairs, More: marker == resultEndWithMore}, input.Rest, nil
		}
		pairs = append(pairs, kv.Pair{Key: input.ReadPrefixed(), Value: input.ReadPrefixed()})
	}
}

const (
	// DefaultResultBytes is the byte limit of a range read that sets none.
	DefaultResultBytes = 1 << 20
	// MaxResultBytes caps the byte limit of a range read, and ends a reply.
	MaxResultBytes = 4 << 20

	maxShortScanPairs = 256
	maxShortScanBytes = 128 << 10
)

// IsLongScan reports whether query can be slow enough to delay the reads behind it.
func IsLongScan(query *kv.Query) bool {
	return query.End != nil && (query.Limit <= 0 || query.Limit > maxShortScanPairs) &&
		(query.ByteLimit <= 0 || query.ByteLimit > maxShortScanBytes)
}
