package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/format/witnessproto"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestMembersConfirmOnlyInFormat3AndOnceAllHaveStarted(t *testing.T) {
	for _, test := range []struct {
		format        uint8
		lastBootID    uint64
		expectedCount int
	}{{format: 2, lastBootID: 3}, {format: 3}, {format: 3, lastBootID: 3, expectedCount: 3}} {
		db := memkv.New()
		m := &Manager{config: Config{DB: db}, catalog: topology.NewCatalog(db, nil)}
		_, err := m.catalog.Update(t.Context(), func(change *topology.Change) error {
			change.SetInitialFormat(test.format)
			return nil
		})
		require.NoError(t, err)
		require.NoError(t, witnessproto.Transact(t.Context(), db, func(transaction *kv.Transaction) error {
			return witnessproto.SetRegistry(transaction, witnessproto.Registry{
				Members: []witnessproto.Member{{Name: "a", BootID: 1}, {Name: "b", BootID: 2}, {Name: "c", BootID: test.lastBootID}}})
		}))
		members, err := m.listPlacementMembers(t.Context())
		require.Len(t, members, test.expectedCount)
		require.Equal(t, test.expectedCount == 0, err != nil)
	}
}
