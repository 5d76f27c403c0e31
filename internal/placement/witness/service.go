package witness

import (
	"context"
	"fmt"
	"sync"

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
	first, err := stream.Receive()
	if err != nil {
		return err
	}
	state, err := w.findState(first)
	if err != nil {
		return err
	} else if err := w.checkFence(stream.Context(), first.Batch.Incarnation); err != nil {
		return err
	}
	// Batches are received during a sync, so that the next sync covers all of them.
	added, failed := &addedBatches{hasGrown: make(chan struct{}, 1)}, make(chan error, 1)
	go func() { failed <- w.addBatches(stream, state, first.Batch, added) }()
	for {
		select {
		case err := <-failed:
			return err
		case <-added.hasGrown:
		}
		batchCount, entryCount := added.getCounts()
		if err := w.table.sync(stream.Context(), entryCount); err != nil {
			return err
		}
		if err := stream.Send(witnessproto.Message{SyncedCount: batchCount}); err != nil {
			return err
		}
	}
}

// addedBatches counts the batches of one stream that the table has.
type addedBatches struct {
	hasGrown chan struct{}
	mutex    sync.Mutex
	// entryCount is the table's addedCount after the last of them.
	batchCount, entryCount uint64
}

func (a *addedBatches) getCounts() (batchCount, entryCount uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.batchCount, a.entryCount
}

// addBatches adds batch and the stream's later ones, until an error.
func (w *Witness) addBatches(stream witnessproto.Stream, state *incarnationState, batch witnessproto.Batch, added *addedBatches) error {
	for {
		entryCount, err := w.table.add(state, batch)
		if err != nil {
			return err
		}
		added.mutex.Lock()
		added.batchCount, added.entryCount = added.batchCount+1, entryCount
		added.mutex.Unlock()
		select {
		case added.hasGrown <- struct{}{}:
		default:
		}
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		batch = request.Batch
	}
}
