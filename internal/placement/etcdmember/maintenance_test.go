package etcdmember

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func drainSnapshot(snapshot etcdserverpb.Maintenance_SnapshotClient) (err error) {
	for err == nil {
		_, err = snapshot.Recv()
	}
	return err
}

func TestUnreadSnapshotBlocksNoDefragmentOrWrite(t *testing.T) {
	c := startCluster(t)
	// The database must exceed the flow control windows of both connections.
	for index := range 48 {
		c.retry(0, clientv3.OpPut(fmt.Sprint("large", index), strings.Repeat("v", 1<<20)))
	}
	client := etcdserverpb.NewMaintenanceClient(c.dialProxy(0))
	unread, err := client.Snapshot(t.Context(), &etcdserverpb.SnapshotRequest{})
	require.NoError(t, err)
	_, err = unread.Recv()
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	_, err = client.Defragment(ctx, &etcdserverpb.DefragmentRequest{})
	require.NoError(t, err)
	c.retry(0, clientv3.OpPut("key", "value"))
	require.Equal(t, codes.Aborted, status.Code(drainSnapshot(unread)))

	snapshot, err := client.Snapshot(t.Context(), &etcdserverpb.SnapshotRequest{})
	require.NoError(t, err)
	require.ErrorIs(t, drainSnapshot(snapshot), io.EOF)
}
