package fdb

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// recordingReconnector fails its first reconnect.
type recordingReconnector struct {
	hasConnection atomic.Bool
	attempts      chan string
}

func (r *recordingReconnector) isConnected(context.Context, Config) bool {
	return r.hasConnection.Load()
}

func (r *recordingReconnector) reconnect(_ context.Context, _ Config, connectionString string, _ func() bool) error {
	if r.attempts <- connectionString; len(r.attempts) == 1 {
		return errors.New("not available")
	}
	return nil
}

func TestOnlyALostConnectionFollowsAChangedClusterFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, db := Config{ClusterFile: filepath.Join(t.TempDir(), "fdb.cluster")}, &recordingReconnector{attempts: make(chan string, 100)}
		go followClusterFile(t.Context(), db, config, "test:a@old:1")
		for index, step := range []struct {
			content              string
			hasConnection        bool
			expectedAttemptCount int
		}{{"test:a@old:1", false, 0}, {"", false, 0}, {"test:b@new:1", true, 0}, {"test:b@new:1", false, 2}} {
			db.hasConnection.Store(step.hasConnection)
			require.NoError(t, os.WriteFile(config.ClusterFile, []byte(step.content), 0o600))
			time.Sleep(5 * clusterFilePollInterval)
			synctest.Wait()
			require.Len(t, db.attempts, step.expectedAttemptCount, "step %d", index)
		}
		require.Equal(t, "test:b@new:1", <-db.attempts)
	})
}

// recoveringReconnector has lost its cluster only until new handles have connected.
type recoveringReconnector struct {
	hasRecovered, isReplaced atomic.Bool
}

func (r *recoveringReconnector) isConnected(context.Context, Config) bool {
	return r.hasRecovered.Load()
}

func (r *recoveringReconnector) reconnect(_ context.Context, _ Config, _ string, isLost func() bool) error {
	r.hasRecovered.Store(true)
	r.isReplaced.Store(isLost())
	return nil
}

func TestRecoveryAfterAChangeOfCoordinatorsKeepsTheHandles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, db := Config{ClusterFile: filepath.Join(t.TempDir(), "fdb.cluster")}, &recoveringReconnector{}
		require.NoError(t, os.WriteFile(config.ClusterFile, []byte("test:b@new:1"), 0o600))
		go followClusterFile(t.Context(), db, config, "test:a@old:1")
		time.Sleep(5 * clusterFilePollInterval)
		require.True(t, db.hasRecovered.Load())
		require.False(t, db.isReplaced.Load())
	})
}

func TestReconnectRefusesAnotherCluster(t *testing.T) {
	require.NoError(t, checkInstanceID("primary", new("primary")))
	require.ErrorContains(t, checkInstanceID("standby", new("primary")), "cluster standby, expected primary")
	require.ErrorContains(t, checkInstanceID("primary", nil), "restart this process")
}

func TestReadThatAReconnectCancelsIsRetryable(t *testing.T) {
	require.True(t, kv.IsRetryable(convertReadError(codeCancelled, errors.New("canceled"))))
}
