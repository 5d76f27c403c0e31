package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/minio/minlz"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const manifestFormat = 1

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Manifest describes one segment. It is not modified once it is shared.
type Manifest struct {
	Keys kv.Range
	// Runs has at least one element, and is ordered newest first. The last has no tombstones.
	Runs []sortedrun.Run
}

// GetRowKeys returns the least range that contains all rows.
func (m *Manifest) GetRowKeys() kv.Range {
	firstKey, lastKey := m.Runs[0].FirstKey, m.Runs[0].LastKey
	for _, run := range m.Runs[1:] {
		if bytes.Compare(run.FirstKey, firstKey) < 0 {
			firstKey = run.FirstKey
		}
		if bytes.Compare(run.LastKey, lastKey) > 0 {
			lastKey = run.LastKey
		}
	}
	return kv.Range{Begin: firstKey, End: kv.KeyAfter(lastKey)}
}

func computeChecksum(prefix, body []byte) uint32 {
	return crc32.Update(crc32.Checksum(prefix, checksumTable), checksumTable, body)
}

// Encode returns the mutations that store m, in parts of at most valueBytes.
func (m *Manifest) Encode(valueBytes int) (mutations []kv.Mutation) {
	data := binary.AppendUvarint(binaryreader.AppendPrefixed(nil, m.Keys.End), uint64(len(m.Runs)))
	for _, run := range m.Runs {
		data = run.AppendEncoded(append(data, run.Prefix[len(run.Prefix)-runIDBytes:]...))
	}
	// The keys of the runs share long prefixes. The encoder fails only far above the size of any manifest.
	data, _ = minlz.AppendEncoded([]byte{manifestFormat}, data, minlz.LevelFastest)
	prefix := makePrefix(ManifestTable, m.Keys.Begin)
	for part := range slices.Chunk(binary.BigEndian.AppendUint32(data, computeChecksum(prefix, data)), valueBytes) {
		mutations = append(mutations, kv.Mutation{Key: makePartKey(prefix, len(mutations)), Value: part})
	}
	return mutations
}

// decodeManifest takes the joined parts of the manifest under prefix.
func decodeManifest(prefix, data []byte) (*Manifest, error) {
	begin, suffix, err := ParseKey(prefix)
	if err != nil {
		return nil, err
	}
	bodyBytes := len(data) - crc32.Size
	if len(suffix) > 0 || bodyBytes < 1 || computeChecksum(prefix, data[:bodyBytes]) != binary.BigEndian.Uint32(data[bodyBytes:]) {
		return nil, fmt.Errorf("%w: manifest %x does not match its checksum", block.ErrCorrupt, prefix)
	}
	fields, err := minlz.Decode(nil, data[1:bodyBytes])
	reader := binaryreader.Reader{Rest: fields}
	if data[0] != manifestFormat || err != nil {
		reader.Fail()
	}
	m := &Manifest{Keys: kv.Range{Begin: begin, End: reader.ReadPrefixed()}}
	for count := reader.ReadCount(); count > 0 && !reader.IsInvalid; count-- {
		run := sortedrun.ReadRun(&reader, MakeRunPrefix(begin, RunID{reader.ReadBigEndian(), reader.ReadBigEndian()}))
		if m.Runs = append(m.Runs, run); !m.Keys.Contains(run.FirstKey) || !m.Keys.Contains(run.LastKey) {
			reader.Fail()
		}
	}
	if reader.IsInvalid || len(reader.Rest) > 0 || len(m.Runs) == 0 {
		return nil, fmt.Errorf("%w: manifest %x is invalid", block.ErrCorrupt, prefix)
	}
	return m, nil
}

// DecodeManifests takes all pairs of a GetTableRange of ManifestTable, in order. The result does not alias them.
func DecodeManifests(pairs []kv.Pair) (manifests []*Manifest, err error) {
	for len(pairs) > 0 {
		prefix := getManifestPrefix(pairs[0].Key)
		var data []byte
		partCount := 0
		for ; partCount < len(pairs) && bytes.Equal(pairs[partCount].Key, makePartKey(prefix, partCount)); partCount++ {
			data = append(data, pairs[partCount].Value...)
		}
		m, err := decodeManifest(prefix, data)
		if err != nil {
			return nil, err
		}
		if len(manifests) > 0 && manifests[len(manifests)-1].Keys.Overlaps(m.Keys) {
			return nil, fmt.Errorf("%w: manifest %x overlaps its predecessor", block.ErrCorrupt, prefix)
		}
		manifests, pairs = append(manifests, m), pairs[partCount:]
	}
	return manifests, nil
}

