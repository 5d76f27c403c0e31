// Command commands times every storage command through gRPC, unary and batched,
// on a cluster of its own, and checks each answer against the reference model.
//
//	go build -o bin/ ./cmd/kvbridge
//	go run ./bench/commands                        # about two minutes; --run REGEXP selects cases
//	go run ./bench/commands --fdb-cluster-file F   # an empty FoundationDB; build with -tags fdb
//	go run ./bench/commands --small                # the small commands under load, described last
//
// # Method
//
// The cluster has replication and fsync, one adapter and one region. One command is sent
// at a time, alternately as a unary call and on a BatchCommands stream: 200 times for one
// key, 20 times for larger inputs. An error or a difference from the model ends the run.
// Of a split's answer only the region count is checked.
//
// The data is 100,000 rows of 1 KB, 100 rows with 1,000 versions each, one value of 1 MiB
// and about 30,000 locks. The adapter's cache is 32 MiB and each stand-in storage node's is
// 16 MiB. The page cache and FoundationDB's cache hold everything. The inputs are:
//
//   - cached: keys that were just read;
//   - cold: keys that exist and have left the adapter's cache;
//   - new: keys without a committed version;
//   - 1,000 versions: read at the newest version, or at the 500th for an old snapshot or transaction.
//
// It omits the coprocessor, and the commands that answer a constant or from a counter:
// RawGetKeyTTL, RawCoprocessor, GetStoreSafeTS and GetHealthFeedback.
//
// # Output
//
// Each row has a command, its input, the median time as a unary call and in a batch, the
// fastest and slowest time, and the adapter's store reads, queries and commits for one
// command. The counts do not depend on the machine's load, but include the adapter's
// background work during a long command.
//
// # Small commands under load
//
// With --small, sessions in a closed loop send the commands of short transactions through
// client-go's BatchCommands and timestamp streams, spread over each count of --frontends. The one
// adapter has 16 regions of cached rows of 200 bytes. A round sends --commands commands of one
// kind, and their answers are checked afterwards. The first round is not reported.
//
// Each row has the rate, the latency, and for one command the CPU time and heap allocations of
// each role and the adapter's store operations. These come from the nodes' metrics, so they include
// the background work during a round and the CPU time of reading the metrics. They exclude
// FoundationDB and the checkpoints that follow a round.
// CPU time falls as the rate rises: compare equal counts of --sessions. One session gives the serial latency.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

// settleTime lets the loaded data leave the store's in-memory version window.
const settleTime = 7 * time.Second

func main() {
	config := launcher.Config{BasePort: launcher.AnyBasePort, AdapterCount: 1, ExtraFlags: map[string][]string{
		launcher.RoleAdapter: {"--cache-mib", "32"}, launcher.RoleStorage: {"--cache-mib", "16"}}}
	pflag.StringVar(&config.Binary, "binary", "bin/kvbridge", "the kvbridge executable")
	pflag.StringVar(&config.FDBClusterFile, "fdb-cluster-file", "", "cluster file of an empty, disposable FoundationDB (default: the stand-in store)")
	pattern := pflag.String("run", "", "regular expression that selects cases by command and input")
	isSmall := pflag.Bool("small", false, "measure the small commands under load, in place of every command one at a time")
	var load loadOptions
	pflag.IntSliceVar(&load.frontendCounts, "frontends", []int{2, 40}, "with --small: counts of client-go clients")
	pflag.IntSliceVar(&load.sessionCounts, "sessions", []int{160}, "with --small: counts of concurrent commands, over all front ends")
	pflag.IntVar(&load.commandCount, "commands", 5000, "with --small: commands in a round")
	pflag.IntVar(&load.roundCount, "rounds", 8, "with --small: reported rounds of each command")
	pflag.Parse()
	if err := load.validate(); err != nil {
		log.Fatal(err)
	}
	filter, err := regexp.Compile(*pattern)
	if err != nil {
		log.Fatalf("--run: %v", err)
	}
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err = runOnNewCluster(ctx, config, func(s *session) error {
		if *isSmall {
			return printLoadTable(os.Stdout, s, filter, load)
		}
		return printTable(os.Stdout, s, filter)
	})
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func runOnNewCluster(ctx context.Context, config launcher.Config, run func(*session) error) (err error) {
	if config.DataDirectory, err = os.MkdirTemp("", "kvbridge-commands-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(config.DataDirectory)) }()
	c, err := launcher.Start(ctx, config)
	if err != nil {
		return err
	}
	defer c.Kill()
	info, err := launcher.ReadInfo(config.DataDirectory)
	if err != nil {
		return err
	}
	s, err := openSession(ctx, info)
	if err != nil {
		return err
	}
	defer s.remote.Close()
	return run(s)
}

func printTable(output io.Writer, s *session, filter *regexp.Regexp) error {
	if s.loadData(); s.err != nil {
		return s.err
	}
	time.Sleep(settleTime)
	table := log.New(output, "", 0)
	table.Print("| Command | Input | Unary p50 | Batched p50 | Fastest | Slowest | Store reads | Store queries | Store commits |")
	table.Print("|---|---|--:|--:|--:|--:|--:|--:|--:|")
	for _, c := range listCases() {
		if !filter.MatchString(c.command + " " + c.input) {
			continue
		}
		result := s.measureCase(c)
		if s.err != nil {
			return fmt.Errorf("%s, %s: %w", c.command, c.input, s.err)
		}
		all := slices.Concat(result.unary, result.batched)
		table.Printf("| %s | %s | %s | %s | %s | %s | %.1f | %.1f | %.1f |", c.command, c.input,
			formatQuantile(result.unary, 0.5), formatQuantile(result.batched, 0.5), formatQuantile(all, 0), formatQuantile(all, 1),
			result.getMean(readsMetric), result.getMean(queriesMetric), result.getMean(commitsMetric))
	}
	return nil
}

// formatQuantile returns milliseconds, or a dash if there is no sample.
func formatQuantile(samples []time.Duration, quantile float64) string {
	if len(samples) == 0 {
		return "-"
	}
	slices.Sort(samples)
	return fmt.Sprintf("%.2f", samples[int(quantile*float64(len(samples)-1))].Seconds()*1000)
}
