package foundationdb

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/txnkv"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/store/connect"
)

const (
	backupTimeout      = 3 * time.Minute
	backupPollInterval = 100 * time.Millisecond
	// probeKey lies outside freight's tables.
	probeKey = "a-probe"
)

// backupFixture is a cluster with freight's data on a private FoundationDB.
type backupFixture struct {
	t                *testing.T
	source           *privateServer
	original         *launcher.Cluster
	workingDirectory string
	// environment holds the variables of docs/operators/backup.md.
	environment []string
}

// startBackupFixture makes the test parallel.
func startBackupFixture(t *testing.T) *backupFixture {
	t.Parallel()
	f := &backupFixture{t: t, source: startPrivateServer(t), workingDirectory: t.TempDir()}
	f.original = launchertest.Start(t, launcher.Config{FDBClusterFile: f.source.clusterFile, AdapterCount: 2})
	f.environment = append(os.Environ(), "SOURCE="+f.source.clusterFile, "SOURCE_PD="+f.original.GetPDAddresses()[0],
		"DESTINATION=file://"+f.workingDirectory+"/backups", "KVBRIDGE="+launchertest.Binary, "KEY_PREFIX="+connect.DefaultKeyPrefix)
	runProgram(t, launchertest.Binary, getFreightArguments(f.original, "load")...)
	putProbe(t, f.original, "old")
	withEtcd(t, f.original, func(etcd *clientv3.Client) {
		_, err := etcd.Put(t.Context(), probeKey, "saved")
		require.NoError(t, err)
	})
	return f
}

func getFreightArguments(c *launcher.Cluster, phase string) []string {
	return []string{"load", "--pd", strings.Join(c.GetPDAddresses(), ","), "--workload", "freight", "--rows", "10000", "--frontends", "2", "--phase", phase}
}

// runSection runs the first shell block below heading in docs/operators/backup.md.
func (f *backupFixture) runSection(heading string) {
	f.t.Helper()
	startTime := time.Now()
	output, err := f.newSectionCommand(heading).CombinedOutput()
	require.NoError(f.t, err, "%s: %s", heading, output)
	f.t.Logf("%s took %v:\n%s", heading, time.Since(startTime).Round(time.Millisecond), output)
}

func (f *backupFixture) newSectionCommand(heading string) *exec.Cmd {
	page, err := os.ReadFile("../../docs/operators/backup.md")
	require.NoError(f.t, err)
	_, section, _ := strings.Cut(string(page), "# "+heading+"\n")
	_, section, _ = strings.Cut(section, "```sh\n")
	script, _, found := strings.Cut(section, "```")
	require.True(f.t, found, "no shell block below %q", heading)
	const prelude = `kvbridge() { case $1 in check) set -- "$@" --key-prefix "$KEY_PREFIX" ;; esac; "$KVBRIDGE" "$@"; }` + "\n"
	ctx, cancel := context.WithTimeout(f.t.Context(), backupTimeout)
	f.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, "bash", "-euc", prelude+script)
	command.Dir, command.Env, command.WaitDelay = f.workingDirectory, f.environment, time.Second
	return command
}

func (f *backupFixture) takeBackup() {
	f.runSection("A single backup")
	f.runSection("Save etcd")
	f.selectBackup()
}

func (f *backupFixture) selectBackup() {
	paths, err := filepath.Glob(filepath.Join(f.workingDirectory, "backups", "backup-*"))
	require.NoError(f.t, err)
	require.Len(f.t, paths, 1)
	f.environment = append(f.environment, "BACKUP=file://"+paths[0])
}

// runUnderLoad calls action while freight runs on the original, which must have no error and no violation.
func (f *backupFixture) runUnderLoad(action func()) {
	const duration = time.Minute
	done := make(chan struct{})
	go func() {
		defer close(done)
		arguments := append(getFreightArguments(f.original, "run"), "--rate", "200", "--duration", duration.String())
		output, err := exec.CommandContext(f.t.Context(), launchertest.Binary, arguments...).CombinedOutput()
		assert.NoError(f.t, err, "%s", output)
	}()
	defer func() { <-done }()
	action()
	select {
	case <-done:
		f.t.Fatalf("the load of %v ended before the action", duration)
	default:
	}
}

