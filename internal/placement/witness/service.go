package witness

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/format/witnessproto"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// receiveFirst returns the first request of a call, and the state of its incarnation.
func (w *Witness) receiveFirst(stream witnessproto.Stream) (witnessproto.Batch, *incarnationState, error) {
	request, err := stream.Receive()
	if err != nil {
		return request.Batch, nil, err
	}
	if request.ClusterID != w.config.ClusterID || request.BootID != w.bootID {
		return request.Batch, nil, fmt.Errorf("request is for boot %d in cluster %d, but this witness is boot %d in cluster %d",
			request.BootID, request.ClusterID, w.bootID, w.config.ClusterID)
	}
	state, err := w.table.getState(request.Batch.Incarnation)
	return request.Batch, state, err
}

// Seal implements witnessproto.Server.
func (w *Witness) Seal(stream witnessproto.Stream) error {
	_, state, err := w.receiveFirst(stream)
	if err != nil {
		return err
	}
	return stream.Send(w.table.seal(state))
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

// Append implements witnessproto.Server.
func (w *Witness) Append(stream witnessproto.Stream) error {
	first, state, err := w.receiveFirst(stream)
	if err != nil {
		return err
	}
	if err := w.checkFence(stream.Context(), first.Incarnation); err != nil {
		return err
	}
	// Batches are received during a sync, so that the next sync covers all of them.
	var addedCount atomic.Uint64
	added, failed := make(chan struct{}, 1), make(chan error, 1)
	go func() {
		failed <- w.addBatches(stream, state, first, func() {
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
	for batch.Incarnation == state.Incarnation {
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
	return fmt.Errorf("batch of incarnation %d is on a stream of incarnation %d", batch.Incarnation, state.Incarnation)
}
