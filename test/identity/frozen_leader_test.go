package identity

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikvrpc"
	pdhttp "github.com/tikv/pd/client/http"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

// Clients wait 3 s for a frozen leader, which is also the TTL of a prewrite's lock.
func TestLiveLockSurvivesAFrozenPlacementLeader(t *testing.T) {
	const lockTTLMilliseconds = 3000
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	f.putValue("row", "old")
	placement := pdhttp.NewClient("test", f.GetPDAddresses())
	defer placement.Close()
	leader, err := placement.GetLeader(f.ctx)
	require.NoError(t, err)
	client, key := f.newClient(), []byte("row")
	getTimestamp := func() uint64 {
		timestamp, err := client.GetTimestamp(f.ctx)
		require.NoError(t, err)
		return timestamp
	}
	startTS := getTimestamp()
	require.Empty(t, testcluster.SendRequest(f.ctx, t, client, key, tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Key: key, Value: []byte("new")}}, PrimaryLock: key, StartVersion: startTS, MinCommitTs: startTS + 1,
		LockTtl: lockTTLMilliseconds,
	}).(*kvrpcpb.PrewriteResponse).Errors)
	f.forEachServingNode(func(node *launcher.Node) {
		if node.Name == leader.Name {
			node.Freeze()
		}
	})

	// The reader finds the new leader one backoff before the writer does.
	readTS, readDone := getTimestamp(), make(chan error)
	for oracle.ExtractPhysical(readTS-startTS) <= lockTTLMilliseconds {
		readTS = getTimestamp() // The leader can answer until the signal has stopped it.
	}
	go func() {
		_, err := client.GetSnapshot(readTS).Get(f.ctx, key)
		readDone <- err
	}()
	time.Sleep(time.Second)
	response := testcluster.SendRequest(f.ctx, t, client, key, tikvrpc.CmdCommit,
		&kvrpcpb.CommitRequest{Keys: [][]byte{key}, StartVersion: startTS, CommitVersion: getTimestamp()})
	require.NoError(t, <-readDone)
	require.Nil(t, response.(*kvrpcpb.CommitResponse).Error)
}
