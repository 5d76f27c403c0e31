package identity

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/rawkv"
	pdhttp "github.com/tikv/pd/client/http"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const upgradeAdvice = "kvbridge upgrade-format"

// The variables name executables of the releases c1be3fea, which has format 3, and 955d00c.
const previousBinaryVariable, format2BinaryVariable = "KVBRIDGE_PREVIOUS_BINARY", "KVBRIDGE_FORMAT2_BINARY"

func getBinary(t *testing.T, variable string) string {
	path := os.Getenv(variable)
	if path == "" {
		t.Skip(variable + " is not set")
	}
	t.Parallel()
	return path
}

// runForEachRollingRelease runs test with each release beside which this one can run.
func runForEachRollingRelease(t *testing.T, test func(t *testing.T, previousBinary string)) {
	t.Parallel()
	for name, variable := range map[string]string{"format 3": previousBinaryVariable, "format 2": format2BinaryVariable} {
		t.Run(name, func(t *testing.T) { test(t, getBinary(t, variable)) })
	}
}

// startOnEitherStore uses FoundationDB if FDB_CLUSTER_FILE is set, and otherwise the stand-in.
func startOnEitherStore(t *testing.T, binary string) *fixture {
	return startCluster(t, launcher.Config{Binary: binary, FDBClusterFile: os.Getenv("FDB_CLUSTER_FILE"), KeyPrefix: rand.Text()[:8] + "/"})
}

