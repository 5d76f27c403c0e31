package ownership

import (
	"context"
	"errors"
)

// ErrAdapterDeposed is the cause of a context from WithAdapterFence.
var ErrAdapterDeposed = errors.New("the called adapter has lost its fence")

// WithAdapterFence returns a context for a call to the adapter storeID. It is
// cancelled when that adapter's present incarnation has lost its fence, which a
// frozen adapter's connection would take a keepalive timeout to show.
func (m *Manager) WithAdapterFence(parent context.Context, storeID uint64) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	view := m.Topology()
	incarnation := view.GetAdapter(storeID).Incarnation
	go func() {
		for ; view.IsFenceHeld(storeID, incarnation); view = m.Topology() {
			select {
			case <-view.Superseded():
			case <-ctx.Done():
				return
			}
		}
		cancel(ErrAdapterDeposed)
	}()
	return ctx, func() { cancel(nil) }
}
