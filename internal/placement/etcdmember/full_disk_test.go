package etcdmember

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	etcddatadir "go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

func createEmptyReplica(t *testing.T) (*disk, string) {
	opened, err := openDisk(t.TempDir(), 1, "member", zap.NewNop())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.lock.Close()) })
	directory, err := opened.createReplicaDirectory()
	require.NoError(t, err)
	return opened, directory
}

func TestFailedRepairOfATornRecordIsNoCorruption(t *testing.T) {
	const entryBytes = 8192
	opened, directory := createEmptyReplica(t)
	require.NoError(t, opened.createLearnerLog(directory, 1, 1))
	require.NoError(t, opened.adoptReplica(directory, 1, keyChecksum{}))
	log, err := opened.openLog()
	require.NoError(t, err)
	require.NoError(t, log.Save(raftpb.HardState{}, []raftpb.Entry{{Term: 1, Index: 1}, {Term: 1, Index: 2, Data: make([]byte, entryBytes)}}))
	require.NoError(t, log.Close())
	segmentPath := filepath.Join(etcddatadir.ToWALDir(directory), "0000000000000000-0000000000000000.wal")
	require.NoError(t, os.Truncate(segmentPath, entryBytes/2))

	// A directory at this path fails the repair's copy of the segment, as a full disk does.
	require.NoError(t, os.Mkdir(segmentPath+".broken", 0o700))
	_, err = opened.verifyReplica()
	require.ErrorContains(t, err, "keep the data directory")
	require.NotErrorIs(t, err, errCorrupt)
	require.NoError(t, opened.corruption)

	require.NoError(t, os.Remove(segmentPath+".broken"))
	position, err := opened.readPosition()
	require.NoError(t, err)
	require.Equal(t, logPosition{Generation: 1, Term: 1, Index: 1}, position)
}

func TestDatabaseOfANewReplicaExistsBeforeEtcdStarts(t *testing.T) {
	_, directory := createEmptyReplica(t)
	database, err := bbolt.Open(etcddatadir.ToBackendFileName(directory), 0, &bbolt.Options{ReadOnly: true})
	require.NoError(t, err)
	require.NoError(t, database.Close())
}
