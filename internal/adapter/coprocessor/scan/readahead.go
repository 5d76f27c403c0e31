package scan

import (
	"github.com/pingcap/kvproto/pkg/coprocessor"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// readAheadThreshold is the row count after which a scan reads ahead.
	readAheadThreshold = 4096
	// A batch ends at the first of these bounds, which match one store page.
	maxBatchRowCount = 8192
	maxBatchBytes    = 1 << 20
)

// ReadAhead is a Snapshot whose long scans load their next rows on another
// goroutine, so that waiting for the store overlaps with evaluation. The wrapped
// snapshot is never used by two goroutines at once. Call Wait before it becomes invalid.
type ReadAhead struct {
	Snapshot Snapshot
	// pending is closed when the batch in flight is complete. It is nil if there has been none.
	pending chan struct{}
}

// Wait returns once no goroutine uses the wrapped snapshot.
func (r *ReadAhead) Wait() {
	if r.pending != nil {
		<-r.pending
	}
}

// Prefetch implements Snapshot.
func (r *ReadAhead) Prefetch(keys [][]byte) error {
	r.Wait()
	return r.Snapshot.Prefetch(keys)
}

// AnnounceScans implements Snapshot.
func (r *ReadAhead) AnnounceScans(ranges []*coprocessor.KeyRange) {
	r.Wait()
	r.Snapshot.AnnounceScans(ranges)
}

// UseExcerpts implements Snapshot.
func (r *ReadAhead) UseExcerpts(isUsable mvcc.ExcerptFilter) {
	r.Wait()
	r.Snapshot.UseExcerpts(isUsable)
}

// Get implements Snapshot.
func (r *ReadAhead) Get(key []byte) (Pair, bool, error) {
	r.Wait()
	return r.Snapshot.Get(key)
}

// Scan implements Snapshot. Earlier iterators must not be used afterwards.
func (r *ReadAhead) Scan(options Options) (Iterator, error) {
	r.Wait()
	source, err := r.Snapshot.Scan(options)
	return &readAheadIterator{owner: r, source: source}, err
}

// batch is consecutive results of an iterator. An error follows its pairs, so a
// lock that the query never reaches is never reported.
type batch struct {
	pairs  []Pair
	isLast bool
	err    error
}

func (b *batch) fill(source Iterator) {
	b.pairs = b.pairs[:0]
	for byteCount := 0; len(b.pairs) < maxBatchRowCount && byteCount < maxBatchBytes; {
		pair, isFound, err := source.Next()
		if !isFound || err != nil {
			b.isLast, b.err = true, err
			return
		}
		b.pairs = append(b.pairs, pair)
		byteCount += len(pair.Key) + len(pair.Value)
	}
}

type readAheadIterator struct {
	owner  *ReadAhead
	source Iterator
	// directCount counts the rows that were read without a batch.
	directCount int
	// next belongs to the goroutine until owner.pending is closed.
	current, next batch
	position      int
}

func (i *readAheadIterator) Next() (Pair, bool, error) {
	if i.directCount < readAheadThreshold {
		i.directCount++
		return i.source.Next()
	}
	for i.position == len(i.current.pairs) {
		if i.current.isLast {
			return Pair{}, false, i.current.err
		}
		i.advanceBatch()
	}
	i.position++
	return i.current.pairs[i.position-1], true, nil
}

func (i *readAheadIterator) advanceBatch() {
	if i.current.pairs == nil {
		i.next.fill(i.source)
	}
	i.owner.Wait()
	i.current, i.next, i.position = i.next, i.current, 0
	if i.current.isLast {
		return
	}
	done := make(chan struct{})
	i.owner.pending = done
	go func() {
		defer close(done)
		i.next.fill(i.source)
	}()
}
