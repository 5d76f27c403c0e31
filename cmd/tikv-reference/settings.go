package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/spf13/pflag"
)

// memoryHeadroomMiB is a node's memory limit beyond its block cache.
const memoryHeadroomMiB = 4096

// commonSettings change no answer and no durability.
var commonSettings = []string{
	// These two need services that the PD double lacks.
	"resource-control.enabled=false", "log-backup.enable=false",
	// The defaults assume a dedicated machine.
	"rocksdb.max-open-files=4096", "raftdb.max-open-files=256", "storage.reserve-space=0KiB", "storage.reserve-raft-space=0KiB",
	// The feature gates open with the first store heartbeat, and the balancer needs request rates.
	"raftstore.pd-store-heartbeat-tick-interval=2s", "raftstore.pd-heartbeat-tick-interval=5s",
	// The PD double evicts no leaders, so a stopping node would wait in vain.
	"server.graceful-shutdown-timeout=0s",
	"log.level=warn",
}

// replaySettings make answers depend only on the requests, and bound the disk space of a long replay.
var replaySettings = []string{
	"pessimistic-txn.in-memory=false", "pessimistic-txn.pipelined=false",
	"split.qps-threshold=1000000000", "split.byte-threshold=1000000000000", "split.region-cpu-overload-threshold-ratio=0.0",
	"raft-engine.purge-threshold=256MiB", "raft-engine.target-file-size=32MiB", "rocksdb.max-total-wal-size=256MiB",
	"raftstore.merge-check-tick-interval=200ms", "log.level=error",
}

// smallPoolSettings had the lowest CPU time for each freight transaction with three nodes on 32 cores.
var smallPoolSettings = []string{
	"server.grpc-concurrency=2", "storage.scheduler-worker-pool-size=2", "readpool.unified.max-thread-count=2",
	"raftstore.store-pool-size=1", "raftstore.apply-pool-size=1", "raftstore.store-io-pool-size=1",
}

// tikvOptions holds the flags that the cluster and node commands share.
type tikvOptions struct {
	binary              string
	cacheMiB, coreCount int
	// isForReplay makes TiKV's answers depend only on the requests, as an exact replay needs. It is off
	// because those settings are not TiKV's defaults and change its speed. See journal/tikv-reference.md.
	isForReplay bool
	// hasSmallPools saves about 30% of freight's CPU time when three nodes and the clients share 32 cores. It is
	// off because one apply thread can limit bulk writes and larger machines. See journal/tikv-reference.md.
	hasSmallPools bool
	settings      []string
}

func (o *tikvOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.binary, "tikv-server", "tikv-server", "TiKV's executable")
	flags.IntVar(&o.cacheMiB, "cache-mib", 512, "block cache of each node")
	flags.IntVar(&o.coreCount, "cores", 0, "cores for which each node sizes its thread pools (default: all)")
	flags.BoolVar(&o.isForReplay, "for-replay", false, "use durable pessimistic locks and no load-based splits, so that answers are deterministic")
	flags.BoolVar(&o.hasSmallPools, "small-pools", false, "use one or two threads in each pool, which suits small transactions on a shared machine")
	flags.StringArrayVar(&o.settings, "tikv-setting", nil, "TiKV setting as SECTION.KEY=VALUE; repeatable")
}

func (o *tikvOptions) formatFlags() []string {
	flags := []string{
		"--tikv-server", o.binary, "--cache-mib", strconv.Itoa(o.cacheMiB), "--cores", strconv.Itoa(o.coreCount),
		"--for-replay=" + strconv.FormatBool(o.isForReplay), "--small-pools=" + strconv.FormatBool(o.hasSmallPools),
	}
	for _, setting := range o.settings {
		flags = append(flags, "--tikv-setting", setting)
	}
	return flags
}

// buildConfigFile returns TiKV's configuration as TOML. A later setting replaces an earlier one.
func (o *tikvOptions) buildConfigFile() ([]byte, error) {
	if o.cacheMiB < 1 || o.coreCount < 0 {
		return nil, fmt.Errorf("--cache-mib is %d and --cores is %d, expected positive numbers", o.cacheMiB, o.coreCount)
	}
	settings := append([]string{
		fmt.Sprintf("storage.block-cache.capacity=%dMiB", o.cacheMiB), fmt.Sprintf("memory-usage-limit=%dMiB", o.cacheMiB+memoryHeadroomMiB),
	}, commonSettings...)
	if o.isForReplay {
		settings = append(settings, replaySettings...)
	}
	if o.hasSmallPools {
		settings = append(settings, smallPoolSettings...)
	}
	root := map[string]any{}
	for _, setting := range append(settings, o.settings...) {
		if !applySetting(root, setting) {
			return nil, fmt.Errorf("--tikv-setting is %q, expected SECTION.KEY=VALUE", setting)
		}
	}
	return toml.Marshal(root)
}

// applySetting reports whether setting is valid. A value that is not TOML is a string.
func applySetting(table map[string]any, setting string) bool {
	path, text, hasValue := strings.Cut(setting, "=")
	section, _, isNested := strings.Cut(path, ".")
	if !hasValue || section == "" {
		return false
	}
	if isNested {
		if table[section] == nil {
			table[section] = map[string]any{}
		}
		child, isTable := table[section].(map[string]any)
		return isTable && applySetting(child, setting[len(section)+1:])
	}
	var parsed struct{ Value any }
	if _, err := toml.Decode("value="+text, &parsed); err != nil {
		parsed.Value = text
	}
	table[path] = parsed.Value
	return true
}
