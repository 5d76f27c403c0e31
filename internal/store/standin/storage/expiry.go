package storage

import (
	"errors"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// maxExpiryBacklog bounds the generations that are due but not yet in Pebble.
	// At the bound the node stops reading the log, and its lag throttles commits.
	maxExpiryBacklog = 4
	// maxPointDeleteCount is the size up to which a ClearRange becomes point
	// deletes, since range tombstones slow every Pebble iterator.
	maxPointDeleteCount = 128
	flushCheckInterval  = 250 * time.Millisecond
)

func (n *Node) getSealedGenerations() []*generation {
	generations := *n.generations.Load()
	return generations[:len(generations)-1]
}

func (n *Node) getSealedBytes() (byteCount int64) {
	for _, sealed := range n.getSealedGenerations() {
		byteCount += sealed.byteCount
	}
	return byteCount
}

// getExpiryBacklog counts the generations that have left the version window.
func (n *Node) getExpiryBacklog() (count int) {
	for _, sealed := range n.getSealedGenerations() {
		if sealed.end.Version <= kv.Version(n.appliedVersion.Load())-n.config.VersionWindow {
			count++
		}
	}
	return count
}

// raiseOldestVersion requires diskMutex, or that no task runs yet.
func (n *Node) raiseOldestVersion(version kv.Version) {
	n.oldestVersion.Store(max(n.oldestVersion.Load(), int64(version)))
}

// runExpiry moves generations that have left the window into Pebble.
func (n *Node) runExpiry() error {
	for n.Context.Err() == nil {
		isExpired, err := n.expireGeneration()
		if err != nil {
			return err
		}
		windowBytes.Set(float64(n.getSealedBytes()))
		if notify(n.expirySignal); !isExpired {
			select {
			case <-n.sealSignal:
			case <-n.Context.Done():
			}
		}
	}
	return n.Context.Err()
}

func (n *Node) expireGeneration() (isExpired bool, err error) {
	n.diskMutex.Lock()
	defer n.diskMutex.Unlock()
	if n.getExpiryBacklog() == 0 && n.getSealedBytes() <= n.config.WindowBytes*3/4 {
		return false, nil
	}
	oldest, previous := n.getSealedGenerations()[0], n.getDiskState()
	n.raiseOldestVersion(oldest.end.Version)
	if err := n.writeToDisk(previous.advanceTo(oldest.end), func(writer *diskWriter) error {
		return errors.Join(writer.clearRanges(previous.Assigned.subtract(oldest.end.Assigned)), writer.addGeneration(oldest))
	}); err != nil {
		return false, err
	}
	if !previous.Assigned.isEqual(oldest.end.Assigned) || previous.MapEpoch == 0 {
		n.needsFlush.Store(true)
	}
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	generations := slices.Clone((*n.generations.Load())[1:])
	n.generations.Store(&generations)
	return true, nil
}

func (n *Node) getDiskState() *diskState {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return n.disk
}

// runFlusher flushes Pebble when it has not done so by itself for FlushInterval,
// or when the log leader waits for it.
func (n *Node) runFlusher() error {
	lastTime, lastCount := time.Now(), int64(0)
	for clock.Sleep(n.Context, min(flushCheckInterval, n.config.FlushInterval)) == nil {
		if count := n.engine.flushCount.Load(); count != lastCount {
			lastTime, lastCount = time.Now(), count
		}
		if !n.needsFlush.Swap(false) && time.Since(lastTime) < n.config.FlushInterval {
			continue
		}
		flushed, err := n.db.AsyncFlush()
		if err != nil {
			return err
		}
		select {
		case <-flushed:
		case <-n.Context.Done():
		}
		lastTime = time.Now()
	}
	return n.Context.Err()
}