// runOnDirectory runs a kvbridge command on the store of the cluster's directory.
func (f *fixture) runOnDirectory(command string) error {
	if output, err := exec.CommandContext(f.ctx, launchertest.Binary, command, "--cluster-dir", f.GetDataDirectory()).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// runUnderLoad calls action during overlapping runs of freight, none of which
// may have a failed transaction. It then checks the workload's and the stored data.
func (f *fixture) runUnderLoad(action func()) {
	const runInterval = 20 * time.Second
	runFreight := func(arguments ...string) {
		output, err := f.runOnCluster(append([]string{"load", "--workload", "freight", "--rows", "5000", "--frontends", "1"}, arguments...)...)
		if assert.NoError(f.t, err, output) {
			f.t.Log(arguments[1], output[max(strings.LastIndex(output, "\ntps="), 0):])
		}
	}
	runFreight("--phase", "load")
	var runs sync.WaitGroup
	var isDone atomic.Bool
	runs.Go(func() {
		for index := 0; !isDone.Load(); index++ {
			runs.Go(func() {
				runFreight("--phase", "run", "--first-frontend", strconv.Itoa(index), "--rate", "200", "--warm-up", "0s", "--duration", "25s")
			})
			time.Sleep(runInterval)
		}
	})
	func() {
		defer runs.Wait()
		defer isDone.Store(true)
		action()
	}()
	runFreight("--phase", "check")
	require.NoError(f.t, f.runOnDirectory("check"))
}

func (f *fixture) restartWithBinary(binary string, nodes ...*launcher.Node) {
	for _, node := range nodes {
		node.Stop()
		node.Argv[0] = binary
		require.NoError(f.t, node.Start())
		require.NoError(f.t, node.WaitUntilReady(f.ctx))
	}
}

func TestRollingUpgradeAndDowngradeFailNoTransaction(t *testing.T) {
	runForEachRollingRelease(t, testRollingUpgradeAndDowngrade)
}

func testRollingUpgradeAndDowngrade(t *testing.T, previousBinary string) {
	f := startOnEitherStore(t, previousBinary)
	f.runUnderLoad(func() {
		f.restartWithBinary(launchertest.Binary, f.GetNodes(launcher.RoleAdapter, launcher.RolePlacement)...)
		f.restartWithBinary(previousBinary, f.getServingNodes()...)
		f.restartWithBinary(launchertest.Binary, f.Nodes...)
		status, _ := f.runOnCluster("status")
		require.Contains(t, status, upgradeAdvice)
		require.NoError(t, f.runOnDirectory("upgrade-format"))
		// The restarts hand over regions that have entries in the commit log.
		f.restartWithBinary(launchertest.Binary, f.GetNodes(launcher.RoleAdapter)...)
		status, err := f.runOnCluster("status")
		require.NoError(t, err, status)
		require.NotContains(t, status, upgradeAdvice)
	})
}

// After a kill, an adapter of the other release replays the commit log.
func TestEachReleaseTakesOverFromAKilledAdapterOfTheOther(t *testing.T) {
	previousBinary := getBinary(t, previousBinaryVariable)
	f := startOnEitherStore(t, previousBinary)
	members, adapters := f.GetNodes(launcher.RolePlacement), f.GetNodes(launcher.RoleAdapter)
	f.restartWithBinary(launchertest.Binary, members[0], members[1], adapters[0])
	for round, adapter := range []*launcher.Node{adapters[1], adapters[0], adapters[1]} {
		// The only running adapter owns the row, and logs its lock and its commit.
		value := strings.Repeat(strconv.Itoa(round), 200)
		other := adapters[round%2]
		other.Stop()
		f.putValue("row", value)
		adapter.Kill()
		require.NoError(t, other.Start())
		require.NoError(t, other.WaitUntilReady(f.ctx))
		f.requireValue("row", value)
		require.NoError(t, adapter.Start())
		require.NoError(t, adapter.WaitUntilReady(f.ctx))
	}
	require.NoError(t, f.runOnDirectory("check"))
}

func TestFrozenNodesOfThePreviousReleaseStayOutAfterTheUpgrade(t *testing.T) {
	runForEachRollingRelease(t, testFrozenNodesStayOut)
}

func testFrozenNodesStayOut(t *testing.T, previousBinary string) {
	f := startOnEitherStore(t, previousBinary)
	members, adapters := f.GetNodes(launcher.RolePlacement), f.GetNodes(launcher.RoleAdapter)
	oldMember, oldAdapter := members[2], adapters[1]
	f.putValue("row", "old")
	// The other nodes hand over as they restart, so the old ones lead and own the region.
	f.restartWithBinary(launchertest.Binary, members[0], members[1], adapters[0])
	f.transferLeadership(oldMember)
	f.requireValue("row", "old")
	require.ErrorContains(t, f.runOnDirectory("upgrade-format"), "adapter "+oldAdapter.Address)
	oldMember.Freeze()
	oldAdapter.Freeze()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.ErrorContains(collect, f.runOnDirectory("upgrade-format"), oldMember.Name)
	}, timeout, pollInterval)

	replacement := &launcher.Node{NodeInfo: oldMember.NodeInfo}
	replacement.Argv, replacement.LogFile = append([]string{launchertest.Binary}, oldMember.Argv[1:]...), oldMember.LogFile+".replacement"
	setFlag(replacement.Argv, "--data-dir", t.TempDir())
	moveToSecondHost(replacement)
	require.NoError(t, replacement.Start())
	t.Cleanup(replacement.Kill)
	require.NoError(t, replacement.WaitUntilReady(f.ctx))
	require.NoError(t, f.runOnDirectory("upgrade-format"))

	oldMember.Resume()
	f.requireExit(oldMember, "kvbridge placement:")
	f.putValue("row", "new")
	f.runUnderLoad(func() {
		oldAdapter.Resume()
		require.Eventually(t, func() bool { return strings.Contains(oldAdapter.ReadLogTail(), "adapter registration failed") }, timeout, pollInterval)
		f.requireValue("row", "new")
	})
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	require.Error(t, oldAdapter.WaitUntilReady(ctx))
	oldAdapter.Kill()
	f.requireRefusal(oldAdapter, "newer format")
	f.requireRefusal(oldMember, "newer format")
}

