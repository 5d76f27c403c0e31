package foundationdb

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// privateServer is a one-process FoundationDB with a backup agent, which a test may clear and restore.
type privateServer struct {
	directory, clusterFile, address string
	// clusterKey is the DESCRIPTION:ID of the cluster file.
	clusterKey string
	kill       func()
}

func startPrivateServer(t *testing.T) *privateServer {
	getClusterFile(t)
	for _, program := range []string{"fdbserver", "fdbcli", "fdbbackup", "fdbrestore", "backup_agent", "fdbdr", "dr_agent"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not on PATH", program)
		}
	}
	server := &privateServer{directory: t.TempDir(), clusterKey: "test:" + rand.Text()}
	server.start(t, findFreeAddress(t))
	runProgram(t, "fdbcli", "-C", server.clusterFile, "--timeout", "60", "--exec", "configure new single ssd; getversion")
	return server
}

func findFreeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	return listener.Addr().String()
}

func (s *privateServer) start(t *testing.T, address string) {
	s.clusterFile = filepath.Join(s.directory, "fdb.cluster")
	require.NoError(t, os.WriteFile(s.clusterFile, fmt.Appendf(nil, "%s@%s\n", s.clusterKey, address), 0o600))
	s.address = address
	s.kill = s.startProcess(t, address, filepath.Join(s.directory, "data"))
	startProgram(t, "backup_agent", "-C", s.clusterFile)
}

func (s *privateServer) startProcess(t *testing.T, address, dataDirectory string) (kill func()) {
	return startProgram(t, "fdbserver", append(strings.Fields(runProgram(t, "../../bench/foundationdb-cluster.sh", "flags")),
		"--cluster-file", s.clusterFile, "--public-address", address, "--datadir", dataDirectory, "--logdir", t.TempDir())...)
}

func (s *privateServer) readStatus() []byte {
	output, _ := exec.Command("fdbcli", "-C", s.clusterFile, "--timeout", "10", "--exec", "status json").Output()
	return output
}

// listsRecoveryAgents reports whether the agents of both directions have published
// their status, which they do every 30 s and a switch requires.
func (s *privateServer) listsRecoveryAgents() bool {
	status := string(s.readStatus())
	return strings.Contains(status, `"dr_backup"`) && strings.Contains(status, `"dr_backup_dest"`) && strings.Contains(status, `"mutation_stream_id"`)
}

// listsRecoveryTag reports whether the status has the copy's tag, which a switch requires of its source.
func (s *privateServer) listsRecoveryTag() bool {
	var status struct {
		Cluster struct {
			Layers struct {
				Source struct{ Tags map[string]any } `json:"dr_backup"`
			}
		}
	}
	return json.Unmarshal(s.readStatus(), &status) == nil && len(status.Cluster.Layers.Source.Tags) > 0
}

func runProgram(t *testing.T, program string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %q: %s", program, arguments, output)
	return string(output)
}

// startProgram returns the function that kills the program, which also runs when the test ends.
func startProgram(t *testing.T, program string, arguments ...string) func() {
	command := exec.Command(program, arguments...)
	require.NoError(t, command.Start())
	kill := sync.OnceFunc(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	t.Cleanup(kill)
	return kill
}
