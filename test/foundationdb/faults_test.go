package foundationdb

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/workload"
)

const (
	clusterScript = "../../bench/foundationdb-cluster.sh"
	processCount  = 12
	// faultDelay is the time from the start of the measurement to the fault. The
	// large transaction and the lock storm are in progress then.
	faultDelay = time.Second
	// recoveryVersionJump is less than FoundationDB adds to its version at a recovery.
	recoveryVersionJump = 90 * kv.VersionsPerSecond
)

// privateStore is a FoundationDB cluster whose processes the test may signal.
// The cluster in FDB_CLUSTER_FILE may have other users and is never signalled.
type privateStore struct {
	directory, clusterFile string
}

func startPrivateStore(t *testing.T) privateStore {
	directory, basePort := t.TempDir(), launchertest.ReservePorts(t, processCount)
	t.Cleanup(func() { require.NoError(t, exec.Command(clusterScript, "stop", directory).Run()) })
	output, err := exec.Command(clusterScript, "start", directory, strconv.Itoa(basePort)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return privateStore{directory: directory, clusterFile: filepath.Join(directory, "fdb.cluster")}
}

// findProcessID returns a process that has role in the fully recovered cluster.
func (s privateStore) findProcessID(ctx context.Context, role string) (int, error) {
	type roleStatus struct{ Role string }
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		var status struct {
			Cluster struct {
				RecoveryState struct{ Name string } `json:"recovery_state"`
				Processes     map[string]struct {
					Address string
					Roles   []roleStatus
				}
			}
		}
		document, err := exec.CommandContext(ctx, "fdbcli", "-C", s.clusterFile, "--exec", "status json").Output()
		if err != nil || json.Unmarshal(document, &status) != nil || status.Cluster.RecoveryState.Name != "fully_recovered" {
			continue
		}
		for _, process := range status.Cluster.Processes {
			if _, port, _ := net.SplitHostPort(process.Address); slices.Contains(process.Roles, roleStatus{role}) {
				content, err := os.ReadFile(filepath.Join(s.directory, port+".pid"))
				if err != nil {
					return 0, err
				}
				return strconv.Atoi(strings.TrimSpace(string(content)))
			}
		}
	}
	return 0, fmt.Errorf("no process has role %s: %w", role, ctx.Err())
}

// injectFault signals a process and returns the time until the recovered store commits again.
func injectFault(ctx context.Context, probe kv.DB, processID int, signal syscall.Signal) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	previous, err := probe.GetReadVersion(ctx, kv.PriorityImmediate)
	if err != nil {
		return 0, err
	}
	faultTime := time.Now()
	if err := syscall.Kill(processID, signal); err != nil {
		return 0, err
	}
	for {
		options := kv.TransactOptions{Priority: kv.PriorityImmediate, RetryUnknown: true}
		version, err := kv.Transact(ctx, probe, options, func(tx *kv.Transaction) error {
			tx.Set([]byte("probe"), nil)
			return nil
		})
		if err != nil || version-previous >= recoveryVersionJump {
			return time.Since(faultTime), err
		}
		previous = version
	}
}

func runWithFault(t *testing.T, role string, signal syscall.Signal, config workload.Config) {
	store := startPrivateStore(t)
	_, probe := openStore(t, store.clusterFile)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	processID, err := store.findProcessID(ctx, role)
	require.NoError(t, err)

	var outage time.Duration
	recovered := make(chan error, 1)
	config.OnMeasurementStart = func() {
		time.AfterFunc(faultDelay, func() {
			var err error
			outage, err = injectFault(t.Context(), probe, processID, signal)
			recovered <- err
		})
	}
	report := runWorkloads(t, store.clusterFile, config)
	require.NoError(t, <-recovered)
	t.Logf("FoundationDB committed nothing for %.2f s; the slowest freight transaction took %.2f s",
		outage.Seconds(), report.Summary.MaxMilliseconds/1000)
	var commitCounts []int64
	for _, second := range report.Workloads[0].Timeline {
		commitCounts = append(commitCounts, second.Commits)
	}
	t.Logf("freight commits in each second, with the fault at %v: %v", config.WarmUp+faultDelay, commitCounts)
}

func TestProcessFaults(t *testing.T) {
	getClusterFile(t)
	if _, err := exec.LookPath("fdbserver"); err != nil {
		t.Skip("the fault tests start their own FoundationDB and need fdbserver on PATH")
	}
	t.Parallel()
	for _, fault := range []struct {
		name     string
		signal   syscall.Signal
		duration time.Duration
	}{{"kill", syscall.SIGKILL, 12 * time.Second}, {"freeze", syscall.SIGSTOP, 28 * time.Second}} {
		for _, role := range []string{"log", "master"} {
			t.Run(fault.name+"_"+role, func(t *testing.T) {
				// The subtests are sequential, which halves the clusters that are on disk at once.
				t.Parallel()
				// Without the stress workloads, the slowest transaction shows the time to recover.
				for name, config := range map[string]workload.Config{"freight": newConfig(), "stress": newConfig(stressWorkloads...)} {
					t.Run(name, func(t *testing.T) {
						config.Duration = fault.duration
						runWithFault(t, role, fault.signal, config)
					})
				}
			})
		}
	}
}
