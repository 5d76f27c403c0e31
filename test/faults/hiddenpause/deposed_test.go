// Package hiddenpause pauses real processes and hides that from all their clocks.
//
//	test/faults/hiddenpause/build.sh hidden
//	export HIDDEN_PAUSE_DIRECTORY=$(mktemp -d)
//	./hidden cluster --data-dir data &
//	go test ./test/faults/hiddenpause -pd 127.0.0.1:2379,127.0.0.1:2380,127.0.0.1:2381
//	./hidden fault-suite --data-dir suite --faults external --external-fault 'pause=test/faults/hiddenpause/pause.py adapter'
//
// The suite's clients wait for a paused node, so they seldom make it serve an outdated value. This test does.
// It must fail on nodes with --trust-clock.
package hiddenpause

import (
	"flag"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const (
	// failoverTime covers an election and the failover of an adapter.
	failoverTime = 5 * time.Second
	// sendTime lets the requests reach the sockets of the paused nodes.
	sendTime = 200 * time.Millisecond
)

var pdAddresses = flag.String("pd", "", "comma-separated placement addresses of a cluster that build.sh has built")

func connectClient(t *testing.T, addresses []string) *tikv.KVStore {
	client, err := frontend.Connect(t.Context(), addresses)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, client.Close()) })
	return client
}

func dialNode(t *testing.T, address string) *grpc.ClientConn {
	connection, err := transport.Security{}.DialGRPC(address)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, connection.Close()) })
	return connection
}

// putValue returns a timestamp at which the value is visible.
func putValue(t *testing.T, client *tikv.KVStore, key []byte, value string) uint64 {
	transaction, err := client.Begin()
	require.NoError(t, err)
	require.NoError(t, transaction.Set(key, []byte(value)))
	require.NoError(t, transaction.Commit(t.Context()))
	timestamp, err := client.CurrentTimestamp(oracle.GlobalTxnScope)
	require.NoError(t, err)
	return timestamp
}

func runPauseStep(t *testing.T, targets, step string) {
	output, err := exec.Command("./pause.py", targets, step).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestDeposedNodesGiveNoOutdatedAnswer(t *testing.T) {
	if *pdAddresses == "" {
		t.Skip("-pd is not set")
	}
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	for _, pausesLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("pauses the placement leader ", pausesLeader), func(t *testing.T) { probeDeposedNodes(t, pausesLeader) })
	}
}

// probeDeposedNodes overwrites a key while its owner is paused, and has requests wait in the paused nodes' sockets.
func probeDeposedNodes(t *testing.T, pausesLeader bool) {
	ctx, key, addresses := t.Context(), []byte("hidden-pause"), strings.Split(*pdAddresses, ",")
	time.Sleep(failoverTime) // The nodes of an earlier pause register again.
	client := connectClient(t, addresses)
	oldTS, placement := putValue(t, client, key, "old"), client.GetPDClient()
	region, err := placement.GetRegion(ctx, key)
	require.NoError(t, err)
	store, err := placement.GetStore(ctx, region.Leader.StoreId)
	require.NoError(t, err)
	owner := tikvpb.NewTikvClient(dialNode(t, store.Address))
	route := &kvrpcpb.Context{RegionId: region.Meta.Id, RegionEpoch: region.Meta.RegionEpoch, Peer: region.Leader}
	// A refused or failed read gives the empty string.
	getValue := func(timestamp uint64) string {
		response, _ := owner.KvGet(ctx, &kvrpcpb.GetRequest{Context: route, Key: key, Version: timestamp})
		return string(response.GetValue())
	}
	require.Equal(t, "old", getValue(oldTS))

	leaderAddress := strings.TrimPrefix(placement.GetLeaderURL(), "http://")
	stream, err := pdpb.NewPDClient(dialNode(t, leaderAddress)).Tso(ctx)
	require.NoError(t, err)
	request := &pdpb.TsoRequest{Header: &pdpb.RequestHeader{ClusterId: placement.GetClusterID(ctx)}, Count: 1}
	// A refused or failed request gives the maximum timestamp.
	getTimestamp := func() uint64 {
		if stream.Send(request) == nil {
			if response, err := stream.Recv(); err == nil && response.Timestamp != nil {
				return oracle.ComposeTS(response.Timestamp.Physical, response.Timestamp.Logical)
			}
		}
		return math.MaxUint64
	}
	require.Less(t, getTimestamp(), uint64(math.MaxUint64))

	targets := store.Address
	if pausesLeader {
		targets += ",placement-leader"
		addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == leaderAddress })
	}
	runPauseStep(t, targets, "begin")
	var probes sync.WaitGroup
	defer probes.Wait()
	defer runPauseStep(t, targets, "heal")
	time.Sleep(failoverTime)
	newTS := putValue(t, connectClient(t, addresses), key, "new")
	for _, timestamp := range []uint64{newTS, math.MaxUint64} {
		probes.Go(func() { assert.NotEqual(t, "old", getValue(timestamp), "value at timestamp %d", timestamp) })
	}
	probes.Go(func() { assert.Greater(t, getTimestamp(), newTS, "timestamp of %s", leaderAddress) })
	time.Sleep(sendTime)
}
