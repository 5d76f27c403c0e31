package engine

import (
	"context"
	"fmt"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/packer"
	"github.com/parvane/kvbridge/internal/adapter/engine/writelog"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// Config selects the engine's mechanisms and bounds. No setting changes an
// answer, except KeepPessimisticLocksInMemory after a crash.
type Config struct {
	// CommitsInFlight is how many foreground store commits may overlap.
	CommitsInFlight int
	// BulkCommitsInFlight is the same for bulk work, and so bounds its share.
	BulkCommitsInFlight int
	// CommitInterval is the unit of the times between small commits, which package groupcommit
	// describes. A longer one saves CPU in the store, and adds latency.
	// See journal/asynchronous-store-calls.md.
	CommitInterval time.Duration
	// LogBytes is the length that checkpoints let the commit log reach, before compression.
	// Writes wait at twice that. It bounds the overlays and the replay after a crash.
	LogBytes int
	// CheckpointDelay is about the longest that a write stays only in the log.
	CheckpointDelay time.Duration
	// Packing sets the sizes of blocks, runs and segments. Only tests change it.
	Packing PackingConfig
	// CacheBytes also sizes the other caches of package tables. It bounds that of head records, which evicts the oldest
	// entries; 0 turns it off.
	CacheBytes int
	// LockTableBytes bounds the locks held in memory. A region whose locks do not
	// fit reads them from the store; 0 makes every region do so.
	LockTableBytes int
	// InlineValueBytes is the longest value stored inside its lock or record.
	InlineValueBytes int
	// OwnershipCheck selects how a command learns that this engine still owns its keys.
	OwnershipCheck OwnershipCheck
	// KeepPessimisticLocksInMemory answers a pessimistic lock before it is durable,
	// as TiKV does by default, which saves the lock's wait for a commit. It is off
	// because a crash then loses the newest locks, which can fail their transactions.
	// Turn it on only if clients retry those.
	// See journal/pessimistic-lock-durability.md.
	KeepPessimisticLocksInMemory bool
	// Witnesses belongs to the engine's incarnation. With nil, every lock waits for its store commit.
	Witnesses Witnesses
	// GetSafePoint returns the current safe point of garbage collection. With nil, ReadOptions.CanOutliveRange has no effect.
	GetSafePoint func(ctx context.Context) (uint64, error)
	// IsSafePointCollected, unless nil, reports whether an earlier owner may have collected the records at safePoint itself.
	IsSafePointCollected func(safePoint uint64) bool
	// GetIssuedTimestamp returns the greatest timestamp that the adapter has fetched from placement. With nil, max_ts counts as issued.
	GetIssuedTimestamp func() uint64
	// ReadFutureCommitTS, unless nil, returns an upper bound of the earlier owners' commit timestamps that Engine.RaiseMaxCommitTS omits.
	ReadFutureCommitTS func(ctx context.Context) (uint64, error)
	// StartConfirmation, unless nil, replaces Engine.ReadFence in Engine.ConfirmFence. It must not block.
	// It calls onDone once with the result, on any goroutine and possibly before it returns.
	StartConfirmation func(onDone func(error))
	// Loop, unless nil, runs the completions of store calls.
	Loop *scheduler.Loop
	// ReadChangedSpans, unless nil, returns spans that cover every transactional ingest that began after sinceTS was issued.
	ReadChangedSpans func(ctx context.Context, sinceTS uint64) ([]mvcc.Span, error)
	// StoreTimeout is how long a read waits for the store before ErrUnavailable.
	StoreTimeout time.Duration
}

// PackingConfig is the type of Config.Packing.
type PackingConfig = packer.Config

// OwnershipCheck is a way to prove ownership for an answer that needs no commit.
type OwnershipCheck string

const (
	// CheckLease relies on the lease, unless the caller uses Engine.ConfirmFence.
	CheckLease OwnershipCheck = "lease"
	// CheckShared also reads the fence at a fresh version, once for all commands
	// that wait at the same time. Reads then assume nothing about clock rates,
	// for two more round trips each. Use it where monotonic clocks are not
	// trustworthy. See journal/leased-reads.md.
	CheckShared OwnershipCheck = "shared"
)

// DefaultConfig returns the production settings.
func DefaultConfig() Config {
	return Config{
		CommitsInFlight:     16,
		CommitInterval:      1500 * time.Microsecond,
		BulkCommitsInFlight: 8,
		LogBytes:            128 << 20,
		CheckpointDelay:     20 * time.Second,
		Packing:             packer.DefaultConfig(),
		CacheBytes:          1 << 30,
		LockTableBytes:      512 << 20,
		InlineValueBytes:    4 << 10,
		OwnershipCheck:      CheckLease,
		StoreTimeout:        10 * time.Second,
	}
}

// Validate returns an error that names the first invalid setting.
func (c Config) Validate() error {
	switch {
	case c.CommitsInFlight < 1 || c.BulkCommitsInFlight < 1 || c.CommitsInFlight+c.BulkCommitsInFlight > writelog.MaxSlotCount:
		return fmt.Errorf("commits in flight (%d, and %d for bulk work) must each be at least 1 and together at most %d",
			c.CommitsInFlight, c.BulkCommitsInFlight, writelog.MaxSlotCount)
	case c.CacheBytes < 0 || c.LockTableBytes < 0 || c.InlineValueBytes < 0:
		return fmt.Errorf("sizes of the cache (%d), the lock table (%d) and inline values (%d) must not be negative",
			c.CacheBytes, c.LockTableBytes, c.InlineValueBytes)
	case c.OwnershipCheck != CheckLease && c.OwnershipCheck != CheckShared:
		return fmt.Errorf("ownership check %q is not %q or %q", c.OwnershipCheck, CheckLease, CheckShared)
	case c.LogBytes <= 0 || c.CheckpointDelay <= 0:
		return fmt.Errorf("commit log size (%d) and checkpoint delay (%v) must be positive", c.LogBytes, c.CheckpointDelay)
	case c.StoreTimeout <= 0:
		return fmt.Errorf("store timeout %v must be positive", c.StoreTimeout)
	}
	return nil
}
