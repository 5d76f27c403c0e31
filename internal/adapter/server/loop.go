package server

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/base/clusterid"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/loopgrpc"
)

const (
	batchMethod = tikvMethodPrefix + "BatchCommands"
	// maxLoopCount bounds the loops that share the engine's mutexes.
	maxLoopCount = 4
)

// commandLoop runs commands between the reads and the writes of a socket loop. It implements loopgrpc.Service.
type commandLoop struct {
	*scheduler.Loop
	service *service
	// sockets is nil if the scheduler's loop drives itself.
	sockets   *loopgrpc.Loop
	hasHotKey bool
	delay     executionDelay
	// onIterationEnd is reportDelay, without an allocation for each use.
	onIterationEnd func()
}

// recordArrival follows the start of a command on the loop.
func (l *commandLoop) recordArrival(arrivalTime time.Time) {
	if l.onIterationEnd == nil {
		l.onIterationEnd = l.reportDelay
	}
	if l.delay.addCommand(arrivalTime) {
		l.Defer(l.onIterationEnd)
	}
}

func (l *commandLoop) reportDelay() {
	if delay := l.delay.endIteration(); delay > 0 {
		l.service.RecordExecutionDelay(delay)
	}
}

// getMaxLoopCount leaves processors for detached commands, background work and the collector.
func getMaxLoopCount() int { return min(max(runtime.GOMAXPROCS(0)-1, 1), maxLoopCount) }

// addLoop makes sockets the driver of the first scheduler's loop, or of a new one.
func (s *Server) addLoop(sockets *loopgrpc.Loop) loopgrpc.Service {
	l := s.service.firstLoop
	if len(s.loops) > 0 {
		l = &commandLoop{Loop: scheduler.NewLoop(), service: s.service}
	}
	l.Events.Attach(sockets.Wake)
	l.sockets, s.loops = sockets, append(s.loops, l)
	return l
}

// stopLoops closes all connections. The remaining commands finish without the socket loops.
func (s *Server) stopLoops() {
	s.sockets.Stop()
	for index, l := range s.loops {
		l.sockets = nil
		if l.Events.Detach(); index > 0 {
			l.Close()
		}
	}
	s.sockets, s.loops = nil, nil
}

func (l *commandLoop) recordLatency(latency time.Duration) {
	// Without latencies the loop is not paced. See journal/hot-row-cycle.md.
	if l.sockets != nil && !l.hasHotKey {
		l.sockets.RecordLatency(latency)
	}
}

// OnBatchEnd implements loopgrpc.Service.
func (l *commandLoop) OnBatchEnd() {
	if l.HasBacklog() {
		// Goroutines have no priorities. By passing through the run queue, the loop detaches commands no faster than
		// they get a processor, so that lease heartbeats do not wait behind them. See journal/failure-detection.md.
		runtime.Gosched()
	}
	now := time.Now()
	l.hasHotKey = l.service.config.Commands.HasHotKey(now)
	l.Events.Poll(now)
	if l.sockets.SetDeadline(l.Events.Flush(now)); l.HasBacklog() {
		if l.sockets.ReportBacklog(); l.delay.addStarvedIteration(now) {
			l.reportDelay()
		}
	}
}

// PrepareSleep implements loopgrpc.Sleeper.
func (l *commandLoop) PrepareSleep() bool { return l.Events.Park() }

// OpenStream implements loopgrpc.Service. gRPC-Go forwards a stream, or refuses that of another cluster.
func (l *commandLoop) OpenStream(stream *loopgrpc.Stream, header loopgrpc.Header) loopgrpc.Handler {
	if header.Method != batchMethod {
		return nil
	}
	call := header.GetMetadata()
	if slices.ContainsFunc(call[forwardedHostKey], func(host string) bool { return host != "" }) || clusterid.CheckMetadata(call, l.service.config.ClusterID) != nil {
		return nil
	}
	client, h := getConnectionClient(stream.GetConnection()), &loopHandler{}
	h.transport.Stream = stream
	h.batchStream = l.service.newBatchStream(admission.WithClient(context.Background(), &client.commands), l, &h.transport, client.replies)
	h.clientAddress = client.address
	stream.SetSentCallback(h.releaseSentMessages)
	return h
}

// loopHandler decodes the messages of a stream that a socket loop serves. It implements loopgrpc.Handler.
type loopHandler struct {
	*batchStream
	transport loopTransport
	// message is reused, and inputTime is its earliest arrival.
	message   tikvpb.BatchCommandsRequest
	inputTime time.Time
}

// loopTransport records the end of the last pause.
type loopTransport struct {
	*loopgrpc.Stream
	resumeTime time.Time
}

// Resume implements batchTransport.
func (t *loopTransport) Resume() {
	t.resumeTime = time.Now()
	t.Stream.Resume()
}

// OnLeave implements loopgrpc.Movable.
func (h *loopHandler) OnLeave() { h.loop.Store(nil) }

// OnArrive implements loopgrpc.Movable.
func (h *loopHandler) OnArrive(service loopgrpc.Service) { h.setLoop(service.(*commandLoop)) }

// OnMessage implements loopgrpc.Handler. A message that is long, invalid or subject to the decoding budget goes to a goroutine.
func (h *loopHandler) OnMessage(data []byte) {
	// Until an iteration has passed without a pause, the messages may be as old as the one before the pause.
	if inputTime := h.loop.Load().sockets.GetInputTime(); inputTime.After(h.transport.resumeTime) {
		h.inputTime = inputTime
	}
	if len(data) <= maxLoopEncodingBytes && transport.IsOrdinaryMessage(&h.message, data) {
		clear(h.message.Requests)
		h.message = tikvpb.BatchCommandsRequest{Requests: h.message.Requests[:0]}
		h.addDecoded(&h.message, len(data), decodeBatch(&h.message, data, nil))
		return
	}
	if len(data) <= loopgrpc.MaxBorrowedBytes {
		data = bytes.Clone(data)
	}
	h.isDecoding = true
	h.submitCommands()
	go h.decodeOutsideLoop(data)
}

func (h *loopHandler) decodeOutsideLoop(data []byte) {
	message, byteCount := &tikvpb.BatchCommandsRequest{}, len(data)
	var err error
	defer h.transport.Post(func() {
		h.isDecoding = false
		h.addDecoded(message, byteCount, err)
	})
	defer recoverPanic(batchMethod, &err)
	err = decodeBatch(message, data, transport.AdmitMessage(message, data))
}

// decodeBatch returns the same statuses as gRPC-Go's handler.
func decodeBatch(message *tikvpb.BatchCommandsRequest, data []byte, admissionErr error) error {
	err := admissionErr
	if err == nil {
		err = message.Unmarshal(data)
	}
	if err != nil {
		return status.Errorf(codes.Internal, "grpc: failed to unmarshal the received message: %v", err)
	}
	return checkEnums(message)
}

func (h *loopHandler) addDecoded(message *tikvpb.BatchCommandsRequest, byteCount int, err error) {
	if err != nil {
		h.end(err)
	} else if !h.isEnded {
		h.addMessage(message, byteCount, h.inputTime)
	}
}
