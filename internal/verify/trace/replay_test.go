package trace

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/model"
)

var faultSeedCount = flag.Uint64("fault-seeds", 60, "number of traces to replay on a correct cluster with faults")

var allFeatures = GeneratorOptions{HasLockWaits: true, HasSafePoints: true, HasInvalidRequests: true}

func replaySeeds(t *testing.T, cluster Cluster, options Options, generatorOptions GeneratorOptions, seedCount uint64) Stats {
	options.AllowsSafePoint, options.SendsInvalid = true, true
	replayer := NewReplayer(cluster, options)
	for seed := range seedCount {
		require.NoError(t, replayer.Replay(t.Context(), Generate(seed, generatorOptions)), "seed %d", seed)
	}
	t.Log(replayer.Stats)
	return replayer.Stats
}

func TestReplayAcceptsCorrectCluster(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster()
	stats := replaySeeds(t, cluster, Options{IsExact: true}, allFeatures, 60)
	require.Greater(t, stats.CommandCount, 60*250)
	require.Zero(t, stats.VariationCount)
	require.Empty(t, cluster.state.ListLocks(), "a replay must leave no locks")
}

func TestReplayAcceptsFaultsAndVariations(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster()
	cluster.faultPercent, cluster.variation = 2, model.Variation{MissesStatusCache: true}
	stats := replaySeeds(t, cluster, Options{}, GeneratorOptions{HasSafePoints: true}, *faultSeedCount)
	require.Positive(t, stats.UnknownCount)
	require.Positive(t, stats.RetryCount)
	require.Positive(t, stats.VariationCount)
}

func TestReplayAcceptsInMemoryLocks(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster()
	cluster.variation = model.Variation{HasInMemoryLocks: true}
	require.Positive(t, replaySeeds(t, cluster, Options{}, GeneratorOptions{}, 30).VariationCount)
}

func changeMessage[Message proto.Message](change func(Message)) func(proto.Message) {
	return func(message proto.Message) {
		if typed, isMatch := message.(Message); isMatch {
			change(typed)
		}
	}
}

func findMismatch(t *testing.T, replayer *Replayer) *Mismatch {
	for seed := range uint64(200) {
		err := replayer.Replay(t.Context(), Generate(seed, GeneratorOptions{}))
		if mismatch, isMismatch := errors.AsType[*Mismatch](err); isMismatch {
			return mismatch
		}
		require.NoError(t, err)
	}
	require.FailNow(t, "no generated trace shows the bug")
	return nil
}

// The invariants that excuse a variation must not excuse these bugs.
func TestReplayRejectsBugsUnderFaults(t *testing.T) {
	for name, cluster := range map[string]*fakeCluster{
		"commit timestamp at or below a served read": {changeRequest: changeMessage(func(r *kvrpcpb.GetRequest) { ensureContext(r).StaleRead = true })},
		"commit timestamp ahead of PD": {changeRequest: changeMessage(func(r *kvrpcpb.PrewriteRequest) {
			if r.TryOnePc {
				r.MinCommitTs = r.StartVersion + 1_000_000<<logicalBits
			}
		})},
		"retry flag ignored": {changeRequest: changeMessage(func(r *kvrpcpb.PrewriteRequest) { ensureContext(r).IsRetryRequest = false })},
		"acknowledged commit drops a key": {changeRequest: changeMessage(func(r *kvrpcpb.CommitRequest) {
			r.Keys = r.Keys[:min(len(r.Keys), 1)]
		})},
		"wrong abort reason": {changeResponse: changeMessage(func(r *kvrpcpb.PrewriteResponse) {
			for _, keyError := range r.Errors {
				keyError.Abort = strings.ReplaceAll(keyError.Abort, "LockTsMismatch", "LockForUpdateTsMismatch")
			}
		})},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			faulty := newFakeCluster()
			faulty.faultPercent, faulty.changeRequest, faulty.changeResponse = 1, cluster.changeRequest, cluster.changeResponse
			require.NotEmpty(t, findMismatch(t, NewReplayer(faulty, Options{})).Difference.Path)
		})
	}
}

func TestShrinkFindsSmallTrace(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster()
	cluster.changeResponse = changeMessage(func(r *kvrpcpb.GetResponse) {
		if locked := r.GetError().GetLocked(); locked != nil {
			locked.LockTtl++
		}
	})
	replayer := NewReplayer(cluster, Options{IsExact: true})
	shrunk, mismatch := replayer.ShrinkMismatch(t.Context(), findMismatch(t, replayer))
	require.Equal(t, "error.locked.lock_ttl", mismatch.Difference.Path)
	require.LessOrEqual(t, len(shrunk), 3, shrunk.String())
}

