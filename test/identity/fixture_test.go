// Package identity tests, on real processes, that two clusters or two ages of
// one store are never confused. It copies the stand-in's keys in place of a backup tool.
package identity

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/txnkv"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/prefixkv"
	"github.com/parvane/kvbridge/internal/store/standin/client"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const (
	timeout      = time.Minute
	pollInterval = 20 * time.Millisecond
	resetAdvice  = "kvbridge identity reset"
)

func TestMain(m *testing.M) {
	launchertest.ReserveCores()
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	os.Exit(launchertest.Main(m))
}

type fixture struct {
	*launcher.Cluster
	t   *testing.T
	ctx context.Context
}

func startCluster(t *testing.T, config launcher.Config) *fixture {
	config.AdapterCount = 2
	f := &fixture{Cluster: launchertest.Start(t, config), t: t}
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(t.Context(), 5*timeout)
	t.Cleanup(cancel)
	return f
}

// getServingNodes returns the nodes that are not part of the store.
func (f *fixture) getServingNodes() []*launcher.Node {
	return f.GetNodes(launcher.RolePlacement, launcher.RoleAdapter)
}

func (f *fixture) forEachServingNode(action func(*launcher.Node)) {
	for _, node := range f.getServingNodes() {
		action(node)
	}
}

func (f *fixture) getStoreFlag(name string) string {
	argv := f.getServingNodes()[0].Argv
	return argv[slices.Index(argv, name)+1]
}

func setFlag(argv []string, name, value string) {
	argv[slices.Index(argv, name)+1] = value
}

// transact runs a transaction on the keys under the cluster's prefix.
func (f *fixture) transact(run func(*kv.Transaction) error) {
	store, err := client.Open(client.Config{LogAddresses: strings.Split(f.getStoreFlag("--log-addresses"), ","), Dial: transport.Security{}.Dial})
	require.NoError(f.t, err)
	defer store.Close()
	_, err = kv.Transact(f.ctx, prefixkv.Wrap(store, []byte(f.getStoreFlag("--key-prefix"))), kv.TransactOptions{RetryUnknown: true}, run)
	require.NoError(f.t, err)
}

func (f *fixture) takeBackup() (backup []kv.Pair) {
	f.transact(func(transaction *kv.Transaction) (err error) {
		backup, err = transaction.GetRange(f.ctx, kv.PrefixRange(nil), 0)
		return err
	})
	return backup
}

func (f *fixture) restoreBackup(backup []kv.Pair) {
	f.transact(func(transaction *kv.Transaction) error {
		transaction.ClearRange(kv.PrefixRange(nil))
		for _, pair := range backup {
			transaction.Set(pair.Key, pair.Value)
		}
		return nil
	})
}

func (f *fixture) emptyPlacementDirectories() {
	for _, node := range f.GetNodes(launcher.RolePlacement) {
		require.NoError(f.t, os.RemoveAll(node.DataDirectory))
	}
}

// runOnStore runs a kvbridge command with the cluster's store flags.
func (f *fixture) runOnStore(arguments ...string) error {
	arguments = append(arguments, "--log-addresses", f.getStoreFlag("--log-addresses"), "--key-prefix", f.getStoreFlag("--key-prefix"))
	if output, err := exec.CommandContext(f.ctx, launchertest.Binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// requireExit waits until node has ended with the expected text in its log.
func (f *fixture) requireExit(node *launcher.Node, expected string) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return !node.IsRunning() }, timeout, pollInterval, "%s keeps running", node.Name)
	require.Contains(f.t, node.ReadLogTail(), expected, node.Name)
}

func (f *fixture) requireRefusal(node *launcher.Node, expected string) {
	f.t.Helper()
	require.NoError(f.t, os.Truncate(node.LogFile, 0))
	require.NoError(f.t, node.Start())
	f.requireExit(node, expected)
}

// resetAndStart follows the steps after a restore in docs/operators/backup.md.
func (f *fixture) resetAndStart() {
	f.t.Helper()
	require.NoError(f.t, f.runOnStore("identity", "reset", "--assume-complete"))
	require.NoError(f.t, f.runOnStore("check"))
	f.emptyPlacementDirectories()
	require.NoError(f.t, f.StartNodes(f.ctx))
}

func (f *fixture) newClient() *txnkv.Client {
	created, err := txnkv.NewClient(f.GetPDAddresses())
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = created.Close() })
	return created
}

// withClient closes its client, which a new cluster ID at the same address would end together with the test.
func (f *fixture) withClient(use func(*txnkv.Client)) {
	created, err := txnkv.NewClient(f.GetPDAddresses())
	require.NoError(f.t, err)
	defer created.Close()
	use(created)
}

func (f *fixture) putValue(key, value string) {
	f.withClient(func(c *txnkv.Client) {
		txn, err := c.Begin()
		require.NoError(f.t, err)
		require.NoError(f.t, txn.Set([]byte(key), []byte(value)))
		require.NoError(f.t, txn.Commit(f.ctx))
	})
}

// requireValue reads key by a get, which the cache can answer, and by a scan, which it cannot.
func (f *fixture) requireValue(key, expected string) {
	f.t.Helper()
	f.withClient(func(c *txnkv.Client) {
		txn, err := c.Begin()
		require.NoError(f.t, err)
		value, err := txn.Get(f.ctx, []byte(key))
		require.NoError(f.t, err)
		require.Equal(f.t, expected, string(value.Value), "get")
		iterator, err := txn.Iter([]byte(key), kv.KeyAfter([]byte(key)))
		require.NoError(f.t, err)
		require.Equal(f.t, expected, string(iterator.Value()), "scan")
	})
}

// runOnCluster runs a kvbridge command with the cluster's placement addresses.
func (f *fixture) runOnCluster(arguments ...string) (string, error) {
	arguments = append(arguments, "--pd", strings.Join(f.GetPDAddresses(), ","))
	output, err := exec.CommandContext(f.ctx, launchertest.Binary, arguments...).CombinedOutput()
	return string(output), err
}
