package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTiDBInitScriptOnlyRemovesBlacklistRows(t *testing.T) {
	require.NotContains(t, tidbInitScript, "INSERT")
	require.Contains(t, tidbInitScript, "DELETE FROM mysql.expr_pushdown_blacklist WHERE reason = 'kvbridge';\nADMIN RELOAD")
	require.Less(t, strings.Index(tidbInitScript, "tidb_enable_dist_task"), strings.Index(tidbInitScript, "tidb_ddl_enable_fast_reorg"))
}
