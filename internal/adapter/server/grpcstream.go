package server

import (
	"errors"
	"io"
	"time"

	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/transport"
)

// grpcTransport is the batchTransport of a stream that gRPC-Go serves: one with compression or
// a timeout, or any on a system without socket loops. Goroutines make the calls that block.
type grpcTransport struct {
	stream tikvpb.Tikv_BatchCommandsServer
	batch  *batchStream
	// canReceive has an element when the next message may be received, and result has the argument of Finish.
	canReceive chan struct{}
	result     chan error

	// The remaining fields belong to the loop.
	unsent      []rawMessage
	unsentBytes int
	// isReceiverWaiting is set from the arrival of a message until canReceive gets its element.
	isReceiverWaiting, isSending bool
}

// BatchCommands implements tikvpb.TikvServer.
func (s *service) BatchCommands(stream tikvpb.Tikv_BatchCommandsServer) error {
	ctx := stream.Context()
	t := &grpcTransport{stream: stream, canReceive: make(chan struct{}, 1), result: make(chan error, 1)}
	t.batch = s.newBatchStream(ctx, s.firstLoop, t, getClient(ctx).replies)
	t.batch.clientAddress = getClient(ctx).address
	defer t.Post(t.batch.OnClose)
	go t.receiveMessages()
	select {
	case err := <-t.result:
		return err
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// Post implements batchTransport.
func (t *grpcTransport) Post(function func()) (isQueued bool) {
	t.batch.loop.Load().Events.Post(function)
	return true
}

func (t *grpcTransport) receiveMessages() {
	ctx := t.stream.Context()
	connection := transport.GetConnection(ctx)
	for lastEmptyTime := (time.Time{}); ; {
		message, receivedBytes := &tikvpb.BatchCommandsRequest{}, connection.GetReceivedBytes()
		err := t.stream.RecvMsg(message)
		if errors.Is(err, io.EOF) {
			t.Post(t.batch.OnHalfClose)
			return
		} else if err == nil {
			err = checkEnums(message)
		}
		if err != nil {
			t.Finish(err)
			return
		}
		// gRPC's receive buffer records no arrival times. If bytes arrived during the call, it was empty.
		if connection.GetReceivedBytes() != receivedBytes || lastEmptyTime.IsZero() {
			lastEmptyTime = time.Now()
		}
		byteCount, arrivalTime := message.Size(), lastEmptyTime
		t.Post(func() {
			t.isReceiverWaiting = true
			if t.batch.addMessage(message, byteCount, arrivalTime); !t.batch.isPaused {
				t.Resume()
			}
		})
		select {
		case <-t.canReceive:
		case <-ctx.Done():
			return
		}
	}
}

// Pause implements batchTransport. receiveMessages waits after each message anyway.
func (*grpcTransport) Pause() {}

// Resume implements batchTransport.
func (t *grpcTransport) Resume() {
	if t.isReceiverWaiting {
		t.isReceiverWaiting = false
		t.canReceive <- struct{}{}
	}
}

// BeginMessage implements batchTransport.
func (*grpcTransport) BeginMessage() []byte { return nil }

// SendMessage implements batchTransport.
func (t *grpcTransport) SendMessage(message []byte) {
	t.unsent, t.unsentBytes = append(t.unsent, message), t.unsentBytes+len(message)
	t.continueSending()
}

// SendLongMessage implements batchTransport.
func (t *grpcTransport) SendLongMessage(message []byte) { t.SendMessage(message) }

// GetUnsentBytes implements batchTransport.
func (t *grpcTransport) GetUnsentBytes() int { return t.unsentBytes }

// Finish implements batchTransport. Any goroutine may call it.
func (t *grpcTransport) Finish(err error) {
	select {
	case t.result <- err:
	default:
	}
}

// continueSending passes on about maxLoopEncodingBytes at a time, since their charges last until all are sent.
func (t *grpcTransport) continueSending() {
	if t.isSending || len(t.unsent) == 0 || t.batch.isEnded {
		return
	}
	count, byteCount := 0, 0
	for ; count < len(t.unsent) && byteCount < maxLoopEncodingBytes; count++ {
		byteCount += len(t.unsent[count])
	}
	messages := t.unsent[:count:count]
	t.unsent, t.isSending = t.unsent[count:], true
	go func() {
		for index := range messages {
			if err := t.stream.SendMsg(&messages[index]); err != nil {
				t.Finish(err)
			}
			messages[index] = nil
		}
		t.Post(func() {
			t.unsentBytes, t.isSending = t.unsentBytes-byteCount, false
			t.batch.releaseSentMessages()
			t.continueSending()
		})
	}()
}
