package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusyTimeFollowsTheScarcerResourceOfEachPeriod(t *testing.T) {
	const coreCount, loopCount = 8, 4
	var meter BusyMeter
	meter.recordIteration(time.Second)
	require.Equal(t, 500*time.Millisecond, meter.addPeriod(4*time.Second, coreCount, loopCount), "queries use half of the cores")
	meter.recordIteration(4 * time.Second)
	require.Equal(t, 1500*time.Millisecond, meter.addPeriod(6*time.Second, coreCount, loopCount), "the loops are saturated on stolen cores")
}
