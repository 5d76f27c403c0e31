package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/faults"
	"github.com/parvane/kvbridge/internal/verify/workload"
)

// newUsedStore returns a store with a cluster under the default prefix. Its prefixOpener
// writes a format marker under each accepted prefix, as the first node would.
func newUsedStore(t *testing.T) (kv.DB, prefixOpener) {
	store := memkv.New()
	_, err := connect.Attach(t.Context(), store, connect.DefaultKeyPrefix)
	require.NoError(t, err)
	return store, func(config connect.Config, ctx context.Context, _ transport.Security) (*connect.TemporaryPrefix, error) {
		prefix, err := connect.AttachTemporary(ctx, sharedStore{store}, config.KeyPrefix)
		if err == nil {
			_, err = connect.Attach(ctx, store, config.KeyPrefix)
		}
		return prefix, err
	}
}

// sharedStore ignores Close.
type sharedStore struct{ kv.DB }

func (sharedStore) Close() error { return nil }

// runFailingDemo runs a demo whose nodes exit at once, and returns their --key-prefix, if any started.
func runFailingDemo(t *testing.T, keyPrefix string, openPrefix prefixOpener) (nodePrefix string, err error) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	binary := filepath.Join(directory, "node")
	const script = `#!/bin/sh
for argument; do
  [ "$previous" = --key-prefix ] && echo "$argument" >>"$0.prefixes"
  previous=$argument
done
exit 1`
	require.NoError(t, os.WriteFile(binary, []byte(script), 0o700))
	config := launcher.Config{Binary: binary, FDBClusterFile: "fdb.cluster", KeyPrefix: keyPrefix}
	err = runDemo(t.Context(), config, loadOptions{config: workload.NewConfig()}, openPrefix)
	prefixes, _ := os.ReadFile(binary + ".prefixes")
	nodePrefix, _, _ = strings.Cut(string(prefixes), "\n")
	return nodePrefix, err
}

func TestDemoUsesAnUnusedPrefixAndClearsOnlyARandomOne(t *testing.T) {
	store, openPrefix := newUsedStore(t)
	nodePrefix, err := runFailingDemo(t, connect.DefaultKeyPrefix, openPrefix)
	require.ErrorIs(t, err, connect.ErrForeignData)
	require.Empty(t, nodePrefix)

	nodePrefix, err = runFailingDemo(t, "explicit/", openPrefix)
	require.Equal(t, "explicit/", nodePrefix, err)
	nodePrefix, err = runFailingDemo(t, "", openPrefix)
	require.Regexp(t, `^demo-\w{8}/$`, nodePrefix, err)
	for prefix, expectedErr := range map[string]error{nodePrefix: nil, "explicit/": connect.ErrForeignData, connect.DefaultKeyPrefix: connect.ErrForeignData} {
		_, err = connect.AttachTemporary(t.Context(), store, prefix)
		require.ErrorIs(t, err, expectedErr, prefix)
	}
}

func TestFaultSuiteRefusesAnotherClustersFoundationDB(t *testing.T) {
	_, openPrefix := newUsedStore(t)
	// DataDirectory cannot be created, so no node starts even without the refusal.
	config := faults.Config{DataDirectory: filepath.Join(os.DevNull, "data"), FDBClusterFile: "fdb.cluster", Load: workload.NewConfig()}
	require.ErrorContains(t, runFaultSuite(t.Context(), config, openPrefix), `has data under "kb/"`)
}
