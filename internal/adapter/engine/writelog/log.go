// Package writelog makes the writes of one adapter incarnation durable.
//
// A group commit appends one record to the incarnation's commit log. Each region keeps its
// logged writes in an overlay, through which all reads of the tables go, until a checkpoint
// has written them to the tables. Witnesses can hold an entry before the store does. After
// a crash, the next owner of a region adopts the region's entries.
//
// The package orders nothing between two writes of one key: the caller holds the key's latch.
// Log.mutex and an overlay's mutex are never held together.
package writelog

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/adapter/engine/packer"
	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/base/queuedelay"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxStepBytes keeps commits at the size that FoundationDB recommends.
const maxStepBytes = 1 << 20

// Queue selects the commit slots and the store priority of a write.
type Queue uint8

const (
	// Foreground is for small commands.
	Foreground Queue = iota
	// Bulk is for large commands and garbage collection, at a lower priority.
	Bulk
	// background is for checkpoints and the log's own records.
	background
	// Recovery is for what a region must commit before it serves reads, at a
	// priority that a store with a nearly full disk still accepts.
	Recovery
	queueCount
)

const backgroundSlotCount, recoverySlotCount = 4, 4

// MaxSlotCount bounds the sum of Config.CommitsInFlight and Config.BulkCommitsInFlight, so that a marker key can name each slot.
const MaxSlotCount = 1<<16 - backgroundSlotCount - recoverySlotCount

// Config has the settings of engine.Config with the same names.
type Config struct {
	CommitsInFlight, BulkCommitsInFlight int
	CommitInterval                       time.Duration
	LogBytes                             int
	CheckpointDelay                      time.Duration
	Witnesses                            Witnesses
	Packing                              packer.Config
	// GetFormat returns the format of new writes.
	GetFormat func() *mvcc.Format
	// ReadStore reads at the latest version, without an overlay.
	ReadStore commitlog.ReadFunc
}

// Log is the commit log of one incarnation. A sequence number is the size of all earlier
// entries, so the difference of two is a length in bytes.
type Log struct {
	store  *fencedstore.Store
	config Config
	// stepBytes bounds the mutations of one store commit, and valueBytes one stored value.
	stepBytes, valueBytes int
	queues                [queueCount]*groupcommit.Queue
	slotCount             int
	// throttleQueue is the kv.Commit.ThrottleQueue of the Foreground slots.
	throttleQueue queuedelay.Meter
	revoked       revokedLogs
	lastRegionID  atomic.Uint64
	// expeditesCheckpoints is set by ExpediteCheckpoints.
	expeditesCheckpoints atomic.Bool
	// started is resolved with the commit of the log's first header.
	started future.Future
	backPressure
	// hasWork wakes the idle checkpointer.
	hasWork chan struct{}
	// baseLatency has the durations of successful commits.
	baseLatency minLatency

	mutex        sync.Mutex
	nextSequence uint64
	// floor and settled are those of the stored commitlog.Header.
	floor, settled uint64
	// dirtyRegions holds each *RegionLog with entries that the tables lack, oldest first.
	dirtyRegions list.List
	witnesses    witnessState
}

// Start returns a log that runs until store is closed. It stores its header in the background.
func Start(store *fencedstore.Store, config Config) *Log {
	limits := store.DB.Limits()
	l := &Log{store: store, config: config, stepBytes: min(maxStepBytes, limits.TransactionBytes/2), valueBytes: limits.ValueBytes,
		nextSequence: 1, hasWork: make(chan struct{}, 1), revoked: revokedLogs{logs: map[uint64]*RevokedLog{}}}
	if config.Witnesses != nil {
		store.Events.AddSource(witnessSource{config.Witnesses})
	}
	l.queues[Foreground] = l.newCommitQueue(store.Events, kv.PriorityDefault, config.CommitsInFlight)
	// The other queues do not depend on the command path's loop.
	events := eventqueue.New()
	l.queues[Bulk] = l.newCommitQueue(events, kv.PriorityBatch, config.BulkCommitsInFlight)
	l.queues[background] = l.newCommitQueue(events, kv.PriorityDefault, backgroundSlotCount)
	l.queues[Recovery] = l.newCommitQueue(events, kv.PriorityImmediate, recoverySlotCount)
	go func() {
		// Reads wait for this commit too, so a store with a nearly full disk must accept it.
		err := l.truncateLog(Recovery)
		if l.started.Resolve(err); err == nil {
			l.runCheckpoints()
		}
	}()
	return l
}

// WaitUntilStarted returns nil once the store has the log's header. It must precede the first write.
func (l *Log) WaitUntilStarted() error {
	if l.store.WaitForResult(l.store.Lifetime, &l.started) != nil {
		return fencedstore.ErrNotOwner
	}
	return nil
}

// GetStepBytes returns the bound on the mutations of one store commit.
func (l *Log) GetStepBytes() int {
	return l.stepBytes
}

// ExpediteWrites reports that a command waits for a write, which may have WriteOptions.IsDeferrable.
func (l *Log) ExpediteWrites() {
	l.queues[Foreground].Expedite()
}

// TakeCommitDelay returns the standing delay of foreground writes before a commit slot or the store's throttle.
func (l *Log) TakeCommitDelay() time.Duration {
	return max(l.queues[Foreground].SlotQueue.TakeDelay(), l.throttleQueue.TakeDelay())
}

// CommitUnlogged commits step as bulk work, past the log and the overlays.
func (l *Log) CommitUnlogged(step mvcc.Step) error {
	_, err := l.queues[Bulk].Commit(step)
	return err
}

// computeHeader returns the log's header with the highest floor that is safe now.
func (l *Log) computeHeader() commitlog.Header {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	header := commitlog.Header{Incarnation: l.store.Lease.Incarnation(), Floor: l.nextSequence, Settled: l.nextSequence}
	for element := l.dirtyRegions.Front(); element != nil; element = element.Next() {
		r := element.Value.(*RegionLog)
		header.Floor, header.Settled = min(header.Floor, r.dirtySequence), min(header.Settled, r.getSettledSequence())
	}
	// A failover needs the witnesses only while the incarnation may be using them.
	state := &l.witnesses
	usesWitnesses := l.config.Witnesses != nil && l.dirtyRegions.Len() > 0 && l.config.Witnesses.IsAvailable()
	state.isEnabled = usesWitnesses && state.isAnnounced
	header.NeedsWitnesses = usesWitnesses || state.unsettledBytes > 0
	logBytes.Set(float64(l.nextSequence - header.Floor))
	return header
}

// truncateLog removes the records that no replay needs. One goroutine calls it at a time.
func (l *Log) truncateLog(queue Queue) error {
	header := l.computeHeader()
	if header.Floor == l.floor && header.Settled < l.settled+maxSettledLagBytes && header.NeedsWitnesses == l.witnesses.isAnnounced {
		return nil
	}
	if _, err := l.queues[queue].Commit(commitlog.Truncate(header, l.floor)); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.settled, l.witnesses.isAnnounced = header.Settled, header.NeedsWitnesses
	l.raiseFloor(header.Floor)
	return nil
}
