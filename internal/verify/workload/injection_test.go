package workload_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/verify/testcluster"
	"github.com/parvane/kvbridge/internal/verify/workload"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

// interceptor imitates a server bug. It may change the request before send and
// the response after it, or answer without calling send. A nil response is a transport error.
type interceptor func(request any, send func() any) any

type interceptingClient struct {
	tikv.Client
	intercept interceptor
	isEnabled *atomic.Bool
}

func (c interceptingClient) SendRequest(ctx context.Context, address string, request *tikvrpc.Request, timeout time.Duration) (*tikvrpc.Response, error) {
	if c.isEnabled != nil && !c.isEnabled.Load() {
		return c.Client.SendRequest(ctx, address, request, timeout)
	}
	var sendError error
	response := c.intercept(request.Req, func() any {
		response, err := c.Client.SendRequest(ctx, address, request, timeout)
		if sendError = err; err != nil {
			return nil
		}
		return response.Resp
	})
	if sendError != nil {
		return nil, sendError
	}
	return &tikvrpc.Response{Resp: response}, nil
}

func interceptRequests(config *workload.Config, intercept interceptor, isEnabled *atomic.Bool) {
	addresses := config.PDAddresses
	config.Connect = func(ctx context.Context) (*tikv.KVStore, error) {
		store, err := frontend.Connect(ctx, addresses)
		if err == nil {
			store.SetTiKVClient(interceptingClient{store.GetTiKVClient(), intercept, isEnabled})
		}
		return store, err
	}
}

func cancelAfterImportedChunks(count int64, cancel func()) interceptor {
	var chunkCount atomic.Int64
	return func(request any, send func() any) any {
		response := send()
		if prewrite, ok := request.(*kvrpcpb.PrewriteRequest); ok && len(prewrite.Mutations) > 100 && chunkCount.Add(1) == count {
			cancel()
		}
		return response
	}
}

func editRequests[T any](edit func(*T)) interceptor {
	return func(request any, send func() any) any {
		if typed, ok := request.(*T); ok {
			edit(typed)
		}
		return send()
	}
}

func editResponses[T any](edit func(*T)) interceptor {
	return func(_ any, send func() any) any {
		response := send()
		if typed, ok := response.(*T); ok {
			edit(typed)
		}
		return response
	}
}

func isTableKey(key []byte) bool { return bytes.HasPrefix(key, []byte("t")) }

// dropWrites acknowledges the selected mutations but only locks their keys.
func dropWrites(isSelected func(*kvrpcpb.Mutation) bool) interceptor {
	return editRequests(func(request *kvrpcpb.PrewriteRequest) {
		for _, mutation := range request.Mutations {
			if isTableKey(mutation.Key) && isSelected(mutation) {
				mutation.Op, mutation.Value = kvrpcpb.Op_Lock, nil
			}
		}
	})
}

// returnFirstLockedValue answers each lock of a key with the value of its first lock.
func returnFirstLockedValue() interceptor {
	var firstValues sync.Map
	return func(request any, send func() any) any {
		response := send()
		if lock, ok := response.(*kvrpcpb.PessimisticLockResponse); ok && len(lock.Results) == 1 && len(lock.Results[0].Value) > 0 {
			value, _ := firstValues.LoadOrStore(string(request.(*kvrpcpb.PessimisticLockRequest).Mutations[0].Key), lock.Results[0].Value)
			lock.Results[0].Value = value.([]byte)
		}
		return response
	}
}

// returnFirstReadValue imitates a cache that is never invalidated.
func returnFirstReadValue() interceptor {
	var firstValues sync.Map
	return func(request any, send func() any) any {
		response := send()
		if get, ok := response.(*kvrpcpb.GetResponse); ok && len(get.Value) > 0 && isTableKey(request.(*kvrpcpb.GetRequest).Key) {
			value, _ := firstValues.LoadOrStore(string(request.(*kvrpcpb.GetRequest).Key), get.Value)
			get.Value = value.([]byte)
		}
		return response
	}
}

// reportOnePhaseCommitAsFailed answers a committed update of a table with a key error.
func reportOnePhaseCommitAsFailed(request any, send func() any) any {
	response := send()
	if prewrite, ok := response.(*kvrpcpb.PrewriteResponse); ok && prewrite.OnePcCommitTs != 0 && isTableKey(request.(*kvrpcpb.PrewriteRequest).PrimaryLock) {
		return &kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{{Abort: "injected"}}}
	}
	return response
}

