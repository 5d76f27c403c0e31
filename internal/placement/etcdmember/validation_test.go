package etcdmember

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestTransactionThatPutsAKeyAfterItsDeletionIsRefused(t *testing.T) {
	type operations = []clientv3.Op
	c := startCluster(t)
	put, deleteKey, deleteFromKey := clientv3.OpPut("other", ""), clientv3.OpDelete("other"), clientv3.OpDelete("o", clientv3.WithFromKey())
	deleteLaterKeys := clientv3.OpDelete("p", clientv3.WithFromKey())
	c.retry(0, put)
	client := clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(c.dialProxy(0)), nil)
	for name, refused := range map[string]operations{
		"put":             {deleteFromKey, put},
		"ignored value":   {deleteFromKey, clientv3.OpPut("other", "", clientv3.WithIgnoreValue())},
		"nested put":      {deleteFromKey, clientv3.OpTxn(nil, nil, operations{put})},
		"nested deletion": {clientv3.OpTxn(nil, operations{deleteFromKey}, nil), clientv3.OpTxn(nil, operations{put}, nil)},
		"failure branch":  {clientv3.OpTxn(nil, nil, operations{deleteFromKey}), put},
		"two deletions":   {clientv3.OpTxn(nil, operations{deleteLaterKeys, deleteKey}, nil), put},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := client.Do(t.Context(), clientv3.OpTxn(nil, refused, nil))
			require.ErrorIs(t, err, rpctypes.ErrDuplicateKey)
		})
	}
	c.retry(0, clientv3.OpTxn(nil, operations{put, deleteFromKey}, nil))
	c.retry(0, clientv3.OpTxn(nil, operations{deleteFromKey}, operations{put}))
	c.retry(0, clientv3.OpTxn(nil, operations{deleteLaterKeys, clientv3.OpDelete("o"), clientv3.OpDelete("a", clientv3.WithRange("other")), put}, nil))
	require.Len(t, c.retry(0, clientv3.OpGet("other")).Get().Kvs, 1)
}

func TestUnknownAlarmActionIsRefused(t *testing.T) {
	c := startCluster(t)
	maintenance := etcdserverpb.NewMaintenanceClient(c.dialProxy(0))
	_, err := maintenance.Alarm(t.Context(), &etcdserverpb.AlarmRequest{Action: 3})
	require.Equal(t, codes.InvalidArgument, status.Code(err), "%v", err)
}

func TestEtcdDowngradeIsRefused(t *testing.T) {
	c := startCluster(t)
	maintenance := etcdserverpb.NewMaintenanceClient(c.dialProxy(0))
	_, err := maintenance.Downgrade(t.Context(), &etcdserverpb.DowngradeRequest{Action: etcdserverpb.DowngradeRequest_ENABLE, Version: "3.5"})
	require.Equal(t, codes.Unimplemented, status.Code(err), "%v", err)
}
