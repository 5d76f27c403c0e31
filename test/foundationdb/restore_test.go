package foundationdb

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/store/connect"
)

var queuedTagPattern = regexp.MustCompile(`Tag: (\S+)  UID: \w+  State: queued`)

func (f *backupFixture) getBackupURL() string {
	index := slices.IndexFunc(f.environment, func(variable string) bool { return strings.HasPrefix(variable, "BACKUP=") })
	return strings.TrimPrefix(f.environment[index], "BACKUP=")
}

func (s *privateServer) newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), backupTimeout)
	t.Cleanup(cancel)
	return exec.CommandContext(ctx, launchertest.Binary, append(arguments, "--fdb-cluster-file", s.clusterFile)...)
}

// requireFailure returns the output of a kvbridge command on s, which must fail with expectedText.
func (s *privateServer) requireFailure(t *testing.T, expectedText string, arguments ...string) string {
	t.Helper()
	output, err := s.newCommand(t, arguments...).CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), expectedText)
	return string(output)
}

func (s *privateServer) runClient(t *testing.T, commands string) string {
	return runProgram(t, "fdbcli", "-C", s.clusterFile, "--timeout", "60", "--exec", commands)
}

func (s *privateServer) requireEmpty(t *testing.T) {
	t.Helper()
	require.NotContains(t, s.runClient(t, `getrangekeys "" \xff 1`), "`")
}

// startPausedRestore returns `kvbridge restore` and its tag once FoundationDB has queued it for the paused agents.
func (s *privateServer) startPausedRestore(t *testing.T, backupURL string) (command *exec.Cmd, tag string) {
	runProgram(t, "fdbbackup", "pause", "-C", s.clusterFile)
	command = s.newCommand(t, "restore", backupURL)
	require.NoError(t, command.Start())
	require.Eventually(t, func() bool {
		output, _ := exec.Command("fdbrestore", "status", "--dest-cluster-file", s.clusterFile).Output()
		if match := queuedTagPattern.FindSubmatch(output); match != nil {
			tag = string(match[1])
		}
		return tag != ""
	}, backupTimeout, backupPollInterval)
	return command, tag
}

func (s *privateServer) abortRestore(t *testing.T, tag string) {
	runProgram(t, "fdbrestore", "abort", "--dest-cluster-file", s.clusterFile, "-t", tag)
}

func killCommand(t *testing.T, command *exec.Cmd) {
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
}

func TestRestoreRefusesBadInputAndLeavesNothing(t *testing.T) {
	f := startBackupFixture(t)
	f.takeBackup()
	backupURL, target := f.getBackupURL(), startPrivateServer(t)
	f.source.requireFailure(t, `--key-prefix "kb/" is not empty`, "restore", backupURL)
	f.source.requireFailure(t, "inside the prefix of another", "restore", backupURL, "--source-key-prefix", "kb/", "--key-prefix", "kb/copy/")
	f.source.requireFailure(t, "a cluster is running", "restore", backupURL, "--replace")
	requireProbe(t, f.original, "old")

	target.requireFailure(t, "is neither file:///PATH nor blobstore://", "restore", "/backups")
	target.requireFailure(t, "the backup is unusable", "restore", "file://"+t.TempDir()+"/$(exit 1); x")
	target.requireFailure(t, "has no cluster under --source-key-prefix", "restore", backupURL, "--source-key-prefix", "other/")
	output := target.requireFailure(t, "FDB_BLOB_CREDENTIALS", "restore", "blobstore://key-name:top/secret@127.0.0.1:1/name?bucket=b")
	require.NotContains(t, output, "top/secret")
	withoutTools := target.newCommand(t, "restore", backupURL)
	withoutTools.Env = append(os.Environ(), "PATH="+t.TempDir())
	missingToolOutput, err := withoutTools.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(missingToolOutput), `"fdbbackup": executable file not found`)
	partialDirectory := "file://" + t.TempDir()
	runProgram(t, "fdbbackup", "start", "-C", f.source.clusterFile, "-d", partialDirectory, "-k", "kb/ kb/a", "--waitfordone")
	partialURL := strings.TrimSpace(runProgram(t, "fdbbackup", "list", "-b", partialDirectory))
	target.requireFailure(t, "no checksum was recorded", "restore", partialURL)
	target.requireFailure(t, `lacks the keys from "kb/a"`, "restore", partialURL, "--allow-unrecorded")
	target.requireEmpty(t)

	// These bytes separate or quote keys in the arguments of fdbrestore.
	const keyPrefix = `-a "b;\x`
	runProgram(t, launchertest.Binary, "restore", backupURL, "--fdb-cluster-file", target.clusterFile, "--source-key-prefix", "kb/", "--key-prefix", keyPrefix)
	requireProbe(t, f.startRestoredCluster(f.selectTarget(target, keyPrefix)), "old")
}

