package storage

import (
	"fmt"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

const (
	// maxReplyQueueBytes bounds a connection's unsent replies. Further reads are throttled.
	maxReplyQueueBytes = 64 << 20
	// maxBatchTime bounds how long finished replies wait for the rest of their batch.
	maxBatchTime = 500 * time.Microsecond
)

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
