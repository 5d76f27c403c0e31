package importsst_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

// The split's checkpoint is held while the region still serves. An ingest that started then would outlast it.
func TestIngestIsRefusedWhileASplitIsPrepared(t *testing.T) {
	t.Parallel()
	f := startFixture(t, nil)
	pairs := makePairs("t", 10, 10, "")
	files := f.writeFile(pairs)
	hold := f.faults[f.getOwnerIndex(f.getRegion("t"))].HoldCommit(func(commit *kv.Commit) bool {
		return slices.ContainsFunc(commit.Mutations, func(mutation kv.Mutation) bool {
			return bytes.HasPrefix(mutation.Key, []byte{segment.ManifestTable})
		})
	}, faultkv.BeforeStore)
	transaction, err := f.client.Begin()
	require.NoError(t, err)
	require.NoError(t, transaction.Set([]byte("a"), []byte("logged")))
	transaction.SetEnable1PC(true)
	require.NoError(t, transaction.Commit(t.Context()))
	waitForSplit := startAsync(func() error { return f.splitRegion("s") })
	<-hold.Reached()
	// The held commit can be a periodic checkpoint's, and then the split has not begun.
	require.Eventually(t, func() bool {
		return strings.Contains(f.ingest("u", f.writeFile(makePairs("u", 1, 5000, ""))), "server_is_busy")
	}, testTimeout, pollInterval)
	require.Contains(t, f.ingest("t", files), "server_is_busy")
	hold.Release()
	require.NoError(t, waitForSplit())
	require.Empty(t, f.ingest("t", f.writeFile(pairs)))
	f.requireRows("t", pairs)
}
