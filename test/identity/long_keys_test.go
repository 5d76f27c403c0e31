package identity

import (
	"bytes"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/rawkv"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func (f *fixture) withAtomicRawClient(use func(*rawkv.Client)) {
	client, err := rawkv.NewClientWithOpts(f.ctx, f.GetPDAddresses())
	require.NoError(f.t, err)
	defer client.Close()
	use(client.SetAtomicForCAS(true))
}

func TestLongRawKeysSurviveRestoresUnderPrefixesOfOtherLengths(t *testing.T) {
	t.Parallel()
	requireRawKeysSurviveRestores(t, []int{8847, 8850, 8855, 8860, 20_000}, true)
}

// Releases of format 1 store no binding, and refuse the keys that need a digest.
func TestLongRawKeysWithoutABindingSurviveRestoresUnderLongerPrefixes(t *testing.T) {
	t.Parallel()
	requireRawKeysSurviveRestores(t, []int{8847, 8850, 8855}, false)
}

func requireRawKeysSurviveRestores(t *testing.T, keyLengths []int, hasBinding bool) {
	f := startCluster(t, launcher.Config{})
	var keys [][]byte
	value := []byte("value")
	f.withAtomicRawClient(func(client *rawkv.Client) {
		for _, length := range keyLengths {
			keys = append(keys, bytes.Repeat([]byte("k"), length))
			require.NoError(t, client.Put(f.ctx, keys[len(keys)-1], value))
		}
	})
	for index, prefix := range []string{"copy/", "the-second-copy/"} {
		f.forEachServingNode((*launcher.Node).Kill)
		backup := f.takeBackup()
		if index == 0 && !hasBinding {
			backup = slices.DeleteFunc(backup, func(pair kv.Pair) bool { return string(pair.Key) == "Qb" })
		}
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

func TestSplitAmongLongRawKeysSucceeds(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	splitKey := bytes.Repeat([]byte("k"), 8000)
	f.withAtomicRawClient(func(client *rawkv.Client) {
		require.NoError(t, client.Put(f.ctx, append(topology.EncodeKey(splitKey), "tail"...), []byte("value")))
	})
	output, err := exec.CommandContext(f.ctx, launchertest.Binary, "split", string(splitKey), "--cluster-dir", f.GetDataDirectory()).CombinedOutput()
	if err != nil {
		require.Contains(t, string(output), "split key")
	}
	knownbug.Expect(t, "Raw keys above 8,800 bytes", err)
}
