// Package operations tests, on real processes, what an operator relies on.
package operations

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/admin"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const (
	timeout      = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
)

func TestMain(m *testing.M) {
	launchertest.ReserveCores()
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	os.Exit(launchertest.Main(m))
}

// fixture is a running cluster and the credentials of its operator.
type fixture struct {
	*launcher.Cluster
	t        *testing.T
	ctx      context.Context
	security transport.Security
}

func startCluster(t *testing.T, config launcher.Config) *fixture {
	f := &fixture{Cluster: launchertest.Start(t, config), t: t, security: config.Security}
	f.security.AllowedCommonNames = nil
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(t.Context(), 3*timeout)
	t.Cleanup(cancel)
	return f
}

// runProgram returns the standard output. An error includes the standard error.
func runProgram(command *exec.Cmd) (string, error) {
	var output, errorOutput bytes.Buffer
	command.Stdout, command.Stderr = &output, &errorOutput
	if err := command.Run(); err != nil {
		return output.String(), fmt.Errorf("%w: %s%s", err, &errorOutput, &output)
	}
	return output.String(), nil
}

// runCommand runs a kvbridge command against the cluster.
func (f *fixture) runCommand(arguments ...string) (string, error) {
	arguments = append(append(arguments, "--cluster-dir", f.GetDataDirectory()), f.security.FormatFlags()...)
	return runProgram(exec.CommandContext(f.ctx, launchertest.Binary, arguments...))
}

func (f *fixture) requireCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.runCommand(arguments...)
	require.NoError(f.t, err)
	return output
}

// requireCleanLoad runs checked transactions through client-go in another process.
func (f *fixture) requireCleanLoad() {
	f.t.Helper()
	output := f.requireCommand("load", "--rows", "2000", "--frontends", "1", "--rate", "200", "--duration", "1s", "--warm-up", "0s")
	require.Contains(f.t, output, " errors=0 violations=0 ")
}

// waitForStatus returns the first status that check accepts.
func (f *fixture) waitForStatus(check func(*assert.CollectT, admin.Status)) (status admin.Status) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(collect *assert.CollectT) {
		output, err := f.runCommand("status", "--json")
		status = admin.Status{}
		require.NoError(collect, json.Unmarshal([]byte(output), &status), err)
		require.Equal(collect, len(status.Problems) > 0, err != nil, "exit status")
		check(collect, status)
	}, timeout, pollInterval)
	return status
}

func (f *fixture) waitUntilHealthy() admin.Status {
	f.t.Helper()
	return f.waitForStatus(func(collect *assert.CollectT, status admin.Status) { assert.Empty(collect, status.Problems) })
}

func (f *fixture) waitForProblems(expected ...string) {
	f.t.Helper()
	f.waitForStatus(func(collect *assert.CollectT, status admin.Status) {
		for _, text := range expected {
			assert.Contains(collect, strings.Join(status.Problems, "\n"), text)
		}
	})
}

func (f *fixture) restartNode(node *launcher.Node) error {
	node.Stop()
	if err := node.Start(); err != nil {
		return err
	}
	return node.WaitUntilReady(f.ctx)
}

func (f *fixture) fetch(t require.TestingT, address, path string) []byte {
	client := f.security.NewHTTPClient(timeout)
	defer client.CloseIdleConnections()
	response, err := client.Get(f.security.URLScheme() + "://" + address + path)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s", body)
	return body
}

// newClient returns a plain-text client-go client.
func (f *fixture) newClient() *txnkv.Client {
	client, err := txnkv.NewClient(f.GetPDAddresses())
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (f *fixture) newEtcdClient() *clientv3.Client {
	tlsConfig, err := f.security.ClientTLS()
	require.NoError(f.t, err)
	client, err := clientv3.New(clientv3.Config{Endpoints: f.GetPDAddresses(), TLS: tlsConfig, Logger: zap.NewNop()})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = client.Close() })
	return client
}

// put commits one value, or a deletion if value is empty, and returns the commit timestamp.
func (f *fixture) put(client *txnkv.Client, key, value string) uint64 {
	txn, err := client.Begin()
	require.NoError(f.t, err)
	if value == "" {
		require.NoError(f.t, txn.Delete([]byte(key)))
	} else {
		require.NoError(f.t, txn.Set([]byte(key), []byte(value)))
	}
	var info transaction.TxnInfo
	txn.SetCommitCallback(func(encoded string, _ error) { assert.NoError(f.t, json.Unmarshal([]byte(encoded), &info)) })
	require.NoError(f.t, txn.Commit(f.ctx))
	return info.CommitTS
}

func (f *fixture) getTimestamp(client *txnkv.Client) uint64 {
	timestamp, err := client.GetTimestamp(f.ctx)
	require.NoError(f.t, err)
	return timestamp
}
