package history

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/model"
)

// The indexes of the commands of newValidRound.
const (
	earlyReadIndex = iota
	prewriteIndex
	blockedReadIndex
	commitIndex
	lateReadIndex
	statusIndex
)

// newValidRound returns a sequential history in which transaction 10 writes k0 and k1
// with async commit at 16, between a read at 15 and reads at 20.
func newValidRound() *round {
	r := newRound("k")
	keys := toBytes([]string{"k0", "k1"})
	reference := model.New()
	r.isTiKV, reference.UsesTiKVAsyncCommit = true, true
	for index, request := range []proto.Message{
		&kvrpcpb.GetRequest{Key: keys[0], Version: 15},
		&kvrpcpb.PrewriteRequest{
			Mutations:   []*kvrpcpb.Mutation{{Key: keys[0], Value: []byte("a")}, {Key: keys[1], Value: []byte("b")}},
			PrimaryLock: keys[0], Secondaries: keys[1:], StartVersion: 10, LockTtl: 100, UseAsyncCommit: true, MaxCommitTs: 1000,
		},
		&kvrpcpb.BatchGetRequest{Keys: keys, Version: 20},
		&kvrpcpb.CommitRequest{Keys: keys, StartVersion: 10, CommitVersion: 16},
		&kvrpcpb.ScanRequest{StartKey: []byte("k"), EndKey: getLimit("k"), Limit: 10, Version: 20},
		&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: keys[0], LockTs: 10, CallerStartTs: 20, CurrentTs: 21},
	} {
		r.commands = append(r.commands, &command{request: request, response: reference.Execute(request), callTime: int64(10 * index), returnTime: int64(10*index + 5)})
	}
	r.transactions[10] = &transactionRecord{startTS: 10, commitTS: 16, outcome: committed, writes: map[string]string{"k0": "a", "k1": "b"}}
	r.transactions[15] = &transactionRecord{startTS: 15, outcome: committed, reads: []read{{"k0", "", 15}}}
	r.transactions[20] = &transactionRecord{startTS: 20, outcome: committed, reads: []read{{"k0", "a", 20}, {"k1", "b", 20}}}
	r.versions = map[string][]version{"k0": {{kvrpcpb.Op_Put, 10, 16}}, "k1": {{kvrpcpb.Op_Put, 10, 16}}}
	return r
}

func addOverwrite(r *round, t *transactionRecord) {
	t.commitTS, t.outcome, t.writes = 30, committed, map[string]string{"k0": "c"}
	r.transactions[t.startTS] = t
	r.versions["k0"] = append(r.versions["k0"], version{kvrpcpb.Op_Put, t.startTS, t.commitTS})
}

// repeatCommitAt makes transaction 10's first attempt unanswered, and its client believe in commitTS.
func repeatCommitAt(r *round, commitTS uint64, triesOnePhase bool) {
	prewrite := r.commands[prewriteIndex]
	prewrite.response, prewrite.request.(*kvrpcpb.PrewriteRequest).TryOnePc = nil, triesOnePhase
	r.commands[commitIndex].request.(*kvrpcpb.CommitRequest).CommitVersion = commitTS
	r.commands[commitIndex].response = &kvrpcpb.CommitResponse{CommitVersion: commitTS}
	r.commands, r.transactions[10].commitTS = slices.Delete(r.commands, blockedReadIndex, blockedReadIndex+1), commitTS
}

func addRepeatedCommit(r *round, commitTS uint64, isDelayed bool) {
	r.commands = append(r.commands, &command{
		request:  &kvrpcpb.CommitRequest{Keys: toBytes(r.keys[:1]), StartVersion: 10, CommitVersion: commitTS},
		response: &kvrpcpb.CommitResponse{CommitVersion: commitTS}, callTime: 100, returnTime: 101, isDelayed: isDelayed,
	})
}

