package importsst

import (
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

func TestLeastUnexpiredSpeedLimitApplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newSpeedLimitTable()
		setLimit := func(taskID string, bytesPerSecond, ttlSeconds uint64) error {
			return table.setLimit(taskID, speedLimit{bytesPerSecond, time.Now(), ttlSeconds})
		}
		require.NoError(t, setLimit("", 300, 0))
		require.NoError(t, setLimit("a", 100, 10))
		require.NoError(t, setLimit("b", 200, 20))
		require.NoError(t, setLimit("c", 0, 0))
		require.ErrorContains(t, setLimit("c", 1, 0), "ttl_seconds must be greater than 0")
		require.ErrorContains(t, setLimit(strings.Repeat("c", maxTaskIDBytes+1), 1, 1), "task_id has")
		for _, expected := range []uint64{100, 200, 300, 300} {
			require.Equal(t, expected, table.applyLimits())
			time.Sleep(10 * time.Second)
		}
		require.NoError(t, setLimit("", 0, 0))
		for index := range maxSpeedLimitCount {
			require.NoError(t, setLimit(strconv.Itoa(index), 1000, 5))
		}
		require.ErrorContains(t, setLimit("a", 1, 1), "speed limit already")
		startTime := time.Now()
		require.NoError(t, table.waitForBytes(t.Context(), 1<<30))
		require.InDelta(t, 5, time.Since(startTime).Seconds(), 1.01)
		require.Empty(t, table.limits)
	})
}

func FuzzDecodeTaskFields(f *testing.F) {
	f.Add([]byte{}, "task", uint64(2))
	f.Add([]byte{2<<3 | 2, 9}, "", uint64(0))
	f.Fuzz(func(t *testing.T, data []byte, expectedID string, expectedTTL uint64) {
		if _, _, err := decodeTaskFields(data); err != nil {
			return
		}
		data = protowire.AppendString(protowire.AppendTag(data[:len(data):len(data)], taskIDField, protowire.BytesType), expectedID)
		taskID, ttlSeconds, err := decodeTaskFields(protowire.AppendVarint(protowire.AppendTag(data, ttlSecondsField, protowire.VarintType), expectedTTL))
		require.NoError(t, err)
		require.Equal(t, expectedID, taskID)
		require.Equal(t, expectedTTL, ttlSeconds)
	})
}