func TestRestoreAfterAnAbortOrAKill(t *testing.T) {
	f := startBackupFixture(t)
	f.takeBackup()
	backupURL, target := f.getBackupURL(), startPrivateServer(t)
	config := f.selectTarget(target, connect.DefaultKeyPrefix)

	command, abortedTag := target.startPausedRestore(t, backupURL)
	target.abortRestore(t, abortedTag)
	require.Error(t, command.Wait())
	target.requireEmpty(t)

	command, abortedTag = target.startPausedRestore(t, backupURL)
	killCommand(t, command)
	target.abortRestore(t, abortedTag)
	target.runClient(t, `writemode on; set kb/F "kvbridge format 2"; set kb/partial row`)
	requireNodeRefusal(t, config, abortedTag)
	target.requireFailure(t, abortedTag, "identity", "reset")

	command, tag := target.startPausedRestore(t, backupURL)
	require.NotEqual(t, abortedTag, tag)
	killCommand(t, command)
	target.requireFailure(t, "repeat that command", "restore", "file://"+t.TempDir())
	runProgram(t, "fdbbackup", "resume", "-C", target.clusterFile)
	f.runSection("Restore")
	require.Equal(t, 1, strings.Count(runProgram(t, "fdbrestore", "status", "--dest-cluster-file", target.clusterFile), "State: completed"))
	require.Contains(t, runProgram(t, "fdbrestore", "status", "--dest-cluster-file", target.clusterFile, "-t", tag), "State: completed")
	require.Contains(t, target.runClient(t, "get kb/partial"), "not found")
	f.requireIndependence(f.startRestoredCluster(config))
}

func TestRestoreWithoutAnAgentFailsAndUnlocks(t *testing.T) {
	f := startBackupFixture(t)
	f.takeBackup()
	target := startPrivateServer(t)
	runProgram(t, "fdbbackup", "pause", "-C", target.clusterFile)
	target.requireFailure(t, "cannot finish", "restore", f.getBackupURL(), "--stall-timeout", "2s")
	target.requireEmpty(t)
}

// The running backup records the deletion, and then the restore.
func TestRestoreInPlaceBesideARunningBackup(t *testing.T) {
	f := startBackupFixture(t)
	f.startContinuousBackup()
	f.runSection("Save etcd")
	f.original.KillNodes()
	config := f.selectTarget(f.source, connect.DefaultKeyPrefix)
	f.runSection("Delete the data")
	require.Eventually(t, func() bool {
		output, _ := exec.Command(launchertest.Binary, "backup", "verify", f.getBackupURL()).CombinedOutput()
		return strings.Contains(string(output), "has recorded a deletion")
	}, backupTimeout, time.Second)
	output := runProgram(t, launchertest.Binary, "restore", f.getBackupURL(), "--fdb-cluster-file", f.source.clusterFile)
	require.Regexp(t, `The data is the state at 2\S+Z, from FoundationDB's version \d+\.`, output)
	requireProbe(t, f.startRestoredCluster(config), "old")
}

func TestRestoreTagsOfOtherRunsProveNothing(t *testing.T) {
	f := startBackupFixture(t)
	f.takeBackup()
	target := startPrivateServer(t)
	config := f.selectTarget(target, connect.DefaultKeyPrefix)
	// The first run leaves a part of the data, and the second replaces its record.
	for _, keyRange := range []string{"kb/ kb/a", "other/ other0"} {
		runProgram(t, "fdbrestore", "start", "--dest-cluster-file", target.clusterFile, "-r", f.getBackupURL(), "-k", keyRange, "--waitfordone")
	}
	target.requireFailure(t, "--assume-complete", "identity", "reset")
	target.requireFailure(t, "is not empty", "restore", f.getBackupURL())
	requireNodeRefusal(t, config, "the data belongs to store")
	f.runSection("In place")
	requireProbe(t, f.startRestoredCluster(config), "old")
}

func isCompleteCopy(source, standby *privateServer) bool {
	output, _ := exec.Command("fdbdr", "status", "-s", source.clusterFile, "-d", standby.clusterFile).Output()
	return strings.Contains(string(output), "is a complete copy")
}

func TestPromoteStandbyNeedsACompleteRunningCopyOfThePrefix(t *testing.T) {
	f := startBackupFixture(t)
	f.takeBackup()
	standby := startPrivateServer(t)
	runReplication := func(arguments ...string) {
		runProgram(t, "fdbdr", append(arguments, "-s", f.source.clusterFile, "-d", standby.clusterFile)...)
	}
	waitForCopy := func() {
		require.Eventually(t, func() bool { return isCompleteCopy(f.source, standby) }, backupTimeout, time.Second)
	}
	runReplication("start")
	standby.requireFailure(t, "is not a running, complete copy", "promote-standby")
	runReplication("abort")
	standby.requireFailure(t, "no running fdbdr holds the lock", "promote-standby")

	// The same tag completes a copy of a part of the prefix.
	startProgram(t, "dr_agent", "-s", f.source.clusterFile, "-d", standby.clusterFile)
	runReplication("start", "-k", "kb/ kb/a")
	waitForCopy()
	standby.requireFailure(t, "does not copy all keys", "promote-standby")
	runReplication("abort")
	standby.requireFailure(t, "--assume-complete", "identity", "reset")

	config := f.selectTarget(standby, connect.DefaultKeyPrefix)
	f.runSection("Delete the data")
	runReplication("start")
	waitForCopy()
	standby.requireFailure(t, "no kvbridge cluster uses the prefix", "promote-standby", "--key-prefix", "other/")
	require.True(t, isCompleteCopy(f.source, standby))
	f.original.Kill()
	f.source.kill()
	f.runSection("Disaster recovery")
	requireProbe(t, f.startRestoredCluster(config), "old")
}
