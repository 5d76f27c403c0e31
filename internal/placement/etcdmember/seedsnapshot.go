package etcdmember

import (
	"errors"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/backend"
	etcddatadir "go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
)

// advanceLogToDatabase ends log with a snapshot at the database's index. A crash
// can leave applied entries out of the log; learners then need the database.
func (d *disk) advanceLogToDatabase(log *replicaLog) (err error) {
	database := backend.NewDefaultBackend(d.logger, etcddatadir.ToBackendFileName(d.getReplicaDirectory()))
	defer func() { err = errors.Join(err, database.Close()) }()
	index, term := schema.ReadConsistentIndex(database.ReadTx())
	reader := database.ReadTx()
	reader.RLock()
	confState := schema.UnsafeConfStateFromBackend(d.logger, reader)
	reader.RUnlock()
	if confState == nil {
		return classifyReadError(errors.New("database is ahead of its log and has no Raft configuration"))
	}
	cluster := membership.NewCluster(d.logger)
	cluster.SetBackend(schema.NewMembershipBackend(d.logger, database))
	cluster.UnsafeLoad()
	err = snap.New(d.logger, etcddatadir.ToSnapDir(d.getReplicaDirectory())).SaveSnap(raftpb.Snapshot{
		Data:     etcdserver.GetMembershipInfoInV2Format(d.logger, cluster),
		Metadata: raftpb.SnapshotMetadata{Index: index, Term: term, ConfState: *confState},
	})
	if err != nil {
		return err
	}
	log.position.Term, log.position.Index = term, index
	return log.SaveSnapshot(walpb.Snapshot{Index: index, Term: term, ConfState: confState})
}
