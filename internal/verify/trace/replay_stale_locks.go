package trace

import (
	"bytes"
	"reflect"
	"slices"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

// staleLockTimeout is how long the pessimistic primary lock of an ended transaction
// blocks requests before kvbridge removes it. TiKV and the model keep it.
const staleLockTimeout = 3 * time.Second

// recordBlockingLocks stores requestTime for each transaction whose lock response is the first to report.
func (r *run) recordBlockingLocks(response proto.Message, requestTime time.Time) {
	visitMessages(reflect.ValueOf(response), func(message any) {
		if keyError, _ := message.(*kvrpcpb.KeyError); keyError.GetLocked() != nil && r.firstBlockTimes[keyError.Locked.LockVersion].IsZero() {
			r.firstBlockTimes[keyError.Locked.LockVersion] = requestTime
		}
	})
}

// isStaleLockRemoval reports whether a removal after staleLockTimeout explains a response that no candidate gives.
func (r *run) isStaleLockRemoval(c *command, response proto.Message) bool {
	return slices.ContainsFunc(r.candidates, func(state *model.Model) bool {
		for _, lock := range state.ListLocks() {
			blockTime, hasBlocked := r.firstBlockTimes[lock.LockVersion]
			if hasBlocked && time.Since(blockTime) >= staleLockTimeout && lock.LockType == kvrpcpb.Op_PessimisticLock && bytes.Equal(lock.Key, lock.PrimaryLock) {
				check := &kvrpcpb.CheckTxnStatusRequest{PrimaryKey: lock.Key, LockTs: lock.LockVersion, ResolvingPessimisticLock: true, VerifyIsPrimary: true}
				state = attempt{newCall(check, findRegion(r.regions, model.EncodeKey(lock.Key)), ""), r.regions}.applyTo(state, model.Variation{}).state
			}
		}
		after := c.current.applyTo(state, model.Variation{})
		return after.Response != nil && r.compare(c.request, after, response) == nil
	})
}
