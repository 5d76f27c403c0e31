package txn

import (
	"math"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// Flush prewrites one generation of a pipelined transaction. Unlike Prewrite, it
// writes the other keys when it returns the errors of locked ones.
func Flush(b *Batch, request *kvrpcpb.FlushRequest) ([]*kvrpcpb.KeyError, error) {
	if request.Generation == 0 {
		return nil, newLocatedError("commands/flush.rs:74", "generation should be greater than 0 for Flush requests")
	}
	p := prewriter{
		Batch: b, mutations: request.Mutations, generation: request.Generation,
		request: &kvrpcpb.PrewriteRequest{
			Context: request.Context, PrimaryLock: request.PrimaryKey, StartVersion: request.StartTs,
			LockTtl: request.LockTtl, AssertionLevel: request.AssertionLevel,
			TxnSize: math.MaxUint64, MinCommitTs: request.StartTs + 1,
		},
	}
	if err := p.prewriteMutations(); err != nil {
		return nil, err
	}
	return p.lockErrors, nil
}
