package main

import (
	"io"

	"github.com/spf13/cobra"
)

const tidbInitScript = `-- Reverts what earlier versions of this script changed. A new cluster needs none
-- of it, and running it again is harmless.

-- These are TiDB's defaults. They need the ImportSST service, and so storage format 3.
-- TiDB accepts the second statement only after the first.
SET GLOBAL tidb_ddl_enable_fast_reorg = ON;
SET GLOBAL tidb_enable_dist_task = ON;

-- Earlier versions of this script kept some functions in TiDB. If this deletes
-- rows, repeat the last statement on every other running TiDB server.
DELETE FROM mysql.expr_pushdown_blacklist WHERE reason = 'kvbridge';
ADMIN RELOAD expr_pushdown_blacklist;
`

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:   "tidb-init-sql",
		Short: "Print the SQL that gives TiDB its default settings back",
		Long: `Print the SQL that turns on the TiDB features that earlier releases of kvbridge
turned off. Run it once, after upgrade-format. A new TiDB cluster does not need it.`,
		Example: `  kvbridge tidb-init-sql | mysql --host 127.0.0.1 --port 4000 --user root`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := io.WriteString(command.OutOrStdout(), tidbInitScript)
			return err
		},
	})
}
