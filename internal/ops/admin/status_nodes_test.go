package admin

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/base/statusserver"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

func TestStatusListsAMemberThatNeverStarted(t *testing.T) {
	members := placementtest.Start(t, memkv.New(), placementtest.Options{MemberCount: 2, Configure: func(_ int, config *placement.Config) {
		config.MemberNames = []string{"placement-0", "placement-1", "placement-2"}
	}})
	collector := statusCollector{client: connectToMembers(t, members.Addresses()...)}
	collector.collectMembers(t.Context())
	require.Len(t, collector.status.Placement, 3)
	require.Contains(t, collector.status.Problems, "placement member placement-2 is down: it has never started in this cluster")
}

func TestStatusListsAMemberWhoseAddressAnotherHasTaken(t *testing.T) {
	address := startMember(t, map[string]string{"config": `{"name":"p1"}`, "ready": `"ready"`})
	collector := statusCollector{client: connectToMembers(t, startMember(t, map[string]string{"cluster": `{"id":1}`, "kvbridge/member-names": `["p1","p2"]`, "members": fmt.Sprintf(
		`{"leader":{"name":"p1"},"members":[{"name":"p1","client_urls":["http://%s"]},{"name":"p2","client_urls":["http://%[1]s"]}]}`, address)}))}
	collector.collectMembers(t.Context())
	require.Equal(t, []string{"placement member p2 is down: member p1 answers at " + address}, collector.status.Problems)
}

func TestStatusListsAStoppedDrainedAdapterWithoutAStatusPort(t *testing.T) {
	db := memkv.New()
	_, err := topology.NewCatalog(db, nil).Update(t.Context(), func(change *topology.Change) error {
		change.ReleaseFence(change.Register(topology.Adapter{Address: "drained", LeaseDuration: time.Second, IsDraining: true}).StoreID)
		return nil
	})
	require.NoError(t, err)
	client := connectToMembers(t, placementtest.Start(t, db, placementtest.Options{}).Addresses()...)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		collector := statusCollector{client: client}
		collector.collectAdapters(t.Context())
		require.Len(collect, collector.status.Problems, 1)
		require.Contains(collect, collector.status.Problems[0], "is drained and Disconnected")
	}, time.Minute, 50*time.Millisecond)
}

func TestStatusListsAnAdapterThatCannotReachTheDeadlockDetector(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{AdapterCount: 2, ConfigureAdapter: func(_ int, config *adapter.Config) {
		config.Dial = func(address string) (*grpc.ClientConn, error) {
			if slices.Contains(config.PlacementAddresses, address) {
				return config.Security.DialGRPC(address)
			}
			return config.Security.DialGRPC(address, grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }))
		}
	}})
	server, err := statusserver.Start("127.0.0.1:0", transport.Security{})
	require.NoError(t, err)
	defer func() { require.NoError(t, server.Close()) }()
	node, registerer := cluster.Adapter(1-cluster.FindOwner(nil)), prometheus.DefaultRegisterer
	// A repeated run of the test would register the report's metric twice.
	prometheus.DefaultRegisterer = prometheus.NewRegistry()
	node.RegisterReportHandlers(server, nil)
	prometheus.DefaultRegisterer = registerer
	client := connectToMembers(t, cluster.PlacementAddresses()...)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		collector := statusCollector{client: client}
		collector.fetchReport(t.Context(), Adapter{Address: node.Address(), StatusAddress: server.Address(), State: "Up"})
		require.Len(collect, collector.status.Problems, 1)
		require.Contains(collect, collector.status.Problems[0], "deadlock detector")
	}, time.Minute, 50*time.Millisecond)
}
