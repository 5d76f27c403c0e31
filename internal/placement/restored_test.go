package placement_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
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

// takeSnapshot returns a function that restores the present content of store and directory.
func takeSnapshot(t *testing.T, store kv.DB, directory string) (rollBack func()) {
	require.NoError(t, os.CopyFS(directory+".snapshot", os.DirFS(directory)))
	var backup []kv.Pair
	require.NoError(t, record.Transact(t.Context(), store, func(transaction *kv.Transaction) (err error) {
		backup, err = transaction.GetRange(t.Context(), kv.PrefixRange(nil), 0)
		return err
	}))
	return func() {
		require.NoError(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".snapshot", directory)))
		require.NoError(t, record.Transact(t.Context(), store, func(transaction *kv.Transaction) error {
			transaction.ClearRange(kv.PrefixRange(nil))
			for _, pair := range backup {
				transaction.Set(pair.Key, pair.Value)
			}
			return nil
		}))
	}
}

func TestMemberDetectsARollbackAfterAPeerHasRenewedTheLease(t *testing.T) {
	t.Parallel()
	store := memkv.New()
	var configs [3]placement.Config
	members := placementtest.Start(t, store, placementtest.Options{MemberCount: 3, Configure: func(index int, config *placement.Config) { configs[index] = *config }})
	readSequence := func() uint64 {
		progress, err := election.ReadProgress(t.Context(), store)
		assert.NoError(t, err)
		return progress.Sequence
	}
	members.Stop(0)
	rollBack := takeSnapshot(t, store, members.GetDataDirectory(0))
	snapshotSequence := readSequence()
	waitForStoredSequence(t, members.GetDataDirectory(1), snapshotSequence+1)
	members.Stop(1)
	members.Stop(2)
	lostSequence := readSequence()

	rollBack()
	members.Restart(0)
	require.Eventually(t, func() bool { return readSequence() > lostSequence }, time.Minute, 10*time.Millisecond)
	require.ErrorIs(t, tryStartMember(t, configs[1]), election.ErrLeaseRolledBack)
}

func waitForStoredSequence(t *testing.T, directory string, minSequence uint64) {
	require.Eventually(t, func() bool {
		var saved struct {
			StoredSequence uint64 `json:"stored_sequence"`
		}
		encoded, err := os.ReadFile(filepath.Join(directory, "watermark.json"))
		return err == nil && json.Unmarshal(encoded, &saved) == nil && saved.StoredSequence >= minSequence
	}, time.Minute, 10*time.Millisecond)
}

// tryStartMember returns the error of placement.Start, and leaves no member running.
func tryStartMember(t *testing.T, config placement.Config) (err error) {
	config.Listener, err = config.Security.Listen("127.0.0.1:0")
	require.NoError(t, err)
	config.PeerListener, err = config.Security.Listen("127.0.0.1:0")
	require.NoError(t, err)
	node, err := placement.Start(t.Context(), config)
	if err == nil {
		require.NoError(t, node.Kill())
	}
	return err
}

func TestDirectoryOfAnotherMemberIsNotReportedAsARollback(t *testing.T) {
	t.Parallel()
	store := memkv.New()
	var configs [3]placement.Config
	members := placementtest.Start(t, store, placementtest.Options{MemberCount: 3, Configure: func(index int, config *placement.Config) { configs[index] = *config }})
	members.Stop(0)
	progress, err := election.ReadProgress(t.Context(), store)
	require.NoError(t, err)
	waitForStoredSequence(t, members.GetDataDirectory(1), progress.Sequence+1)
	members.Stop(1)
	configs[0].DataDirectory = members.GetDataDirectory(1)
	require.ErrorContains(t, tryStartMember(t, configs[0]), "belongs to member")
}
