package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestCheckCommandsPassThenFindCorruption(t *testing.T) {
	c := launchertest.Start(t, launcher.Config{})
	output, err := runCommand(t, "check-history", "--pd", c.GetPDAddresses()[0], "--duration", "2s", "--output-dir", t.TempDir())
	require.NoError(t, err, output)
	require.Regexp(t, `\nrounds=[1-9].* errors=0 violations=0\n$`, output)

	store := connect.Config{KeyPrefix: connect.DefaultKeyPrefix}
	for _, node := range c.GetNodes(launcher.RoleLog) {
		store.LogAddresses = append(store.LogAddresses, node.Address)
	}
	check := append([]string{"check"}, store.FormatFlags()...)
	output, err = runCommand(t, check...)
	require.NoError(t, err, output)
	require.Contains(t, output, " problems=0\n")

	db, err := store.Open(t.Context(), transport.Security{})
	require.NoError(t, err)
	defer db.Close()
	_, err = kv.Transact(t.Context(), db, kv.TransactOptions{RetryUnknown: true}, func(transaction *kv.Transaction) error {
		transaction.Set(mvcc.LockRange(mvcc.Span{Start: []byte("key")}).Begin, []byte("not a lock"))
		return nil
	})
	require.NoError(t, err)
	requireFailure(t, "key 6B6579: ", check...)
	requireFailure(t, "--log-addresses", "check")
	requireFailure(t, "--pd is required", "check-history")
	requireFailure(t, "matches no fault", "fault-suite", "--data-dir", t.TempDir(), "--partitions=false", "--faults", "isolate")
}
