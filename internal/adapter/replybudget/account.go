package replybudget

import (
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/base/fairshare"
)

const (
	// A connection is stalled if it held minStalledBytes at the start of a
	// stallPeriod, and was sent less than minProgressBytes during it.
	stallPeriod      = time.Second
	minStalledBytes  = 1 << 20
	minProgressBytes = 128 << 10
	// A client's window updates are read only after its earlier requests. So a stallPeriod in
	// which minRequestBytes were read defers an eviction, at most maxDeferralCount times in a row.
	minRequestBytes  = 1 << 10
	maxDeferralCount = 5
)

// Connection is the client connection of an Account.
type Connection interface {
	// GetSentBytes returns the count of bytes written to the connection so far.
	GetSentBytes() int64
	// GetReceivedBytes returns the count of bytes read from the connection so far.
	GetReceivedBytes() int64
	// Evict closes the connection because it holds the named limit without progress.
	Evict(limit string)
}

// Account holds the finished replies of one connection. If the client stops
// reading while they occupy a pool that is three quarters full, it is evicted.
type Account struct {
	connection Connection
	shares     [poolCount]fairshare.Share
	shortShare fairshare.Share

	// mutex guards the writes to shares, and the remaining fields.
	mutex     sync.Mutex
	isEvicted bool
	// isWatched is set while a call of checkProgress is scheduled.
	isWatched bool
	// encodingCount is the count of large replies being encoded, and hasEncoded is set if
	// one was finished in this stallPeriod. The client cannot read a reply before that.
	encodingCount int
	hasEncoded    bool
	// deferralCount is the count of evictions deferred since the connection last made progress.
	deferralCount int
}

// NewAccount returns an empty account of connection.
func NewAccount(connection Connection) *Account {
	return &Account{connection: connection}
}

// IsOverShare reports whether the account holds its whole share of the pool for a reply of byteCount bytes.
func (a *Account) IsOverShare(byteCount int) bool {
	pool := selectPool(byteCount)
	return byteCount >= MinChargedBytes && a.shares[pool].GetUsed() > 0 && pools[pool].IsAtLimit(&a.shares[pool])
}

// IsOverHardLimit reports whether even the reads below MinChargedBytes must be refused,
// because unsent replies, among them the account's, have exceeded maxSmallPoolBytes.
func (a *Account) IsOverHardLimit() bool {
	return a.shares[smallPool].GetUsed() > 0 && pools[smallPool].GetUsed() > maxSmallPoolBytes
}

// BeginEncoding suspends the detection of a stall until endEncoding is called, if a
// reply of byteCount bytes is large. The account can be nil.
func (a *Account) BeginEncoding(byteCount int) (endEncoding func()) {
	if a == nil || byteCount <= maxSmallBytes {
		return func() {}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.encodingCount++
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.encodingCount--
		a.hasEncoded = true
	}
}

// add changes the account's part of pool. A nil account charges only the pool.
func (a *Account) add(pool int, byteCount int64) {
	if a == nil {
		pools[pool].Add(nil, byteCount)
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isEvicted {
		pools[pool].Add(&a.shares[pool], byteCount)
		a.watchProgress()
	}
}

// watchProgress requires a.mutex.
func (a *Account) watchProgress() {
	if !a.isWatched && a.shares[smallPool].GetUsed()+a.shares[largePool].GetUsed() >= minStalledBytes {
		a.isWatched = true
		sentBytes, receivedBytes := a.connection.GetSentBytes(), a.connection.GetReceivedBytes()
		time.AfterFunc(stallPeriod, func() {
			if a.checkProgress(sentBytes, receivedBytes) {
				a.connection.Evict("unread_replies")
			}
		})
	}
}

func (a *Account) occupiesFullPool() bool {
	for pool := range pools {
		if a.shares[pool].GetUsed() > 0 && pools[pool].GetUsed() > pools[pool].Capacity/4*3 {
			return true
		}
	}
	return false
}

// checkProgress reports whether the connection must be evicted, and then ends its charges.
func (a *Account) checkProgress(earlierSentBytes, earlierReceivedBytes int64) (isEvicted bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	wasEncoding := a.encodingCount > 0 || a.hasEncoded
	a.isWatched, a.hasEncoded = false, false
	switch {
	case a.connection.GetSentBytes()-earlierSentBytes >= minProgressBytes:
		a.deferralCount = 0
	case wasEncoding || !a.occupiesFullPool():
	case a.connection.GetReceivedBytes()-earlierReceivedBytes >= minRequestBytes && a.deferralCount < maxDeferralCount:
		a.deferralCount++
	default:
		a.isEvicted = true
	}
	if !a.isEvicted {
		a.watchProgress()
		return false
	}
	for pool := range pools {
		pools[pool].Release(&a.shares[pool], a.shares[pool].GetUsed())
	}
	return true
}
