package etcdmember

import (
	"reflect"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// getPrivateField returns the address of a field of *owner, because etcd has no option
// to wrap its backend. It panics, in every test, if a release of etcd changes the field.
func getPrivateField[T any](owner any, name string) *T {
	field := reflect.ValueOf(owner).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

// getBoltDatabase requires the lock of database.BatchTx, under which a defragmentation replaces the result.
func getBoltDatabase(database backend.Backend) *bbolt.DB {
	return *getPrivateField[*bbolt.DB](database, "db")
}

// injectChecksumBackend makes etcd, which must not have been started, access its
// database, and each that it receives from its leader, through a checksumBackend.
func injectChecksumBackend(etcd *etcdserver.EtcdServer, corruption *corruptionFlag) error {
	store, lessor := getPrivateField[mvcc.WatchableKV](etcd, "kv"), getPrivateField[lease.Lessor](etcd, "lessor")
	*store, *lessor = checksumStore{*store, corruption}, checksumLessor{*lessor, corruption}
	// Revision -1 always fails as compacted, with a channel that is closed once a resumed compaction has ended.
	compactionDone, _ := etcd.KV().Compact(traceutil.TODO(), -1)
	<-compactionDone
	// etcd makes the same two calls for a received database.
	(*lessor).Recover(etcd.Backend(), func() lease.TxnDelete { return etcd.KV().Write(traceutil.TODO()) })
	return etcd.KV().Restore(etcd.Backend())
}

type checksumLessor struct {
	lease.Lessor
	corruption *corruptionFlag
}

func (l checksumLessor) Recover(database backend.Backend, deleter lease.RangeDeleter) {
	enableChecksums(database, l.corruption)
	l.Lessor.Recover(checksumBackend{database, l.corruption}, deleter)
}

type checksumStore struct {
	mvcc.WatchableKV
	corruption *corruptionFlag
}

func (s checksumStore) Restore(database backend.Backend) error {
	return s.WatchableKV.Restore(checksumBackend{database, s.corruption})
}
