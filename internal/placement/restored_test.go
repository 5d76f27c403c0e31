package placement_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestMemberWithAnEmptyDirectoryDoesNotLeadBeforeItsPeersCheckTheStore(t *testing.T) {
	t.Parallel()
	members := placementtest.Start(t, memkv.New(), placementtest.Options{MemberCount: 3})
	for index := range 3 {
		members.Stop(index)
	}
	require.NoError(t, os.RemoveAll(members.GetDataDirectory(0)))
	members.Restart(0)
	require.Never(t, members.Node(0).IsLeader, 3*time.Second, 10*time.Millisecond)
	members.Restart(1)
	members.WaitForLeader()
}

func TestRollbackOfTheStoreWithAllPlacementDirectoriesIsDetected(t *testing.T) {
	t.Parallel()
	store := memkv.New()
	members := placementtest.Start(t, store, placementtest.Options{})
	members.Stop(0)
	directory := members.GetDataDirectory(0)
	require.NoError(t, os.CopyFS(directory+".snapshot", os.DirFS(directory)))
	var backup []kv.Pair
	require.NoError(t, record.Transact(t.Context(), store, func(transaction *kv.Transaction) (err error) {
		backup, err = transaction.GetRange(t.Context(), kv.PrefixRange(nil), 0)
		return err
	}))
	members.Restart(0)
	members.WaitUntilReady()
	members.Stop(0)

	require.NoError(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".snapshot", directory)))
	require.NoError(t, record.Transact(t.Context(), store, func(transaction *kv.Transaction) error {
		transaction.ClearRange(kv.PrefixRange(nil))
		for _, pair := range backup {
			transaction.Set(pair.Key, pair.Value)
		}
		return nil
	}))
	members.Restart(0)
	var violation error
	if members.Node(0).WaitUntilReady(t.Context()) == nil {
		violation = errors.New("the member serves the rolled-back store without an identity reset")
	}
	knownbug.Expect(t, "A rollback of all disks looks like a restart", violation)
}
