package command

import (
	"context"
	"sync"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// maxPipelinedEntries bounds one generation of a pipelinedTable.
const maxPipelinedEntries = 1 << 15

// pipelinedTable maps the start timestamps of pipelined transactions to the lowest
// timestamp at which they can commit. A lost entry only delays the safe timestamp
// until the transaction's next broadcast.
type pipelinedTable struct {
	mutex             sync.Mutex
	current, previous map[uint64]uint64
}

func (t *pipelinedTable) raiseMinCommitTS(startTS, minCommitTS uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil || len(t.current) >= maxPipelinedEntries {
		t.previous, t.current = t.current, map[uint64]uint64{}
	}
	t.current[startTS] = max(t.current[startTS], minCommitTS)
}

// GetBroadcastMinCommitTS returns the lowest timestamp at which the pipelined
// transaction startTS can commit according to its broadcasts, or 0.
func (s *Service) GetBroadcastMinCommitTS(startTS uint64) uint64 {
	s.pipelined.mutex.Lock()
	defer s.pipelined.mutex.Unlock()
	return max(s.pipelined.current[startTS], s.pipelined.previous[startTS])
}

// BroadcastTxnStatus records the progress and the outcomes of pipelined transactions.
func (s *Service) BroadcastTxnStatus(_ context.Context, request *kvrpcpb.BroadcastTxnStatusRequest) (*kvrpcpb.BroadcastTxnStatusResponse, error) {
	for _, status := range request.TxnStatus {
		minCommitTS := status.GetMinCommitTs()
		switch {
		case status.GetRolledBack():
			s.statusCache.add(status.StartTs, false)
			minCommitTS = mvcc.MaxTimestamp
		case status.GetCommitTs() != 0:
			s.statusCache.add(status.StartTs, true)
			minCommitTS = status.CommitTs
		}
		s.pipelined.raiseMinCommitTS(status.GetStartTs(), minCommitTS)
	}
	return &kvrpcpb.BroadcastTxnStatusResponse{}, nil
}
