package changedata

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/pingcap/kvproto/pkg/cdcpb"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// batchBytes bounds the changes that are loaded and sent together, apart from the last.
	batchBytes = 512 << 10
	// changeBytes includes the spare capacity of a queue.
	changeBytes = 2 * int64(unsafe.Sizeof(change{}))
	// unloadedBytes is the memory of change.unloaded apart from its inline values.
	unloadedBytes = 1 << 10
)

// change is a row that may lack its values. It shares no memory with the engine.
type change struct {
	row cdcpb.Event_Row
	// unloaded is nil if row is complete.
	unloaded *unloadedVersion
}

// unloadedVersion is shared by the copies of a change.
type unloadedVersion struct {
	engine.Version
	// isReplaced means that the queue has the complete row, and that a range deletion may have removed the values.
	isReplaced atomic.Bool
}

func getValue(record *mvcc.Record) mvcc.Value {
	if record == nil || record.Type != mvcc.RecordPut {
		return mvcc.Value{}
	}
	return record.Value
}

func newChange(version engine.Version, omitsValues bool) (c change) {
	record := version.Record
	c.row = cdcpb.Event_Row{Type: cdcpb.Event_COMMITTED, OpType: cdcpb.Event_Row_PUT, StartTs: record.StartTS, CommitTs: record.CommitTS, TxnSource: record.TxnSource}
	if record.Type == mvcc.RecordDelete {
		c.row.OpType = cdcpb.Event_Row_DELETE
	}
	value, hasValue := getValue(record).Bytes()
	oldValue, hasOldValue := getValue(version.Previous).Bytes()
	if omitsValues {
		value, oldValue = nil, nil
	} else if !hasValue || !hasOldValue || version.IsPreviousUnknown {
		value, oldValue = nil, nil
		c.unloaded = &unloadedVersion{Version: engine.Version{Record: record.Clone(), Previous: version.Previous.Clone(), IsPreviousUnknown: version.IsPreviousUnknown}}
	}
	data, keyEnd := slices.Concat(version.Key, value, oldValue), len(version.Key)
	c.row.Key, c.row.Value, c.row.OldValue = data[:keyEnd], data[keyEnd:keyEnd+len(value)], data[keyEnd+len(value):]
	return c
}

// getQueuedBytes returns the memory of the change before its values are loaded.
func (c *change) getQueuedBytes() int64 {
	byteCount := len(c.row.Key) + len(c.row.Value) + len(c.row.OldValue)
	if c.unloaded != nil {
		value, _ := getValue(c.unloaded.Record).Bytes()
		oldValue, _ := getValue(c.unloaded.Previous).Bytes()
		byteCount += unloadedBytes + len(value) + len(oldValue)
	}
	return changeBytes + int64(byteCount)
}

// getLoadedBytes returns the memory that loadValues adds.
func (c *change) getLoadedBytes() int64 {
	if c.unloaded == nil {
		return 0
	}
	return int64(getValue(c.unloaded.Record).Len() + getValue(c.unloaded.Previous).Len())
}

func (c change) needsLoad() bool { return c.unloaded != nil }

// selectBatch returns a prefix of changes, which is empty only if changes is.
func selectBatch(changes []change) []change {
	count := 0
	for byteCount := int64(0); count < len(changes) && byteCount < batchBytes; count++ {
		byteCount += changes[count].getQueuedBytes() + changes[count].getLoadedBytes()
	}
	return changes[:count]
}

var errBatchReplaced = errors.New("a change of the batch has been replaced in the queue")

// sendBatch loads the values of batch, a result of selectBatch, and adds its rows to the stream's events.
func (s *subscription) sendBatch(batch []change) error {
	loadedBytes, err := s.loadBatch(s.ctx, s.region.Load().Range, batch)
	defer s.stream.releaseMemory(loadedBytes)
	if slices.ContainsFunc(batch, func(c change) bool { return c.needsLoad() && c.unloaded.isReplaced.Load() }) {
		return errBatchReplaced
	} else if err != nil {
		return err
	}
	s.stream.addRows(s, listRows(batch)...)
	return nil
}

func listRows(batch []change) []*cdcpb.Event_Row {
	rows := make([]*cdcpb.Event_Row, len(batch))
	for index := range batch {
		rows[index] = &batch[index].row
	}
	return rows
}

// loadBatch completes the rows of batch. The caller must release loadedBytes from the stream's share, also after an error.
func (s *subscription) loadBatch(ctx context.Context, region *engine.Range, batch []change) (loadedBytes int64, _ error) {
	var unloaded []*change
	for index := range batch {
		if batch[index].needsLoad() {
			unloaded, loadedBytes = append(unloaded, &batch[index]), loadedBytes+batch[index].getLoadedBytes()
		}
	}
	if len(unloaded) == 0 {
		return 0, nil
	} else if !s.stream.tryAcquireMemory(loadedBytes) {
		return 0, errCongested
	}
	// A value is missing only after a range deletion, an ingest or a collection above the checkpoint.
	options := engine.ReadOptions{KeepMaxTS: true, NoRetry: true}
	return loadedBytes, region.Read(ctx, options, func(snapshot mvcc.Snapshot) error { return loadValues(snapshot, unloaded) })
}

// loadValues completes the rows of changes, whose store reads share round trips.
func loadValues(snapshot mvcc.Snapshot, changes []*change) (err error) {
	values := make([]mvcc.Value, 0, 2*len(changes))
	for _, c := range changes {
		previous := c.unloaded.Previous
		if c.unloaded.IsPreviousUnknown {
			if previous, err = snapshot.GetVersion(c.row.Key, c.row.CommitTs-1); err != nil {
				return err
			}
		}
		values = append(values, getValue(c.unloaded.Record), getValue(previous))
	}
	return snapshot.InterleaveTasks(len(values), func(index int) (err error) {
		row := &changes[index/2].row
		target := [...]*[]byte{&row.Value, &row.OldValue}[index%2]
		*target, err = snapshot.LoadValue(row.Key, values[index])
		return err
	})
}
