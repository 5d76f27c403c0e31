package placement_test

import (
	"context"
	"math"
	"net"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/placement/placementtest"
)

func requestTimestamp(ctx context.Context, client pdpb.PDClient, request *pdpb.TsoRequest) (*pdpb.TsoResponse, error) {
	stream, err := client.Tso(ctx)
	if err != nil {
		return nil, err
	}
	_ = stream.Send(request) // Recv returns the status of a stream that has failed.
	return stream.Recv()
}

func TestFollowerForwardsOnlyToTheLeader(t *testing.T) {
	h := startHarness(t, placementtest.Options{MemberCount: 3})
	h.startAdapters()
	leaderIndex, header := h.WaitForLeader(), &pdpb.RequestHeader{ClusterId: h.pd.GetClusterID(h.ctx)}
	follower := pdpb.NewPDClient(h.dialMember((leaderIndex + 1) % 3))
	forwardTo := func(address string) context.Context {
		return metadata.AppendToOutgoingContext(h.ctx, "pd-forwarded-host", "http://"+address)
	}
	for _, member := range []pdpb.PDClient{follower, pdpb.NewPDClient(h.dialMember(leaderIndex))} {
		ctx, before := forwardTo(h.Addresses()[leaderIndex]), h.waitForTimestamp()
		region, err := member.GetRegion(ctx, &pdpb.GetRegionRequest{Header: header})
		require.NoError(t, err)
		require.Equal(t, h.getRegion("").Meta, region.Region)
		response, err := requestTimestamp(ctx, member, &pdpb.TsoRequest{Header: header, Count: 1})
		require.NoError(t, err)
		require.IsIncreasing(t, []uint64{before, oracle.ComposeTS(response.Timestamp.Physical, response.Timestamp.Logical), h.waitForTimestamp()})
		_, err = member.GetRegion(ctx, &pdpb.GetRegionRequest{})
		require.ErrorContains(t, err, "mismatch cluster id")
	}

	outsider, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer outsider.Close()
	for _, address := range []string{outsider.Addr().String(), h.Addresses()[(leaderIndex+2)%3]} {
		_, err := follower.GetRegion(forwardTo(address), &pdpb.GetRegionRequest{Header: header})
		require.Equal(t, codes.InvalidArgument, status.Code(err))
		_, err = requestTimestamp(forwardTo(address), follower, &pdpb.TsoRequest{Header: header, Count: 1})
		require.Equal(t, codes.InvalidArgument, status.Code(err))
	}
	require.NoError(t, outsider.SetDeadline(time.Now().Add(pollInterval)))
	_, err = outsider.Accept()
	require.Error(t, err, "a member dialed the forwarded host")
}

func TestClientGetsTimestampsThroughFollowers(t *testing.T) {
	h := startHarness(t, placementtest.Options{MemberCount: 3})
	previous := h.waitForTimestamp()
	require.NoError(t, h.pd.UpdateOption(opt.EnableTSOFollowerProxy, true))
	for range 300 {
		timestamp, err := getTimestamp(h.ctx, h.pd)
		require.NoError(t, err)
		require.Greater(t, timestamp, previous)
		previous = timestamp
	}
}

func TestTimestampErrorsMatchPD(t *testing.T) {
	h := startHarness(t, placementtest.Options{MemberCount: 3})
	leaderIndex, header := h.WaitForLeader(), &pdpb.RequestHeader{ClusterId: h.pd.GetClusterID(h.ctx)}
	leader, follower := pdpb.NewPDClient(h.dialMember(leaderIndex)), pdpb.NewPDClient(h.dialMember((leaderIndex+1)%3))
	_, err := requestTimestamp(h.ctx, follower, &pdpb.TsoRequest{Count: 1})
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	_, err = requestTimestamp(h.ctx, follower, &pdpb.TsoRequest{Header: header, Count: 1})
	require.EqualError(t, err, "rpc error: code = Unknown desc = [PD:tso:ErrGenerateTimestamp]generate timestamp failed, requested pd is not leader of cluster")
	_, err = requestTimestamp(h.ctx, leader, &pdpb.TsoRequest{Header: header})
	require.EqualError(t, err, "rpc error: code = Unknown desc = [PD:tso:ErrGenerateTimestamp]generate timestamp failed, tso count should be positive")
	_, err = requestTimestamp(h.ctx, leader, &pdpb.TsoRequest{Header: header, Count: 1, DcLocation: "east"})
	require.ErrorContains(t, err, "[PD:tso:ErrGetAllocator]get allocator failed, east allocator not found")
	_, err = requestTimestamp(h.ctx, leader, &pdpb.TsoRequest{Header: header, Count: 1, DcLocation: "global"})
	require.NoError(t, err)

	allocated, err := leader.AllocID(h.ctx, &pdpb.AllocIDRequest{Header: header})
	require.NoError(t, err)
	require.NotZero(t, allocated.Id, "AllocID needs no adapter")
	require.NotContains(t, h.startAdapters(), allocated.Id)
}

