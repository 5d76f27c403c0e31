package election

import (
	"context"
	"errors"

	"github.com/parvane/kvbridge/internal/format/confirmation"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// A hypervisor can hide a pause from the leader's clock, so before each answer the other
// members or the store must also rule out a later term.

var errExpiryVersionPassed = errors.New("store version is past the lease's expiry version")

// Confirmer rules out a successor of one term. *confirmation.Client implements it.
type Confirmer interface {
	// Start calls onDone with nil if no later term had started before the call. Neither may block.
	Start(onDone func(error))
}

// StartConfirmation is Confirmer.Start. onDone may run on any goroutine.
func (t *Term) StartConfirmation(onDone func(error)) {
	t.confirmer.Start(onDone)
}

// AcceptsReport implements confirmation.Config.AcceptsReport.
func (t *Term) AcceptsReport(report confirmation.Report) bool {
	return report.TermID != 0 && report.TermID == t.reportID.Load()
}

// ConfirmByStore implements confirmation.Config.ConfirmByStore.
func (t *Term) ConfirmByStore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	version, err := t.db.GetReadVersion(ctx, kv.PriorityImmediate)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err == nil && version >= t.expiryVersion {
		return errExpiryVersionPassed
	}
	return err
}

func (t *Term) waitForConfirmation(ctx context.Context) (isConfirmed bool) {
	result := make(chan error, 1)
	t.StartConfirmation(func(err error) { result <- err })
	select {
	case err := <-result:
		return err == nil
	case <-t.done:
	case <-ctx.Done():
	}
	return len(result) > 0 && <-result == nil
}