func (f *backupFixture) selectTarget(target *privateServer, keyPrefix string) launcher.Config {
	f.environment = append(f.environment, "TARGET="+target.clusterFile, "KEY_PREFIX="+keyPrefix)
	return launcher.Config{
		Binary: launchertest.Binary, BasePort: launcher.AnyBasePort, FDBClusterFile: target.clusterFile, KeyPrefix: keyPrefix, AdapterCount: 2,
	}
}

// requireNodeRefusal requires that no cluster starts on the data of config.
func requireNodeRefusal(t *testing.T, config launcher.Config, expectedRefusal string) {
	t.Helper()
	config.DataDirectory = t.TempDir()
	if unexpected, err := launcher.Start(t.Context(), config); err == nil {
		unexpected.Kill()
		t.Fatal("nodes accepted restored data without a reset")
	} else {
		require.ErrorContains(t, err, expectedRefusal)
	}
}

// startRestoredCluster follows the page for data with a new identity, and verifies the result.
func (f *backupFixture) startRestoredCluster(config launcher.Config) *launcher.Cluster {
	t := f.t
	f.runSection("Start the restored cluster")
	config.DataDirectory = t.TempDir()
	restored := launchertest.Start(t, config)
	f.environment = append(f.environment, "TARGET_PD="+restored.GetPDAddresses()[0])
	f.runSection("Load etcd")

	withEtcd(t, restored, func(etcd *clientv3.Client) {
		response, err := etcd.Get(t.Context(), probeKey)
		require.NoError(t, err)
		require.Len(t, response.Kvs, 1)
		require.Equal(t, "saved", string(response.Kvs[0].Value))
	})
	t.Log(runProgram(t, launchertest.Binary, getFreightArguments(restored, "check")...))
	runProgram(t, launchertest.Binary, "check", "--cluster-dir", config.DataDirectory)
	return restored
}

// requireIndependence changes and destroys the probe in the copy, which the original must not see.
func (f *backupFixture) requireIndependence(copied *launcher.Cluster) {
	requireProbe(f.t, copied, "old")
	putProbe(f.t, copied, "copy")
	withClient(f.t, copied, func(client *txnkv.Client) {
		require.NoError(f.t, client.UnsafeDestroyRange(f.t.Context(), []byte("a"), []byte("z")))
	})
	requireProbe(f.t, f.original, "old")
	runProgram(f.t, launchertest.Binary, getFreightArguments(f.original, "check")...)
}

func withEtcd(t *testing.T, c *launcher.Cluster, use func(*clientv3.Client)) {
	etcd, err := clientv3.New(clientv3.Config{Endpoints: c.GetPDAddresses(), Logger: zap.NewNop()})
	require.NoError(t, err)
	defer etcd.Close()
	use(etcd)
}

func withClient(t *testing.T, c *launcher.Cluster, use func(*txnkv.Client)) {
	client, err := txnkv.NewClient(c.GetPDAddresses())
	require.NoError(t, err)
	defer client.Close()
	use(client)
}

func putProbe(t *testing.T, c *launcher.Cluster, value string) {
	withClient(t, c, func(client *txnkv.Client) {
		txn, err := client.Begin()
		require.NoError(t, err)
		require.NoError(t, txn.Set([]byte(probeKey), []byte(value)))
		require.NoError(t, txn.Commit(t.Context()))
	})
}

// requireProbe reads by a get, which the cache can answer, and by a scan.
func requireProbe(t *testing.T, c *launcher.Cluster, expected string) {
	withClient(t, c, func(client *txnkv.Client) {
		txn, err := client.Begin()
		require.NoError(t, err)
		value, err := txn.Get(t.Context(), []byte(probeKey))
		require.NoError(t, err)
		iterator, err := txn.Iter([]byte(probeKey), []byte(probeKey+"\x00"))
		require.NoError(t, err)
		require.Equal(t, []string{expected, expected}, []string{string(value.Value), string(iterator.Value())}, "get and scan")
	})
}