func TestSplitAndScatterResultsMatchPD(t *testing.T) {
	h := startHarness(t, placementtest.Options{})
	h.startAdapters()
	requireSplit := func(expectedPercentage uint64, expectedCount int, keys ...[]byte) {
		t.Helper()
		response, err := h.pd.SplitRegions(h.ctx, keys)
		require.NoError(t, err)
		require.Equal(t, expectedPercentage, response.FinishedPercentage)
		require.Len(t, response.RegionsId, expectedCount)
	}
	requireSplit(0, 0)
	requireSplit(100, 1, encodeKey("b"))
	// A key that already starts a region is unprocessed, and the percentage is rounded up.
	requireSplit(67, 2, encodeKey("a"), encodeKey("b"), encodeKey("c"))
	_, err := h.pd.SplitAndScatterRegions(h.ctx, [][]byte{encodeKey("b")})
	require.ErrorContains(t, err, "empty region")

	const unknownID = 1 << 40
	_, err = h.pd.ScatterRegions(h.ctx, []uint64{unknownID})
	require.ErrorContains(t, err, "region not found")
	_, err = h.pd.ScatterRegions(h.ctx, []uint64{unknownID, unknownID + 1})
	require.ErrorContains(t, err, "empty region")
	first, second := h.getRegion("a").Meta.Id, h.getRegion("b").Meta.Id
	response, err := h.pd.ScatterRegions(h.ctx, []uint64{first, unknownID, second, first})
	require.NoError(t, err)
	require.EqualValues(t, 67, response.FinishedPercentage)
	require.Equal(t, []uint64{unknownID}, response.FailedRegionsId)
}

func TestServiceSafePointMinimumMatchesPD(t *testing.T) {
	h := startHarness(t, placementtest.Options{})
	client, header := pdpb.NewPDClient(h.dialMember(0)), &pdpb.RequestHeader{ClusterId: h.pd.GetClusterID(h.ctx)}
	requireMinimum := func(id string, safePoint uint64, expectedID string, expectedSafePoint uint64) {
		t.Helper()
		response, err := client.UpdateServiceGCSafePoint(h.ctx,
			&pdpb.UpdateServiceGCSafePointRequest{Header: header, ServiceId: []byte(id), TTL: math.MaxInt64, SafePoint: safePoint})
		require.NoError(t, err)
		require.Equal(t, expectedID, string(response.ServiceId))
		require.Equal(t, expectedSafePoint, response.MinSafePoint)
	}
	requireMinimum("gc_worker", math.MaxUint64, "gc_worker", 0)
	requireMinimum("gc_worker", 10, "gc_worker", 10)
	// The call that creates a tie reports the previous minimum, and later calls the lowest ID.
	requireMinimum("backup", 10, "gc_worker", 10)
	requireMinimum("other", 20, "backup", 10)
	requireMinimum("backup", 30, "gc_worker", 10)
}

func TestResetTimestampSurvivesARestart(t *testing.T) {
	h := startHarness(t, placementtest.Options{})
	h.startAdapters()
	now := h.waitForTimestamp()
	future := oracle.GoTimeToTS(oracle.GetTimeFromTS(now).Add(48 * time.Hour))
	require.ErrorContains(t, h.http.ResetTS(h.ctx, now, false), "403")
	require.ErrorContains(t, h.http.ResetTS(h.ctx, future, false), "403")
	require.ErrorContains(t, h.http.ResetTS(h.ctx, math.MaxUint64, true), "403")
	require.NoError(t, h.http.ResetTS(h.ctx, now, true))
	require.Less(t, h.waitForTimestamp(), future)

	require.NoError(t, h.http.ResetTS(h.ctx, future, true))
	h.Kill(0)
	h.Restart(0)
	require.Greater(t, h.waitForTimestamp(), future)
}
