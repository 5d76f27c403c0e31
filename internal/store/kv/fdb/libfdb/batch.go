//go:build fdb

package libfdb

// #include "call.h"
import "C"

import (
	"unsafe"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// Option is a transaction option. The numbers are part of the library's stable interface.
type Option int

// The options that kvbridge uses.
const (
	DisableReadYourWrites Option = 51
	PriorityImmediate     Option = 200
	PriorityBatch         Option = 201
	AccessSystemKeys      Option = 301
	ReadSystemKeys        Option = 302
	TimeoutMilliseconds   Option = 500
	LockAware             Option = 700
	ReadLockAware         Option = 702
)

// maxRetainedBytes bounds the buffer that an empty Batch keeps.
const maxRetainedBytes = 2 << 20

// Batch collects calls, each of which is BeginCall followed by operations. It copies
// their arguments. The zero value is empty. It is not safe for concurrent use.
type Batch struct {
	starts     []C.call_start
	operations []C.operation
	arguments  []byte
}

// BeginCall makes the following operations one call on transaction.
func (b *Batch) BeginCall(transaction Transaction) {
	b.starts = append(b.starts, C.call_start{transaction: (*C.FDBTransaction)(transaction.pointer)})
}

func (b *Batch) addOperation(operationType C.operation_type, number int64, first, second []byte) {
	b.operations = append(b.operations, C.operation{
		_type: operationType, number: C.int64_t(number), first_length: C.int(len(first)), second_length: C.int(len(second))})
	b.arguments = append(append(b.arguments, first...), second...)
	start := &b.starts[len(b.starts)-1]
	if start.operation_count++; operationType >= C.OPERATION_GET {
		start.result_count++
	}
}

// Start appends the batch's calls to started, in order, and empties the batch, which must have a call.
func (b *Batch) Start(started []Call) []Call {
	// An empty last argument must point into the array.
	b.arguments = append(b.arguments, 0)
	C.start_calls(&b.starts[0], C.int(len(b.starts)), unsafe.SliceData(b.operations), getPointer(b.arguments))
	for _, start := range b.starts {
		started = append(started, Call{unsafe.Pointer(start.started)})
	}
	clear(b.starts)
	if b.starts, b.operations, b.arguments = b.starts[:0], b.operations[:0], b.arguments[:0]; cap(b.arguments) > maxRetainedBytes {
		*b = Batch{}
	}
	return started
}

// SetOption sets an option that has no value.
func (b *Batch) SetOption(option Option) {
	b.addOperation(C.OPERATION_SET_OPTION, int64(option), nil, nil)
}

// SetIntegerOption sets an option to value.
func (b *Batch) SetIntegerOption(option Option, value int64) {
	b.addOperation(C.OPERATION_SET_OPTION, int64(option), encodeInteger(value), nil)
}

// SetReadVersion must precede the transaction's reads.
func (b *Batch) SetReadVersion(version kv.Version) {
	b.addOperation(C.OPERATION_SET_READ_VERSION, int64(version), nil, nil)
}

// AddReadConflict adds a read conflict range.
func (b *Batch) AddReadConflict(keys kv.Range) {
	b.addOperation(C.OPERATION_ADD_CONFLICT_RANGE, C.FDB_CONFLICT_RANGE_TYPE_READ, keys.Begin, keys.End)
}

// AddWriteConflict adds a write conflict range.
func (b *Batch) AddWriteConflict(keys kv.Range) {
	b.addOperation(C.OPERATION_ADD_CONFLICT_RANGE, C.FDB_CONFLICT_RANGE_TYPE_WRITE, keys.Begin, keys.End)
}

// AddMutation adds no write conflict range.
func (b *Batch) AddMutation(mutation kv.Mutation) {
	switch mutation.Type {
	case kv.Set:
		b.addOperation(C.OPERATION_SET, 0, mutation.Key, mutation.Value)
	case kv.Clear:
		b.addOperation(C.OPERATION_CLEAR, 0, mutation.Key, nil)
	case kv.ClearRange:
		b.addOperation(C.OPERATION_CLEAR_RANGE, 0, mutation.Key, mutation.Value)
	}
}

// Get adds a read conflict range, and a result for Result.CopyValue.
func (b *Batch) Get(key []byte) {
	b.addOperation(C.OPERATION_GET, 0, key, nil)
}

// AddQuery adds a result for Result.AppendPairs, and no read conflict range. The
// library ends a range read at about 80,000 bytes, or at the end of a shard.
func (b *Batch) AddQuery(query kv.Query) {
	const maxLimit = 1 << 30 // The library's limits are C ints.
	operationType := C.operation_type(C.OPERATION_GET_RANGE)
	if query.End == nil {
		operationType = C.OPERATION_GET_SNAPSHOT
	} else if query.Reverse {
		operationType = C.OPERATION_GET_RANGE_REVERSE
	}
	b.addOperation(operationType, int64(min(max(query.Limit, 0), maxLimit)), query.Begin, query.End)
	b.operations[len(b.operations)-1].byte_limit = C.int(min(max(query.ByteLimit, 0), maxLimit))
}

// GetReadVersion adds a result for Result.GetNumber.
func (b *Batch) GetReadVersion() {
	b.addOperation(C.OPERATION_GET_READ_VERSION, 0, nil, nil)
}

// EstimateSize adds a result for Result.GetNumber.
func (b *Batch) EstimateSize(keys kv.Range) {
	b.addOperation(C.OPERATION_ESTIMATE_SIZE, 0, keys.Begin, keys.End)
}

// GetSplitPoints adds a result for Result.CopyKeys.
func (b *Batch) GetSplitPoints(keys kv.Range, partBytes int64) {
	b.addOperation(C.OPERATION_GET_SPLIT_POINTS, partBytes, keys.Begin, keys.End)
}

// OnError adds a result that succeeds, after a delay and a reset of the transaction, if code allows a retry.
func (b *Batch) OnError(code int) {
	b.addOperation(C.OPERATION_ON_ERROR, int64(code), nil, nil)
}

// Commit adds a result for Result.GetNumber, which is -1 if the library had nothing to send.
func (b *Batch) Commit() {
	b.addOperation(C.OPERATION_COMMIT, 0, nil, nil)
}
