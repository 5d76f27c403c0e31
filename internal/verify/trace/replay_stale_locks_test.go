package trace

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/model"
)

func TestReplayAcceptsNoRemovedLock(t *testing.T) {
	const (
		commitSteps = `{"op":"prewrite","request":{"mutations":[{"key":"a"}],"primary_lock":"a","start_version":10}}
{"op":"commit","request":{"keys":["a"],"start_version":10,"commit_version":20}}`
		lockPrefix  = "\n" + `{"op":"pessimistic_lock","request":{"mutations":[{"op":"PessimisticLock","key":"a"}],"primary_lock":"a","lock_ttl":3000,"wait_timeout":-1,`
		blockedStep = lockPrefix + `"start_version":30,"for_update_ts":30}}`
		lockSteps   = lockPrefix + `"start_version":10,"for_update_ts":10,"wake_up_mode":"WakeUpModeForceLock"}}` +
			blockedStep + "\n" + `{"op":"get","request":{"key":"a","version":10}}` + blockedStep
		mismatchText = "(pessimistic_lock): errors: expected"
	)
	for name, text := range map[string]string{"committed transaction": commitSteps + lockSteps, "undecided transaction": lockSteps} {
		t.Run(name, func(t *testing.T) {
			steps, err := Parse(strings.NewReader(text))
			require.NoError(t, err)
			cluster, getCount := newFakeCluster(), 0
			cluster.changeRequest = changeMessage(func(request *kvrpcpb.GetRequest) {
				if getCount++; getCount == 1 {
					time.Sleep(time.Minute)
					cluster.state.Apply(model.Call{StoreID: request.Context.Peer.StoreId, Request: &kvrpcpb.PessimisticRollbackRequest{
						Context: request.Context, StartVersion: request.Version, ForUpdateTs: model.MaxTimestamp, Keys: [][]byte{request.Key},
					}})
				}
			})
			synctest.Test(t, func(t *testing.T) { err = NewReplayer(cluster, Options{}).Replay(t.Context(), steps) })
			require.ErrorContains(t, err, mismatchText)
		})
	}
}
