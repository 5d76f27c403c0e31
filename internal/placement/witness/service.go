package witness

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/format/witnessproto"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// findState takes the first request of a call, and returns the state of its incarnation.
func (w *Witness) findState(request witnessproto.Message) (*incarnationState, error) {
	if request.ClusterID != w.config.ClusterID || request.BootID != w.bootID {
		return nil, fmt.Errorf("request is for boot %d in cluster %d, but this witness is boot %d in cluster %d",
			request.BootID, request.ClusterID, w.bootID, w.config.ClusterID)
	}
	return w.table.getState(request.Batch.Incarnation)
}

// Seal implements witnessproto.Server.
func (w *Witness) Seal(stream witnessproto.Stream) error {
	request, err := stream.Receive()
	if err != nil {
		return err
	}
	state, err := w.findState(request)
	if err != nil {
		return err
	}
	return stream.Send(w.table.seal(state))
}

// openAppend is findState for the first request of Append.
func (w *Witness) openAppend(ctx context.Context, request witnessproto.Message) (*incarnationState, error) {
	state, err := w.findState(request)
	if err != nil {
		return nil, err
	}
	return state, w.checkFence(ctx, request.Batch.Incarnation)
}

// checkFence covers the seals that this process does not know: those sent to an earlier
// boot, and those of removed states. Each followed the fence's revocation.
func (w *Witness) checkFence(ctx context.Context, incarnation uint64) error {
	return witnessproto.Transact(ctx, w.config.DB, func(transaction *kv.Transaction) error {
		holdsFence, err := topology.ReadFenceHolders(ctx, transaction)
		if err == nil && !holdsFence[incarnation] {
			return errSealed
		}
		return err
	})
}

// Append implements witnessproto.Server, for the streams that AppendLoop does not serve.
func (w *Witness) Append(stream witnessproto.Stream) error {
	first, err := stream.Receive()
	if err != nil {
		return err
	}
	state, err := w.openAppend(stream.Context(), first)
	if err != nil {
		return err
	}
	// Batches are received during a sync, so that the next sync covers all of them.
	var addedCount atomic.Uint64
	added, failed := make(chan struct{}, 1), make(chan error, 1)
	go func() {
		failed <- w.addBatches(stream, state, first.Batch, func() {
			addedCount.Add(1)
			select {
			case added <- struct{}{}:
			default:
			}
		})
	}()
	for {
		select {
		case err := <-failed:
			return err
		case <-added:
		}
		response := witnessproto.Message{SyncedCount: addedCount.Load()}
		if err := w.table.sync(stream.Context()); err != nil {
			return err
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

// addBatches adds batch and the stream's later ones, until an error.
func (w *Witness) addBatches(stream witnessproto.Stream, state *incarnationState, batch witnessproto.Batch, onAdded func()) error {
	for {
		if err := w.table.add(state, batch); err != nil {
			return err
		}
		onAdded()
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		batch = request.Batch
	}
}
