// Command kvbridge runs every role of a kvbridge cluster and its tools.
//
// Each subcommand lives in its own file and adds itself to rootCommand in init.
// The context of a subcommand is cancelled by the first SIGINT or SIGTERM.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"

	pingcaplog "github.com/pingcap/log"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.uber.org/zap"

	"github.com/parvane/kvbridge/internal/base/configfile"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/zapslog"
	"github.com/parvane/kvbridge/internal/store/connect"
)

// version is set by a release build with -ldflags "-X main.version=...".
var version string

var rootCommand = newRootCommand()

// errReported makes the process fail without a message, so that the command's own last line stays last.
var errReported = errors.New("the run had errors or violations")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// Restoring the default handlers lets a second signal end a slow shutdown.
	context.AfterFunc(ctx, stop)
	rootCommand.Version = getVersion()
	assignHelpGroups(rootCommand)
	refuseUnknownSubcommands(rootCommand)
	addUsageToArgumentErrors(rootCommand)
	if command, err := rootCommand.ExecuteContextC(ctx); err != nil {
		if err != errReported { //nolint:errorlint // a wrapper adds text that must be printed
			fmt.Fprintf(os.Stderr, "%s: %v\n", command.CommandPath(), err)
		}
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	// The root's logging set-up also runs for subcommands with a hook of their own.
	cobra.EnableTraverseRunHooks = true
	var configPath, logLevel, logFormat string
	var maxProcs uint16
	command := &cobra.Command{
		Use:           "kvbridge",
		Short:         "Serve TiKV's and PD's protocols from a FoundationDB-style store",
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			if configPath != "" {
				if err := configfile.Apply(configPath, command.Flags(), listIgnoredSettings(command)...); err != nil {
					return err
				}
			}
			limitHeapToCgroup()
			if command.Name() == "adapter" || command.Name() == "load" {
				enableHugePages()
			}
			go keepHeapHeadroom(command.Context(), heapHeadroom[command.Name()])
			if maxProcs > 0 {
				runtime.GOMAXPROCS(int(maxProcs))
			}
			return configureLogging(logLevel, logFormat)
		},
	}
	command.PersistentFlags().StringVar(&configPath, configfile.FlagName, "", "TOML file whose settings are named as this command's flags; flags take precedence")
	command.PersistentFlags().StringVar(&logLevel, "log-level", "info", "minimum log level: debug, info, warn or error")
	command.PersistentFlags().StringVar(&logFormat, "log-format", "text", "log format: text or json")
	command.PersistentFlags().Uint16Var(&maxProcs, "max-procs", 0, "GOMAXPROCS of this process (default: the Go runtime's choice)")
	command.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see '%s --help')", err, command.CommandPath())
	})
	command.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run:   func(*cobra.Command, []string) { fmt.Println("kvbridge version", getVersion()) },
	})
	return command
}

// listIgnoredSettings lets one file serve all the tools, some of which reach a
// cluster through placement and some through its store, and lets it have a
// server's [security] table. Servers ignore nothing.
func listIgnoredSettings(command *cobra.Command) []string {
	if command.Flags().Lookup("cert-allowed-cn") != nil {
		return nil
	}
	names := []string{"pd", "cluster-dir", "from-pd", "to-pd"}
	flags := pflag.NewFlagSet("shared", pflag.ContinueOnError)
	new(connect.Config).AddFlags(flags)
	new(transport.Security).AddFlags(flags)
	flags.VisitAll(func(flag *pflag.Flag) { names = append(names, flag.Name) })
	return names
}

// refuseUnknownSubcommands makes the command groups of parent fail on an argument. Cobra
// validates no arguments of a command without a run function.
func refuseUnknownSubcommands(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if command.HasSubCommands() && !command.Runnable() {
			command.Args = cobra.NoArgs
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
		}
		refuseUnknownSubcommands(command)
	}
}

// addUsageToArgumentErrors makes the subcommands of parent name the arguments that they expect.
func addUsageToArgumentErrors(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if validate := command.Args; validate != nil {
			command.Args = func(command *cobra.Command, args []string) error {
				if err := validate(command, args); err != nil {
					return fmt.Errorf("%w (usage: %s)", err, command.UseLine())
				}
				return nil
			}
		}
		addUsageToArgumentErrors(command)
	}
}

func checkFlagRange(name string, value, lowest, highest int) error {
	if value < lowest || value > highest {
		return fmt.Errorf("--%s is %d, expected %d to %d", name, value, lowest, highest)
	}
	return nil
}

// configureLogging directs the default slog logger to standard error.
func configureLogging(levelName, format string) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return fmt.Errorf("--log-level is %q, expected debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, options)))
	default:
		return fmt.Errorf("--log-format is %q, expected text or json", format)
	}
	// PD's client and client-go would write their own format to standard output.
	// An adapter's PD client does not know that its dialer adds TLS, and so warns of https URLs.
	clientLogger := zapslog.NewLogger(slog.Default().With("component", "client"),
		zapslog.Options{MinLevel: zap.WarnLevel, RoutineMessages: []string{"[pd] no matched url found"}})
	pingcaplog.ReplaceGlobals(clientLogger, &pingcaplog.ZapProperties{Core: clientLogger.Core(), Syncer: os.Stderr, Level: zap.NewAtomicLevel()})
	return nil
}

// getVersion returns the release version, or else the module version that the Go toolchain recorded.
func getVersion() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}
