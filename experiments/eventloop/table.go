package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"slices"
	"sort"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/freight"
)

const (
	firstTableID = 1<<40 + 16
	// regionsPerStream is coprime with the usual server counts, so that the tails of the tables lie on different servers.
	regionsPerStream = 7
	tableFooterBytes = 16
)

// headTable is the immutable, memory-mapped table of freight's initial heads. It lies outside
// the Go heap, as the adapter's caches do. It serves as the record cache, the scan cache and
// the key filter, and as the content of the simulated store.
//
// The file holds the pairs in key order, their offsets, a hash index and the two counts.
type headTable struct {
	data []byte
	// A slot holds the high half of a key's hash and its pair's offset divided by 8, or 0.
	offsets, slots []uint64
}

func listStreams(rowCount int64) []dataset.Stream {
	data := &dataset.Dataset{Name: "freight", RowCount: rowCount, FirstTableID: firstTableID}
	streams := freight.New(nil, data, freight.Mixes[freight.StandardMix]).GetStreams()
	slices.SortFunc(streams, func(a, b dataset.Stream) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	return streams
}

// listRegionBounds returns the start key of each region, and last the empty end key.
// The region at index has the ID index+1 and belongs to server index modulo the server count.
func listRegionBounds(rowCount int64) [][]byte {
	bounds := [][]byte{nil}
	for _, stream := range listStreams(rowCount) {
		bounds = append(bounds, stream.Range.Start)
		for part := int64(1); part < regionsPerStream && stream.Count > 0; part++ {
			key, _ := stream.Encode(part*stream.Count/regionsPerStream, nil)
			bounds = append(bounds, key)
		}
	}
	return append(bounds, nil)
}

// visitInitialRows passes to visit, in key order, what "kvbridge load --phase load" would write.
func visitInitialRows(rowCount int64, visit func(key, value []byte)) {
	visit(fmt.Appendf(nil, "mkvbridge-load/dataset/freight/%d", rowCount), fmt.Appendf(nil,
		`{"version":1,"value":{"name":"freight","row_count":%d,"first_table_id":%d,"is_loaded":true}}`, rowCount, firstTableID))
	visit([]byte("mkvbridge-load/latest/freight"), fmt.Appendf(nil, `{"version":1,"value":%d}`, rowCount))
	for _, stream := range listStreams(rowCount) {
		for position := int64(0); position < stream.Count && !stream.IsWrittenLater; position++ {
			visit(stream.Encode(position, nil))
		}
	}
}

func writeHeadTable(path string, rowCount int64) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	output, format := bufio.NewWriterSize(file, 1<<20), newFormat(0)
	var offsets, hashes []uint64
	offset := uint64(0)
	visitInitialRows(rowCount, func(key, value []byte) {
		state, batch := mvcc.KeyState{Key: key}, mvcc.Batch{Format: format}
		state.PushChange(mvcc.Change{CommitTS: 2, Record: &mvcc.Record{StartTS: 1, CommitTS: 2, Value: mvcc.NewValue(value)}})
		if err = errors.Join(err, batch.AddKey(nil, &state)); err != nil {
			return
		}
		storeKey, head := mvcc.HeadKey(mvcc.Transactional, key), batch.Updates[0].Head
		pair := binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(nil, uint16(len(storeKey))), uint16(len(head)))
		pair = append(append(pair, storeKey...), head...)
		pair = append(pair, make([]byte, -len(pair)&7)...)
		_, _ = output.Write(pair) // Flush returns the error.
		offsets, hashes, offset = append(offsets, offset), append(hashes, xxhash.Sum64(key)), offset+uint64(len(pair))
	})
	slots := make([]uint64, 2<<bits.Len(uint(len(offsets))))
	for index, hash := range hashes {
		slot := hash
		for slots[slot%uint64(len(slots))] != 0 {
			slot++
		}
		slots[slot%uint64(len(slots))] = (hash>>32|1)<<32 | offsets[index]/8
	}
	words := slices.Concat(offsets, slots, []uint64{uint64(len(offsets)), uint64(len(slots))})
	return errors.Join(err, binary.Write(output, binary.NativeEndian, words), output.Flush(), file.Close())
}

// openHeadTable maps a result of writeHeadTable for the lifetime of the process.
func openHeadTable(path string) (*headTable, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	words := unsafe.Slice((*uint64)(unsafe.Pointer(&data[0])), len(data)/8)
	end := uint64(len(data)-tableFooterBytes) / 8
	slotStart := end - words[end+1]
	return &headTable{data: data, offsets: words[slotStart-words[end] : slotStart], slots: words[slotStart:end]}, nil
}

func (t *headTable) getPair(offset uint64) kv.Pair {
	data := t.data[offset:]
	keyEnd := 4 + int(binary.LittleEndian.Uint16(data))
	return kv.Pair{Key: data[4:keyEnd], Value: data[keyEnd:][:binary.LittleEndian.Uint16(data[2:])]}
}

// findHead returns the head of a user key, or nil.
func (t *headTable) findHead(key []byte) []byte {
	hash := xxhash.Sum64(key)
	for index := hash; ; index++ {
		slot := t.slots[index&uint64(len(t.slots)-1)]
		if slot == 0 {
			return nil
		} else if slot>>32 != hash>>32|1 {
			continue
		}
		if pair := t.getPair(uint64(uint32(slot)) * 8); bytes.Equal(mvcc.UserKey(pair.Key), key) {
			return pair.Value
		}
	}
}

// readRange appends to pairs the answer to a range query with a limit. The pairs alias the table.
func (t *headTable) readRange(pairs []kv.Pair, query *kv.Query) kv.Result {
	origin, step := query.Begin, 1
	if query.Reverse {
		origin, step = query.End, -1
	}
	index := sort.Search(len(t.offsets), func(index int) bool { return bytes.Compare(t.getPair(t.offsets[index]).Key, origin) >= 0 })
	for index += min(step, 0); 0 <= index && index < len(t.offsets); index += step {
		pair := t.getPair(t.offsets[index])
		if !(kv.Range{Begin: query.Begin, End: query.End}).Contains(pair.Key) {
			break
		} else if len(pairs) == query.Limit {
			return kv.Result{Pairs: pairs, More: true}
		}
		pairs = append(pairs, pair)
	}
	return kv.Result{Pairs: pairs}
}
