//go:build fdb

package fdb

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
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

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/kvtest"
	"github.com/parvane/kvbridge/internal/store/kv/prefixkv"
)

var (
	threadCountFlag  = flag.Int("fdb-threads", 0, "count of FoundationDB client threads")
	pidDirectoryFlag = flag.String("fdb-pid-directory", "",
		"enables the fault test: directory with a file PORT.pid for each process of a disposable local cluster")
	restartCommandFlag = flag.String("fdb-restart-command", "",
		"command that starts the fdbserver whose port is appended, and rewrites its pid file")
)

// findRolePort returns the port of a process that has role.
func findRolePort(t *testing.T, db *DB, role string) string {
	type roleStatus struct{ Role string }
	var port string
	require.Eventually(t, func() bool {
		var status struct {
			Cluster struct {
				RecoveryState struct{ Name string } `json:"recovery_state"`
				Processes     map[string]struct {
					Address string
					Roles   []roleStatus
				}
			}
		}
		document, err := db.readKeyWithTimeout("\xff\xff/status/json", 20*time.Second)
		if err != nil || json.Unmarshal(document, &status) != nil || status.Cluster.RecoveryState.Name != "fully_recovered" {
			return false
		}
		for _, process := range status.Cluster.Processes {
			if slices.Contains(process.Roles, roleStatus{role}) {
				port = strings.Split(process.Address, ":")[1]
			}
		}
		return port != ""
	}, 2*time.Minute, time.Second)
	return port
}

func readProcessID(t *testing.T, port string) int {
	content, err := os.ReadFile(filepath.Join(*pidDirectoryFlag, port+".pid"))
	require.NoError(t, err)
	processID, err := strconv.Atoi(strings.TrimSpace(string(content)))
	require.NoError(t, err)
	require.Greater(t, processID, 1)
	return processID
}

// measureRecovery commits until the version jumps and returns the longest time
// between two successful commits.
func measureRecovery(ctx context.Context, db kv.DB, versionBeforeFault kv.Version) (time.Duration, error) {
	var longestStall time.Duration
	for lastVersion := versionBeforeFault; ; {
		startTime := time.Now()
		version, err := kv.Transact(ctx, db, kv.TransactOptions{RetryUnknown: true}, func(transaction *kv.Transaction) error {
			transaction.Set(nil, nil)
			return nil
		})
		longestStall = max(longestStall, time.Since(startTime))
		if err != nil || version-lastVersion >= 90*kv.VersionsPerSecond {
			return longestStall, err
		}
		lastVersion = version
	}
}

// runDuringFault calls run repeatedly from before the signal until the cluster has recovered.
func runDuringFault(t *testing.T, db *DB, role string, signal syscall.Signal, run func()) {
	port := findRolePort(t, db, role)
	processID := readProcessID(t, port)
	defer func() {
		if signal == syscall.SIGSTOP {
			require.NoError(t, syscall.Kill(processID, syscall.SIGCONT))
		} else {
			require.NoError(t, exec.Command("sh", "-c", *restartCommandFlag+" "+port).Run())
		}
	}()
	probe := prefixkv.Wrap(db, reservePrefix(t, db))
	version, err := db.GetReadVersion(t.Context(), kv.PriorityDefault)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	var stall time.Duration
	recovered := make(chan error, 1)
	time.AfterFunc(time.Second, func() {
		err := syscall.Kill(processID, signal)
		if err == nil {
			stall, err = measureRecovery(ctx, probe, version)
		}
		recovered <- err
	})
	for len(recovered) == 0 {
		run()
	}
	require.NoError(t, <-recovered)
	t.Logf("commits stalled for %v", stall.Round(100*time.Millisecond))
}

func TestProcessFaults(t *testing.T) {
	db := openCluster(t)
	if *pidDirectoryFlag == "" || *restartCommandFlag == "" {
		t.Skip("needs -fdb-pid-directory and -fdb-restart-command")
	}
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		for _, role := range []string{"log", "master"} {
			t.Run(fmt.Sprintf("%s %s, contract", role, signal), func(t *testing.T) {
				runDuringFault(t, db, role, signal, func() { TestContract(t) })
			})
			t.Run(fmt.Sprintf("%s %s, serializability", role, signal), func(t *testing.T) {
				view := prefixkv.Wrap(db, reservePrefix(t, db))
				seed := uint64(0)
				runDuringFault(t, db, role, signal, func() {
					seed++
					t.Logf("%+v", kvtest.CheckSerializability(t.Context(), t, view, seed))
				})
			})
		}
	}
}
