package identity

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/rawkv"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/launcher"
)

func (f *fixture) withAtomicRawClient(use func(*rawkv.Client)) {
	client, err := rawkv.NewClientWithOpts(f.ctx, f.GetPDAddresses())
	require.NoError(f.t, err)
	defer client.Close()
	use(client.SetAtomicForCAS(true))
}

func TestLongRawKeysSurviveRestoresUnderPrefixesOfOtherLengths(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	var keys [][]byte
	value := []byte("value")
	f.withAtomicRawClient(func(client *rawkv.Client) {
		for _, length := range []int{8822, 8823, 8824, 8855, 20_000} {
			keys = append(keys, bytes.Repeat([]byte("k"), length))
			require.NoError(t, client.Put(f.ctx, keys[len(keys)-1], value))
		}
	})
	for _, prefix := range []string{"copy/", strings.Repeat("p", 32)} {
		f.forEachServingNode((*launcher.Node).Kill)
		backup := f.takeBackup()
		f.forEachServingNode(func(node *launcher.Node) { setFlag(node.Argv, "--key-prefix", prefix) })
		f.restoreBackup(backup)
		f.resetAndStart()
		f.withAtomicRawClient(func(client *rawkv.Client) {
			for _, key := range keys {
				actual, err := client.Get(f.ctx, key)
				require.NoError(t, err)
				require.Equal(t, value, actual, "key of %d bytes under %s", len(key), prefix)
				// A value above 1 MiB needs a staging record, which has the longest store key.
				require.NoError(t, client.Put(f.ctx, key, make([]byte, 1<<20+1)))
				require.NoError(t, client.Delete(f.ctx, key))
				remaining, _, err := client.Scan(f.ctx, nil, nil, len(keys))
				require.NoError(t, err)
				require.Equal(t, len(keys)-1, len(remaining))
				require.NoError(t, client.Put(f.ctx, key, value))
			}
		})
	}
	require.NoError(t, f.runOnStore("check"))
}

func TestSplitAmongLongRawKeysSucceedsUpToTheLimitOfASplitKey(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	splitKey := bytes.Repeat([]byte("k"), 7807)
	key, value := append(topology.EncodeKey(splitKey), make([]byte, 1000)...), []byte("value")
	f.withAtomicRawClient(func(client *rawkv.Client) { require.NoError(t, client.Put(f.ctx, key, value)) })
	output, err := f.runOnCluster("split", string(splitKey)+"k")
	require.Error(t, err)
	require.Contains(t, output, "exceeds 7807 bytes")
	output, err = f.runOnCluster("split", string(splitKey))
	require.NoError(t, err, output)
	f.withAtomicRawClient(func(client *rawkv.Client) {
		actual, err := client.Get(f.ctx, key)
		require.NoError(t, err)
		require.Equal(t, value, actual)
	})
}
