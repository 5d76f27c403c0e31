package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/placement/placementtest"
)

func TestScheduleSettingsArePausedAndRestoredAsByAnImportTool(t *testing.T) {
	type object = map[string]any
	const temporaryItem = "kvbridge-temporary"
	h := startHarness(t, placementtest.Options{})
	getSchedule := func() object { return retry(h, func() (object, error) { return h.http.GetScheduleConfig(h.ctx) }) }
	original := getSchedule()
	require.Equal(t, 8.0, original["merge-schedule-limit"])

	paused := object{"schedule.merge-schedule-limit": 0, "schedule.enable-location-replacement": "false"}
	require.NoError(t, h.http.SetConfig(h.ctx, paused, 3600))
	require.NoError(t, h.http.SetScheduleConfig(h.ctx, object{"leader-schedule-limit": 0}))
	require.ErrorContains(t, h.http.SetScheduleConfig(h.ctx, original), "need to clean up TTL first")
	for _, invalid := range []object{
		{"unknown": 1}, {"replication.max-replicas": 5}, {"region-schedule-limit": -1}, {"region-schedule-limit": "0"},
		{"enable-cross-table-merge": []any{}}, {"max-snapshot-count": 1, "region-schedule-limit": 0.5},
	} {
		require.ErrorContains(t, h.http.SetConfig(h.ctx, invalid), "400", "%v", invalid)
	}
	h.Kill(0)
	h.Restart(0)

	schedule := getSchedule()
	require.Len(t, schedule[temporaryItem], 2)
	require.Equal(t, []any{8.0, 0.0, 64.0}, []any{schedule["merge-schedule-limit"], schedule["leader-schedule-limit"], schedule["max-snapshot-count"]})
	require.NoError(t, h.http.SetConfig(h.ctx, paused, 0))
	require.NoError(t, h.http.SetConfig(h.ctx, original))
	require.Equal(t, original, getSchedule())

	require.NoError(t, h.http.SetConfig(h.ctx, paused, 1))
	require.Eventually(t, func() bool { return getSchedule()[temporaryItem] == nil }, testTimeout, pollInterval)
}
