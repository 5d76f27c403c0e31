// Package foundationdb runs the workloads on a multi-process kvbridge cluster
// over real FoundationDB. The tests need FDB_CLUSTER_FILE and the build tag fdb.
package foundationdb

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/workload"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

func TestMain(m *testing.M) {
	if os.Getenv("FDB_CLUSTER_FILE") == "" {
		os.Exit(m.Run())
	}
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	if err := os.Setenv("GOFLAGS", os.Getenv("GOFLAGS")+" -tags=fdb"); err != nil {
		panic(err)
	}
	// A parallel test runs its own FoundationDB and mostly waits for it. An explicit -parallel overrides this value.
	if err := flag.Set("test.parallel", fmt.Sprint(min(12, max(1, runtime.GOMAXPROCS(0)*3/8)))); err != nil {
		panic(err)
	}
	os.Exit(launchertest.Main(m))
}

func getClusterFile(t *testing.T) string {
	clusterFile := os.Getenv("FDB_CLUSTER_FILE")
	if clusterFile == "" {
		t.Skip("FDB_CLUSTER_FILE is not set")
	}
	return clusterFile
}

// openStore returns a new key prefix and a connection to it. The prefix is cleared when the test ends.
func openStore(t *testing.T, clusterFile string) (keyPrefix string, db kv.DB) {
	keyPrefix = "t" + rand.Text()[:8] + "/"
	db, err := connect.Config{FDBClusterFile: clusterFile, KeyPrefix: keyPrefix}.Open(t.Context(), transport.Security{})
	require.NoError(t, err)
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		_, err := kv.Transact(ctx, db, kv.TransactOptions{RetryUnknown: true}, func(tx *kv.Transaction) error {
			tx.ClearRange(kv.PrefixRange(nil))
			return nil
		})
		assert.NoError(t, err)
		assert.NoError(t, db.Close())
	})
	return keyPrefix, db
}

// runWorkloads runs config on a new kvbridge cluster. It requires no failed
// transaction, no violation and consistent stored data.
func runWorkloads(t *testing.T, clusterFile string, config workload.Config) *measure.Report {
	keyPrefix, db := openStore(t, clusterFile)
	flags := []string{"--key-prefix", keyPrefix}
	c := launchertest.Start(t, launcher.Config{
		FDBClusterFile: clusterFile, ExtraFlags: map[string][]string{launcher.RoleAdapter: flags, launcher.RolePlacement: flags}})
	config.PDAddresses = c.GetPDAddresses()
	report, err := workload.Run(t.Context(), config)
	require.NoError(t, err)
	t.Log("\n" + report.Format())
	assert.Zero(t, report.Summary.Violations)
	assert.Zero(t, report.Summary.Errors)
	assert.Positive(t, report.Summary.WriteCommitsPerSecond)

	data, err := mvcc.Check(t.Context(), db)
	require.NoError(t, err)
	assert.Empty(t, data.Problems)
	regions, err := topology.Check(t.Context(), db)
	require.NoError(t, err)
	assert.Empty(t, regions.Problems)
	return report
}

// newConfig returns freight beside the other workloads, at sizes that fit a small machine.
func newConfig(otherWorkloads ...string) workload.Config {
	config := workload.NewConfig()
	config.Workloads = append([]string{"freight"}, otherWorkloads...)
	config.RowCount, config.FrontendCount, config.Rate = 10_000, 2, 300
	config.WarmUp, config.Duration = time.Second, 8*time.Second
	config.Stress.WaiterCount, config.Stress.TransactionMegabytes = 50, 30
	config.Stress.CrashedTransactionCount, config.Stress.ReaderCount = 200, 50
	return config
}

var stressWorkloads = []string{"large-transaction", "hot-row", "hot-account", "lock-storm"}

func TestWorkloads(t *testing.T) {
	runWorkloads(t, getClusterFile(t), newConfig(stressWorkloads...))
}