func getManifestPrefix(partKey []byte) []byte {
	return partKey[:max(len(partKey)-partIndexBytes, 1)]
}

// MakeQuery returns the query for the manifests of the segments that start in keys.
func MakeQuery(keys kv.Range) kv.Query {
	manifests := GetTableRange(ManifestTable, keys)
	return kv.Query{Begin: manifests.Begin, End: manifests.End}
}

// OverlapQueryCount is the length of the result of MakeOverlapQueries.
const OverlapQueryCount = 2

// MakeOverlapQueries returns the first queries of ReadManifests.
func MakeOverlapQueries(keys kv.Range) []kv.Query {
	query := MakeQuery(keys)
	return []kv.Query{query, {Begin: makePrefix(ManifestTable, keys.Begin[:1]), End: query.Begin, Limit: 1, Reverse: true}}
}

// ReadManifests returns the segments that overlap keys, which lie in one table. All calls of read must use one version.
func ReadManifests(read func([]kv.Query) ([]kv.Result, error), keys kv.Range) ([]*Manifest, error) {
	results, err := read(MakeOverlapQueries(keys))
	if err != nil {
		return nil, err
	}
	return FinishManifests(read, keys, results)
}

// FinishManifests is ReadManifests for a caller that has the results of MakeOverlapQueries.
func FinishManifests(read func([]kv.Query) ([]kv.Result, error), keys kv.Range, results []kv.Result) (_ []*Manifest, err error) {
	query, pairs := MakeQuery(keys), results[1].Pairs
	if len(pairs) > 0 {
		// A predecessor of several parts is read again from its first.
		if firstPartKey := makePartKey(getManifestPrefix(pairs[0].Key), 0); !bytes.Equal(firstPartKey, pairs[0].Key) {
			query.Begin, pairs = firstPartKey, nil
			if results, err = read([]kv.Query{query}); err != nil {
				return nil, err
			}
		}
	}
	for {
		var hasMore bool
		pairs = append(pairs, results[0].Pairs...)
		if query, hasMore = query.Resume(results[0]); !hasMore {
			break
		} else if results, err = read([]kv.Query{query}); err != nil {
			return nil, err
		}
	}
	manifests, err := DecodeManifests(pairs)
	return Select(manifests, keys), err
}

// Find returns the segment that contains key, or nil, and the index of the first of the ordered manifests that ends after key.
func Find(manifests []*Manifest, key []byte) (m *Manifest, index int) {
	index, endsAtKey := slices.BinarySearchFunc(manifests, key, func(m *Manifest, key []byte) int { return bytes.Compare(m.Keys.End, key) })
	if endsAtKey {
		index++
	}
	if index < len(manifests) && bytes.Compare(manifests[index].Keys.Begin, key) <= 0 {
		return manifests[index], index
	}
	return nil, index
}

// Select returns those of the ordered manifests that overlap keys, which is not empty.
func Select(manifests []*Manifest, keys kv.Range) []*Manifest {
	_, start := Find(manifests, keys.Begin)
	count, _ := slices.BinarySearchFunc(manifests[start:], keys.End, func(m *Manifest, end []byte) int { return bytes.Compare(m.Keys.Begin, end) })
	return manifests[start : start+count : start+count]
}

// ListGaps returns the parts of ranges that none of the ordered manifests covers.
func ListGaps(manifests []*Manifest, ranges []kv.Range) (gaps []kv.Range) {
	for _, rest := range ranges {
		for _, m := range Select(manifests, rest) {
			gaps, rest.Begin = append(gaps, kv.Range{Begin: rest.Begin, End: m.Keys.Begin}), m.Keys.End
		}
		gaps = append(gaps, rest)
	}
	return slices.DeleteFunc(gaps, kv.Range.IsEmpty)
}
