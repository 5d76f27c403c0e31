package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

type nodeOptions struct {
	tikvOptions
	dataDirectory, address, statusAddress, pdAddress string
	isInsecure                                       bool
}

func newNodeCommand() *cobra.Command {
	var options nodeOptions
	command := &cobra.Command{
		Use:   "node --data-dir DIR --listen HOST:PORT --status-listen HOST:PORT --pd HOST:PORT",
		Short: "Write a TiKV configuration and replace this process with tikv-server", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return executeNode(options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.dataDirectory, "data-dir", "", "data directory (required)")
	flags.StringVar(&options.address, "listen", "", "address for clients and other nodes (required)")
	flags.StringVar(&options.statusAddress, "status-listen", "", "address of TiKV's status server (required)")
	flags.StringVar(&options.pdAddress, "pd", "", "address of the PD double (required)")
	flags.BoolVar(&options.isInsecure, "insecure", false, insecureUsage)
	options.addFlags(flags)
	return requireFlags(command, "data-dir", "listen", "status-listen", "pd")
}

func findExecutable(name string) (string, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return "", fmt.Errorf("--tikv-server: %w", err)
	}
	return filepath.Abs(path)
}

// executeNode returns only after a failure.
func executeNode(options nodeOptions) (err error) {
	for _, address := range []*string{&options.address, &options.statusAddress} {
		if *address, err = resolveAddress(*address, options.isInsecure); err != nil {
			return err
		}
	}
	binary, err := findExecutable(options.binary)
	if err != nil {
		return err
	}
	config, err := options.buildConfigFile()
	if err != nil {
		return err
	}
	configPath := filepath.Join(options.dataDirectory, "tikv.toml")
	if err := os.MkdirAll(options.dataDirectory, 0o700); err != nil {
		return err
	} else if err := os.WriteFile(configPath, config, 0o600); err != nil {
		return err
	}
	// TiKV's gRPC library would send even loopback connections to an HTTP proxy.
	environment := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return strings.HasSuffix(strings.ToLower(name), "_proxy")
	})
	if options.coreCount > 0 {
		environment = append(environment, fmt.Sprintf("TIKV_CPU_CORES_QUOTA=%d", options.coreCount))
	}
	return syscall.Exec(binary, []string{
		binary, "--config", configPath, "--data-dir", filepath.Join(options.dataDirectory, "data"),
		"--addr", options.address, "--status-addr", options.statusAddress, "--pd-endpoints", options.pdAddress,
	}, environment)
}
