package operations

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/parvane/kvbridge/internal/ops/launcher"
)

// secret is shorter than a memcomparable group, so an encoded key holds it in one piece.
const secret = "SECRET"

// findSecret returns the first encoding of secret that text contains, or "".
func findSecret(text string) string {
	encodings := []string{secret, hex.EncodeToString([]byte(secret)), strings.Trim(fmt.Sprintf("%d", []byte(secret)), "[]")}
	for offset := range 3 {
		// These base64 digits depend only on the secret, at each of its alignments.
		encodings = append(encodings, base64.StdEncoding.EncodeToString([]byte("  "[:offset] + secret))[3:8])
	}
	for _, encoding := range encodings {
		if strings.Contains(text, encoding) || strings.Contains(text, strings.ToUpper(encoding)) {
			return encoding
		}
	}
	return ""
}

func TestFindSecretKnowsTheUsualFormats(t *testing.T) {
	key := []byte("t" + secret + "1")
	for _, text := range []string{fmt.Sprintf("%q", key), fmt.Sprintf("%X", key), fmt.Sprintf("%d", key), base64.StdEncoding.EncodeToString(key)} {
		require.NotEmpty(t, findSecret(text), text)
	}
}

func TestKeysAndValuesStayOutOfLogsAndMetrics(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{
		ExtraFlags: map[string][]string{launcher.RoleLog: {"--shard-mib", "1"}, launcher.RoleAdapter: {"--slow-request-threshold", "1ns"}},
		EditNode:   func(node *launcher.NodeInfo) { node.Argv = append(node.Argv, "--log-level", "debug") },
	})
	client := f.newClient()
	oldTS := f.getTimestamp(client)
	for index := range 12 {
		f.put(client, fmt.Sprint(secret, index), strings.Repeat(secret, 1+index*index*1000))
	}
	_, err := f.newEtcdClient().Put(f.ctx, secret, secret)
	require.NoError(t, err)
	f.requireCommand("split", secret+"5")
	f.requireCommand("key-history", secret+"1")

	// Requests that fail are the ones that tend to be logged.
	_, err = f.newEtcdClient().Put(f.ctx, secret, secret, clientv3.WithLease(1))
	require.ErrorContains(t, err, "lease not found")
	key := secret + "1"
	require.NotEmpty(t, f.prewrite(client, key, secret, oldTS), "write conflict")
	require.Empty(t, f.prewrite(client, key, secret, f.getTimestamp(client)))
	require.NotEmpty(t, f.prewrite(client, key, secret, f.getTimestamp(client)), "key is locked")
	require.NotEmpty(t, f.prewrite(client, strings.Repeat(secret, 5000), secret, f.getTimestamp(client)), "key is too large")
	f.sendRequest(client, key, tikvrpc.CmdCommit, &kvrpcpb.CommitRequest{Keys: [][]byte{[]byte(key)}, StartVersion: oldTS, CommitVersion: oldTS + 1})
	f.sendRequest(client, key, tikvrpc.CmdCommit, &kvrpcpb.CommitRequest{Keys: [][]byte{[]byte(key)}, StartVersion: oldTS, CommitVersion: 1})
	f.sendRequest(client, key, tikvrpc.CmdPessimisticLock, &kvrpcpb.PessimisticLockRequest{
		Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: []byte(key)}}, PrimaryLock: []byte(key),
		StartVersion: oldTS, ForUpdateTs: f.getTimestamp(client), WaitTimeout: 10,
	})
	f.sendRequest(client, key, tikvrpc.CmdRawPut, &kvrpcpb.RawPutRequest{Key: []byte(key), Value: []byte(secret), Ttl: 1})
	f.sendRequest(client, key, tikvrpc.CmdCop, &coprocessor.Request{
		Tp: 103, Data: []byte(secret), StartTs: oldTS, Ranges: []*coprocessor.KeyRange{{Start: []byte(key), End: []byte(key + "z")}},
	})
	for _, node := range f.GetNodes(launcher.RoleAdapter, launcher.RoleStorage) {
		require.Empty(t, findSecret(string(f.fetch(t, node.StatusAddress, "/metrics"))), node.Name)
		node.Kill()
		require.NoError(t, f.restartNode(node))
	}
	f.put(client, secret+"9", secret)
	for _, node := range f.Nodes {
		require.Empty(t, findSecret(string(f.fetch(t, node.StatusAddress, "/metrics"))), node.Name)
	}
	f.Stop()
	for _, node := range f.Nodes {
		content, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		require.NotEmpty(t, content)
		for line := range strings.Lines(string(content)) {
			require.Empty(t, findSecret(line), "%s logged %s", node.Name, line)
		}
	}
}
