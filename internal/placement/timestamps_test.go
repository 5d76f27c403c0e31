package placement_test

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestTimestampsIncreaseAcrossFailoversAndClockSteps(t *testing.T) {
	var wallOffset atomic.Int64
	h := startHarness(t, placementtest.Options{MemberCount: 3, Configure: func(_ int, config *placement.Config) {
		config.GetWallTime = func() time.Time { return time.Now().Add(time.Duration(wallOffset.Load())) }
	}})
	// Each timestamp must exceed all that any client had received before the request.
	var highest atomic.Uint64
	var clients sync.WaitGroup
	ctx, cancel := context.WithCancel(h.ctx)
	defer clients.Wait()
	defer cancel()
	for range 3 {
		client := h.newPDClient()
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				floor := highest.Load()
				if timestamp, err := getTimestamp(ctx, client); err == nil {
					assert.Greater(t, timestamp, floor)
					highest.CompareAndSwap(floor, timestamp)
				}
			}
		})
	}
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		for _, stop := range []func(int){h.Kill, h.Stop} {
			wallOffset.Store(int64(step))
			leaderIndex := h.WaitForLeader()
			stop(leaderIndex)
			timestamp := h.waitForTimestamp()
			require.WithinDuration(t, time.Now(), oracle.GetTimeFromTS(timestamp), time.Minute)
			h.Restart(leaderIndex)
			h.WaitUntilReady()
		}
	}
	before := h.waitForTimestamp()
	for index := range 3 {
		h.Kill(index)
	}
	for index := range 3 {
		h.Restart(index)
	}
	require.Greater(t, h.waitForTimestamp(), before)
	require.Eventually(t, func() bool { return highest.Load() > before }, testTimeout, pollInterval)
}

func TestErrorsHavePDShapes(t *testing.T) {
	h := startHarness(t, placementtest.Options{MemberCount: 3})
	leaderIndex := h.WaitForLeader()
	leader, follower := pdpb.NewPDClient(h.dialMember(leaderIndex)), pdpb.NewPDClient(h.dialMember((leaderIndex+1)%3))
	members, err := follower.GetMembers(h.ctx, &pdpb.GetMembersRequest{})
	require.NoError(t, err)
	require.Len(t, members.Members, 3)
	require.Equal(t, []string{"http://" + h.Addresses()[leaderIndex]}, members.Leader.ClientUrls)
	header := &pdpb.RequestHeader{ClusterId: members.Header.ClusterId}

	_, err = follower.GetRegion(h.ctx, &pdpb.GetRegionRequest{Header: header})
	require.EqualError(t, err, "rpc error: code = Unavailable desc = not leader")
	_, err = leader.GetGCSafePoint(h.ctx, &pdpb.GetGCSafePointRequest{})
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	require.ErrorContains(t, err, "mismatch cluster id")
	found, err := leader.GetRegion(h.ctx, &pdpb.GetRegionRequest{Header: header})
	require.NoError(t, err)
	require.Equal(t, pdpb.ErrorType_NOT_BOOTSTRAPPED, found.Header.Error.Type)
	_, err = leader.PutStore(h.ctx, &pdpb.PutStoreRequest{Header: header})
	require.Equal(t, codes.Unimplemented, status.Code(err))

	for count, expected := range map[uint32]string{0: "tso count should be positive", 1 << 18: "maximum number of retries exceeded"} {
		stream, err := leader.Tso(h.ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pdpb.TsoRequest{Header: header, Count: count}))
		_, err = stream.Recv()
		require.ErrorContains(t, err, expected)
	}
}

func TestSafePointsSurviveFailover(t *testing.T) {
	h := startHarness(t, placementtest.Options{MemberCount: 3})
	updateService := func(id string, ttl int64, safePoint, expectedMinimum uint64) {
		t.Helper()
		minimum, err := h.pd.UpdateServiceGCSafePoint(h.ctx, id, ttl, safePoint)
		require.NoError(t, err)
		require.Equal(t, expectedMinimum, minimum)
	}
	updateService("backup", 3600, 50, 0)
	updateService("gc_worker", math.MaxInt64, 100, 50)
	updateService("late", 3600, 40, 50)
	_, err := h.pd.UpdateServiceGCSafePoint(h.ctx, "gc_worker", 10, 100)
	require.ErrorContains(t, err, "must be infinity")
	_, err = h.pd.UpdateServiceGCSafePoint(h.ctx, "gc_worker", 0, 100)
	require.ErrorContains(t, err, "cannot remove")
	_, err = h.pd.UpdateGCSafePoint(h.ctx, 50)
	require.NoError(t, err)
	external := h.waitForTimestamp()
	require.NoError(t, h.pd.SetExternalTimestamp(h.ctx, external))

	h.failOver()

	safePoint, err := h.pd.UpdateGCSafePoint(h.ctx, 20)
	require.NoError(t, err)
	require.EqualValues(t, 50, safePoint)
	listed, err := h.http.GetGCSafePoint(h.ctx)
	require.NoError(t, err)
	require.Len(t, listed.ServiceGCSafepoints, 2)
	require.EqualValues(t, 50, listed.MinServiceGcSafepoint)
	updateService("backup", 0, 0, 100)
	updateService("brief", 1, 100, 100)
	_, err = h.pd.UpdateServiceGCSafePoint(h.ctx, "gc_worker", math.MaxInt64, 200)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		minimum, err := h.pd.UpdateServiceGCSafePoint(h.ctx, "absent", 0, 0)
		return err == nil && minimum == 200
	}, testTimeout, pollInterval)

	require.ErrorContains(t, h.pd.SetExternalTimestamp(h.ctx, external), "larger than current external timestamp")
	require.ErrorContains(t, h.pd.SetExternalTimestamp(h.ctx, math.MaxInt64), "not be larger than global ts")
	stored, err := h.pd.GetExternalTimestamp(h.ctx)
	require.NoError(t, err)
	require.Equal(t, external, stored)
}

// BenchmarkTsoStream sends single requests, one at a time on each stream.
func BenchmarkTsoStream(b *testing.B) {
	cluster := placementtest.Start(b, memkv.New(), placementtest.Options{})
	b.SetParallelism(5)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		connection, err := transport.Security{}.DialGRPC(cluster.Addresses()[0])
		require.NoError(b, err)
		defer func() { _ = connection.Close() }()
		client := pdpb.NewPDClient(connection)
		members, err := client.GetMembers(b.Context(), &pdpb.GetMembersRequest{})
		require.NoError(b, err)
		stream, err := client.Tso(b.Context())
		require.NoError(b, err)
		request := &pdpb.TsoRequest{Header: &pdpb.RequestHeader{ClusterId: members.Header.ClusterId}, Count: 1}
		for last := uint64(0); iterations.Next(); {
			require.NoError(b, stream.Send(request))
			response, err := stream.Recv()
			require.NoError(b, err)
			timestamp := oracle.ComposeTS(response.Timestamp.Physical, response.Timestamp.Logical)
			if timestamp <= last {
				b.Errorf("timestamp %d follows %d", timestamp, last)
			}
			last = timestamp
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
}
