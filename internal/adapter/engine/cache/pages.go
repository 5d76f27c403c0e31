package cache

import (
	"encoding/binary"
	"sync"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxPageRows keeps long scans from evicting the pages of short ones.
const maxPageRows = 255

// Pages caches the store's answers to short range reads. A nil Pages holds nothing.
type Pages struct {
	entries *ring
}

// PageScope names a period in which the overlay of one region holds every change of its tables.
type PageScope struct {
	Region, TableEpoch uint64
}

// NewPages returns a cache of capacityBytes, or nil if that is 0.
func NewPages(capacityBytes int) *Pages {
	if capacityBytes == 0 {
		return nil
	}
	return &Pages{entries: newRing(capacityBytes)}
}

// Close frees the entries.
func (c *Pages) Close() {
	if c != nil {
		c.entries.close()
	}
}

// MakeKey returns the key of a range query, or nil if its result is not to be cached.
func (c *Pages) MakeKey(scope PageScope, query *kv.Query) []byte {
	if c == nil || query.Limit == 0 || query.Limit > maxPageRows {
		return nil
	}
	key := append(make([]byte, 0, 24+len(query.Begin)+len(query.End)), byte(query.Limit), encodeBool(query.Reverse))
	key = binary.AppendUvarint(binary.AppendUvarint(key, scope.Region), scope.TableEpoch)
	return append(binaryreader.AppendPrefixed(key, query.Begin), query.End...)
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}

// Get returns the result that was put under key, which may be nil.
func (c *Pages) Get(key []byte) (result kv.Result, isCached bool) {
	if key == nil {
		return result, false
	}
	data, isCached := c.entries.get(key)
	reader := binaryreader.Reader{Rest: data}
	result = kv.Result{More: reader.ReadUint8() != 0, Pairs: make([]kv.Pair, reader.ReadUint8())}
	for index := range result.Pairs {
		result.Pairs[index] = kv.Pair{Key: reader.ReadPrefixed(), Value: reader.ReadPrefixed()}
	}
	return result, isCached
}

var pageBuffers = sync.Pool{New: func() any { return new([maxCacheEntryBytes]byte) }}

// Put caches result unless key is nil or the result is large.
func (c *Pages) Put(key []byte, result kv.Result) {
	if key == nil {
		return
	}
	buffer := pageBuffers.Get().(*[maxCacheEntryBytes]byte)
	defer pageBuffers.Put(buffer)
	data := append(buffer[:0], encodeBool(result.More), byte(len(result.Pairs)))
	for _, pair := range result.Pairs {
		if len(key)+len(data)+len(pair.Key)+len(pair.Value) > maxCacheEntryBytes {
			return
		}
		data = binaryreader.AppendPrefixed(binaryreader.AppendPrefixed(data, pair.Key), pair.Value)
	}
	c.entries.set(key, data)
}