func grantLocksWithoutWaiting(request any, send func() any) any {
	if lock, ok := request.(*kvrpcpb.PessimisticLockRequest); ok && lock.WaitTimeout < 0 {
		return &kvrpcpb.PessimisticLockResponse{}
	}
	return send()
}

// losePrimaryCommits acknowledges the commit of a lone key without sending it.
func losePrimaryCommits(request any, send func() any) any {
	if commit, ok := request.(*kvrpcpb.CommitRequest); ok && len(commit.Keys) == 1 && isTableKey(commit.Keys[0]) {
		return &kvrpcpb.CommitResponse{}
	}
	return send()
}

func TestInjectedBugsAreDetected(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		workload, expected string
		bug                interceptor
		// startsEarly enables the bug during the set-up as well.
		startsEarly bool
	}{
		"stale get": {workload: "freight", expected: "track: read at", bug: returnFirstReadValue()},
		"corrupt batch get": {workload: "freight", expected: "does not match columns", bug: editResponses(func(r *kvrpcpb.BatchGetResponse) {
			for _, pair := range r.Pairs {
				if len(pair.Value) > 0 {
					pair.Value[len(pair.Value)-1]++
				}
			}
		})},
		"scan skips a row": {workload: "freight", expected: "statement: scan at", bug: editResponses(func(r *kvrpcpb.ScanResponse) {
			if len(r.Pairs) == 100 {
				r.Pairs = slices.Delete(r.Pairs, 50, 51)
			}
		})},
		"empty coprocessor result": {workload: "freight", expected: "the index scan returned 0 entries",
			bug: editResponses(func(r *coprocessor.Response) { r.Data = nil })},
		"lost freight commits": {workload: "freight", expected: "acknowledged commits are missing",
			bug: dropWrites(func(*kvrpcpb.Mutation) bool { return true })},
		"stale lock value":      {workload: "hot-account", expected: "lost update", bug: returnFirstLockedValue()},
		"failed commit applied": {workload: "hot-row", expected: "was reported as failed", bug: reportOnePhaseCommitAsFailed},
		"stale wide row":        {workload: "wide-rows", expected: "returned version", bug: returnFirstReadValue()},
		"partial large transaction": {workload: "large-transaction", expected: "rows of large, expected",
			bug: dropWrites(func(m *kvrpcpb.Mutation) bool { return m.Key[len(m.Key)-1] == 7 })},
		"lost lock":           {workload: "long-locks", expected: "which a live transaction holds", bug: grantLocksWithoutWaiting},
		"lost primary commit": {workload: "lock-storm", expected: "expected version 1", bug: losePrimaryCommits, startsEarly: true},
		"lost deletion": {workload: "long-scan", expected: "differ from the 100 survivors", startsEarly: true,
			bug: dropWrites(func(m *kvrpcpb.Mutation) bool { return m.Op == kvrpcpb.Op_Del && m.Key[len(m.Key)-1] == 7 })},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newReducedConfig(testcluster.Start(t, testcluster.Options{AdapterCount: 1}), test.workload)
			config.Stress.WaiterCount, config.Duration = 4, time.Millisecond
			isContinuous := slices.Contains([]string{"freight", "wide-rows", "hot-row", "hot-account"}, test.workload)
			if test.workload == "wide-rows" {
				config.RowCount = 10
			}
			if strings.Contains(name, "coprocessor") {
				config.RangeReads = workload.RangeReadsCoprocessor
			}
			var isEnabled atomic.Bool
			isEnabled.Store(test.startsEarly)
			var requestCount atomic.Int64
			interceptRequests(&config, func(request any, send func() any) any {
				requestCount.Add(1)
				return test.bug(request, send)
			}, &isEnabled)
			// A continuous workload runs for a number of requests, however slow the machine is.
			config.OnMeasurementStart = func() {
				isEnabled.Store(true)
				for isContinuous && requestCount.Load() < 2000 {
					time.Sleep(10 * time.Millisecond)
				}
			}
			requireViolation(t, config, test.expected)
		})
	}
}

func requireViolation(t *testing.T, config workload.Config, expected string) {
	t.Helper()
	report, err := workload.Run(t.Context(), config)
	require.NoError(t, err)
	require.Positive(t, report.Summary.Violations, report.Format())
	require.Contains(t, strings.Join(report.Workloads[0].ViolationMessages, "\n"), expected)
}
