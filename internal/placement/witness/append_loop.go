package witness

import (
	"bytes"
	"context"

	"github.com/parvane/kvbridge/internal/base/transport/loopgrpc"
	"github.com/parvane/kvbridge/internal/format/witnessproto"
)

// AppendLoop serves Append streams on an event loop, which adds the batches to the table. One
// sync at a time runs on a goroutine, and covers the batches of all streams that preceded it.
type AppendLoop struct {
	witness *Witness
	post    func(func()) bool
	// unsynced lists the streams with a batch that no sync covers, and syncing those of the running sync.
	unsynced, syncing []*appendHandler
}

// NewAppendLoop takes loopgrpc.Loop.Post. The result implements loopgrpc.Service.
func (w *Witness) NewAppendLoop(post func(func()) bool) *AppendLoop {
	return &AppendLoop{witness: w, post: post}
}

// OpenStream accepts only Append.
func (l *AppendLoop) OpenStream(stream *loopgrpc.Stream, header loopgrpc.Header) loopgrpc.Handler {
	if header.Method != witnessproto.AppendMethod.GetFullName() {
		return nil
	}
	handler := &appendHandler{loop: l, stream: stream}
	handler.ctx, handler.cancel = context.WithCancel(context.Background())
	return handler
}

// OnBatchEnd starts the next sync.
func (l *AppendLoop) OnBatchEnd() {
	if len(l.syncing) > 0 || len(l.unsynced) == 0 {
		return
	}
	l.syncing, l.unsynced = l.unsynced, l.syncing
	for _, handler := range l.syncing {
		handler.coveredCount = handler.addedCount
	}
	go func() {
		err := l.witness.table.sync(context.Background())
		l.post(func() { l.finishSync(err) })
	}()
}

func (l *AppendLoop) finishSync(err error) {
	for _, handler := range l.syncing {
		if err != nil {
			handler.stream.Finish(err)
			continue
		}
		response := witnessproto.Message{SyncedCount: handler.coveredCount}
		handler.stream.SendMessage(response.AppendEnvelope(handler.stream.BeginMessage()))
	}
	clear(l.syncing)
	l.syncing = l.syncing[:0]
}

type appendHandler struct {
	loop   *AppendLoop
	stream *loopgrpc.Stream
	ctx    context.Context
	cancel context.CancelFunc
	// state is nil until the first request has passed its checks.
	state *incarnationState
	// addedCount counts the stream's batches in the table, and coveredCount those before the last sync's start.
	addedCount, coveredCount uint64
}

// OnMessage implements loopgrpc.Handler.
func (h *appendHandler) OnMessage(message []byte) {
	if h.state == nil {
		h.stream.Pause()
		go h.checkFirstRequest(bytes.Clone(message))
	} else if request, err := witnessproto.DecodeEnvelope(message); err != nil {
		h.stream.Finish(err)
	} else {
		h.addBatch(request.Batch)
	}
}

func (h *appendHandler) checkFirstRequest(message []byte) {
	var state *incarnationState
	request, err := witnessproto.DecodeEnvelope(message)
	if err == nil {
		state, err = h.loop.witness.openAppend(h.ctx, request)
	}
	h.loop.post(func() {
		if err != nil {
			h.stream.Finish(err)
			return
		}
		h.state = state
		h.addBatch(request.Batch)
		h.stream.Resume()
	})
}

func (h *appendHandler) addBatch(batch witnessproto.Batch) {
	if err := h.loop.witness.table.add(h.state, batch); err != nil {
		h.stream.Finish(err)
		return
	}
	if h.addedCount == h.coveredCount {
		h.loop.unsynced = append(h.loop.unsynced, h)
	}
	h.addedCount++
}

// OnHalfClose implements loopgrpc.Handler.
func (h *appendHandler) OnHalfClose() { h.stream.Finish(nil) }

// OnClose implements loopgrpc.Handler.
func (h *appendHandler) OnClose() { h.cancel() }
