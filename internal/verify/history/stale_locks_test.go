package history

import (
	"testing"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/verify/model"
)

func TestLockMayVanishOnlyAfterAdaptersOwnCheck(t *testing.T) {
	const blockedCount = int(staleLockWait / minCountedWait)
	for name, test := range map[string]struct {
		primary      string
		blockedCount int
		duration     time.Duration
		isValid      bool
	}{
		"long expired":     {"k0", blockedCount, 10 * time.Second, true},
		"old":              {"k0", 0, 2 * staleLockAge, true},
		"few attempts":     {"k0", 8, 10 * time.Second, false},
		"recently expired": {"k0", blockedCount, staleLockWait, false},
		"secondary key":    {"k1", blockedCount, time.Second, true},
		"old secondary":    {"k1", 8, 2 * staleLockAge, false},
	} {
		r, reference := newRound("k"), model.New()
		r.transactions[oracle.ComposeTS(test.duration.Milliseconds(), 0)] = &transactionRecord{}
		lockKey := func(startTS uint64) {
			var request proto.Message = &kvrpcpb.PessimisticLockRequest{
				Mutations:   []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: []byte("k0")}},
				PrimaryLock: []byte(test.primary), StartVersion: startTS, ForUpdateTs: startTS, LockTtl: 3000, WaitTimeout: -1,
			}
			callTime := int64(2 * len(r.commands))
			r.commands = append(r.commands, &command{request: request, response: reference.Execute(request), callTime: callTime, returnTime: callTime + 1})
		}
		lockKey(10)
		for range test.blockedCount {
			lockKey(20)
		}
		reference = model.New()
		lockKey(20)
		require.Equal(t, test.isValid, len(checkLinearizability(r)) == 0, name)
	}
}

func TestAdaptersOwnCheckDoesNotRaiseMaxTSToTheEndOfTheRound(t *testing.T) {
	r, reference := newRound("k"), model.New()
	r.transactions[oracle.ComposeTS(30_000, 0)] = &transactionRecord{}
	execute := func(request proto.Message) {
		callTime := int64(2 * len(r.commands))
		r.commands = append(r.commands, &command{request: request, response: reference.Execute(request), callTime: callTime, returnTime: callTime + 1})
	}
	key, writerTS := []byte("k0"), oracle.ComposeTS(10_000, 0)
	lockKey := func(startTS uint64) {
		execute(&kvrpcpb.PessimisticLockRequest{
			Mutations:   []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: key}},
			PrimaryLock: key, StartVersion: startTS, ForUpdateTs: startTS, LockTtl: 3000, WaitTimeout: -1})
	}
	lockKey(10)
	for range staleLockWait / minCountedWait {
		lockKey(writerTS)
	}
	reference = model.New()
	execute(&kvrpcpb.PrewriteRequest{Mutations: []*kvrpcpb.Mutation{{Key: key, Value: key}}, PrimaryLock: key, StartVersion: writerTS, TryOnePc: true})
	require.Empty(t, checkLinearizability(r))
}