// KVBRIDGE_UNSUPPORTED_BINARIES lists executables of c28cc45 and 4bdd5e7, as PATH lists directories.
func TestReleaseBeforeThePreviousOneUpgradesOnlyWithAStop(t *testing.T) {
	binaries := filepath.SplitList(os.Getenv("KVBRIDGE_UNSUPPORTED_BINARIES"))
	if len(binaries) == 0 {
		t.Skip("KVBRIDGE_UNSUPPORTED_BINARIES is not set")
	}
	for _, binary := range binaries {
		t.Run(filepath.Base(binary), func(t *testing.T) {
			t.Parallel()
			f := startOnEitherStore(t, binary)
			members, adapters := f.GetNodes(launcher.RolePlacement), f.GetNodes(launcher.RoleAdapter)
			f.putValue("row", "old")
			for _, node := range []*launcher.Node{members[0], adapters[0]} {
				node.Stop()
				node.Argv[0] = launchertest.Binary
				f.requireRefusal(node, "cannot run beside releases before 955d00c")
				f.restartWithBinary(binary, node)
			}
			f.requireValue("row", "old")

			for _, member := range members {
				member.Kill()
			}
			members[0].Argv[0] = launchertest.Binary
			f.requireRefusal(members[0], "is running: this release cannot run beside")

			f.forEachServingNode(func(node *launcher.Node) {
				node.Kill()
				node.Argv[0] = launchertest.Binary
			})
			require.NoError(t, f.StartNodes(f.ctx))
			f.requireValue("row", "old")
			for _, node := range []*launcher.Node{members[0], adapters[0]} {
				node.Stop()
				node.Argv[0] = binary
				f.requireRefusal(node, "newer format")
				f.restartWithBinary(launchertest.Binary, node)
			}
			require.NoError(t, f.runOnDirectory("upgrade-format"))
			f.requireValue("row", "old")
			require.NoError(t, f.runOnDirectory("check"))
		})
	}
}

// A member that was not replaced is the one that only the lease's format keeps from leading.
func TestPreviousReleaseCannotDecodeTheUpgradedLease(t *testing.T) {
	runForEachRollingRelease(t, func(t *testing.T, previousBinary string) {
		f := startCluster(t, launcher.Config{Binary: previousBinary})
		f.transact(func(transaction *kv.Transaction) error { return election.RaiseLeaseFormat(f.ctx, transaction, 4) })
		for _, member := range f.GetNodes(launcher.RolePlacement) {
			f.requireExit(member, `invalid placement record "lease": format version is 4`)
		}
	})
}

func (f *fixture) transferLeadership(member *launcher.Node) {
	client := pdhttp.NewClient("test", f.GetPDAddresses())
	defer client.Close()
	require.EventuallyWithT(f.t, func(collect *assert.CollectT) {
		leader, err := client.GetLeader(f.ctx)
		if require.NoError(collect, err); !assert.Equal(collect, member.Name, leader.GetName()) {
			assert.NoError(collect, client.TransferLeader(f.ctx, member.Name))
		}
	}, timeout, time.Second)
}

func TestLongRawKeysSurviveAnUpgradeAndADowngrade(t *testing.T) {
	previousBinary := getBinary(t, format2BinaryVariable)
	f := startOnEitherStore(t, previousBinary)
	var keys [][]byte
	for _, length := range []int{8823, 8824, 8840, 8855, 20_000} {
		keys = append(keys, bytes.Repeat([]byte("k"), length))
	}
	output, err := f.runOnCluster("split", strings.Repeat("b", 9000))
	require.NoError(t, err, output)
	var expected []byte
	swapValues := func(value string) {
		f.withAtomicRawClient(func(client *rawkv.Client) {
			for _, key := range keys {
				_, isSwapped, err := client.CompareAndSwap(f.ctx, key, expected, []byte(value))
				require.NoError(t, err)
				require.True(t, isSwapped, "key of %d bytes before %q", len(key), value)
			}
			scanned, _, err := client.Scan(f.ctx, nil, nil, 2*len(keys))
			require.NoError(t, err)
			require.True(t, slices.EqualFunc(keys, scanned, bytes.Equal), "%d keys after %q", len(scanned), value)
		})
		expected = []byte(value)
	}
	swapValues("first")
	f.restartWithBinary(launchertest.Binary, f.getServingNodes()...)
	swapValues("upgraded")
	f.restartWithBinary(previousBinary, f.getServingNodes()...)
	swapValues("downgraded")
	f.restartWithBinary(launchertest.Binary, f.getServingNodes()...)
	require.NoError(t, f.runOnDirectory("upgrade-format"))
	f.restartWithBinary(launchertest.Binary, f.GetNodes(launcher.RoleAdapter)...)
	swapValues("migrated")
	require.NoError(t, f.runOnDirectory("check"))
}
