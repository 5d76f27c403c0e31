package command

import (
	"errors"
	"math"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// controlCapture keeps the implementation that is registered with it.
type controlCapture struct{ topology.ControlServer }

func (c *controlCapture) RegisterService(_ *grpc.ServiceDesc, implementation any) {
	c.ControlServer = implementation.(topology.ControlServer)
}

func TestCommandThatWouldBlockIsCountedOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(bulkKeyCount) // Their commit bypasses the cache.
		f.putKeys("value", keys...)
		var control controlCapture
		f.config.Regions.RegisterService(&control)
		var reportID uint64
		pollRequestRate := func() float64 {
			response, err := control.Poll(f.ctx, &topology.PollRequest{Sequence: math.MaxInt32, ReportID: reportID})
			require.NoError(t, err)
			reportID = response.Report.ID
			return response.Report.TotalLoad.Requests
		}
		readKeys := func() (blockedCount int) {
			for _, key := range keys {
				request := &kvrpcpb.GetRequest{Context: f.context, Key: key, Version: f.allocateTS()}
				_, _, err := f.StartGet(f.ctx, request, Options{NoWait: true})
				if errors.Is(err, engine.ErrWouldBlock) {
					blockedCount++
					_, err = f.KvGet(f.ctx, request)
				}
				require.NoError(t, err)
			}
			return blockedCount
		}
		pollRequestRate()
		pollRequestRate()
		require.Equal(t, len(keys), readKeys())
		coldRate := pollRequestRate()
		require.Zero(t, readKeys())
		require.Positive(t, coldRate)
		require.InDelta(t, coldRate, pollRequestRate(), 1)
	})
}
