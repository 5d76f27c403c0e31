package migrate

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"
)

// prewriteRows locks rowCount keys for longer than any test. The primary key is formatKey(0).
func (s *testSide) prewriteRows(rowCount int) (startTS uint64) {
	startTS = s.getTimestamp()
	request := &kvrpcpb.PrewriteRequest{
		PrimaryLock: []byte(formatKey(0)), StartVersion: startTS, MinCommitTs: startTS + 1, LockTtl: 3_600_000, TxnSize: uint64(rowCount),
	}
	for index := range rowCount {
		request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{Key: []byte(formatKey(index)), Value: []byte("value")})
	}
	require.Empty(s.t, s.sendRequest(formatKey(0), tikvrpc.CmdPrewrite, request).(*kvrpcpb.PrewriteResponse).Errors)
	return startTS
}

func TestCopyLeavesNoLockOfATransactionThatCommitsJustBeforeItsRead(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	startTS := source.prewriteRows(50)
	commit := &kvrpcpb.CommitRequest{Keys: [][]byte{[]byte(formatKey(0))}, StartVersion: startTS, CommitVersion: source.getTimestamp()}
	commitPrimary := sync.OnceFunc(func() {
		assert.Nil(t, source.sendRequest(formatKey(0), tikvrpc.CmdCommit, commit).(*kvrpcpb.CommitResponse).Error)
	})
	m := openMigration(source, target)
	observeRequests(m.source, func(request *tikvrpc.Request) {
		if request.Type == tikvrpc.CmdScan || request.Type == tikvrpc.CmdGet {
			commitPrimary()
		}
	})
	require.EqualValues(t, 50, requireCopy(t, m, false).KeyCount)
	reply := source.sendRequest(formatKey(0), tikvrpc.CmdScanLock, &kvrpcpb.ScanLockRequest{MaxVersion: source.getTimestamp(), Limit: 50})
	require.Zero(t, len(reply.(*kvrpcpb.ScanLockResponse).Locks))
}

func TestCopyChecksALiveTransactionOnceForEachPage(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.prewriteRows(200)
	m := openMigration(source, target)
	var checkCount atomic.Int64
	observeRequests(m.source, func(request *tikvrpc.Request) {
		if request.Type == tikvrpc.CmdCheckTxnStatus {
			checkCount.Add(1)
		}
	})
	require.Zero(t, requireCopy(t, m, false).KeyCount)
	// A region error repeats the request.
	require.Less(t, checkCount.Load(), int64(50))
}