func TestChecksOfRound(t *testing.T) {
	for _, test := range []struct {
		name     string
		change   func(*round)
		expected Property
	}{
		{"valid history", func(*round) {}, ""},
		{"unanswered prewrite took effect", func(r *round) { r.commands[prewriteIndex].response = nil }, ""},
		{"unanswered rollback took no effect", func(r *round) {
			r.commands = append(r.commands, &command{request: &kvrpcpb.BatchRollbackRequest{Keys: toBytes(r.keys[:1]), StartVersion: 10}})
		}, ""},
		{"undetermined transaction committed", func(r *round) { r.transactions[10].outcome = undetermined }, ""},
		{"locked overwrite", func(r *round) {
			addOverwrite(r, &transactionRecord{startTS: 12, lockTimestamps: map[string]uint64{"k0": 18}, lockedValues: []read{{"k0", "a", 18}}})
		}, ""},
		{"concurrent read precedes the prewrite", func(r *round) {
			r.commands[earlyReadIndex].callTime, r.commands[earlyReadIndex].returnTime = 12, 100
		}, ""},
		{"one-phase commit is repeated with two phases", func(r *round) { repeatCommitAt(r, 30, true) }, ""},
		{"delayed commit has an earlier timestamp", func(r *round) { addRepeatedCommit(r, 14, true) }, ""},
		{"absent key is inserted", func(r *round) { r.transactions[10].absentKeys = []string{"k0", "k2"} }, ""},

		{"prompt commit has an earlier timestamp", func(r *round) { addRepeatedCommit(r, 14, false) }, FinalState},
		{"delayed commit has a later timestamp", func(r *round) { addRepeatedCommit(r, 18, true) }, FinalState},
		{"existing key is inserted", func(r *round) { addOverwrite(r, &transactionRecord{startTS: 25, absentKeys: []string{"k1"}}) }, WriteConflict},
		{"commit is stored before its timestamp", func(r *round) { repeatCommitAt(r, 30, false) }, Durability},
		{"one-phase commit is stored after its timestamp", func(r *round) { repeatCommitAt(r, 12, true) }, Durability},
		{"acknowledged commit is lost", func(r *round) { r.versions = nil }, Durability},
		{"failed transaction committed", func(r *round) { r.transactions[10].outcome = aborted }, FinalState},
		{"half of a transaction committed", func(r *round) { r.transactions[10].outcome, r.versions["k1"] = undetermined, nil }, FinalState},
		{"version without a writer", func(r *round) { r.versions["k2"] = []version{{kvrpcpb.Op_Put, 10, 16}} }, FinalState},
		{"status contradicts the commit", func(r *round) { r.commands[statusIndex].response = &kvrpcpb.CheckTxnStatusResponse{} }, FinalState},
		{"read misses a commit", func(r *round) { r.transactions[20].reads[1].value = "" }, SnapshotRead},
		{"read sees a later commit", func(r *round) { r.transactions[15].reads[0].value = "a" }, SnapshotRead},
		{"lost update", func(r *round) { addOverwrite(r, &transactionRecord{startTS: 12}) }, WriteConflict},
		{"locking read is stale", func(r *round) {
			addOverwrite(r, &transactionRecord{startTS: 12, lockTimestamps: map[string]uint64{"k0": 18}, lockedValues: []read{{"k0", "", 18}}})
		}, WriteConflict},
		{"read ignores a lock", func(r *round) { r.commands[blockedReadIndex].response = &kvrpcpb.BatchGetResponse{} }, Linearizability},
		{"lock error has a wrong field", func(r *round) {
			r.commands[blockedReadIndex].response.(*kvrpcpb.BatchGetResponse).Pairs[1].Error.Locked.LockTtl++
		}, Linearizability},
		{"scan misses a row", func(r *round) { r.commands[lateReadIndex].response = &kvrpcpb.ScanResponse{} }, Linearizability},
		{"refused commit took effect", func(r *round) {
			r.commands[commitIndex].response, r.commands[commitIndex].isRefused = &kvrpcpb.CommitResponse{RegionError: &errorpb.Error{}}, true
		}, Linearizability},
		{"commit timestamp ignores max_ts", func(r *round) { r.commands[earlyReadIndex].request.(*kvrpcpb.GetRequest).Version = 17 }, Linearizability},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := newValidRound()
			test.change(r)
			failures := slices.Concat(checkTransactions(r), checkFinalStates(r), checkLinearizability(r))
			if test.expected == "" {
				assert.Empty(t, failures)
				return
			}
			var violation *Violation
			require.ErrorAs(t, errors.Join(failures...), &violation)
			assert.Equal(t, test.expected, violation.Property, violation.Detail)
		})
	}
}

func TestTimestampChecks(t *testing.T) {
	var checker timestampChecker
	initial := checker.getFloor()
	require.NoError(t, checker.observe(10, initial))
	assert.NoError(t, checker.observe(9, initial), "concurrent requests may return in any order")
	assert.ErrorContains(t, checker.observe(9, initial), "twice")
	assert.ErrorContains(t, checker.observe(8, checker.getFloor()), "had been issued")
	checker.observeCommit(20)
	assert.ErrorContains(t, checker.observe(19, checker.getFloor()), "had been acknowledged")
	for timestamp := range uint64(2 * recentTimestampCount) {
		require.NoError(t, checker.observe(20+timestamp, checker.getFloor()))
	}
	assert.Len(t, checker.recent, recentTimestampCount)
}

func TestRecordAbbreviatesOnlyValues(t *testing.T) {
	long := []byte(strings.Repeat("x", 1000))
	original := &kvrpcpb.ScanResponse{Pairs: []*kvrpcpb.KvPair{{Key: long, Value: long}}}
	copied := copyMessage(original).(*kvrpcpb.ScanResponse).Pairs[0]
	assert.Equal(t, long, copied.Key)
	assert.Less(t, len(copied.Value), 64)
	assert.NotEqual(t, abbreviate(append(long[:999:999], 'y')), copied.Value)
	assert.Len(t, original.Pairs[0].Value, 1000)
}
