package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/placement/safepoint"
)

func TestOverdueGarbageCollectionIsAProblem(t *testing.T) {
	created := time.Unix(1_800_000_000, 0)
	state := gcState{CreationTime: created}
	require.Empty(t, state.describeProblem(created.Add(firstGCTimeout)))
	require.Contains(t, state.describeProblem(created.Add(time.Hour)), "has never run")

	state.SafePoint = oracle.GoTimeToTS(created)
	state.Services = []safepoint.Service{{ID: "backup", SafePoint: state.SafePoint, ExpiredAt: created.Add(26 * time.Hour).Unix()}}
	require.Empty(t, state.describeProblem(created.Add(time.Hour)))
	require.Contains(t, state.describeProblem(created.Add(25*time.Hour)), `"backup" holds it`)
	require.Contains(t, state.describeProblem(created.Add(27*time.Hour)), "tidb_gc_enable")
}
