package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/mem"
)

const (
	// decompressorBytes estimates the state of one gzip reader and its last, partly filled buffer.
	decompressorBytes = 80 << 10
	// outputCopyCount counts the output, its contiguous copy and the decoded message.
	outputCopyCount = 3
)

func init() {
	encoding.RegisterCompressor(newBoundedGzip(encoding.GetCompressor(gzip.Name), MaxReceivingBytes))
}

// boundedGzip bounds the total output of the messages that a process is decompressing, as
// receiveBudget bounds the bytes on the wire. The length in the gzip trailer determines a reservation.
type boundedGzip struct {
	encoding.Compressor
	capacityBytes int64
	small, large  expansionPool
}

type expansionPool struct {
	outputBytes *semaphore.Weighted
	// waitingBytes bounds the compressed messages that wait for outputBytes.
	waitingBytes *semaphore.Weighted
}

func newBoundedGzip(compressor encoding.Compressor, capacityBytes int64) *boundedGzip {
	newPool := func(byteCount int64) expansionPool {
		return expansionPool{outputBytes: semaphore.NewWeighted(byteCount), waitingBytes: semaphore.NewWeighted(byteCount)}
	}
	return &boundedGzip{Compressor: compressor, capacityBytes: capacityBytes, small: newPool(capacityBytes / smallPoolDivisor), large: newPool(capacityBytes)}
}

// Decompress implements encoding.Compressor. gRPC closes the result once it has read it.
func (g *boundedGzip) Decompress(input io.Reader) (io.Reader, error) {
	message, isBuffered := input.(*mem.Reader)
	if !isBuffered {
		return nil, fmt.Errorf("compressed message is a %T, expected a *mem.Reader", input)
	}
	length, err := peekTrailerLength(message)
	if err != nil {
		return nil, err
	}
	pool, reservedBytes := &g.large, min(outputCopyCount*length+decompressorBytes, g.capacityBytes)
	if length <= g.capacityBytes/smallMessageDivisor {
		pool = &g.small
	}
	if !pool.acquireBytes(reservedBytes, int64(message.Remaining())) {
		limitHits.WithLabelValues("decompression").Inc()
		return nil, fmt.Errorf("a message expands to %d bytes, more than is free of the decompression budget of %d bytes", length, g.capacityBytes)
	}
	release := sync.OnceFunc(func() { pool.outputBytes.Release(reservedBytes) })
	output, err := g.Compressor.Decompress(message)
	if err != nil {
		release()
		return nil, err
	}
	return &expansion{output: output, remainingBytes: length, release: release}, nil
}

// peekTrailerLength returns the uncompressed length with which a gzip stream ends.
func peekTrailerLength(message *mem.Reader) (int64, error) {
	parts, err := message.Peek(message.Remaining(), nil)
	var trailer [4]byte
	for _, part := range parts {
		tail := part[max(len(part)-len(trailer), 0):]
		copy(trailer[copy(trailer[:], trailer[len(tail):]):], tail)
	}
	return int64(binary.LittleEndian.Uint32(trailer[:])), err
}

func (p *expansionPool) acquireBytes(outputBytes, inputBytes int64) (isAcquired bool) {
	if p.outputBytes.TryAcquire(outputBytes) {
		return true
	} else if !p.waitingBytes.TryAcquire(inputBytes) {
		return false
	}
	defer p.waitingBytes.Release(inputBytes)
	ctx, cancel := context.WithTimeout(context.Background(), messageTimeout)
	defer cancel()
	return p.outputBytes.Acquire(ctx, outputBytes) == nil
}

var errTrailerLength = errors.New("gzip message expands beyond the length in its trailer")

// expansion is the output of one message, which holds its reservation until Close.
type expansion struct {
	output         io.Reader
	remainingBytes int64
	release        func()
}

// Read implements io.Reader.
func (e *expansion) Read(buffer []byte) (int, error) {
	count, err := e.output.Read(buffer)
	if e.remainingBytes -= int64(count); e.remainingBytes < 0 {
		return 0, errTrailerLength
	}
	return count, err
}

// Close implements io.Closer.
func (e *expansion) Close() error {
	defer e.release()
	if closer, isCloser := e.output.(io.Closer); isCloser {
		return closer.Close()
	}
	return nil
}
