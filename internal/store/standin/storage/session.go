package storage

import (
	"fmt"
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
	// maxReplyQueueBytes bounds a connection's unsent replies. Further reads are throttled.
	maxReplyQueueBytes = 64 << 20
	// slowDiskTime is the mean time in file reads above which queries are taken to
	// miss the page cache, and so run concurrently.
	slowDiskTime = 60 * time.Microsecond
	// maxInlineRequestBytes is the size above which a request is long enough for a worker.
	maxInlineRequestBytes = 16 << 10
	// maxBatchTime bounds how long finished replies wait for the rest of their batch.
	maxBatchTime = 500 * time.Microsecond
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

// readContext holds the reusable state of one goroutine's reads.
type readContext struct {
	request protocol.ReadRequest
	reader  snapshotReader
	reply   []byte
	meter   loadMeter
	isCopy  bool
}

var readContexts = sync.Pool{New: func() any { return new(readContext) }}

// session serves one connection.
type session struct {
	node           *Node
	conn           *wire.Conn
	context        readContext
	batchStartTime time.Time
}

func (n *Node) newSession(conn *wire.Conn) wire.Handler { return &session{node: n, conn: conn} }

// HandleFrame implements wire.Handler.
func (s *session) HandleFrame(frame wire.Frame) error {
	switch frame.Kind {
	case protocol.KindRead, protocol.KindCopy:
		return s.handleRead(frame)
	case protocol.KindSample:
		return protocol.ServeJSON(s.conn, frame, s.node.sampleRange)
	case protocol.KindStage:
		return s.node.handleStage(s.conn, frame)
	case protocol.KindProbe:
		s.conn.Enqueue(protocol.StatusOK, frame.ID, protocol.AppendVersion(nil, kv.Version(s.node.appliedVersion.Load())))
		return nil
	}
	return fmt.Errorf("a storage node does not serve request kind %d", frame.Kind)
}

// EndBatch implements wire.Handler.
func (s *session) EndBatch() { s.batchStartTime = time.Time{} }

// handleRead answers a short read on the connection's goroutine, so that a batch
// of them costs two system calls and no goroutine switch.
func (s *session) handleRead(frame wire.Frame) error {
	node, request := s.node, &s.context.request
	if err := request.Decode(frame.Payload); err != nil {
		return err
	}
	read := pendingRead{conn: s.conn, frame: frame, version: request.Version, startTime: time.Now()}
	if node.deferUntilVersion(read) {
		return nil
	}
	if node.isSlow(&s.context, len(frame.Payload)) && node.startWorker([]pendingRead{read}) {
		return nil
	}
	node.answerRead(&s.context, read)
	if s.batchStartTime.IsZero() {
		s.batchStartTime = read.startTime
	} else if read.startTime.Sub(s.batchStartTime) > maxBatchTime {
		s.batchStartTime = read.startTime
		s.conn.Flush()
	}
	return nil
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

func (n *Node) answerReads(reads []pendingRead) {
	context := readContexts.Get().(*readContext)
	defer readContexts.Put(context)
	for _, read := range reads {
		_ = context.request.Decode(read.frame.Payload) // handleRead has validated it.
		n.answerRead(context, read)
	}
	for _, read := range reads {
		read.conn.Flush()
	}
}

// answerRead enqueues the reply to the decoded request, whose version is applied.
func (n *Node) answerRead(context *readContext, read pendingRead) {
	status := protocol.StatusThrottled
	if read.conn.QueuedBytes() < maxReplyQueueBytes {
		context.isCopy = read.frame.Kind == protocol.KindCopy
		status = n.executeRead(context)
	}
	if status != protocol.StatusOK {
		context.reply = context.reply[:0]
	}
	read.conn.Enqueue(status, read.frame.ID, context.reply)
}

func (n *Node) executeRead(context *readContext) wire.Kind {
	request, readable := &context.request, *n.readable.Load()
	if request.ClusterID != n.identity.ClusterID {
		return protocol.StatusStaleMap
	}
	if int64(request.Version) < max(n.appliedVersion.Load()-int64(n.config.VersionWindow), n.oldestVersion.Load()) {
		return protocol.StatusTooOld
	}
	for index := range request.Queries {
		if !readable.covers(&request.Queries[index], request.Version) {
			return protocol.StatusStaleMap
		}
	}
	if err := n.executeQueries(context); err != nil {
		n.Fail(fmt.Errorf("cannot read from %s: %w", n.directory.Path, err))
		return protocol.StatusStaleMap
	}
	// Pebble may have moved past the version while it was read.
	if int64(request.Version) < n.oldestVersion.Load() {
		return protocol.StatusTooOld
	}
	return protocol.StatusOK
}

func (n *Node) executeQueries(context *readContext) (err error) {
	reader, queries := &context.reader, context.request.Queries
	reader.db, reader.generations, reader.version = n.db, *n.generations.Load(), context.request.Version
	context.reply = context.reply[:0]
	startTime, startDiskTime, count := time.Now(), n.engine.readNanoseconds.Load(), 0
	for ; err == nil && count < len(queries) && len(context.reply) < protocol.MaxResultBytes; count++ {
		previousLength := len(context.reply)
		context.reply, err = reader.appendResult(context.reply, queries[count:])
		if !context.isCopy {
			n.load.observe(&context.meter, queries[count].Begin, len(context.reply)-previousLength, false)
		}
	}
	// The counter includes concurrent queries. Large results read much without
	// waiting for the disk, and one outlier must not decide.
	diskTime := min(time.Since(startTime), time.Duration(n.engine.readNanoseconds.Load()-startDiskTime))
	diskTime = min(diskTime/time.Duration(max(count, 1)+len(context.reply)>>14), 8*slowDiskTime)
	mean := n.reads.meanDiskNanoseconds.Load()
	n.reads.meanDiskNanoseconds.Store(mean + (int64(diskTime)-mean)/64)
	queryCount.Add(float64(count))
	if releaseError := reader.release(); err == nil {
		err = releaseError
	}
	return err
}
