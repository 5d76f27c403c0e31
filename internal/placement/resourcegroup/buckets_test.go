package resourcegroup

import (
	"math"
	"testing"
	"time"

	rmpb "github.com/pingcap/kvproto/pkg/resource_manager"
	"github.com/stretchr/testify/require"
)

func TestGreedyClientsShareFillRate(t *testing.T) {
	const fillRate, clientCount, seconds = 1000, 4, 600
	group := newDefaultGroup()
	group.RUSettings.RU.Settings = &rmpb.TokenLimitSettings{FillRate: fillRate, BurstLimit: fillRate}
	var buckets Buckets
	var granted [clientCount]float64
	// Each client asks again one second before its period ends, as PD's client does.
	for second := range int64(seconds) {
		clientID := uint64(second % clientCount)
		request := Request{ClientID: clientID, Tokens: 1e6, Period: defaultPeriod}
		granted[clientID] += buckets.Grant(group, request, time.Unix(second, 0)).GrantedTokens.Tokens
	}
	for _, tokens := range granted {
		require.InEpsilon(t, fillRate*seconds/clientCount, tokens, 0.05)
	}
}

func TestUnlimitedGroupIsNeverThrottled(t *testing.T) {
	var buckets Buckets
	granted := buckets.Grant(newDefaultGroup(), Request{Tokens: 1e15}, time.Now())
	require.InDelta(t, 1e15, granted.GrantedTokens.Tokens, 0)
	require.Zero(t, granted.TrickleTimeMs)
}

func newLimitedGroup(fillRate int64) *rmpb.ResourceGroup {
	group := newDefaultGroup()
	group.RUSettings.RU.Settings = &rmpb.TokenLimitSettings{FillRate: uint64(fillRate), BurstLimit: fillRate}
	return group
}

func TestLoweredRateAppliesAtOnce(t *testing.T) {
	var buckets Buckets
	request := Request{Tokens: 1e6, Period: defaultPeriod}
	buckets.Grant(newLimitedGroup(2000), request, time.Unix(0, 0))
	for second := int64(5); second <= 50; second += 5 {
		require.InDelta(t, 250, buckets.Grant(newLimitedGroup(50), request, time.Unix(second, 0)).GrantedTokens.Tokens, 50)
	}
	// No debt remains that would throttle a request within the burst limit.
	require.Zero(t, buckets.Grant(newLimitedGroup(50), Request{Tokens: 50}, time.Unix(60, 0)).TrickleTimeMs)
}

func TestClientBelowTheRateMaySpendAtTheFullRate(t *testing.T) {
	const fillRate = 10000
	var buckets Buckets
	for second := int64(0); second < 50; second += 5 {
		granted := buckets.Grant(newLimitedGroup(fillRate), Request{Tokens: 15000, Period: defaultPeriod}, time.Unix(second, 0))
		require.InDelta(t, 15000, granted.GrantedTokens.Tokens, 0)
		require.EqualValues(t, 1500, granted.TrickleTimeMs)
	}
}

func TestClientsThatAskTogetherGetEqualShares(t *testing.T) {
	const fillRate, clientCount, seconds = 1000, 40, 6000
	var buckets Buckets
	var granted [clientCount]float64
	for second := int64(0); second < seconds; second += 4 {
		for clientID := range uint64(clientCount) {
			request := Request{ClientID: clientID, Tokens: 1e6, Period: defaultPeriod}
			granted[clientID] += buckets.Grant(newLimitedGroup(fillRate), request, time.Unix(second, 0)).GrantedTokens.Tokens
		}
	}
	for _, tokens := range granted {
		require.InEpsilon(t, fillRate*seconds/clientCount, tokens, 0.05)
	}
}

func TestDemandOfNaNGetsTheFillRate(t *testing.T) {
	const fillRate = 1000
	var buckets Buckets
	for second := range int64(10) {
		granted := buckets.Grant(newLimitedGroup(fillRate), Request{Tokens: math.NaN()}, time.Unix(second, 0))
		require.InDelta(t, fillRate, granted.GrantedTokens.Tokens, 0)
	}
}
