package replybudget

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/mem"
)

// Unsent is the reservation of finished replies that wait to be encoded. They
// exist already, so they are never refused. The zero value is ready for use.
type Unsent struct {
	// Account, unless nil, is the connection that the replies are for.
	Account   *Account
	poolBytes [poolCount]int64
	// unchargedBytes is the sum of the latest small replies. It stays below MinChargedBytes.
	unchargedBytes int
}

// Add accounts for one reply of byteCount bytes.
func (u *Unsent) Add(byteCount int) {
	if byteCount >= MinChargedBytes {
		u.chargeBytes(byteCount)
	} else if u.unchargedBytes += byteCount; u.unchargedBytes >= MinChargedBytes {
		u.ChargeRemainder()
	}
}

// ChargeRemainder charges the small replies that Add has only summed.
func (u *Unsent) ChargeRemainder() {
	if u.unchargedBytes > 0 {
		u.chargeBytes(u.unchargedBytes)
		u.unchargedBytes = 0
	}
}

// Merge moves the reservation of other, which has the same Account, to u.
func (u *Unsent) Merge(other *Unsent) {
	for pool, byteCount := range other.poolBytes {
		u.poolBytes[pool] += byteCount
	}
	u.Add(other.unchargedBytes)
	*other = Unsent{Account: other.Account}
}

func (u *Unsent) chargeBytes(byteCount int) {
	pool := selectPool(byteCount)
	u.Account.add(pool, int64(byteCount))
	u.poolBytes[pool] += int64(byteCount)
}

// Release ends the reservation.
func (u *Unsent) Release() {
	u.unchargedBytes = 0
	for pool, byteCount := range u.poolBytes {
		if byteCount != 0 {
			u.Account.add(pool, -byteCount)
			u.poolBytes[pool] = 0
		}
	}
}

// minTrackedBufferBytes is the least size of a buffer whose release gRPC reports.
const minTrackedBufferBytes = 1<<10 + 1

// bufferPool has a size for each power of two up to maxSmallBytes. gRPC's default
// pool would allocate 1 MiB for a reply that is charged 33 KiB.
var bufferPool, _ = mem.NewBinaryTieredBufferPool(11, 12, 13, 14, 15, 16, 17, 18, 19, 20) // It fails only for an exponent beyond the word size.

// NewBuffer returns a buffer of byteCount bytes for an encoded message, and its
// content. It counts against account, which may be nil, until gRPC has written it.
func NewBuffer(account *Account, byteCount int) (mem.Buffer, []byte) {
	if byteCount < minTrackedBufferBytes {
		data := make([]byte, byteCount)
		return newShortBuffer(account, data), data
	}
	charge := &bufferCharge{unsent: Unsent{Account: account}}
	charge.unsent.chargeBytes(byteCount)
	owner := &bufferOwner{BufferPool: bufferPool, charge: charge}
	if byteCount > maxSmallBytes {
		// A pool would keep the memory after its reservation has ended.
		owner.BufferPool = mem.NopBufferPool{}
	}
	// gRPC does not free the buffers that are queued when a connection closes.
	owner.cleanup = runtime.AddCleanup(owner, (*bufferCharge).release, charge)
	data := owner.Get(byteCount)
	return mem.NewBuffer(data, owner), *data
}

type bufferCharge struct {
	unsent     Unsent
	isReleased atomic.Bool
}

func (c *bufferCharge) release() {
	if !c.isReleased.Swap(true) {
		c.unsent.Release()
	}
}

// bufferOwner is the pool of one buffer.
type bufferOwner struct {
	mem.BufferPool
	charge  *bufferCharge
	cleanup runtime.Cleanup
}

// Put implements mem.BufferPool.
func (o *bufferOwner) Put(data *[]byte) {
	o.cleanup.Stop()
	o.charge.release()
	o.BufferPool.Put(data)
}

var collections = rate.Sometimes{Interval: 5 * time.Second}

// collectAbandonedBuffers starts a garbage collection now and then. An adapter
// that refuses its commands allocates too little to start one by itself.
func collectAbandonedBuffers() {
	collections.Do(func() { go runtime.GC() })
}
