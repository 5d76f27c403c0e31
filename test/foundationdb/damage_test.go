package foundationdb

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/externalstorage/s3test"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/store/connect"
)

// findLargestFile returns the path and the content of one of the files that match pattern.
func findLargestFile(t *testing.T, pattern string) (path string, content []byte) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, candidate := range paths {
		candidateContent, err := os.ReadFile(candidate)
		require.NoError(t, err)
		if len(candidateContent) > len(content) {
			path, content = candidate, candidateContent
		}
	}
	require.NotEmpty(t, content, pattern)
	return path, content
}

func TestRestoreRefusesDamagedFiles(t *testing.T) {
	t.Parallel()
	keyFile := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(keyFile, []byte(strings.Repeat("k", 32)), 0o600))
	// The agents have another working directory.
	workingDirectory, err := os.Getwd()
	require.NoError(t, err)
	relativeKeyFile, err := filepath.Rel(workingDirectory, keyFile)
	require.NoError(t, err)
	for name, flags := range map[string][]string{"plain": nil, "encrypted": {"--encryption-key-file", keyFile}} {
		t.Run(name, func(t *testing.T) {
			f := startBackupFixture(t)
			directory, target := t.TempDir(), startPrivateServer(t)
			runProgram(t, "fdbbackup", append([]string{"start", "-C", f.source.clusterFile, "-d", "file://" + directory, "--waitfordone"}, flags...)...)
			backupURL := strings.TrimSpace(runProgram(t, "fdbbackup", "list", "-b", "file://"+directory))
			if flags != nil {
				flags = []string{flags[0], relativeKeyFile}
			}
			arguments := append([]string{"restore", backupURL}, flags...)

			// The files' structure reveals this damage even before there are checksums.
			recordArguments := append([]string{"backup", "record", backupURL}, flags...)
			for _, pattern := range []string{"logs/*/*/log,*", "kvranges/*/*/range,*", "snapshots/snapshot,*"} {
				path, content := findLargestFile(t, directory+"/*/"+pattern)
				for _, damaged := range [][]byte{{}, content[:len(content)-1]} {
					require.NoError(t, os.WriteFile(path, damaged, 0o600))
					output, err := exec.Command(launchertest.Binary, recordArguments...).CombinedOutput()
					require.Error(t, err, pattern)
					require.Contains(t, string(output), "the backup is damaged")
					target.requireFailure(t, "the backup is damaged", append(arguments, "--allow-unrecorded")...)
				}
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
			runProgram(t, launchertest.Binary, recordArguments...)

			for _, pattern := range []string{"logs/*/*/log,*", "kvranges/*/*/range,*", "snapshots/snapshot,*"} {
				path, content := findLargestFile(t, directory+"/*/"+pattern)
				changed := bytes.Clone(content)
				changed[len(changed)/2] ^= 1
				for _, damaged := range [][]byte{{}, content[:len(content)-1], changed} {
					require.NoError(t, os.WriteFile(path, damaged, 0o600))
					target.requireFailure(t, filepath.Base(path), arguments...)
				}
				require.NoError(t, os.Remove(path))
				target.requireFailure(t, "the backup is damaged or incomplete", arguments...)
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
			target.requireEmpty(t)
			runProgram(t, launchertest.Binary, slices.Concat(arguments, []string{"--fdb-cluster-file", target.clusterFile})...)
		})
	}
}

func TestRestoreFromABlobStore(t *testing.T) {
	// The agents and the commands inherit the variable. t.Setenv refuses a parallel test, and no other test has a blob store.
	credentialsPath := filepath.Join(t.TempDir(), "credentials.json")
	require.NoError(t, os.WriteFile(credentialsPath, []byte(`{"accounts":{"key@127.0.0.1":{"secret":"secret"}}}`), 0o600))
	require.NoError(t, os.Setenv("FDB_BLOB_CREDENTIALS", credentialsPath))
	f := startBackupFixture(t)
	backupURL := "blobstore://key@" + strings.TrimPrefix(s3test.StartMock(t, nil).Endpoint, "http://") + "/name?sc=0&region=us-east-1&bucket=" + s3test.Bucket
	runProgram(t, "fdbbackup", "start", "-C", f.source.clusterFile, "-d", backupURL, "--waitfordone")
	runProgram(t, launchertest.Binary, "backup", "record", backupURL)
	f.environment = append(f.environment, "BACKUP="+backupURL)
	f.runSection("Save etcd")
	config := f.selectTarget(startPrivateServer(t), connect.DefaultKeyPrefix)
	f.runSection("Restore")
	requireProbe(t, f.startRestoredCluster(config), "old")
}
