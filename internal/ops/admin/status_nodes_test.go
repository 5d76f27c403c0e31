package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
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
	collector := statusCollector{client: connectToMembers(t, startMember(t, map[string]string{"cluster": `{"id":1}`, "members": fmt.Sprintf(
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
