package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTiDBInitScriptTurnsNothingOff(t *testing.T) {
	require.NotContains(t, tidbInitScript, "INSERT")
	require.Contains(t, tidbInitScript, "DELETE FROM mysql.expr_pushdown_blacklist WHERE reason = 'kvbridge';\nADMIN RELOAD")
	require.NotContains(t, tidbInitScript, "OFF")
	require.Less(t, strings.Index(tidbInitScript, "tidb_ddl_enable_fast_reorg = ON"), strings.Index(tidbInitScript, "tidb_enable_dist_task = ON"))
}