func TestReplayReportsLineAndRelativeValues(t *testing.T) {
	cluster := newFakeCluster()
	cluster.changeResponse = changeMessage(func(r *kvrpcpb.GetResponse) { r.Error.Locked.LockVersion++ })
	steps, err := Parse(strings.NewReader(`{"op":"prewrite","request":{"mutations":[{"key":"a"}],"primary_lock":"a","start_version":10}}

{"op":"get","request":{"key":"a","version":20}}`))
	require.NoError(t, err)
	err = NewReplayer(cluster, Options{}).Replay(t.Context(), steps)
	require.ErrorContains(t, err, "line 3 (get): error.locked.lock_version: expected 10, got 11")
	require.Empty(t, cluster.state.ListLocks())
}

func TestReplayRejectsLostWakeUp(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster()
	cluster.changeRequest = changeMessage(func(r *kvrpcpb.PessimisticRollbackRequest) { r.StartVersion++ })
	steps, err := Parse(strings.NewReader(`{"op":"pessimistic_lock","request":{"mutations":[{"op":"PessimisticLock","key":"a"}],"start_version":10,"for_update_ts":10}}
{"op":"pessimistic_lock","background":true,"request":{"mutations":[{"op":"PessimisticLock","key":"a"}],"start_version":20,"for_update_ts":20}}
{"op":"pessimistic_rollback","request":{"keys":["a"],"start_version":10,"for_update_ts":10}}`))
	require.NoError(t, err)
	require.ErrorContains(t, NewReplayer(cluster, Options{}).Replay(t.Context(), steps), "line 2 (pessimistic_lock): errors[0].locked")
}

func TestReplayRejectsFalseAndMissedDeadlocks(t *testing.T) {
	t.Parallel()
	newLock := func(key string, startTS uint64, waitTimeout int64) Step {
		mutations := []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: []byte(key)}}
		step := NewStep(&kvrpcpb.PessimisticLockRequest{Mutations: mutations, StartVersion: startTS, ForUpdateTs: startTS, WaitTimeout: waitTimeout})
		step.IsBackground = waitTimeout == 0
		return step
	}
	steps := Trace{newLock("a", 10, -1), newLock("b", 20, -1), newLock("b", 10, 0), newLock("a", 20, 5)}
	falseChain := newFakeCluster()
	falseChain.changeResponse = changeMessage(func(r *kvrpcpb.PessimisticLockResponse) {
		if reported := getDeadlock(r); reported != nil {
			reported.WaitChain[0].Txn++
			reported.WaitChain[1].WaitForTxn++
		}
	})
	require.ErrorContains(t, NewReplayer(falseChain, Options{}).Replay(t.Context(), steps), "errors[0].deadlock.wait_chain[0].txn")

	noDetection := newFakeCluster()
	noDetection.changeRequest = changeMessage(func(r *kvrpcpb.PessimisticLockRequest) { r.IsFirstLock = true })
	require.ErrorContains(t, NewReplayer(noDetection, Options{IsExact: true}).Replay(t.Context(), steps), "errors[0].locked")
	tolerant := NewReplayer(noDetection, Options{})
	require.NoError(t, tolerant.Replay(t.Context(), steps))
	require.Equal(t, 1, tolerant.Stats.AbandonedCount)
}

func TestReplayProtectsCluster(t *testing.T) {
	cluster := newFakeCluster()
	cluster.changeRequest = changeMessage(func(*kvrpcpb.CommitRequest) { t.Error("a request that crashes TiKV was sent") })
	replayer := NewReplayer(cluster, Options{RetryTimeout: time.Second})
	require.ErrorContains(t, replayer.Replay(t.Context(), Trace{{Op: OpSafePoint, TS: 5, Line: 7}}), "line 7: safe_point")
	require.NoError(t, replayer.Replay(t.Context(), Trace{NewStep(&kvrpcpb.CommitRequest{StartVersion: 1, CommitVersion: 2})}))
	require.Equal(t, Stats{SkippedCount: 1}, replayer.Stats)
}

func TestReverseRCCheckTSScanDoesNotDependOnTheCollectorsProgress(t *testing.T) {
	const oldVersionCount, readTS = 20, 100
	key := []byte("k")
	var steps Trace
	appendPut := func(startTS uint64) {
		steps = append(steps, NewStep(&kvrpcpb.PrewriteRequest{Mutations: []*kvrpcpb.Mutation{{Key: key, Value: key}}, PrimaryLock: key, StartVersion: startTS}),
			NewStep(&kvrpcpb.CommitRequest{Keys: [][]byte{key}, StartVersion: startTS, CommitVersion: startTS + 1}))
	}
	for index := range uint64(oldVersionCount) {
		appendPut(2*index + 1)
	}
	appendPut(readTS + 1)
	scan := NewStep(&kvrpcpb.ScanRequest{
		Context: &kvrpcpb.Context{IsolationLevel: kvrpcpb.IsolationLevel_RCCheckTS}, StartKey: []byte("l"), EndKey: key, Reverse: true, Limit: 1, Version: readTS})
	steps = append(steps, scan, Step{Op: OpSafePoint, TS: readTS - 1}, scan)
	// The fake cluster collects garbage at about half of the safe points.
	const replayCount = 8
	replayer := NewReplayer(newFakeCluster(), Options{AllowsSafePoint: true})
	for range replayCount {
		require.NoError(t, replayer.Replay(t.Context(), steps))
	}
	require.Equal(t, replayCount, replayer.Stats.SkippedCount, "only the scan after the safe point is skipped")
}

