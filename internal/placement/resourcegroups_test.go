package placement_test

import (
	"fmt"
	"strconv"
	"testing"

	rmpb "github.com/pingcap/kvproto/pkg/resource_manager"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/resource_group/controller"

	"github.com/parvane/kvbridge/internal/placement/placementtest"
)

func newResourceGroup(fillRate uint64) *rmpb.ResourceGroup {
	limits := &rmpb.TokenLimitSettings{FillRate: fillRate, BurstLimit: int64(fillRate)}
	return &rmpb.ResourceGroup{
		Name: "reports", Mode: rmpb.GroupMode_RUMode, Priority: 1,
		RUSettings: &rmpb.GroupRequestUnitSettings{RU: &rmpb.TokenBucket{Settings: limits}},
	}
}

func TestResourceGroupControllerWorksAcrossFailover(t *testing.T) {
	h := startHarness(t, placementtest.Options{MemberCount: 3})
	_, err := h.pd.AddResourceGroup(h.ctx, newResourceGroup(1000))
	require.NoError(t, err)
	groups, err := controller.NewResourceGroupController(h.ctx, 1, h.pd, nil)
	require.NoError(t, err)
	groups.Start(h.ctx)
	defer func() { require.NoError(t, groups.Stop()) }()
	// The writes cost about 100 RU each, so they need tokens beyond the initial 1,000.
	write := func(groupName string) {
		for range 15 {
			retry(h, func() (*rmpb.Consumption, error) {
				consumption, _, _, _, err := groups.OnRequestWait(h.ctx, groupName, controller.NewTestRequestInfo(true, 100<<10, 1))
				return consumption, err
			})
		}
	}
	write("default")
	write("reports")
	retry(h, func() (string, error) { return h.pd.ModifyResourceGroup(h.ctx, newResourceGroup(2000)) })
	require.Eventually(t, func() bool {
		return groups.GetActiveResourceGroup("reports").GetRUSettings().GetRU().GetSettings().GetFillRate() == 2000
	}, testTimeout, pollInterval)

	h.failOver()

	write("reports")
	write("default")
	require.Eventually(t, func() bool {
		group, err := h.pd.GetResourceGroup(h.ctx, "reports", pd.WithRUStats)
		return err == nil && group.RUStats.WRU > 0
	}, testTimeout, pollInterval)

	listed, err := h.pd.ListResourceGroups(h.ctx)
	require.NoError(t, err)
	require.Len(t, listed, 2)
	require.Equal(t, "default", listed[0].Name)
	_, err = h.pd.DeleteResourceGroup(h.ctx, "default")
	require.ErrorContains(t, err, "cannot delete reserved group")
	_, err = h.pd.DeleteResourceGroup(h.ctx, "reports")
	require.NoError(t, err)
	_, err = h.pd.GetResourceGroup(h.ctx, "reports")
	require.ErrorContains(t, err, "resource group not found")
	_, err = h.pd.ModifyResourceGroup(h.ctx, newResourceGroup(1))
	require.ErrorContains(t, err, "does not exist")
	_, err = h.pd.AddResourceGroup(h.ctx, nil)
	require.ErrorContains(t, err, "invalid group settings")
}

// countEtcdReads returns the total of all members in the test process.
func countEtcdReads(t *testing.T) (readCount float64) {
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "etcd_mvcc_range_total" {
			readCount = family.Metric[0].Counter.GetValue()
		}
	}
	return readCount
}

func TestTokenRequestReadsItsGroupsTogether(t *testing.T) {
	const groupCount = 50
	h := startHarness(t, placementtest.Options{MemberCount: 1})
	batch := &rmpb.TokenBucketsRequest{Requests: []*rmpb.TokenBucketRequest{{ResourceGroupName: "absent"}, {ResourceGroupName: "default"}}}
	for index := range groupCount {
		group := newResourceGroup(1000)
		group.Name += strconv.Itoa(index)
		retry(h, func() (string, error) { return h.pd.AddResourceGroup(h.ctx, group) })
		batch.Requests = append(batch.Requests, &rmpb.TokenBucketRequest{ResourceGroupName: group.Name})
	}
	// Parallel tests can only add to the count, so one low count suffices.
	responses := retry(h, func() ([]*rmpb.TokenBucketResponse, error) {
		previousCount := countEtcdReads(t)
		responses, err := h.pd.AcquireTokenBuckets(h.ctx, batch)
		if readCount := countEtcdReads(t) - previousCount; err == nil && (readCount == 0 || readCount >= groupCount) {
			err = fmt.Errorf("request for %d groups made %v etcd reads", groupCount, readCount)
		}
		return responses, err
	})
	require.Len(t, responses, groupCount+1)
	for index, response := range responses {
		require.Equal(t, batch.Requests[index+1].ResourceGroupName, response.ResourceGroupName)
	}
}
