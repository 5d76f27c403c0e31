package etcdmember

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
)

// logComparison relates a database without checksums to its log, which has CRCs. It covers the
// newest records, which other members may have only in their logs. The zero value contradicts nothing.
type logComparison struct {
	// snapshotIndex is the index after which the log has every entry that the database has applied.
	// It is valid if isContinuous is set.
	snapshotIndex uint64
	isContinuous  bool
	// unloggedRevision is that of the newest record whose key and value no put in the log has, or 0.
	unloggedRevision int64
}

// contradictsEntry reports whether the unlogged record must be in the log. Another member's
// database shows that: its later revisions come from the entries after its applied index.
func (c logComparison) contradictsEntry(other memberEntry) bool {
	return c.isContinuous && other.AppliedIndex != 0 && other.AppliedIndex >= c.snapshotIndex && other.History.Revision < c.unloggedRevision
}

// loggedPuts is a set of the results of computeRecordHash.
type loggedPuts map[uint64]bool

// addRequests adds put, unless it is nil, and the puts in both branches of transaction.
func (p loggedPuts) addRequests(put *etcdserverpb.PutRequest, transaction *etcdserverpb.TxnRequest) {
	switch {
	case put.GetIgnoreValue():
		p[^computeRecordHash(put.Key, nil)] = true
	case put != nil:
		p[computeRecordHash(put.Key, put.Value)] = true
	}
	for _, operation := range slices.Concat(transaction.GetSuccess(), transaction.GetFailure()) {
		p.addRequests(operation.GetRequestPut(), operation.GetRequestTxn())
	}
}

// containsPair accepts any value for the key of a put with IgnoreValue.
func (p loggedPuts) containsPair(pair *mvccpb.KeyValue) bool {
	return p[computeRecordHash(pair.Key, pair.Value)] || p[^computeRecordHash(pair.Key, nil)]
}

// compareWithLog reads the database at path, which scanDatabase has accepted with appliedIndex.
func compareWithLog(path string, appliedIndex uint64, log *replicaLog) (comparison logComparison, err error) {
	puts, appliedTerm := loggedPuts{}, []byte(nil)
	for _, entry := range log.entries {
		var request etcdserverpb.InternalRaftRequest
		// Like etcd, this takes an undecodable entry for a request of version 2, which changes no key.
		if entry.Type == raftpb.EntryNormal && request.Unmarshal(entry.Data) == nil {
			puts.addRequests(request.Put, request.Txn)
		}
		if entry.Index == appliedIndex {
			appliedTerm = binary.BigEndian.AppendUint64(nil, entry.Term)
		}
	}
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: requestTimeout})
	if err != nil {
		return comparison, err
	}
	err = database.View(func(tx *bbolt.Tx) error {
		comparison.snapshotIndex = log.snapshotIndex
		comparison.isContinuous = appliedTerm != nil && bytes.HasPrefix(readTermRecord(tx), appliedTerm)
		return tx.Bucket(schema.Key.Name()).ForEach(func(key, value []byte) error {
			var pair mvccpb.KeyValue
			err := pair.Unmarshal(value)
			if !mvcc.IsTombstone(key) && !puts.containsPair(&pair) {
				comparison.unloggedRevision = pair.ModRevision
			}
			return err
		})
	})
	return comparison, errors.Join(err, database.Close())
}
