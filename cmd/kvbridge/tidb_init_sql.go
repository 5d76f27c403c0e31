package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/initsql"
)

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:   "tidb-init-sql",
		Short: "Print the SQL that prepares TiDB for this cluster",
		Long: `Print the SQL that keeps unsupported functions in TiDB and turns off the
features that need services which kvbridge lacks.`,
		Example: "  kvbridge tidb-init-sql | mysql --host 127.0.0.1 --port 4000 --user root",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := io.WriteString(command.OutOrStdout(), initsql.GenerateScript())
			return err
		},
	})
}
