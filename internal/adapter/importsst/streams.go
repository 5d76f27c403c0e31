package importsst

import (
	"context"
	"sync"

	"github.com/parvane/kvbridge/internal/base/fairshare"
	"github.com/parvane/kvbridge/internal/base/transport"
)

// maxStreamCount bounds the Write and RawWrite streams, each of which holds up to two incomplete parts.
const maxStreamCount = 512

// streamTable divides maxStreamCount among the connections. It refuses a stream and never delays one: a
// client feeds all peers from one thread, so streams that wait on different adapters would wait for each other.
type streamTable struct {
	mutex  sync.Mutex
	budget fairshare.Budget
	shares map[*transport.Connection]*fairshare.Share
}

// admitStream takes the context of a stream.
func (t *streamTable) admitStream(ctx context.Context) (release func(), err error) {
	connection := transport.GetConnection(ctx)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	share := t.shares[connection]
	if share == nil {
		share = &fairshare.Share{}
	}
	if !t.budget.TryAcquire(share, 1) {
		return nil, newTiKVError(`ResourceNotEnough("the adapter has %d write streams, %d of them from this connection")`, t.budget.GetUsed(), share.GetUsed())
	}
	t.shares[connection] = share
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.budget.Release(share, 1); share.GetUsed() == 0 {
			delete(t.shares, connection)
		}
	}, nil
}