func TestRestoreOfABackupTakenUnderLoad(t *testing.T) {
	f := startBackupFixture(t)
	f.runUnderLoad(f.takeBackup)

	config := f.selectTarget(startPrivateServer(t), connect.DefaultKeyPrefix)
	f.runSection("Restore")
	f.requireIndependence(f.startRestoredCluster(config))

	config = f.selectTarget(f.source, "copy/")
	f.runSection("Under another prefix")
	f.requireIndependence(f.startRestoredCluster(config))
}

func TestRestoreInPlaceUnderFrozenNodes(t *testing.T) {
	f := startBackupFixture(t)
	f.takeBackup()
	putProbe(t, f.original, "new")
	requireProbe(t, f.original, "new")
	for _, node := range f.original.Nodes {
		node.Freeze()
	}
	config := f.selectTarget(f.source, connect.DefaultKeyPrefix)
	f.runSection("In place")
	for _, node := range f.original.Nodes {
		node.Resume()
	}
	for _, node := range f.original.Nodes {
		require.Eventually(t, func() bool { return !node.IsRunning() }, backupTimeout, backupPollInterval, "%s keeps running", node.Name)
	}
	requireProbe(t, f.startRestoredCluster(config), "old")
}

func TestRestoreFromADiskSnapshot(t *testing.T) {
	f := startBackupFixture(t)
	f.takeBackup()
	clone := &privateServer{directory: t.TempDir(), clusterKey: f.source.clusterKey}
	f.source.kill()
	require.NoError(t, os.CopyFS(clone.directory, os.DirFS(f.source.directory)))
	f.source.start(t, f.source.address)
	clone.start(t, findFreeAddress(t))
	config := f.selectTarget(clone, connect.DefaultKeyPrefix)
	requireNodeRefusal(t, config, "and is now at")
	f.runSection("Other copies")
	f.requireIndependence(f.startRestoredCluster(config))
}

func TestRestoreByADisasterRecoverySwitch(t *testing.T) {
	f := startBackupFixture(t)
	standby := startPrivateServer(t)
	startProgram(t, "dr_agent", "-s", f.source.clusterFile, "-d", standby.clusterFile)
	startProgram(t, "dr_agent", "-s", standby.clusterFile, "-d", f.source.clusterFile)
	runProgram(t, "fdbdr", "start", "-s", f.source.clusterFile, "-d", standby.clusterFile)
	f.takeBackup()
	require.Eventually(t, func() bool {
		return isCompleteCopy(f.source, standby) && f.source.listsRecoveryAgents() && f.source.listsRecoveryTag() && standby.listsRecoveryAgents()
	}, backupTimeout, time.Second)
	putProbe(t, f.original, "new")
	config := f.selectTarget(standby, connect.DefaultKeyPrefix)
	f.runSection("Planned switch")
	requireProbe(t, f.startRestoredCluster(config), "new")
	for _, node := range f.original.GetNodes(launcher.RoleAdapter) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		require.Error(t, node.WaitUntilReady(ctx), "%s serves from the locked source", node.Name)
		cancel()
	}
}

func TestChangeOfCoordinatorsIsNotARestore(t *testing.T) {
	t.Parallel()
	server, address := startPrivateServer(t), findFreeAddress(t)
	c := launchertest.Start(t, launcher.Config{FDBClusterFile: server.clusterFile, AdapterCount: 1})
	putProbe(t, c, "old")
	server.startProcess(t, address, t.TempDir())
	runProgram(t, "fdbcli", "-C", server.clusterFile, "--timeout", "60", "--exec", "coordinators "+address)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		output, err := exec.Command(launchertest.Binary, "identity", "show", "--cluster-dir", c.GetDataDirectory()).CombinedOutput()
		require.NoError(collect, err, "%s", output)
		require.Contains(collect, string(output), "addresses="+address+" ")
	}, backupTimeout, backupPollInterval)
	c.KillNodes()
	require.NoError(t, c.StartNodes(t.Context()))
	requireProbe(t, c, "old")
}
