package dataset

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/kv"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

const (
	importWorkerCount = 32
	// chunkBytes and maxChunkKeyCount bound one import transaction.
	chunkBytes       = 512 << 10
	maxChunkKeyCount = 2048
	// A segment is a run of consecutive chunks that one worker imports into one
	// region. Its size is the dataset's divided by minSegmentCount, up to maxSegmentBytes.
	minSegmentCount = 64
	maxSegmentBytes = 64 << 20
)

// Stream is the initial content of a table or an index, in key order.
type Stream struct {
	// Range contains the stream's keys and no other stream's.
	Range table.KeyRange
	Count int64
	// EntrySize is the approximate size of one key and value.
	EntrySize int
	// Encode returns entry position (0 to Count-1). It may use buffer for the value.
	Encode func(position int64, buffer []byte) (key, value []byte)
	// IsWrittenLater excludes the entries from the import. They still supply split keys.
	IsWrittenLater bool
}

// NewRowStream returns the stream of rows 1 to count.
func NewRowStream(tbl *table.Table, count int64, rowSize int, newRow func(rowID int64) table.Row) Stream {
	return Stream{Range: tbl.GetRange(), Count: count, EntrySize: rowSize + 20,
		Encode: func(position int64, buffer []byte) ([]byte, []byte) {
			row := newRow(position + 1)
			return tbl.EncodeKey(row.ID), tbl.EncodeRow(buffer[:0], &row)
		}}
}

// NewIndexStream returns the stream of the entries of newRow(1) to newRow(count), which must be in index order.
func NewIndexStream(index *table.Index, count int64, newRow func(number int64) table.Row) Stream {
	return Stream{Range: index.GetRange(), Count: count, EntrySize: 45,
		Encode: func(position int64, _ []byte) ([]byte, []byte) {
			row := newRow(position + 1)
			return index.EncodeEntry(&row)
		}}
}

func (s *Stream) getKey(position int64) []byte {
	key, _ := s.Encode(position, nil)
	return key
}

func (s *Stream) getChunkLength() int64 {
	return int64(min(max(1, chunkBytes/s.EntrySize), maxChunkKeyCount))
}

func getTotalSize(streams []Stream) (byteCount int64) {
	for _, stream := range streams {
		byteCount += stream.Count * int64(stream.EntrySize)
	}
	return byteCount
}

// segment is the positions [first, end) of a stream.
type segment struct {
	stream     *Stream
	first, end int64
}

// planSegments depends only on the streams, so that all processes and all
// attempts agree on the chunks.
func planSegments(streams []Stream) (segments []segment, splitKeys [][]byte) {
	byteCount := getTotalSize(streams)
	chunksPerSegment := max(2, min(byteCount/minSegmentCount, maxSegmentBytes)/chunkBytes)
	for i := range streams {
		stream := &streams[i]
		splitKeys = append(splitKeys, stream.Range.Start)
		if stream.IsWrittenLater {
			continue
		}
		length := chunksPerSegment * stream.getChunkLength()
		for first := int64(0); first < stream.Count; first += length {
			segments = append(segments, segment{stream, first, min(first+length, stream.Count)})
			if first > 0 {
				splitKeys = append(splitKeys, stream.getKey(first))
			}
		}
	}
	return segments, splitKeys
}

// Import splits and scatters the dataset's regions and writes the streams.
//
// Each chunk is one transaction and is skipped if its first key exists, so an
// interrupted import resumes. Processes that import at the same time need no
// coordination: each visits the segments in its own random order.
func (d *Dataset) Import(ctx context.Context, e *Environment, streams []Stream) error {
	if d.IsLoaded {
		return nil
	}
	start := time.Now()
	segments, splitKeys := planSegments(streams)
	if err := SplitRegions(ctx, e.Pool[0], append(splitKeys, d.GetRange().End)); err != nil {
		return err
	}
	rand.Shuffle(len(segments), func(i, j int) { segments[i], segments[j] = segments[j], segments[i] })

	// TiDB's tidb_txn_commit_batch_size: a chunk sent as one request commits in one phase.
	defer kv.TxnCommitBatchSize.Store(kv.TxnCommitBatchSize.Swap(4 * chunkBytes))
	var keyCount, byteCount int64
	for _, s := range segments {
		keyCount += s.end - s.first
		byteCount += (s.end - s.first) * int64(s.stream.EntrySize)
	}
	var doneCount atomic.Int64
	defer e.showProgress("load", &doneCount, keyCount)()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(importWorkerCount)
	for i, s := range segments {
		group.Go(func() error { return d.importSegment(groupContext, e.Pool.Get(i), s, &doneCount) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("load: %w", err)
	}
	d.IsLoaded = true
	if d.Name == "" {
		return nil
	}
	e.Printf("loaded %d keys (%d MB) in %.1f s", keyCount, byteCount/1e6, time.Since(start).Seconds())
	return Transact(ctx, e.Pool[0], func(t *frontend.Transaction) error { return putRecord(t, d.getCatalogKey(), d) })
}

func (d *Dataset) importSegment(ctx context.Context, f *frontend.Frontend, s segment, doneCount *atomic.Int64) error {
	length := s.stream.getChunkLength()
	// Every process writes a segment's chunks in order, so the last key proves all others.
	var isComplete bool
	err := Transact(ctx, f, func(t *frontend.Transaction) (err error) {
		isComplete, err = d.isImported(ctx, t, s.stream.getKey(s.end-1))
		return err
	})
	if err != nil || isComplete {
		doneCount.Add(s.end - s.first)
		return err
	}
	for first := s.first; first < s.end; first += length {
		if err := ctx.Err(); err != nil {
			return err
		}
		chunk := segment{s.stream, first, min(first+length, s.end)}
		if err := Transact(ctx, f, func(t *frontend.Transaction) error { return d.writeChunk(ctx, t, chunk) }); err != nil {
			return err
		}
		doneCount.Add(chunk.end - chunk.first)
	}
	return nil
}

func (d *Dataset) isImported(ctx context.Context, t *frontend.Transaction, key []byte) (bool, error) {
	// Once another process has completed the import, a run may have deleted
	// key. A run that starts after this snapshot causes a write conflict.
	if stored, err := getRecord[Dataset](ctx, t, d.getCatalogKey()); err != nil || stored.IsLoaded {
		return err == nil, err
	}
	_, err := t.Get(ctx, key)
	if tikverr.IsErrNotFound(err) {
		return false, nil
	}
	return err == nil, err
}

func (d *Dataset) writeChunk(ctx context.Context, t *frontend.Transaction, chunk segment) error {
	if isImported, err := d.isImported(ctx, t, chunk.stream.getKey(chunk.first)); err != nil || isImported {
		return err
	}
	var key, value []byte
	for position := chunk.first; position < chunk.end; position++ {
		key, value = chunk.stream.Encode(position, value)
		if err := t.Set(key, value); err != nil {
			return err
		}
	}
	return nil
}