func TestInterruptedReplayLeavesNoLocks(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cluster := newFakeCluster()
	cluster.changeResponse = changeMessage(func(*kvrpcpb.PrewriteResponse) { cancel() })
	prewrite := NewStep(&kvrpcpb.PrewriteRequest{StartVersion: 1, Mutations: []*kvrpcpb.Mutation{{Key: []byte("a")}}})
	require.ErrorIs(t, NewReplayer(cluster, Options{}).Replay(ctx, Trace{prewrite}), context.Canceled)
	require.Empty(t, cluster.state.ListLocks())
}

func TestReplayGivesUpAfterRetryTimeout(t *testing.T) {
	cluster := newFakeCluster()
	cluster.faultPercent = 100
	err := NewReplayer(cluster, Options{RetryTimeout: 20 * time.Millisecond}).Replay(t.Context(), Generate(1, GeneratorOptions{}))
	require.ErrorContains(t, err, "the request was lost")
}

// The last request of each trace has ended or hung a running TiKV.
func TestReplaySkipsRequestsThatHarmTiKV(t *testing.T) {
	const sharedLock = `{"op":"pessimistic_lock","request":{"mutations":[{"op":"SharedPessimisticLock","key":"a"}],"start_version":%d}}` + "\n"
	for _, text := range []string{
		`{"op":"scan_lock","request":{"start_key":"b","end_key":"a"}}`,
		`{"op":"batch_rollback","request":{"start_version":1,"keys":["a","a"]}}`,
		`{"op":"prewrite","request":{"start_version":1,"try_one_pc":true,"assertion_level":"Strict","mutations":[{"key":"a"},{"key":"a"},{"key":"b","assertion":"Exist"}]}}`,
		fmt.Sprintf(sharedLock, 1) + `{"op":"flush","request":{"start_ts":2,"generation":1,"mutations":[{"op":"SharedLock","key":"a"}]}}`,
		fmt.Sprintf(sharedLock+sharedLock, 1, 2) + `{"op":"resolve_lock","request":{"txn_infos":[{"txn":1},{"txn":2}]}}`,
	} {
		steps, err := Parse(strings.NewReader(text))
		require.NoError(t, err)
		replayer := NewReplayer(newFakeCluster(), Options{})
		require.NoError(t, replayer.Replay(t.Context(), steps))
		require.Equal(t, Stats{CommandCount: len(steps) - 1, SkippedCount: 1}, replayer.Stats, text)
	}
}

// The lock on "a" has a stored copy and a newer one in memory. The resolution leaves
// the in-memory lock on "b", so the last request waits in only one possible state.
const unresolvedMemoryLockTrace = `
{"op":"pessimistic_lock","request":{"mutations":[{"op":"PessimisticLock","key":"a"}],"primary_lock":"a","start_version":10,"for_update_ts":10,"lock_ttl":1}}
{"op":"transfer_leader","route":"a"}
{"op":"pessimistic_lock","request":{"mutations":[{"op":"PessimisticLock","key":"a"}],"primary_lock":"a","start_version":10,"for_update_ts":11,"lock_ttl":3000}}
{"op":"pessimistic_lock","request":{"mutations":[{"op":"PessimisticLock","key":"b"}],"primary_lock":"b","start_version":20,"for_update_ts":20}}
{"op":"resolve_lock","route":"b","request":{"start_version":20}}
{"op":"pessimistic_lock","background":true,"request":{"mutations":[{"op":"PessimisticLock","key":"b"}],"primary_lock":"b","start_version":30,"for_update_ts":30}}
`

func TestReplayAcceptsWaitForUnresolvedInMemoryLock(t *testing.T) {
	for _, answersProbes := range []bool{true, false} {
		t.Run(fmt.Sprint("answersProbes=", answersProbes), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, expectedWaitCount := newFakeCluster(), 1
				cluster.variation = model.Variation{HasInMemoryLocks: true}
				if !answersProbes {
					expectedWaitCount = 0
					cluster.changeResponse = changeMessage(func(r *kvrpcpb.ScanLockResponse) { r.Error = &kvrpcpb.KeyError{Abort: "injected"} })
				}
				steps, err := Parse(strings.NewReader(unresolvedMemoryLockTrace))
				require.NoError(t, err)
				replayer := NewReplayer(cluster, Options{})
				require.NoError(t, replayer.Replay(t.Context(), steps))
				require.Equal(t, 5, replayer.Stats.CommandCount)
				require.Equal(t, expectedWaitCount, replayer.Stats.WaitCount)
				require.Zero(t, replayer.Stats.AbandonedCount)
			})
		})
	}
}
