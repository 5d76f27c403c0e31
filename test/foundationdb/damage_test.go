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
	for name, flags := range map[string][]string{"plain": nil, "encrypted": {"--encryption-key-file", keyFile}} {
		t.Run(name, func(t *testing.T) {
			f := startBackupFixture(t)
			directory, target := t.TempDir(), startPrivateServer(t)
			runProgram(t, "fdbbackup", append([]string{"start", "-C", f.source.clusterFile, "-d", "file://" + directory, "--waitfordone"}, flags...)...)
			backupURL := strings.TrimSpace(runProgram(t, "fdbbackup", "list", "-b", "file://"+directory))
			arguments := append([]string{"restore", backupURL}, flags...)

			// The snapshot's size reveals this damage even before there are checksums.
			rangePath, rangeContent := findLargestFile(t, directory+"/*/kvranges/*/*/range,*")
			require.NoError(t, os.Truncate(rangePath, 0))
			output, err := exec.Command(launchertest.Binary, "backup", "record", backupURL).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), "the backup is damaged")
			require.NoError(t, os.WriteFile(rangePath, rangeContent, 0o600))
			runProgram(t, launchertest.Binary, "backup", "record", backupURL)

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
	f := startBackupFixture(t)
	backupURL := "blobstore://key:secret@" + strings.TrimPrefix(s3test.StartMock(t, nil).Endpoint, "http://") + "/name?sc=0&region=us-east-1&bucket=" + s3test.Bucket
	runProgram(t, "fdbbackup", "start", "-C", f.source.clusterFile, "-d", backupURL, "--waitfordone")
	runProgram(t, launchertest.Binary, "backup", "record", backupURL)
	f.environment = append(f.environment, "BACKUP="+backupURL)
	f.runSection("Save etcd")
	config := f.selectTarget(startPrivateServer(t), connect.DefaultKeyPrefix)
	f.runSection("Restore")
	requireProbe(t, f.startRestoredCluster(config), "old")
}
