package placement_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func readPeers(t *testing.T, db kv.DB) []etcdmember.Peer {
	peers, err := etcdmember.ReadPeers(t.Context(), db)
	require.NoError(t, err)
	return peers
}

// requireReplacementRefusal starts db's first member with a new directory and new addresses.
func requireReplacementRefusal(t *testing.T, config placement.Config, expected string) {
	peers := readPeers(t, config.DB)
	config.Name, config.DataDirectory = peers[0].Name, t.TempDir()
	for _, peer := range peers {
		config.MemberNames = append(config.MemberNames, peer.Name)
	}
	var clientErr, peerErr error
	config.Listener, clientErr = config.Security.Listen("127.0.0.1:0")
	config.PeerListener, peerErr = config.Security.Listen("127.0.0.1:0")
	require.NoError(t, errors.Join(clientErr, peerErr))
	// A stopped member's port can be assigned again.
	config.AdvertiseAddress = "127.0.0.1:1"
	node, err := placement.Start(t.Context(), config)
	if err == nil {
		require.NoError(t, node.Kill())
	}
	require.ErrorContains(t, err, expected)
	require.ErrorContains(t, err, "set --key-prefix")
	require.Equal(t, peers, readPeers(t, config.DB))
}

func TestNewMemberDoesNotDisplaceARunningOne(t *testing.T) {
	t.Parallel()
	db := memkv.New()
	placementtest.Start(t, db, placementtest.Options{MemberCount: 3})
	requireReplacementRefusal(t, placement.Config{DB: db}, "stop it to replace it")
}

func TestNewMemberDoesNotDisplaceAnUnreachableCluster(t *testing.T) {
	t.Parallel()
	db := memkv.New()
	placementtest.Start(t, db, placementtest.Options{Security: transporttest.NewAuthority(t).Issue(t, "kvbridge")})
	requireReplacementRefusal(t, placement.Config{DB: db}, "do not answer and are not in --initial-cluster")
}

func TestNewMemberDoesNotReplaceAStoppedMemberOfAnotherCluster(t *testing.T) {
	t.Parallel()
	db, otherDB := memkv.New(), memkv.New()
	placementtest.Start(t, db, placementtest.Options{MemberCount: 3}).Stop(0)
	placementtest.Start(t, otherDB, placementtest.Options{})
	initialPeers := map[string]string{"placement-1": etcdmember.TrimScheme(readPeers(t, otherDB)[0].PeerURL)}
	requireReplacementRefusal(t, placement.Config{DB: db, InitialPeerAddresses: initialPeers}, "in --initial-cluster belongs to cluster")
}
