package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	pingcaplog "github.com/pingcap/log"
	"github.com/spf13/cobra"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/admin"
	"github.com/parvane/kvbridge/internal/verify/trace"
)

// replayShrinkTimeout bounds the search for a smaller failing trace.
const replayShrinkTimeout = time.Minute

type replayFlags struct {
	pdAddresses  []string
	security     transport.Security
	options      trace.Options
	commandCount int
	seed         uint64
	isUnary      bool
	printsTrace  bool
	shrinks      bool
}

func init() { rootCommand.AddCommand(newReplayCommand()) }

func newReplayCommand() *cobra.Command {
	var flags replayFlags
	command := &cobra.Command{
		Use:   "replay {TRACE | --generate N} [--pd ADDRS]",
		Short: "Run a command trace on the reference model and on a cluster, and compare every response",
		Long: "Run a JSON Lines trace (- for standard input), or generated commands, on the reference model and on a\n" +
			"kvbridge or TiKV cluster, and print the first field that differs. Without --pd only the model runs,\n" +
			"against the trace's expected values. docs/contributors/traces.md describes the format.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return runReplay(command, flags, arguments) },
	}
	set := command.Flags()
	set.StringSliceVar(&flags.pdAddresses, "pd", nil, "comma-separated PD addresses")
	set.IntVar(&flags.commandCount, "generate", 0, "generate at least this many commands in place of reading a trace")
	set.Uint64Var(&flags.seed, "seed", 1, "seed of the first generated section; each further section takes the next one")
	set.BoolVar(&flags.printsTrace, "print", false, "print the trace and run nothing")
	set.BoolVar(&flags.shrinks, "shrink", true, "after a mismatch, search for up to a minute for a smaller trace and print it")
	set.BoolVar(&flags.isUnary, "unary", false, "use unary RPCs in place of BatchCommands, unless a step names its transport")
	set.DurationVar(&flags.options.RetryTimeout, "retry-timeout", 30*time.Second, "how long to retry one step after retryable errors")
	set.BoolVar(&flags.options.IsExact, "exact", false, "use timestamps up to 55 s ahead of PD and accept no variation; only for a cluster with no other client")
	set.BoolVar(&flags.options.AllowsSafePoint, "allow-gc", false, "allow safe_point steps, which discard the version history of the whole cluster")
	set.BoolVar(&flags.options.SendsInvalid, "send-invalid", false, "also send the requests that crash TiKV; never use it on TiKV")
	set.BoolVar(&flags.options.Model.UsesTiKVAsyncCommit, "tikv-async-commit", false,
		"expect TiKV's answers to async commits, as from adapters with --unsafe-tikv-async-commit")
	flags.security.AddClientFlags(set)
	return command
}

func runReplay(command *cobra.Command, flags replayFlags, arguments []string) error {
	if (len(arguments) == 1) == (flags.commandCount != 0) || flags.commandCount < 0 {
		return errors.New("expected either a TRACE file or --generate N with N above 0")
	}
	var steps trace.Trace
	var err error
	if len(arguments) == 1 {
		if steps, err = readTraceFile(command, arguments[0]); err != nil {
			return err
		}
	}
	run, finish, err := openReplayTarget(command, flags)
	if err != nil {
		return err
	}
	if len(arguments) == 1 {
		return finish(run(steps))
	}
	options := trace.GeneratorOptions{
		Model: flags.options.Model, HasLockWaits: true, HasSafePoints: flags.options.AllowsSafePoint, HasInvalidRequests: flags.options.SendsInvalid,
	}
	for seed, count := flags.seed, 0; count < flags.commandCount && err == nil; seed++ {
		section := trace.Generate(seed, options)
		count += section.CountCommands()
		if err = errors.Join(run(section), command.Context().Err()); err != nil {
			err = fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	return finish(err)
}

func readTraceFile(command *cobra.Command, path string) (trace.Trace, error) {
	reader := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer func() { _ = file.Close() }()
		reader = file
	}
	steps, err := trace.Parse(reader)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if len(steps) == 0 {
		return nil, fmt.Errorf("%s: the trace has no steps", path)
	}
	return steps, nil
}

// openReplayTarget returns a function that runs a trace, and one that prints
// the summary after the last trace and passes its error on.
func openReplayTarget(command *cobra.Command, flags replayFlags) (run func(trace.Trace) error, finish func(error) error, err error) {
	output, ctx := command.OutOrStdout(), command.Context()
	if flags.printsTrace {
		return func(steps trace.Trace) error {
			_, err := io.WriteString(output, steps.String())
			return err
		}, func(err error) error { return err }, nil
	}
	if len(flags.pdAddresses) == 0 {
		commandCount := 0
		return func(steps trace.Trace) error {
				commandCount += steps.CountCommands()
				return trace.Simulate(steps, flags.options.Model, nil)
			}, func(err error) error {
				return printReplaySummary(output, fmt.Sprintf("model only (no --pd): commands=%d", commandCount), err)
			}, nil
	}
	if err := admin.CheckSingleCluster(ctx, "pd", trimSchemes(flags.pdAddresses), flags.security); err != nil {
		return nil, nil, err
	}
	// The PD client logs every connection to standard output.
	pingcaplog.SetLevel(zapcore.FatalLevel)
	cluster, err := trace.Connect(ctx, flags.pdAddresses, flags.security)
	if err != nil {
		return nil, nil, err
	}
	if flags.isUnary {
		flags.options.Transport = trace.TransportUnary
	}
	replayer := trace.NewReplayer(cluster, flags.options)
	return func(steps trace.Trace) error {
			err := replayer.Replay(ctx, steps)
			if mismatch, isMismatch := errors.AsType[*trace.Mismatch](err); isMismatch && flags.shrinks && mismatch.Section != nil {
				shrinkContext, cancel := context.WithTimeout(ctx, replayShrinkTimeout)
				defer cancel()
				shrunk, _ := replayer.ShrinkMismatch(shrinkContext, mismatch)
				_, _ = fmt.Fprintf(output, "The smallest trace found with the same difference:\n%s", shrunk)
			}
			return err
		}, func(err error) error {
			cluster.Close()
			return cmp.Or(printReplaySummary(output, replayer.Stats.String(), err), checkAbandonedSections(flags.options, replayer.Stats))
		}, nil
}

// checkAbandonedSections fails an exact replay that has not compared every section to its end.
func checkAbandonedSections(options trace.Options, stats trace.Stats) error {
	if options.IsExact && stats.AbandonedCount > 0 {
		return fmt.Errorf("the comparison is incomplete: --exact requires abandoned_sections=0, got %d", stats.AbandonedCount)
	}
	return nil
}

func printReplaySummary(output io.Writer, counts string, err error) error {
	mismatchCount := 0
	if _, isMismatch := errors.AsType[*trace.Mismatch](err); isMismatch {
		mismatchCount = 1
	} else if err != nil {
		return err
	}
	_, _ = fmt.Fprintf(output, "%s mismatches=%d\n", counts, mismatchCount)
	return err
}
