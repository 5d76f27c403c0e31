package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/ops/admin"
)

func init() {
	var options adminOptions
	command := &cobra.Command{
		Use:   "key-history KEY",
		Short: "Show a key's lock and its versions, newest first",
		Long:  "Show a key's lock and the versions that garbage collection has kept, newest first." + keySyntaxHelp,
		Args:  cobra.ExactArgs(1),
	}
	options.addJSONFlag(command)
	options.addHexFlag(command)
	options.register(command, func(ctx context.Context, client *admin.Client, args []string) error {
		key, err := admin.ParseKey(args[0], options.isHex)
		if err != nil {
			return err
		}
		history, err := client.GetHistory(ctx, key)
		if err != nil {
			return err
		}
		return options.printResult(history)
	})
}
