// Package importclient sends files to the ImportSST service of kvbridge or TiKV, as import tools do.
package importclient

import (
	"context"
	"errors"
	"io"

	"github.com/google/uuid"
	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"google.golang.org/grpc"
)

// NewMeta returns the meta of a new file for region.
func NewMeta(region *metapb.Region) *import_sstpb.SSTMeta {
	id, epoch := uuid.New(), *region.RegionEpoch
	return &import_sstpb.SSTMeta{Uuid: id[:], RegionId: region.Id, RegionEpoch: &epoch, Range: &import_sstpb.Range{Start: region.StartKey, End: region.StartKey}}
}

// Writer feeds one Write or RawWrite stream of each peer, in turn.
type Writer struct {
	// cancel ends the streams that are still open after an error.
	cancel  context.CancelFunc
	streams []grpc.ClientStream
	isRaw   bool
	// err is the first failure of the client itself.
	err error
	// hasEndedStream means that a peer has answered early.
	hasEndedStream bool
}

// OpenWriter opens the streams and sends meta.
func OpenWriter(ctx context.Context, peers []*grpc.ClientConn, meta *import_sstpb.SSTMeta, isRaw bool) *Writer {
	ctx, cancel := context.WithCancel(ctx)
	w := &Writer{isRaw: isRaw, cancel: cancel}
	for index := 0; index < len(peers) && w.err == nil; index++ {
		var stream grpc.ClientStream
		if client := import_sstpb.NewImportSSTClient(peers[index]); isRaw {
			stream, w.err = client.RawWrite(ctx)
		} else {
			stream, w.err = client.Write(ctx)
		}
		w.streams = append(w.streams, stream)
	}
	if isRaw {
		w.Send(&import_sstpb.RawWriteRequest{Chunk: &import_sstpb.RawWriteRequest_Meta{Meta: meta}})
	} else {
		w.Send(&import_sstpb.WriteRequest{Chunk: &import_sstpb.WriteRequest_Meta{Meta: meta}})
	}
	return w
}

// Send sends any request. Close reports its error.
func (w *Writer) Send(request any) {
	for index := 0; index < len(w.streams) && w.err == nil; index++ {
		if err := w.streams[index].SendMsg(request); errors.Is(err, io.EOF) {
			w.hasEndedStream = true
		} else {
			w.err = err
		}
	}
}

// HasFailed reports whether a stream has ended before Close, which returns the cause.
func (w *Writer) HasFailed() bool {
	return w.err != nil || w.hasEndedStream
}

// SendPairs sends one batch. A raw batch has no commitTS.
func (w *Writer) SendPairs(commitTS uint64, pairs ...*import_sstpb.Pair) *Writer {
	if w.isRaw {
		w.Send(&import_sstpb.RawWriteRequest{Chunk: &import_sstpb.RawWriteRequest_Batch{Batch: &import_sstpb.RawWriteBatch{Pairs: pairs}}})
	} else {
		w.Send(&import_sstpb.WriteRequest{Chunk: &import_sstpb.WriteRequest_Batch{Batch: &import_sstpb.WriteBatch{CommitTs: commitTS, Pairs: pairs}}})
	}
	return w
}

// Close ends the streams, and returns the peers' common answer or the first error.
func (w *Writer) Close() (metas []*import_sstpb.SSTMeta, err error) {
	defer w.cancel()
	if w.err != nil {
		return nil, w.err
	}
	for _, stream := range w.streams {
		_ = stream.CloseSend() // It always returns nil.
	}
	// RawWriteResponse has the same fields.
	responses := make([]import_sstpb.WriteResponse, len(w.streams))
	for index, stream := range w.streams {
		if peerErr := stream.RecvMsg(&responses[index]); err == nil {
			err = peerErr
		}
		if err == nil && (responses[index].Error != nil || responses[index].String() != responses[0].String()) {
			err = errors.New("a peer has answered " + responses[index].String() + ", and the first " + responses[0].String())
		}
	}
	return responses[0].Metas, err
}

// DetectDuplicates returns all responses of request.
func DetectDuplicates(ctx context.Context, leader *grpc.ClientConn, request *import_sstpb.DuplicateDetectRequest) (responses []*import_sstpb.DuplicateDetectResponse, _ error) {
	stream, err := import_sstpb.NewImportSSTClient(leader).DuplicateDetect(ctx, request)
	for err == nil {
		var response *import_sstpb.DuplicateDetectResponse
		if response, err = stream.Recv(); err == nil {
			responses = append(responses, response)
		}
	}
	if errors.Is(err, io.EOF) {
		return responses, nil
	}
	return responses, err
}
