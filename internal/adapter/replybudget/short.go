package replybudget

import (
	"runtime"
	"sync/atomic"

	"google.golang.org/grpc/mem"

	"github.com/parvane/kvbridge/internal/base/fairshare"
	"github.com/parvane/kvbridge/internal/base/memory"
)

const (
	shortPoolBytes = 64 << 20
	// shortOverheadBytes estimates what gRPC and shortBuffer allocate for one queued message.
	shortOverheadBytes = 384
	// A connection may hold minShortShareBytes even if the pool is full.
	minShortShareBytes = 32 << 10
)

// shortPool counts the encoded messages below minTrackedBufferBytes that gRPC has not written. It is
// apart from the other pools, because a connection that reads only such messages would look stalled.
// It is a reserve, because it holds the replies to commits.
var shortPool = memory.Account{Capacity: shortPoolBytes, IsReserve: true}

// IsOverShortShare reports whether the connection must send no further request until it has read its short replies.
func (a *Account) IsOverShortShare() bool {
	if a.shortShare.GetUsed() <= minShortShareBytes || !shortPool.IsAtLimit(&a.shortShare) {
		return false
	}
	collectAbandonedBuffers()
	return true
}

// IsOverShortHardLimit is IsOverShortShare for commits, rollbacks and heartbeats, whose replies may fill the pool a second time.
func (a *Account) IsOverShortHardLimit() bool {
	return shortPool.GetUsed() > 2*shortPoolBytes && a.IsOverShortShare()
}

// shortBuffer counts its own references, which mem.NewBuffer does only for larger buffers.
type shortBuffer struct {
	mem.SliceBuffer
	referenceCount atomic.Int32
	charge         shortCharge
	cleanup        runtime.Cleanup
}

type shortCharge struct {
	share     *fairshare.Share
	byteCount int64
}

func (c shortCharge) release() { shortPool.Release(c.share, c.byteCount) }

func newShortBuffer(account *Account, data []byte) mem.Buffer {
	if account == nil {
		return mem.SliceBuffer(data)
	}
	buffer := &shortBuffer{SliceBuffer: data, charge: shortCharge{&account.shortShare, int64(len(data) + shortOverheadBytes)}}
	buffer.Ref()
	shortPool.Add(buffer.charge.share, buffer.charge.byteCount)
	// gRPC does not free the buffers that are queued when a connection closes.
	buffer.cleanup = runtime.AddCleanup(buffer, shortCharge.release, buffer.charge)
	return buffer
}

// Ref implements mem.Buffer.
func (b *shortBuffer) Ref() { b.referenceCount.Add(1) }

// Free implements mem.Buffer.
func (b *shortBuffer) Free() {
	if b.referenceCount.Add(-1) == 0 {
		b.cleanup.Stop()
		b.charge.release()
	}
}
