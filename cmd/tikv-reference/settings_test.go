package main

import (
	"testing"

	"github.com/BurntSushi/toml"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestSettingsOverrideDefaults(t *testing.T) {
	options := tikvOptions{cacheMiB: 64, isForReplay: true, settings: []string{"pessimistic-txn.in-memory=true", "a.b.size=1.5GiB", "a.b.count=3"}}
	encoded, err := options.buildConfigFile()
	require.NoError(t, err)
	var config map[string]any
	require.NoError(t, toml.Unmarshal(encoded, &config))
	require.Equal(t, map[string]any{"in-memory": true, "pipelined": false}, config["pessimistic-txn"])
	require.Equal(t, map[string]any{"b": map[string]any{"size": "1.5GiB", "count": int64(3)}}, config["a"])

	for _, setting := range []string{"", "log.level", "=1", "log..level=1", "log.level.name=1"} {
		options.settings = []string{setting}
		_, err := options.buildConfigFile()
		require.ErrorContains(t, err, "--tikv-setting")
	}
}

func TestNodeReceivesSmallPoolsAndOverrides(t *testing.T) {
	clusterOptions := tikvOptions{cacheMiB: 64, hasSmallPools: true, settings: []string{"raftstore.apply-pool-size=3"}}
	var nodeOptions tikvOptions
	flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
	nodeOptions.addFlags(flags)
	require.NoError(t, flags.Parse(clusterOptions.formatFlags()))
	encoded, err := nodeOptions.buildConfigFile()
	require.NoError(t, err)
	var config struct{ Raftstore map[string]any }
	require.NoError(t, toml.Unmarshal(encoded, &config))
	require.Equal(t, int64(1), config.Raftstore["store-pool-size"])
	require.Equal(t, int64(3), config.Raftstore["apply-pool-size"])
}

func TestOnlyLoopbackIsAllowedByDefault(t *testing.T) {
	_, err := resolveAddress("192.0.2.1:2379", false)
	require.ErrorContains(t, err, "--insecure")
	_, err = resolveAddress("192.0.2.1:2379", true)
	require.NoError(t, err)
	_, err = resolveAddress(":2379", true)
	require.Error(t, err)
}
