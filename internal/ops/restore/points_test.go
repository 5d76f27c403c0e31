package restore_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// followedBackup is a backup that Follow records.
type followedBackup struct {
	*backupDirectory
	source          kv.DB
	resolutionCount atomic.Int64
	stop            func()
}

func startFollow(t *testing.T, d *backupDirectory) *followedBackup {
	b := &followedBackup{backupDirectory: d, source: memkv.New()}
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	task.Go(func() {
		assert.NoError(t, d.Follow(ctx, restore.Source{DB: b.source, ResolveExpiredLocks: func(context.Context) error {
			b.resolutionCount.Add(1)
			return nil
		}}))
	})
	b.stop = func() { cancel(); task.Wait() }
	time.Sleep(time.Second / 2)
	return b
}

// raiseSafeTS returns the versions between which Follow has then read the store.
func (b *followedBackup) raiseSafeTS(safeTS uint64) (firstVersion, lastVersion int64) {
	require.NoError(b.t, topology.RaiseClusterSafeTS(b.t.Context(), b.source, safeTS))
	firstVersion = b.getVersion()
	time.Sleep(time.Second)
	return firstVersion, b.getVersion()
}

func (b *followedBackup) getVersion() int64 {
	version, err := b.source.GetReadVersion(b.t.Context(), kv.PriorityImmediate)
	require.NoError(b.t, err)
	return int64(version)
}

// finishLog adds the mutation log up to now, and stops Follow when it has recorded that.
func (b *followedBackup) finishLog() {
	version := b.getVersion()
	b.writeLog(fmt.Sprintf("logs/0/log,40,%d,d,1000", version+1), listCommits(40, 41)...)
	b.endVersion.Store(version)
	time.Sleep(3 * time.Second)
	b.stop()
}

func TestFollowRecordsTheCoveredTimestamps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := startFollow(t, newBackupDirectory(t))
		b.raiseSafeTS(100)
		firstVersion, lastVersion := b.raiseSafeTS(200)
		require.NoError(t, topology.WriteRangeChange(t.Context(), b.source, topology.RangeChange{StartTS: 250, EndTS: 260, FlashbackCommitTS: 240}))
		b.raiseSafeTS(300)
		require.NoError(t, topology.WriteRangeChange(t.Context(), b.source, topology.RangeChange{StartTS: 350, EndTS: 360}))
		b.raiseSafeTS(400)
		require.NoError(t, record.Transact(t.Context(), b.source, func(transaction *kv.Transaction) error {
			return record.Cell[uint64]("gc-safe-point").Set(transaction, 450)
		}))
		b.raiseSafeTS(500)
		require.Zero(t, b.resolutionCount.Load())
		time.Sleep(20 * time.Second)
		require.EqualValues(t, 1, b.resolutionCount.Load())
		b.finishLog()

		intervals, err := b.ListIntervals(t.Context(), "")
		require.NoError(t, err)
		require.Equal(t, []restore.Interval{{FirstTS: 100, LastTS: 300}, {FirstTS: 350, LastTS: 400}, {FirstTS: 450, LastTS: 500}}, intervals)
		for _, timestamp := range []uint64{101, 200} {
			result, err := b.Verify(t.Context(), restore.Selection{Timestamp: timestamp})
			require.NoError(t, err)
			require.True(t, firstVersion <= result.Version && result.Version <= lastVersion, "version %d", result.Version)
		}
		for timestamp, expected := range map[uint64]string{
			99: `covers \S+ \(TSO 100\) to \S+ \(TSO 500\)$`, 501: `\(TSO 500\)$`, 349: `between \S+ \(TSO 300\) and \S+ \(TSO 350\)$`, 401: `\(TSO 450\)$`,
		} {
			_, err := b.Verify(t.Context(), restore.Selection{Timestamp: timestamp})
			require.ErrorIs(t, err, restore.ErrNotCovered)
			require.Regexp(t, expected, err.Error())
		}
		_, err = b.Verify(t.Context(), restore.Selection{KeyPrefix: "other/", Timestamp: 200})
		require.ErrorIs(t, err, restore.ErrNotCovered)
	})
}

func TestARestoredClusterCoversNoTimestampOfItsPredecessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getTimestamp := func() uint64 { return oracle.GoTimeToTS(time.Now()) }
		b := startFollow(t, newBackupDirectory(t))
		firstTS := getTimestamp()
		b.raiseSafeTS(firstTS)
		lastTS := getTimestamp()
		b.raiseSafeTS(lastTS)
		stopTS := getTimestamp()
		time.Sleep(5 * time.Second)
		resetTS := getTimestamp()
		_, err := placement.ResetIdentity(t.Context(), b.source)
		require.NoError(t, err)
		// The restored cluster has the inherited safe timestamp until its adapters run.
		time.Sleep(3 * time.Second)
		restoredTS := getTimestamp()
		b.raiseSafeTS(restoredTS)
		b.finishLog()

		_, err = b.Verify(t.Context(), restore.Selection{Timestamp: stopTS})
		require.ErrorIs(t, err, restore.ErrNotCovered)
		intervals, err := b.ListIntervals(t.Context(), "")
		require.NoError(t, err)
		require.Equal(t, []restore.Interval{{FirstTS: firstTS, LastTS: lastTS}, {FirstTS: resetTS, LastTS: restoredTS}}, intervals)
	})
}

func TestARefusalNamesADamagedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := startFollow(t, newBackupDirectory(t))
		b.raiseSafeTS(100)
		b.finishLog()
		b.writeFile("kvbridge/"+lastLog+".json", "")
		_, err := b.Verify(t.Context(), restore.Selection{Timestamp: 101})
		require.ErrorIs(t, err, restore.ErrNotCovered)
		require.ErrorContains(t, err, lastLog+".json")

		b.writeFile(fmt.Sprintf("kvbridge/logs/0/log,40,%d,d,1000.json", b.endVersion.Load()+1), "{")
		_, err = b.Verify(t.Context(), restore.Selection{Timestamp: 100})
		require.ErrorIs(t, err, restore.ErrDamagedBackup)
		require.NotErrorIs(t, err, restore.ErrNotCovered)
		_, err = b.ListIntervals(t.Context(), "")
		require.ErrorIs(t, err, restore.ErrDamagedBackup)
	})
}

// newTimestampFixture restores to timestamp 150. Its backup has recorded the safe timestamp 200, and its data has storedSafeTS.
func newTimestampFixture(t *testing.T, storedSafeTS uint64) *copyFixture {
	f := newCopyFixture(t, "")
	b := startFollow(t, f.files)
	b.raiseSafeTS(100)
	b.raiseSafeTS(200)
	b.finishLog()
	data := memkv.New()
	require.NoError(t, topology.RaiseClusterSafeTS(t.Context(), data, storedSafeTS))
	f.timestamp, f.backup = 150, append(readAllPairs(t, data), f.backup...)
	return f
}

func TestOnlyTheNodesOfTheRestoreSeeTheLaterCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newTimestampFixture(t, 200)
		var ownConfig connect.Config
		openNode := func(config connect.Config) error {
			store, err := config.AttachForNode(t.Context(), unclosedBackEnd{f.store}, nil)
			if err == nil {
				err = store.Close()
			}
			return err
		}
		flashbackErr, flashbackCount := errInterrupted, 0
		f.flashBack = func(_ context.Context, config connect.Config, timestamp uint64) error {
			ownConfig, flashbackCount = config, flashbackCount+1
			require.EqualValues(t, 150, timestamp)
			require.ErrorIs(t, openNode(connect.Config{}), connect.ErrRestored)
			require.ErrorIs(t, openNode(connect.Config{RestoreTag: "other"}), connect.ErrCopyReplaced)
			// A flashback records that it rolls back a prewrite.
			require.NoError(t, topology.WriteRangeChange(t.Context(), f.store, topology.RangeChange{StartTS: 300, EndTS: 301}))
			return errors.Join(openNode(config), flashbackErr)
		}
		require.ErrorIs(t, f.restoreBackup("file:///backup"), errInterrupted)
		require.ErrorIs(t, openNode(connect.Config{}), connect.ErrRestored)
		require.ErrorContains(t, connect.CheckNoPendingCopy(t.Context(), f.store), "has not finished")
		f.timestamp = 0
		require.ErrorContains(t, f.restoreBackup("file:///backup"), "at --timestamp 150")
		f.timestamp, flashbackErr = 150, nil
		require.NoError(t, f.restoreBackup("file:///backup"))
		require.Equal(t, 2, flashbackCount)
		require.NoError(t, connect.CheckNoPendingCopy(t.Context(), f.store))
		// The nodes of a concurrent call must not flash back the cluster once it may have clients.
		require.ErrorIs(t, openNode(ownConfig), connect.ErrCopyReplaced)
		f.requireNewCompleteCluster()
	})
}

type unclosedBackEnd struct{ backEnd }

func (unclosedBackEnd) Close() error { return nil }

func TestRestoreRefusesDataThatContradictsTheRecordedTimestamps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newTimestampFixture(t, 149)
		require.ErrorIs(t, f.restoreBackup("file:///backup"), restore.ErrNotCovered)
		require.Empty(t, readAllPairs(t, f.store))
	})
}

func TestParseTimestamp(t *testing.T) {
	const expected = uint64(1799532649193) << 18
	for _, text := range []string{fmt.Sprint(expected), "2027-01-09T22:10:49.193Z", "2027-01-09 23:10:49.1939+01:00"} {
		timestamp, err := restore.ParseTimestamp(text)
		require.NoError(t, err)
		require.Equal(t, expected, timestamp, text)
	}
	for _, text := range []string{"", "0", "-1", "1799532649", "18446744073709551615", "2027-01-09 22:10:49", "1969-01-01T00:00:00Z", "9999-01-01T00:00:00Z"} {
		_, err := restore.ParseTimestamp(text)
		require.Error(t, err, text)
	}
}
