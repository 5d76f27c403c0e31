package commitlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const pageBytes = 1 << 20

// ReadFunc runs queries on the store.
type ReadFunc func(queries []kv.Query) ([]kv.Result, error)

func (read ReadFunc) scan(keys kv.Range, visit func(kv.Pair) error) error {
	query := kv.Query{Begin: keys.Begin, End: keys.End, ByteLimit: pageBytes}
	for hasNext := true; hasNext; {
		results, err := read([]kv.Query{query})
		if err != nil {
			return err
		}
		for _, pair := range results[0].Pairs {
			if err := visit(pair); err != nil {
				return err
			}
		}
		query, hasNext = query.Resume(results[0])
	}
	return nil
}

// ReadHeaders returns the header of every log.
func ReadHeaders(read ReadFunc) (headers []Header, err error) {
	err = read.scan(HeaderRange(), func(pair kv.Pair) error {
		header, err := DecodeHeader(pair)
		headers = append(headers, header)
		return err
	})
	return headers, err
}

// ReadRegisteredRegions returns, in order, the values of an incarnation's registration keys. An empty one may be lost.
func ReadRegisteredRegions(read ReadFunc, incarnation uint64) (startKeys [][]byte, err error) {
	err = read.scan(makeIncarnationRange(streamTable, incarnation), func(pair kv.Pair) error {
		startKeys = append(startKeys, pair.Value)
		return nil
	})
	slices.SortFunc(startKeys, bytes.Compare)
	return startKeys, err
}

// Log is a copy in memory of a stored log.
type Log struct {
	mutex   sync.Mutex
	entries map[uint64]Entry
	// chains has the Chain in each record, by the record's highest sequence number.
	chains map[uint64]Chain
	// cursors holds, for each stripe, the sequence number below which all records were read.
	cursors [stripeCount]uint64
}

// Update makes the copy match the log that has header. It skips the records that an
// earlier call read below Header.Settled, even if that call failed. It calls read concurrently.
// It returns ErrCorrupt if a record is missing, so the log must not change during the call.
func (l *Log) Update(read ReadFunc, header Header) error {
	var markers errgroup.Group
	var markerSequences []uint64
	markers.Go(func() (err error) {
		markerSequences, err = readMarkerChains(read, header.Incarnation)
		return err
	})
	if err := cmp.Or(l.Prefetch(read, header), markers.Wait()); err != nil {
		return err
	} else if err := l.verifyChains(header, markerSequences); err != nil {
		return err
	}
	return l.resolveReferences()
}

// Prefetch reads the records of a log that may grow meanwhile. Update must follow before any use of the copy.
func (l *Log) Prefetch(read ReadFunc, header Header) error {
	var stripes errgroup.Group
	for stripe := range stripeCount {
		stripes.Go(func() error { return l.readStripe(read, header, stripe) })
	}
	err := stripes.Wait()
	maps.DeleteFunc(l.entries, func(sequence uint64, _ Entry) bool { return sequence < header.Floor })
	maps.DeleteFunc(l.chains, func(highestSequence uint64, _ Chain) bool { return highestSequence < header.Floor })
	return err
}

func (l *Log) readStripe(read ReadFunc, header Header, stripe int) error {
	var record []byte
	var sequence uint64
	addRecord := func() error {
		if record == nil {
			return nil
		}
		entries, chain, err := decodeChainedRecord(record)
		if err != nil {
			return fmt.Errorf("incarnation %d, sequence number %d: %w", header.Incarnation, sequence, err)
		}
		if l.addRecord(sequence, entries, chain); sequence < header.Settled {
			l.cursors[stripe] = sequence + 1
		}
		record = nil
		return nil
	}
	err := read.scan(kv.Range{
		Begin: makeRecordPrefix(stripe, header.Incarnation, max(header.Floor, l.cursors[stripe])),
		End:   makeRecordPrefix(stripe, header.Incarnation, math.MaxUint64),
	}, func(pair kv.Pair) (err error) {
		if len(pair.Key) != recordKeyBytes {
			return fmt.Errorf("%w: invalid record key %X", ErrCorrupt, pair.Key)
		}
		if next := binary.BigEndian.Uint64(pair.Key[2+8:]); next != sequence {
			err, sequence = addRecord(), next
		}
		record = append(record, pair.Value...)
		return err
	})
	if err != nil {
		return err
	}
	return addRecord()
}

func (l *Log) addRecord(highestSequence uint64, entries []Entry, chain Chain) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.entries == nil {
		l.entries, l.chains = map[uint64]Entry{}, map[uint64]Chain{}
	}
	l.chains[highestSequence] = chain
	for _, entry := range entries {
		l.entries[entry.Sequence] = entry
	}
}

// HasEntry reports whether the copy has the entry with the sequence number.
func (l *Log) HasEntry(sequence uint64) bool {
	_, isFound := l.entries[sequence]
	return isFound
}

// Stream is the entries of one stream at or above its floor. It is not empty.
type Stream struct {
	ID      uint64
	entries []Entry
}

func (l *Log) computeStreamFloors() map[uint64]uint64 {
	floors := map[uint64]uint64{}
	for _, entry := range l.entries {
		if entry.StreamFloor > 0 {
			floors[entry.Stream] = max(floors[entry.Stream], entry.StreamFloor)
		}
	}
	return floors
}

// ListStreams returns the streams with entries that the tables may lack, adopted or not.
func (l *Log) ListStreams() (streams []Stream) {
	floors, entries := l.computeStreamFloors(), map[uint64][]Entry{}
	for _, entry := range l.entries {
		if len(entry.Mutations) > 0 && entry.Sequence >= floors[entry.Stream] {
			entries[entry.Stream] = append(entries[entry.Stream], entry)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(entries)) {
		slices.SortFunc(entries[id], func(a, b Entry) int { return cmp.Compare(a.Sequence, b.Sequence) })
		streams = append(streams, Stream{ID: id, entries: entries[id]})
	}
	return streams
}

// SelectUnadopted returns those of an incarnation's streams that have no adoption key.
func SelectUnadopted(read ReadFunc, incarnation uint64, streams []Stream) ([]Stream, error) {
	isAdopted := map[string]bool{}
	err := read.scan(makeIncarnationRange(adoptionTable, incarnation), func(pair kv.Pair) error {
		isAdopted[string(pair.Key)] = true
		return nil
	})
	return slices.DeleteFunc(slices.Clone(streams), func(s Stream) bool { return isAdopted[string(AdoptionKey(incarnation, s.ID))] }), err
}

// GetKey returns a store key of the stream. All of them belong to one region.
func (s Stream) GetKey() []byte {
	return s.entries[0].Mutations[0].Key
}

// Resolve returns the last mutation of each key of the streams, in key order.
func Resolve(streams ...Stream) (mutations []kv.Mutation) {
	isSeen := map[string]struct{}{}
	for _, stream := range streams {
		for _, entry := range slices.Backward(stream.entries) {
			for _, mutation := range slices.Backward(entry.Mutations) {
				if _, isReplaced := isSeen[string(mutation.Key)]; !isReplaced {
					isSeen[string(mutation.Key)], mutations = struct{}{}, append(mutations, mutation)
				}
			}
		}
	}
	slices.SortFunc(mutations, func(a, b kv.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	return mutations
}
