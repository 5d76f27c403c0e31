package executor

import (
	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// topN keeps the first rows in sort order of each run of equal partition keys.
//
// Which of several equal rows it keeps, and their order, follow from the moves in
// the heap. They are those of TiKV's, which unlike container/heap descends to the
// right one of two equal children.
type topN struct {
	*output
	rowLimit         uint64
	order, partition *sortKey
	partitionKey     []sqltype.Value
	// entries is a heap with the last row in sort order at index 0.
	entries []*topNEntry
	// unused holds the entries of earlier partitions.
	unused []*topNEntry
}

type topNEntry struct {
	key []sqltype.Value
	row codec.Row
}

func (p *Pipeline) buildTopN(message *tipb.TopN, out *output) (operator, error) {
	t := &topN{output: out, rowLimit: message.GetLimit()}
	var err error
	if t.order, err = p.compileOrderedKey(message.GetOrderBy()); err != nil {
		return nil, err
	}
	if t.partition, err = p.compileOrderedKey(message.GetPartitionBy()); err != nil {
		return nil, err
	}
	p.isEmpty = p.isEmpty || t.rowLimit == 0
	pageCapacity := p.pagingSize
	if len(message.GetPartitionBy()) > 0 {
		pageCapacity /= 2
	}
	if p.pagingSize > 0 && t.rowLimit > pageCapacity {
		// The result would not fit a page. TiDB repeats every pushed-down TopN
		// on the merged replies, so all rows can pass unsorted.
		return &selection{stateless: stateless{out}}, nil
	}
	p.readsAllRows = true
	return t, nil
}

func (t *topN) consume(row codec.Row) error {
	err := t.evaluateKeys(row)
	if err == nil {
		err = t.switchPartition()
	}
	switch {
	case err != nil:
	case uint64(len(t.entries)) < t.rowLimit:
		err = t.insertRow(row)
	case t.order.compare(t.order.current, t.entries[0].key) < 0:
		if err = t.retainRow(t.entries[0], row); err == nil {
			t.siftDown(t.entries)
		}
	}
	return err
}

func (t *topN) evaluateKeys(row codec.Row) error {
	err := t.order.decodeColumns(row)
	if err == nil {
		err = t.partition.decodeColumns(row)
	}
	if err == nil {
		err = t.order.evaluateDecoded()
	}
	if err != nil {
		return err
	}
	return t.partition.evaluateDecoded()
}

func (t *topN) switchPartition() (err error) {
	if t.partitionKey != nil && t.partition.compare(t.partition.current, t.partitionKey) == 0 {
		return nil
	}
	if t.partitionKey, err = t.partition.retain(t.partitionKey); err != nil {
		return err
	}
	return t.flushRows()
}

func (t *topN) insertRow(row codec.Row) (err error) {
	var entry *topNEntry
	if last := len(t.unused) - 1; last >= 0 {
		entry, t.unused = t.unused[last], t.unused[:last]
	} else {
		entry = &topNEntry{}
		if entry.row, err = allocateSlice[codec.Cell](t.context, len(row)); err != nil {
			return err
		}
	}
	if err = t.retainRow(entry, row); err != nil {
		return err
	}
	t.entries = append(t.entries, entry)
	for index := len(t.entries) - 1; index > 0 && t.isAfter(entry, t.entries[(index-1)/2]); index = (index - 1) / 2 {
		t.entries[index], t.entries[(index-1)/2] = t.entries[(index-1)/2], entry
	}
	return nil
}

func (t *topN) retainRow(entry *topNEntry, row codec.Row) (err error) {
	for index := range row {
		if err = entry.row[index].CopyFrom(t.context, &row[index]); err != nil {
			return err
		}
	}
	entry.key, err = t.order.retain(entry.key)
	return err
}

func (t *topN) isAfter(left, right *topNEntry) bool { return t.order.compare(left.key, right.key) > 0 }

// siftDown restores the order of heap after its root has changed.
func (t *topN) siftDown(heap []*topNEntry) {
	for parent, child := 0, 1; child < len(heap); parent, child = child, 2*child+1 {
		if child+1 < len(heap) && !t.isAfter(heap[child], heap[child+1]) {
			child++
		}
		if !t.isAfter(heap[child], heap[parent]) {
			return
		}
		heap[parent], heap[child] = heap[child], heap[parent]
	}
}

func (t *topN) flushRows() error {
	entries := t.entries
	t.entries, t.unused = entries[:0], append(t.unused, entries...)
	for last := len(entries) - 1; last > 0; last-- {
		entries[0], entries[last] = entries[last], entries[0]
		t.siftDown(entries[:last])
	}
	for _, entry := range entries {
		if err := t.emit(entry.row); err != nil {
			return err
		}
	}
	return nil
}
