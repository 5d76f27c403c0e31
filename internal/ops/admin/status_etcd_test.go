package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestStatusListsEtcdsQuotaAlarmUntilItIsDisarmed(t *testing.T) {
	address := placementtest.Start(t, memkv.New(), placementtest.Options{}).Addresses()[0]
	connection, err := transport.Security{}.DialGRPC(address)
	require.NoError(t, err)
	defer connection.Close()
	listProblemsAfter := func(action etcdserverpb.AlarmRequest_AlarmAction) []string {
		request := &etcdserverpb.AlarmRequest{Action: action, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE}
		_, err := etcdserverpb.NewMaintenanceClient(connection).Alarm(t.Context(), request)
		require.NoError(t, err)
		return connectToMembers(t, address).GetStatus(t.Context()).Problems
	}
	require.Contains(t, listProblemsAfter(etcdserverpb.AlarmRequest_ACTIVATE), etcdQuotaProblem)
	require.NotContains(t, listProblemsAfter(etcdserverpb.AlarmRequest_DEACTIVATE), etcdQuotaProblem)
}
