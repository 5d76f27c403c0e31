package adapter_test

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

const adapterCommonName = "adapter"

// filteringListener closes the TLS connections of adapters while rejectsAdapters is set.
// With isSilent, it discards their output instead.
type filteringListener struct {
	net.Listener
	isSilent        bool
	rejectsAdapters *atomic.Bool
}

func (l filteringListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return filteredConnection{connection.(*tls.Conn), l.isSilent, l.rejectsAdapters}, nil
}

type filteredConnection struct {
	*tls.Conn
	isSilent        bool
	rejectsAdapters *atomic.Bool
}

func (c filteredConnection) Write(data []byte) (int, error) {
	if peers := c.ConnectionState().PeerCertificates; c.rejectsAdapters.Load() && len(peers) > 0 && peers[0].Subject.CommonName == adapterCommonName {
		if c.isSilent {
			return len(data), nil
		}
		_ = c.Close()
	}
	return c.Conn.Write(data)
}

// startWithUnreachableLeader returns a cluster whose adapters reach only placement's followers.
func startWithUnreachableLeader(t *testing.T, isSilent bool) (cluster *testcluster.Cluster, leaderIndex int) {
	var rejectsAdapters [3]atomic.Bool
	authority := transporttest.NewAuthority(t)
	cluster = testcluster.Start(t, testcluster.Options{
		AdapterCount: 2,
		Placement: placementtest.Options{
			MemberCount: len(rejectsAdapters), Security: authority.Issue(t, "placement"),
			Configure: func(index int, config *placement.Config) {
				config.Listener = filteringListener{config.Listener, isSilent, &rejectsAdapters[index]}
			},
		},
		ConfigureAdapter: func(_ int, config *adapter.Config) { config.Security = authority.Issue(t, adapterCommonName) },
	})
	leaderIndex = cluster.Placement.WaitForLeader()
	rejectsAdapters[leaderIndex].Store(true)
	return cluster, leaderIndex
}

func TestPlacementLeaderThatNoAdapterOrClientReachesResigns(t *testing.T) {
	cluster, leaderIndex := startWithUnreachableLeader(t, true)
	require.Eventually(t, func() bool {
		return cluster.Placement.Node((leaderIndex+1)%3).IsLeader() || cluster.Placement.Node((leaderIndex+2)%3).IsLeader()
	}, 2*time.Minute, 10*time.Millisecond)
}

func TestAdapterGetsTimestampsThroughPlacementFollower(t *testing.T) {
	cluster, _ := startWithUnreachableLeader(t, false)
	// The successor serves the region only after it got a new timestamp.
	ownerIndex := cluster.FindOwner(nil)
	cluster.KillAdapter(ownerIndex)
	successor := cluster.Adapter(1 - ownerIndex).Regions()
	require.Eventually(t, func() bool {
		_, regionError := successor.OpenRegion(t.Context(), successor.Topology().FindRegion(nil).ID)
		return regionError == nil
	}, time.Minute, 10*time.Millisecond)
}
