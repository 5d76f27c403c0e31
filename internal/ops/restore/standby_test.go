package restore_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/store/connect"
)

const (
	lockKey              = "\xff/dbLocked"
	replicationStateKey  = "\xff\x02/db-backup-agent/\x01state\x00\x01id\x00\x01"
	replicationRangesKey = "\xff\x02/db-backup-agent/\x01config\x00\x01id\x00\x01config_backup_ranges\x00"
)

var errInterrupted = errors.New("interrupted")

func newStandbyFixture(t *testing.T) *copyFixture {
	f := newCopyFixture(t, "")
	writePairs(t, f.store, f.backup...)
	f.systemKeys[lockKey] = []byte("0123456789id")
	f.systemKeys[replicationRangesKey] = []byte("protocol\x01\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\xff")
	for name, value := range map[string]string{"config_backup_tag": "tag", "config_folderid": "1", "state_status": "is differential", "state_stop": "1"} {
		f.setReplicationState(name, value)
	}
	return f
}

func (f *copyFixture) setReplicationState(name, value string) {
	f.systemKeys[replicationStateKey+name+"\x00"] = []byte(value)
}

// promoteStandby runs an `fdbdr abort` that fails after stepCount of its three steps, unless stepCount is greater.
func (f *copyFixture) promoteStandby(stepCount int) error {
	_, err := restore.PromoteStandby(f.t.Context(), f.target, "fdb.cluster", func(context.Context, ...string) (string, error) {
		if string(f.systemKeys[replicationStateKey+"state_status\x00"]) == "has been aborted" {
			return "ERROR: A DR was not running on tag", errors.New("exit status 1")
		}
		steps := []func(){
			func() {
				delete(f.systemKeys, replicationRangesKey)
				f.setReplicationState("state_status", "has been partially aborted")
			},
			func() { f.setReplicationState("state_status", "has been aborted") },
			func() { delete(f.systemKeys, lockKey) },
		}
		for _, step := range steps[:min(stepCount, len(steps))] {
			step()
		}
		if stepCount <= len(steps) {
			return "", errInterrupted
		}
		return "", nil
	})
	return err
}

func TestPromotionCanBeRepeatedAfterEveryStepOfTheAbort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for stepCount := range 4 {
			f := newStandbyFixture(t)
			require.ErrorIs(t, f.promoteStandby(stepCount), errInterrupted)
			require.ErrorIs(t, openAsNode(t.Context(), f.store), connect.ErrRestored)
			require.ErrorContains(t, f.restoreBackup("file:///backup"), "promote-standby")
			require.NoError(t, f.promoteStandby(4))
			require.NotContains(t, f.systemKeys, lockKey)
			f.requireNewCompleteCluster()
		}
	})
}

func TestRecordOfAPromotionProvesNothingAboutAnotherRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStandbyFixture(t)
		require.ErrorIs(t, f.promoteStandby(0), errInterrupted)
		f.setReplicationState("config_folderid", "2")
		require.ErrorIs(t, f.promoteStandby(4), restore.ErrNotStandby)
		require.Contains(t, f.systemKeys, lockKey)
		clear(f.systemKeys)
		require.ErrorIs(t, f.promoteStandby(4), restore.ErrNotStandby)
	})
}
