package main

import (
	"io"

	"github.com/spf13/cobra"
)

const tidbInitScript = `-- Prepares TiDB for kvbridge. Running it again is harmless.

-- These features write through the ImportSST service, which kvbridge lacks.
-- TiDB accepts the second statement only after the first.
SET GLOBAL tidb_enable_dist_task = OFF;
SET GLOBAL tidb_ddl_enable_fast_reorg = OFF;

-- Earlier versions of this script kept some functions in TiDB. If this deletes
-- rows, repeat the last statement on every other running TiDB server.
DELETE FROM mysql.expr_pushdown_blacklist WHERE reason = 'kvbridge';
ADMIN RELOAD expr_pushdown_blacklist;
`

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:   "tidb-init-sql",
		Short: "Print the SQL that prepares TiDB for this cluster",
		Long: `Print the SQL that turns off the TiDB features that need services which
kvbridge lacks. Pass it to a new TiDB cluster as its initialize-sql-file, or run
it once on an existing one.`,
		Example: `  kvbridge tidb-init-sql > kvbridge.sql
  kvbridge tidb-init-sql | mysql --host 127.0.0.1 --port 4000 --user root`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := io.WriteString(command.OutOrStdout(), tidbInitScript)
			return err
		},
	})
}
