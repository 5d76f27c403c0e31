package executor

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// topN keeps the first rows in sort order of each run of equal partition keys.
// Among equal rows it keeps the earliest.
type topN struct {
	*output
	context          *sqltype.Context
	rowLimit         uint64
	order, partition *sortKey
	partitionKey     []sqltype.Value
	// entries is a heap with the last row in sort order at index 0.
	entries []*topNEntry
	// unused holds the entries of earlier partitions.
	unused     []*topNEntry
	inputCount uint64
}

type topNEntry struct {
	key        []sqltype.Value
	row        codec.Row
	inputIndex uint64
}

func (p *Pipeline) buildTopN(message *tipb.TopN, out *output) (operator, error) {
	t := &topN{output: out, context: p.context, rowLimit: message.GetLimit()}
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
	if err := t.switchPartition(row); err != nil {
		return err
	}
	if err := t.order.evaluate(row); err != nil {
		return err
	}
	t.inputCount++
	if uint64(len(t.entries)) >= t.rowLimit {
		if t.order.compare(t.order.current, t.entries[0].key) >= 0 {
			return nil
		}
		t.unused = append(t.unused, heap.Pop(t).(*topNEntry))
	}
	entry, err := t.retainRow(row)
	if err == nil {
		heap.Push(t, entry)
	}
	return err
}

func (t *topN) switchPartition(row codec.Row) error {
	err := t.partition.evaluate(row)
	if err != nil || (t.partitionKey != nil && t.partition.compare(t.partition.current, t.partitionKey) == 0) {
		return err
	}
	if t.partitionKey, err = t.partition.retain(t.partitionKey); err != nil {
		return err
	}
	return t.finish()
}

func (t *topN) retainRow(row codec.Row) (entry *topNEntry, err error) {
	if last := len(t.unused) - 1; last >= 0 {
		entry, t.unused = t.unused[last], t.unused[:last]
	} else {
		entry = &topNEntry{}
		if entry.row, err = allocateSlice[codec.Cell](t.context, len(row)); err != nil {
			return nil, err
		}
	}
	entry.inputIndex = t.inputCount
	for index := range row {
		if err = t.context.ReserveMemory(entry.row[index].CopyFrom(&row[index])); err != nil {
			return nil, err
		}
	}
	entry.key, err = t.order.retain(entry.key)
	return entry, err
}

func (t *topN) finish() error {
	entries := t.entries
	t.entries, t.unused = entries[:0], append(t.unused, entries...)
	slices.SortFunc(entries, t.compareEntries)
	for _, entry := range entries {
		if err := t.emit(entry.row); err != nil {
			return err
		}
	}
	return nil
}

func (t *topN) compareEntries(left, right *topNEntry) int {
	return cmp.Or(t.order.compare(left.key, right.key), cmp.Compare(left.inputIndex, right.inputIndex))
}

// Len, Less, Swap, Push and Pop implement heap.Interface.
func (t *topN) Len() int { return len(t.entries) }

func (t *topN) Less(left, right int) bool {
	return t.compareEntries(t.entries[left], t.entries[right]) > 0
}

func (t *topN) Swap(left, right int) {
	t.entries[left], t.entries[right] = t.entries[right], t.entries[left]
}

func (t *topN) Push(entry any) { t.entries = append(t.entries, entry.(*topNEntry)) }

func (t *topN) Pop() any {
	entry := t.entries[len(t.entries)-1]
	t.entries = t.entries[:len(t.entries)-1]
	return entry
}
