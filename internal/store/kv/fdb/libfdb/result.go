//go:build fdb

package libfdb

// #include "call.h"
import "C"

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// callDone is CALL_DONE.
const callDone = math.MaxUint64

// Call is a started call. Its owner must destroy it.
type Call struct{ pointer unsafe.Pointer }

func (c Call) getWaiter() *uint64 {
	return (*uint64)(unsafe.Pointer(&(*C.call)(c.pointer).waiter))
}

// IsDone reports, without a cgo call, whether every result is ready.
func (c Call) IsDone() bool {
	return atomic.LoadUint64(c.getWaiter()) == callDone
}

// Arm makes the completion of the call wake waiter. It returns false if the call is done.
func (c Call) Arm(waiter Waiter) bool {
	return atomic.CompareAndSwapUint64(c.getWaiter(), 0, uint64(waiter)) || !c.IsDone()
}

// Disarm reverts Arm, unless the call is done.
func (c Call) Disarm(waiter Waiter) {
	atomic.CompareAndSwapUint64(c.getWaiter(), uint64(waiter), 0)
}

// ReadResults precedes GetResult, and returns the call's first error. The call must be done.
func (c Call) ReadResults() error {
	return convertCode(C.read_results((*C.call)(c.pointer)))
}

// GetResult returns the index-th result. It is valid until Destroy.
func (c Call) GetResult(index int) Result {
	call := (*C.call)(c.pointer)
	raw := &unsafe.Slice(call.results, call.result_count)[index]
	return Result{data: raw.data, count: int(raw.count), flag: raw.flag != 0, number: int64(raw.number)}
}

// Destroy cancels the call unless it is done.
func (c Call) Destroy() {
	C.destroy_call((*C.call)(c.pointer))
}

// Result refers to the library's memory. The method of Batch that added it names its accessor.
type Result struct {
	data   unsafe.Pointer
	count  int
	flag   bool
	number int64
}

// GetNumber returns a version or a byte count.
func (r Result) GetNumber() int64 {
	return r.number
}

// getString returns an element of an array of FDBKey. The elements are packed,
// so their pointers are not aligned and cgo cannot name the fields.
func (r Result) getString(index int) []byte {
	element := unsafe.Slice((*byte)(unsafe.Add(r.data, index*C.sizeof_FDBKey)), C.sizeof_FDBKey)
	var data *byte
	pointerBytes := copy(unsafe.Slice((*byte)(unsafe.Pointer(&data)), unsafe.Sizeof(data)), element)
	return unsafe.Slice(data, binary.NativeEndian.Uint32(element[pointerBytes:]))
}

// CopyKeys returns split points.
func (r Result) CopyKeys() [][]byte {
	keys := make([][]byte, r.count)
	for index := range keys {
		keys[index] = bytes.Clone(r.getString(index))
	}
	return keys
}

// CopyValue returns the value of a point read, or nil if the key is absent.
func (r Result) CopyValue() []byte {
	if !r.flag {
		return nil
	}
	return append([]byte{}, unsafe.Slice((*byte)(r.data), r.count)...)
}

// AppendPairs adds copies of the pairs that answer query to result, and sets result.More.
func (r Result) AppendPairs(result *kv.Result, query kv.Query) {
	if query.End == nil {
		if r.flag {
			result.Pairs = append(result.Pairs, copyPair(query.Begin, unsafe.Slice((*byte)(r.data), r.count)))
		}
		return
	}
	result.Pairs, result.More = slices.Grow(result.Pairs, r.count), r.flag
	for index := range r.count {
		result.Pairs = append(result.Pairs, copyPair(r.getString(2*index), r.getString(2*index+1)))
	}
}

// copyPair allocates for each pair, so that a cache which keeps one does not keep the whole result.
func copyPair(key, value []byte) kv.Pair {
	buffer := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	return kv.Pair{Key: buffer[:len(key):len(key)], Value: buffer[len(key):]}
}
