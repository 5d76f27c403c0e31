package storage

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

const (
	// versionWaitTimeout is how long a read waits for its version. It is below
	// the client's first timeout.
	versionWaitTimeout = 100 * time.Millisecond
	// maxWaitingBytes bounds the reads that wait for a version. Further ones are throttled.
	maxWaitingBytes = 64 << 20
	// maxWorkerCount bounds the reads that run off their connection's goroutine.
	// At the bound they run on it, which stops it from accepting more.
	maxWorkerCount = 128
	// slowDiskTime is the mean time in file reads above which queries are taken to
	// miss the page cache, and so run concurrently.
	slowDiskTime = 60 * time.Microsecond
	// maxInlineRequestBytes is the size above which a request is long enough for a worker.
	maxInlineRequestBytes = 16 << 10
)

// pendingRead is a KindRead request with the connection for its reply.
type pendingRead struct {
	conn      *wire.Conn
	frame     wire.Frame
	version   kv.Version
	startTime time.Time
}

// readScheduler holds the reads that cannot run on their connection's goroutine.
type readScheduler struct {
	mutex        sync.Mutex
	waiting      []pendingRead
	waitingBytes int
	workerCount  atomic.Int32
	// meanDiskNanoseconds is a moving average, updated without synchronizing writers.
	meanDiskNanoseconds atomic.Int64
	isCurrent           atomic.Bool
}

func (s *readScheduler) isWaitingForDisk() bool {
	return s.meanDiskNanoseconds.Load() > int64(slowDiskTime)
}

func (n *Node) isSlow(context *readContext, requestBytes int) bool {
	for index := range context.request.Queries {
		if protocol.IsLongScan(&context.request.Queries[index]) {
			return true
		}
	}
	return requestBytes > maxInlineRequestBytes || n.reads.isWaitingForDisk()
}

// deferUntilVersion takes over a read whose version is not yet applied.
func (n *Node) deferUntilVersion(read pendingRead) bool {
	if int64(read.version) <= n.appliedVersion.Load() {
		return false
	}
	n.reads.mutex.Lock()
	defer n.reads.mutex.Unlock()
	switch {
	case int64(read.version) <= n.appliedVersion.Load():
		return false
	case n.reads.waitingBytes > maxWaitingBytes:
		read.conn.Enqueue(protocol.StatusThrottled, read.frame.ID)
	default:
		n.reads.waiting = append(n.reads.waiting, read)
		n.reads.waitingBytes += len(read.frame.Payload) + recordOverheadBytes
		waitingReadCount.Inc()
	}
	return true
}

// takeWaiting removes and returns the waiting reads for which isDue holds.
func (s *readScheduler) takeWaiting(isDue func(*pendingRead) bool) (due []pendingRead) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiting = slices.DeleteFunc(s.waiting, func(read pendingRead) bool {
		if !isDue(&read) {
			return false
		}
		due, s.waitingBytes = append(due, read), s.waitingBytes-len(read.frame.Payload)-recordOverheadBytes
		return true
	})
	return due
}

// resumeReads runs the reads whose version has been applied.
func (n *Node) resumeReads() {
	version := kv.Version(n.appliedVersion.Load())
	due := n.reads.takeWaiting(func(read *pendingRead) bool { return read.version <= version })
	groupSize := 32
	if n.reads.isWaitingForDisk() {
		groupSize = 1
	}
	for group := range slices.Chunk(due, groupSize) {
		if !n.startWorker(group) {
			n.answerReads(group)
		}
	}
}

func (n *Node) runReadTimeouts() error {
	for clock.Sleep(n.Context, versionWaitTimeout/4) == nil {
		for _, read := range n.reads.takeWaiting(func(read *pendingRead) bool { return time.Since(read.startTime) > versionWaitTimeout }) {
			read.conn.Send(protocol.StatusFutureVersion, read.frame.ID)
		}
	}
	return n.Context.Err()
}

func (n *Node) startWorker(reads []pendingRead) bool {
	if n.reads.workerCount.Add(1) > maxWorkerCount {
		n.reads.workerCount.Add(-1)
		return false
	}
	n.Tasks.Go(func() {
		defer n.reads.workerCount.Add(-1)
		n.answerReads(reads)
	})
	return true
}
