package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"
)

const resultHeader = "name tps p50_ms p99_ms | server, engine, client and PD time in µs | server and client context switches | " +
	"commands, request and reply messages, store queries, commits and allocations; all for each transaction"

// measureConfig describes the runs of "eventloop measure".
type measureConfig struct {
	dataConfig
	basePort         int
	kvbridgePath     string
	warmUp, duration time.Duration
}

func (c *measureConfig) addFlags(flags *pflag.FlagSet) {
	c.dataConfig.addFlags(flags)
	flags.IntVar(&c.basePort, "base-port", defaultBasePort, "port of PD; each server uses two of the next ports")
	flags.StringVar(&c.kvbridgePath, "kvbridge", "kvbridge", "program that generates the load")
	flags.DurationVar(&c.warmUp, "warm-up", 2*time.Second, "unmeasured time, in whole seconds")
	flags.DurationVar(&c.duration, "duration", 5*time.Second, "measured time")
}

// runMeasurements prints one line for each case, which has the form "NAME: SERVER_FLAGS: LOAD_FLAGS".
func runMeasurements(config *measureConfig, cases []string) error {
	directory, err := os.MkdirTemp("", "eventloop")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	pd, err := startPD(context.Background(), directory, config.basePort, &config.dataConfig)
	if err != nil {
		return err
	}
	defer pd.Close()
	fmt.Fprintln(os.Stderr, resultHeader)
	for _, text := range cases {
		parts := strings.SplitN(text, ":", 3)
		if len(parts) != 3 {
			return fmt.Errorf("case is %q, expected NAME: SERVER_FLAGS: LOAD_FLAGS", text)
		}
		result, caseErr := measureCase(config, strings.Fields(parts[1]), strings.Fields(parts[2]))
		if caseErr != nil {
			result, err = "failed", errors.Join(err, fmt.Errorf("%s: %w", parts[0], caseErr))
		}
		fmt.Println(parts[0], result)
	}
	return err
}

// measureCase runs freight once, on new servers with the initial data.
func measureCase(config *measureConfig, serverFlags, loadFlags []string) (string, error) {
	servers, err := startServers(config.basePort, config.serverCount, append([]string{"--servers", strconv.Itoa(config.serverCount),
		"--table", config.tablePath, "--rows", strconv.FormatInt(config.rowCount, 10), "--fdb-cluster-file", config.fdbClusterFile}, serverFlags...))
	if err != nil {
		return "", err
	}
	defer servers.stop()
	load := exec.Command(config.kvbridgePath, append([]string{"load", "--workload", "freight", "--pd", formatAddress(config.basePort),
		"--warm-up", config.warmUp.String(), "--duration", config.duration.String()}, loadFlags...)...)
	var output bytes.Buffer
	load.Stdout = &output
	progress, err := load.StderrPipe()
	if err == nil {
		err = load.Start()
	}
	if err != nil {
		return "", err
	}
	var first, last map[string]float64
	var firstErr, lastErr error
	var log strings.Builder
	sampled := make(chan struct{})
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if log.WriteString(lines.Text() + "\n"); strings.Contains(lines.Text(), fmt.Sprintf(" %.0f s warm-up", config.warmUp.Seconds())) {
			first, firstErr = sampleUsage(servers, load.Process.Pid)
			// The generator exits soon after its measurement.
			time.AfterFunc(config.duration*97/100, func() {
				last, lastErr = sampleUsage(servers, load.Process.Pid)
				close(sampled)
			})
		}
	}
	if first != nil {
		// The generator's /proc entry remains until Wait, even if it exits before the sample.
		<-sampled
	}
	if err := errors.Join(load.Wait(), firstErr); err != nil || first == nil {
		return "", errors.Join(fmt.Errorf("load did not complete:\n%s%s", &log, &output), err)
	}
	if lastErr != nil {
		return "", lastErr
	}
	return formatResult(output.String(), first, last)
}

func formatResult(loadOutput string, first, last map[string]float64) (string, error) {
	var rate, p50, p99 float64
	if _, err := fmt.Sscanf(loadOutput[max(strings.LastIndex(loadOutput, "\ntps="), 0):], "\ntps=%f p50_ms=%f p99_ms=%f errors=0 violations=0", &rate, &p50, &p99); err != nil {
		return "", fmt.Errorf("parse %q: %w", loadOutput, err)
	}
	get := func(name string) float64 {
		return (last[name] - first[name]) / (rate * (last["seconds"] - first["seconds"]))
	}
	return fmt.Sprintf("%.0f %.1f %.1f | %.0f %.0f %.0f %.0f | %.2f %.2f | %.1f %.1f %.1f %.2f %.2f %.0f", rate, p50, p99,
		get("server_cpu"), get("engine"), get("client_cpu"), get("pd_cpu"), get("server_switches"), get("client_switches"),
		get("commands"), get("requests"), get("replies"), get("queries"), get("commits"), get("allocations")), nil
}

func sampleUsage(servers *serverGroup, loadPID int) (map[string]float64, error) {
	usage, err := servers.readCounters()
	if err != nil {
		return nil, err
	}
	usage["seconds"] = float64(time.Now().UnixMicro()) / 1e6
	for _, process := range servers.processes {
		err = errors.Join(err, addProcessUsage(usage, "server", process.Process.Pid))
	}
	return usage, errors.Join(err, addProcessUsage(usage, "client", loadPID), addProcessUsage(usage, "pd", os.Getpid()))
}

func addProcessUsage(usage map[string]float64, role string, pid int) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	stat, statErr := process.Stat()
	threads, threadErr := procfs.AllThreads(pid)
	usage[role+"_cpu"] += 1e6 * stat.CPUTime()
	for _, thread := range threads {
		if status, err := thread.NewStatus(); err == nil {
			usage[role+"_switches"] += float64(status.TotalCtxtSwitches())
		}
	}
	return errors.Join(statErr, threadErr)
}
