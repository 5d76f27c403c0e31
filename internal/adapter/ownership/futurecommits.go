package ownership

import (
	"context"
	"fmt"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// RaiseFutureCommitTS is topology.RaiseFutureCommitTS. It must precede a commit that is over MaxTimestampDrift ahead of placement.
func (m *Manager) RaiseFutureCommitTS(ctx context.Context, minTS uint64) (boundTS uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, m.config.Engine.StoreTimeout)
	defer cancel()
	if boundTS, err = topology.RaiseFutureCommitTS(ctx, m.DB(), minTS); err != nil {
		return 0, fmt.Errorf("%w: %s", engine.ErrUnavailable, err.Error())
	}
	return boundTS, nil
}
