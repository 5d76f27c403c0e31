package upgrade_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/upgrade"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// storedFormats holds the versions that an earlier release compares with its own.
type storedFormats struct {
	marker, lease, header byte
}

func transact(t *testing.T, db kv.DB, run func(transaction *kv.Transaction, getValue func(string) []byte)) {
	_, err := kv.Transact(t.Context(), db, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
		run(transaction, func(key string) []byte {
			value, found, err := transaction.Get(t.Context(), []byte(key))
			require.NoError(t, err)
			require.True(t, found, key)
			return value
		})
		return nil
	})
	require.NoError(t, err)
}

func readFormats(t *testing.T, db kv.DB) (formats storedFormats) {
	transact(t, db, func(_ *kv.Transaction, getValue func(string) []byte) {
		formats = storedFormats{marker: getValue("F")[len("kvbridge format ")] - '0', lease: getValue("Please")[0], header: getValue("Rh")[0]}
	})
	return formats
}

func updateAdapter(t *testing.T, db kv.DB, update func(change *topology.Change, storeID uint64)) {
	_, err := topology.NewCatalog(db, nil).Update(t.Context(), func(change *topology.Change) error {
		adapter := change.Base().FindAdapter("adapter")
		if adapter == nil {
			adapter = change.Register(topology.Adapter{Address: "adapter", LeaseDuration: time.Hour})
		}
		update(change, adapter.StoreID)
		return nil
	})
	require.NoError(t, err)
}

// testBackEnd has a location, and stays open.
type testBackEnd struct{ kv.DB }

func (testBackEnd) GetLocation(context.Context) (string, []string, error) {
	return "instance", []string{"store:1"}, nil
}

func (testBackEnd) Close() error { return nil }

// newOldStore returns the data of an older release, with a binding and without adapters.
func newOldStore(t *testing.T, format uint8) kv.DB {
	db := memkv.New()
	node, err := connect.AttachForNode(t.Context(), testBackEnd{db}, "", func(context.Context) error { return nil })
	require.NoError(t, err)
	require.NoError(t, node.Close())
	_, err = topology.NewCatalog(db, nil).Update(t.Context(), func(change *topology.Change) error {
		change.SetInitialFormat(format)
		return nil
	})
	require.NoError(t, err)
	transact(t, db, func(transaction *kv.Transaction, _ func(string) []byte) {
		transaction.Set([]byte("F"), fmt.Append(nil, "kvbridge format ", format))
		transaction.Set([]byte("Please"), fmt.Appendf([]byte{format}, `{"sequence":1,"format_version":%d}`, format))
	})
	return db
}

// newFormat2Store returns an adopted cluster of format 2 with one stopped adapter.
func newFormat2Store(t *testing.T) kv.DB {
	db := newOldStore(t, 2)
	updateAdapter(t, db, (*topology.Change).ReleaseFence)
	require.NoError(t, upgrade.AdoptStore(t.Context(), db, transport.Security{}))
	return db
}

func registerOutdatedAdapter(change *topology.Change, storeID uint64) {
	change.Register(topology.Adapter{Address: "adapter"})
	change.UpdateAdapter(storeID, func(adapter *topology.Adapter) { adapter.SupportedFormat = 2 })
}

func TestOutdatedAdapterBlocksTheUpgradeUntilItHasNoFence(t *testing.T) {
	db := newFormat2Store(t)
	updateAdapter(t, db, registerOutdatedAdapter)
	require.ErrorIs(t, upgrade.RaiseFormat(t.Context(), db, nil), upgrade.ErrOutdatedNode)
	require.Equal(t, storedFormats{2, 2, 2}, readFormats(t, db))
	updateAdapter(t, db, (*topology.Change).ReleaseFence)
	require.NoError(t, upgrade.RaiseFormat(t.Context(), db, nil))
	require.Equal(t, storedFormats{4, 4, 4}, readFormats(t, db))
}

func TestOutdatedMemberBlocksTheUpgradeAndLeadersKeepTheLeaseFormat(t *testing.T) {
	db := newFormat2Store(t)
	members := placementtest.Start(t, db, placementtest.Options{})
	members.Stop(0)
	// A downgraded member registers a new incarnation and publishes no format.
	transact(t, db, func(transaction *kv.Transaction, _ func(string) []byte) {
		transaction.Set([]byte("Pmembers"), []byte("\x01"+`{"generation":1,"entries":{"placement-0":{"incarnation":2}}}`))
	})
	require.ErrorIs(t, upgrade.RaiseFormat(t.Context(), db, nil), upgrade.ErrOutdatedNode)
	members.Restart(0)
	members.WaitUntilReady()
	require.Equal(t, storedFormats{2, 2, 2}, readFormats(t, db))

	require.NoError(t, upgrade.RaiseFormat(t.Context(), db, nil))
	members.Stop(0)
	members.Restart(0)
	members.WaitForLeader()
	require.Equal(t, storedFormats{4, 4, 4}, readFormats(t, db))
}

