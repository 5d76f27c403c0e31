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
	for name, test := range map[string]struct {
		steps, expectedError string
		delay                time.Duration
		removalCount         int
	}{
		"removal in one attempt":   {commitSteps + lockSteps, "", staleLockTimeout, 1},
		"removal in every attempt": {commitSteps + lockSteps, "too slow", staleLockTimeout, maxSectionAttemptCount},
		"early removal":            {commitSteps + lockSteps, mismatchText, staleLockTimeout - time.Second, 1},
		"undecided transaction":    {lockSteps, mismatchText, staleLockTimeout, 1},
	} {
		t.Run(name, func(t *testing.T) {
			steps, err := Parse(strings.NewReader(test.steps))
			require.NoError(t, err)
			cluster := newFakeCluster()
			cluster.changeRequest = changeMessage(func(request *kvrpcpb.GetRequest) {
				if test.removalCount--; test.removalCount >= 0 {
					time.Sleep(test.delay)
					cluster.state.Apply(model.Call{StoreID: request.Context.Peer.StoreId, Request: &kvrpcpb.PessimisticRollbackRequest{
						Context: request.Context, StartVersion: request.Version, ForUpdateTs: model.MaxTimestamp, Keys: [][]byte{request.Key},
					}})
				}
			})
			synctest.Test(t, func(t *testing.T) { err = NewReplayer(cluster, Options{}).Replay(t.Context(), steps) })
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
