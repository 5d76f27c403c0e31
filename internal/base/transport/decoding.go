package transport

import (
	"context"
	"fmt"
	"reflect"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"

	"github.com/parvane/kvbridge/internal/base/wirecheck"
)

const (
	// maxDecodingBytes bounds the wirecheck.Size.OverheadBytes of all charged requests of a process.
	maxDecodingBytes = 256 << 20
	// A request is charged if its overhead exceeds minChargedBytes plus maxUnchargedRatio
	// times its length, or maxUnchargedBytes. Ordinary requests stay below both.
	minChargedBytes   = 4 << 10
	maxUnchargedRatio = 16
	maxUnchargedBytes = 32 << 20
	// minChargedRatio exempts a message of any length that grows no more than lists
	// of row keys or ranges do. A refusal would fail all commands of its stream.
	minChargedRatio = 3
	// decodingTimeout bounds the wait for the budget.
	decodingTimeout = time.Second
)

// decodingBudget bounds the memory of requests that grow much when they are decoded.
// A codec does not learn when a request ends, so a charge lasts until its message is collected.
type decodingBudget struct {
	capacityBytes int64
	bytes         *semaphore.Weighted
	collections   rate.Sometimes
}

func newDecodingBudget(capacityBytes int64) *decodingBudget {
	return &decodingBudget{capacityBytes: capacityBytes, bytes: semaphore.NewWeighted(capacityBytes), collections: rate.Sometimes{Interval: decodingTimeout / 4}}
}

var processDecodingBudget = newDecodingBudget(maxDecodingBytes)

// AdmitMessage returns an error if decoding data into message would exceed the
// limit on nesting or on memory. The caller must not reuse message for another request.
func AdmitMessage(message wirecheck.Message, data []byte) error {
	return processDecodingBudget.admitMessage(message, data)
}

// IsOrdinaryMessage reports whether AdmitMessage would return nil without using the budget. It never waits.
func IsOrdinaryMessage(message wirecheck.Message, data []byte) bool {
	size, err := wirecheck.MeasureMessage(message, data)
	return err == nil && !isCharged(size, int64(len(data)))
}

func isCharged(size wirecheck.Size, length int64) bool {
	return size.OverheadBytes > max(min(minChargedBytes+maxUnchargedRatio*length, maxUnchargedBytes), minChargedRatio*length)
}

func (b *decodingBudget) admitMessage(message wirecheck.Message, data []byte) error {
	size, err := wirecheck.MeasureMessage(message, data)
	if err != nil || !isCharged(size, int64(len(data))) {
		return err
	}
	if size.OverheadBytes > b.capacityBytes || !b.acquireBytes(size.OverheadBytes) {
		limitHits.WithLabelValues("decoding").Inc()
		return fmt.Errorf("the elements of a message of %d bytes need %d bytes, more than is free of the decoding budget of %d bytes",
			len(data), size.OverheadBytes, b.capacityBytes)
	}
	runtime.AddCleanup((*byte)(reflect.ValueOf(message).UnsafePointer()), b.bytes.Release, size.OverheadBytes)
	return nil
}

func (b *decodingBudget) acquireBytes(byteCount int64) (isAcquired bool) {
	if b.bytes.TryAcquire(byteCount) {
		return true
	}
	b.collections.Do(runtime.GC)
	ctx, cancel := context.WithTimeout(context.Background(), decodingTimeout)
	defer cancel()
	return b.bytes.Acquire(ctx, byteCount) == nil
}

// maxPooledMessageBytes is the largest size class of gRPC's buffer pool. That pool would
// keep a larger buffer for each CPU, outside every budget.
const maxPooledMessageBytes = 1 << 20

// MaterializeMessage returns data as one buffer, which the caller must free.
func MaterializeMessage(data mem.BufferSlice) mem.Buffer {
	if data.Len() > maxPooledMessageBytes {
		return data.MaterializeToBuffer(mem.NopBufferPool{})
	}
	return data.MaterializeToBuffer(mem.DefaultBufferPool())
}

// admittingCodec applies AdmitMessage to gogo's messages. The decoder of the others has its own recursion limit.
type admittingCodec struct{ encoding.CodecV2 }

// Unmarshal implements encoding.CodecV2.
func (c admittingCodec) Unmarshal(data mem.BufferSlice, value any) error {
	message, isGenerated := value.(wirecheck.Message)
	if !isGenerated {
		return c.CodecV2.Unmarshal(data, value)
	}
	buffer := MaterializeMessage(data)
	defer buffer.Free()
	if err := AdmitMessage(message, buffer.ReadOnlyData()); err != nil {
		return err
	}
	return c.CodecV2.Unmarshal(mem.BufferSlice{buffer}, value)
}