func TestOutdatedAdapterThatRegistersDuringTheCommitLeavesFormat2(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := newFormat2Store(t)
		connection := faultkv.Wrap(db)
		hold := connection.HoldCommit(nil, faultkv.BeforeStore)
		result := make(chan error, 1)
		go func() { result <- upgrade.RaiseFormat(t.Context(), connection, nil) }()
		<-hold.Reached()
		updateAdapter(t, db, registerOutdatedAdapter)
		hold.Release()
		require.ErrorIs(t, <-result, upgrade.ErrOutdatedNode)
		require.Equal(t, storedFormats{2, 2, 2}, readFormats(t, db))
	})
}

func TestExclusionOfOlderReleasesIsAtomicAndCanBeRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for commitCount, expected := range []storedFormats{{2, 2, 2}, {4, 4, 4}} {
			db := newFormat2Store(t)
			connection := faultkv.Wrap(db)
			connection.CutOffAfterCommits(commitCount)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			_ = upgrade.RaiseFormat(ctx, connection, nil)
			cancel()
			require.Equal(t, expected, readFormats(t, db))
			require.NoError(t, upgrade.RaiseFormat(t.Context(), db, nil))
			require.Equal(t, storedFormats{4, 4, 4}, readFormats(t, db))
		}
	})
}

func TestUpgradeBeforeTheFirstNodeOfThisReleaseIsRefused(t *testing.T) {
	db := newOldStore(t, 2)
	require.ErrorContains(t, upgrade.RaiseFormat(t.Context(), db, nil), "no node of this release has started")
	require.Equal(t, storedFormats{2, 2, 2}, readFormats(t, db))
}

func TestNodesOfFormat3BlockTheUpgradeAndAreExcludedAfterIt(t *testing.T) {
	db := newOldStore(t, 3)
	require.NoError(t, upgrade.AdoptStore(t.Context(), db, transport.Security{}))
	updateAdapter(t, db, func(change *topology.Change, storeID uint64) {
		change.UpdateAdapter(storeID, func(adapter *topology.Adapter) { adapter.SupportedFormat = 3 })
	})
	require.ErrorContains(t, upgrade.RaiseFormat(t.Context(), db, nil), "adapter adapter")
	updateAdapter(t, db, (*topology.Change).ReleaseFence)
	publishMemberFormat := func(format int) {
		transact(t, db, func(transaction *kv.Transaction, _ func(string) []byte) {
			transaction.Set([]byte("Pmembers"), []byte("\x01"+`{"generation":1,"entries":{"p":{"incarnation":2}}}`))
			transaction.Set([]byte("Pmember-formats"), fmt.Appendf([]byte{1}, `{"p":{"incarnation":2,"format":%d}}`, format))
		})
	}
	publishMemberFormat(3)
	require.ErrorContains(t, upgrade.RaiseFormat(t.Context(), db, nil), `placement members ["p"]`)
	require.Equal(t, storedFormats{3, 3, 3}, readFormats(t, db))
	publishMemberFormat(4)
	require.NoError(t, upgrade.RaiseFormat(t.Context(), db, nil))
	require.Equal(t, storedFormats{4, 4, 4}, readFormats(t, db))
}

func TestEmptyTopologyGetsTheFormatOfItsCreator(t *testing.T) {
	db := newOldStore(t, 3)
	transact(t, db, func(transaction *kv.Transaction, _ func(string) []byte) {
		transaction.ClearRange(kv.PrefixRange([]byte("R")))
	})
	require.NoError(t, upgrade.AdoptStore(t.Context(), db, transport.Security{}))
	updateAdapter(t, db, (*topology.Change).ReleaseFence)
	require.Equal(t, storedFormats{3, 3, 3}, readFormats(t, db))
}

// renewingDB rewrites the lease before each commit that writes triggerKey, as a leader does beside a distant command.
type renewingDB struct {
	kv.DB
	t          *testing.T
	triggerKey string
}

func (db renewingDB) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if slices.ContainsFunc(commit.Mutations, func(mutation kv.Mutation) bool { return string(mutation.Key) == db.triggerKey }) {
		transact(db.t, db.DB, func(transaction *kv.Transaction, getValue func(string) []byte) {
			transaction.Set([]byte("Please"), getValue("Please"))
		})
	}
	return db.DB.Commit(ctx, commit)
}

func TestUpgradeThatAlwaysConflictsWithTheLeaseFailsUnchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := newFormat2Store(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		require.ErrorIs(t, upgrade.RaiseFormat(ctx, renewingDB{db, t, "F"}, nil), upgrade.ErrStoreTooDistant)
		require.Equal(t, storedFormats{2, 2, 2}, readFormats(t, db))
	})
}

func TestActivationDoesNotConflictWithTheLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := newFormat2Store(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, upgrade.RaiseFormat(ctx, renewingDB{db, t, "zPlease"}, nil))
		transact(t, db, func(_ *kv.Transaction, getValue func(string) []byte) { require.Empty(t, getValue("zPlease")) })
	})
}
