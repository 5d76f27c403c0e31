package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/format/upload"
)

func init() {
	var options storeOptions
	command := &cobra.Command{
		Use:   "abort-ingest REGION_ID",
		Short: "End a region's ingests whose staged data is damaged",
		Long: `End a region's ingests whose staged data is damaged.

Such an ingest blocks its keys, and its adapter logs the region's id. After this
command the adapter removes the ingest within seconds and serves the keys again.
ANY PART OF THE INGEST'S ROWS IS THEN VISIBLE: repeat the import or the restore,
or drop what it was creating. An ingest without damage still completes.

The command writes to the store directly, and prints each ingest's keys in hexadecimal.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			regionID, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return fmt.Errorf("REGION_ID is %q, expected a number", arguments[0])
			}
			db, err := options.openStore(command.Context())
			if err != nil {
				return err
			}
			defer db.Close()
			if view, err := topology.NewCatalog(db, nil).Refresh(command.Context()); err != nil {
				return err
			} else if !view.HasFormat4() {
				return errors.New("abort-ingest needs storage format 4: upgrade all nodes, then run `kvbridge upgrade-format`")
			}
			ingests, err := upload.AbortIngests(command.Context(), db, regionID)
			if err != nil {
				return err
			} else if len(ingests) == 0 {
				return fmt.Errorf("region %d has no ingest in progress", regionID)
			}
			for _, ingest := range ingests {
				fmt.Printf("aborting the ingest of the keys from %X to %X\n", ingest.Span.Start, ingest.Span.End)
			}
			return nil
		},
	}
	options.addStoreFlags(command.Flags())
	rootCommand.AddCommand(command)
}
