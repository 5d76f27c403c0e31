// Command eventloop is a prototype of the adapter's command path as event loops. It runs the
// adapter's rules and record format, and answers "kvbridge load --workload freight". It has no
// recovery, checkpoints, witnesses, splits, limits or TLS. See journal/command-path-event-loops.md.
//
//	eventloop prepare --table FILE [--rows N] [--fdb-cluster-file FILE]
//	eventloop measure --table FILE [--rows N] [--fdb-cluster-file FILE] 'NAME: SERVER_FLAGS: LOAD_FLAGS'...
//
// measure starts PD, and for each case the "eventloop serve" processes and the load generator.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// dataConfig names the initial data and its division.
type dataConfig struct {
	tablePath, fdbClusterFile string
	rowCount                  int64
	serverCount               int
}

func (c *dataConfig) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.tablePath, "table", "eventloop.table", "file of the initial heads")
	flags.StringVar(&c.fdbClusterFile, "fdb-cluster-file", "", "FoundationDB cluster to use in place of the simulated store")
	flags.IntVar(&c.serverCount, "servers", 3, "server processes")
	flags.Int64Var(&c.rowCount, "rows", 1_000_000, "initial rows")
}

func main() {
	if err := runSubcommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runSubcommand(arguments []string) error {
	flags := pflag.NewFlagSet("eventloop", pflag.ExitOnError)
	parseFlags := func(addFlags func(*pflag.FlagSet)) {
		addFlags(flags)
		_ = flags.Parse(arguments[1:]) // It exits after an error.
	}
	switch append(arguments, "")[0] {
	case "prepare":
		var config dataConfig
		parseFlags(config.addFlags)
		return prepareData(&config)
	case "serve":
		var config serverConfig
		parseFlags(config.addFlags)
		return runServer(&config)
	case "measure":
		var config measureConfig
		parseFlags(config.addFlags)
		return runMeasurements(&config, flags.Args())
	}
	return errors.New("usage: eventloop prepare|measure|serve [--help]")
}

// prepareData writes the table file, and copies it to FoundationDB if there is a cluster file.
func prepareData(config *dataConfig) error {
	if err := writeHeadTable(config.tablePath, config.rowCount); err != nil || config.fdbClusterFile == "" {
		return err
	}
	table, err := openHeadTable(config.tablePath)
	if err != nil {
		return err
	}
	db, err := openFoundationDB(config.fdbClusterFile, 0)
	if err != nil {
		return err
	}
	const writerCount, pairsPerCommit = 8, 500
	writers, ctx := errgroup.WithContext(context.Background())
	writers.SetLimit(writerCount)
	for offsets := range slices.Chunk(table.offsets, pairsPerCommit) {
		writers.Go(func() error {
			_, err := kv.Transact(ctx, db, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
				for _, offset := range offsets {
					pair := table.getPair(offset)
					transaction.Set(pair.Key, pair.Value)
				}
				return nil
			})
			return err
		})
	}
	return errors.Join(writers.Wait(), db.Close())
}
