package engine

import (
	"slices"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

func (w *writer) pushChange(key []byte, change mvcc.Change) {
	state := w.findState(key)
	if state == nil {
		w.err = errKeyNotLatched
		return
	}
	w.undoLog = append(w.undoLog, state.PushChange(change))
}

// PutLock implements mvcc.Writer.
func (w *writer) PutLock(key []byte, lock *mvcc.Lock) {
	w.pushChange(key, mvcc.Change{IsLock: true, Lock: lock})
}

// DeleteLock implements mvcc.Writer.
func (w *writer) DeleteLock(key []byte) {
	w.pushChange(key, mvcc.Change{IsLock: true})
}

// PutRecord implements mvcc.Writer.
func (w *writer) PutRecord(key []byte, record *mvcc.Record) {
	w.pushChange(key, mvcc.Change{CommitTS: record.CommitTS, Record: record})
}

// DeleteRecord implements mvcc.Writer.
func (w *writer) DeleteRecord(key []byte, commitTS uint64) {
	w.pushChange(key, mvcc.Change{CommitTS: commitTS})
}

// MarkPending implements mvcc.Writer. A reader raises max_ts before it takes the
// range's mutex, so it either raises the result or finds the mark.
func (w *writer) MarkPending(key []byte) (maxTS uint64) {
	r := w.region
	if w.findState(key) == nil {
		w.err = errKeyNotLatched
		return r.engine.GetMaxTS()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maxTS = r.engine.GetMaxTS()
	w.markPending(key, maxTS+1)
	return maxTS
}

// GetSavepoint implements mvcc.Writer.
func (w *writer) GetSavepoint() mvcc.Savepoint {
	return mvcc.Savepoint(len(w.undoLog))
}

// RollBackTo implements mvcc.Writer.
func (w *writer) RollBackTo(savepoint mvcc.Savepoint) {
	for _, undo := range slices.Backward(w.undoLog[savepoint:]) {
		undo.Apply()
	}
	w.undoLog = w.undoLog[:savepoint]
}
