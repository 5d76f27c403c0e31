package main

import (
	"fmt"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

// allocationLimits holds the adapter's heap allocations for one command, from socket to socket,
// with the stand-in store's client. The counts vary by about 3.
// Lower a limit when a change lowers the logged count.
var allocationLimits = map[string]float64{
	nameGet:             14,
	nameGetLatest:       15,
	nameBatchGet:        42,
	nameReverseScan:     28,
	nameKeyError:        23,
	namePessimisticLock: 30,
	namePrewrite:        29,
	nameCommit:          30,
	nameOnePhaseCommit:  36,
}

func TestMain(m *testing.M) {
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	os.Exit(launchertest.Main(m))
}

// startSession starts the servers as processes, so that their counters exclude the client and the race detector.
func startSession(t *testing.T) *session {
	cluster := launchertest.Start(t, launcher.Config{AdapterCount: 1, ExtraFlags: map[string][]string{launcher.RoleAdapter: {"--max-procs", "2"}}})
	s, err := openSession(t.Context(), cluster.GetInfo())
	require.NoError(t, err)
	t.Cleanup(s.remote.Close)
	return s
}

// openBatchTransmitter returns a function that sends commands on one BatchCommands stream, a
// full message at a time. client-go's message sizes, and so the counts, would depend on timing.
func openBatchTransmitter(t *testing.T, l *loadSession) func([]command) error {
	const messageCommandCount = 128
	adapterIndex := slices.IndexFunc(l.info.Nodes, func(node launcher.NodeInfo) bool { return node.Role == launcher.RoleAdapter })
	connection, err := transport.Security{}.DialGRPC(l.info.Nodes[adapterIndex].Address)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	stream, err := tikvpb.NewTikvClient(connection).BatchCommands(t.Context())
	require.NoError(t, err)
	cache, backoffer := l.pool[0].Store.GetRegionCache(), txnclient.NewBackoffer(t.Context())
	var firstID uint64
	return func(commands []command) error {
		for batch := range slices.Chunk(commands, messageCommandCount) {
			var message tikvpb.BatchCommandsRequest
			for index, c := range batch {
				location, err := cache.LocateKey(backoffer, c.key)
				require.NoError(t, err)
				target, err := cache.GetTiKVRPCContext(backoffer, location.Region, 0, 0)
				require.NoError(t, err)
				require.NoError(t, tikvrpc.SetContextNoAttach(c.request, target.Meta, target.Peer))
				require.True(t, tikvrpc.AttachContext(c.request, c.request.Context))
				message.Requests = append(message.Requests, c.request.ToBatchCommandsRequest())
				message.RequestIds = append(message.RequestIds, firstID+uint64(index))
			}
			require.NoError(t, stream.Send(&message))
			for pendingCount := len(batch); pendingCount > 0; {
				reply, err := stream.Recv()
				require.NoError(t, err)
				for index, id := range reply.RequestIds {
					response, err := tikvrpc.FromBatchCommandsResponse(reply.Responses[index])
					require.NoError(t, err)
					batch[id-firstID].response, pendingCount = response.Resp.(proto.Message), pendingCount-1
				}
			}
			firstID += messageCommandCount
		}
		return nil
	}
}

func openLoadSession(t *testing.T, commandCount int) *loadSession {
	l := &loadSession{session: startSession(t), sessionCount: 8, commandCount: commandCount}
	l.openFrontends(1)
	require.NoError(t, l.err)
	t.Cleanup(l.pool.Close)
	l.loadSmallRows()
	require.NoError(t, l.err)
	return l
}

func TestSmallCommandsStayWithinAllocationLimits(t *testing.T) {
	const commandCount, roundCount = 4096, 4
	l := openLoadSession(t, commandCount)
	l.transmit = openBatchTransmitter(t, l)
	for _, c := range listScenarios() {
		if c.names[0] == nameTimestamp {
			continue
		}
		require.NoError(t, l.runRounds(c, roundCount))
		for _, name := range c.names {
			// Background work and small store commits only add allocations.
			lowestCount := math.Inf(1)
			for _, r := range l.rounds[name] {
				require.Contains(t, r.usage, counter{launcher.RoleAdapter, allocationsMetric})
				lowestCount = min(lowestCount, r.usage[counter{launcher.RoleAdapter, allocationsMetric}]/commandCount)
			}
			t.Logf("%s: %.1f allocations", name, lowestCount)
			if lowestCount > allocationLimits[name] {
				t.Errorf("%s makes %.1f allocations, above the limit of %g", name, lowestCount, allocationLimits[name])
			}
		}
	}
}

func TestLoadTableHasEveryCommand(t *testing.T) {
	var output strings.Builder
	options := loadOptions{frontendCounts: []int{1, 3}, sessionCounts: []int{6}, commandCount: 30, roundCount: 1}
	require.NoError(t, printLoadTable(&output, startSession(t), regexp.MustCompile(""), options))
	for _, c := range listScenarios() {
		for _, name := range c.names {
			for _, frontendCount := range options.frontendCounts {
				require.Regexp(t, fmt.Sprintf(`\n\| %s \| %d \| 6( \| [0-9.]+){10} \|\n`, name, frontendCount), output.String())
			}
		}
	}
}

func TestWrongResponseEndsTheRun(t *testing.T) {
	l := openLoadSession(t, 10)
	transmit := openBatchTransmitter(t, l)
	l.transmit = func(commands []command) error {
		err := transmit(commands)
		commands[7].response.(*kvrpcpb.GetResponse).Value[0]++
		return err
	}
	scenarios := listScenarios()
	get := scenarios[slices.IndexFunc(scenarios, func(c scenario) bool { return c.names[0] == nameGet })]
	require.ErrorContains(t, l.runRounds(get, 1), "differs from the model's")
}
