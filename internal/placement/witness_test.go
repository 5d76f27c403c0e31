package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/witnessproto"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestMembersRegisterWitnessesUntilTheIdentityIsReset(t *testing.T) {
	t.Parallel()
	store := memkv.New()
	cluster := placementtest.Start(t, store, placementtest.Options{MemberCount: 3})
	registry, err := witnessproto.LoadRegistry(t.Context(), store)
	require.NoError(t, err)
	for index, address := range cluster.Addresses() {
		require.Equal(t, address, registry.Members[index].Address)
		cluster.Kill(index)
	}
	_, err = placement.ResetIdentity(t.Context(), store)
	require.NoError(t, err)
	registry, err = witnessproto.LoadRegistry(t.Context(), store)
	require.NoError(t, err)
	require.Empty(t, registry.Members)
}
