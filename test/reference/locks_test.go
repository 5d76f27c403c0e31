package reference

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

func init() {
	scenarios["last_change"] = compareLastChange
	scenarios["memory_locks"] = checkInMemoryLocks
	scenarios["waiters"] = checkFairWaiterAcrossSplit
}

// compareLastChange builds random histories and compares each new lock's reference to the last change.
func compareLastChange(s *session) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, key := range s.makeKeys("", 12) {
		keys := [][]byte{key}
		for step := range 40 {
			startTS, op := s.allocateTS(), kvrpcpb.Op_Lock
			if choice := random.IntN(16); choice < 3 {
				op = []kvrpcpb.Op{kvrpcpb.Op_Put, kvrpcpb.Op_Put, kvrpcpb.Op_Del}[choice]
			}
			prewrite := buildPrewrite(startTS, op, []byte("v"), key)
			if prewrite.SkipConstraintCheck = random.IntN(8) == 0; random.IntN(2) == 0 {
				prewrite.PrimaryLock = s.makeKey("primary")
			}
			if random.IntN(2) == 0 {
				prewrite.ForUpdateTs = startTS
				prewrite.PessimisticActions = append(prewrite.PessimisticActions, kvrpcpb.PrewriteRequest_PessimisticAction(random.IntN(3)))
				if random.IntN(4) > 0 {
					s.requireSuccess(buildLockRequest(startTS, kvrpcpb.Op_PessimisticLock, key))
					s.compareAnswer(fmt.Sprintf("pessimistic lock %d of %s", step, key), &kvrpcpb.MvccGetByKeyRequest{Key: key})
				}
			}
			s.requireSuccess(prewrite)
			s.compareAnswer(fmt.Sprintf("prewrite %d of %s", step, key), &kvrpcpb.MvccGetByKeyRequest{Key: key})
			if random.IntN(4) == 0 {
				s.requireSuccess(&kvrpcpb.BatchRollbackRequest{StartVersion: startTS, Keys: keys})
			} else {
				s.requireSuccess(&kvrpcpb.CommitRequest{StartVersion: startTS, CommitVersion: s.allocateTS(), Keys: keys})
			}
		}
	}
	bulkKeys := s.makeKeys("bulk", 13)
	s.requireSuccess(buildPrewrite(s.allocateTS(), kvrpcpb.Op_Lock, nil, bulkKeys...))
	s.compareAnswer("bulk load", &kvrpcpb.MvccGetByKeyRequest{Key: bulkKeys[0]})
	s.requireSuccess(&kvrpcpb.ResolveLockRequest{StartVersion: s.lastTS})

	key := s.makeKey("rollbacks")
	s.commitMutations(kvrpcpb.Op_Put, "v", key)
	for range 70 {
		s.requireSuccess(&kvrpcpb.CleanupRequest{Key: key, StartVersion: s.allocateTS()})
	}
	s.requireSuccess(buildLockRequest(s.allocateTS(), kvrpcpb.Op_PessimisticLock, key))
	s.checkDeviation("long run of rollbacks", formatAnswer(s.sendRequest(&kvrpcpb.MvccGetByKeyRequest{Key: key})),
		"versions_to_last_change:71 ", "versions_to_last_change:64 ")
}

func (s *session) transferLeader() {
	target := s.follower.StoreId
	s.postJSON(s.t, "/pd/api/v1/operators", fmt.Sprintf(`{"name":"transfer-leader","region_id":%d,"to_store_id":%d}`, s.region.Id, target))
	s.waitUntil("the new leader", func() bool {
		return s.locateRegion(s.start) && s.leader.StoreId == target &&
			!strings.Contains(formatAnswer(s.sendRequest(&kvrpcpb.GetRequest{Key: s.start, Version: 1})), "error")
	})
}

// checkInMemoryLocks shows the answers that depend on where TiKV keeps a pessimistic
// lock. A leader transfer makes its locks durable, and both engines then agree.
func checkInMemoryLocks(s *session) {
	for range 3 {
		lock := buildLockRequest(s.allocateTS(), kvrpcpb.Op_SharedPessimisticLock, s.makeKey("a"))
		lock.PrimaryLock = s.makeKey("primary")
		s.requireSuccess(lock)
	}
	resolvedTS := s.allocateTS()
	s.requireSuccess(buildLockRequest(resolvedTS, kvrpcpb.Op_PessimisticLock, s.makeKey("b")))
	s.requireSuccess(buildLockRequest(s.allocateTS(), kvrpcpb.Op_PessimisticLock, s.makeKey("c")))
	describeLocks := func() string {
		limited := s.scanLocks(2)
		s.requireSuccess(&kvrpcpb.ResolveLockRequest{StartVersion: resolvedTS})
		s.requireSuccess(&kvrpcpb.DeleteRangeRequest{StartKey: s.makeKey("c"), EndKey: s.end})
		return fmt.Sprintf("keys=%d members=%d remaining=%d", len(limited), len(limited[0].SharedLockInfos), len(s.scanLocks(0)))
	}
	s.checkDeviation("locks in memory", describeLocks(), "keys=2 members=3 remaining=3", "keys=1 members=2 remaining=1")
	s.transferLeader()
	s.recordText("durable locks", describeLocks())
}

func checkFairWaiterAcrossSplit(s *session) {
	key, holderTS := s.makeKey("z"), s.allocateTS()
	s.requireSuccess(buildLockRequest(holderTS, kvrpcpb.Op_PessimisticLock, key))
	waiter := buildLockRequest(s.allocateTS(), kvrpcpb.Op_PessimisticLock, key)
	waiter.Context, waiter.WaitTimeout, waiter.WakeUpMode = s.newContext(), 1000, kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock
	result, storeID := make(chan string, 1), s.leader.StoreId
	go func() { result <- formatAnswer(s.sendOnce(s.t.Context(), storeID, waiter)) }()
	s.waitUntil("the waiter", func() bool { return formatAnswer(s.sendRequest(&kvrpcpb.GetLockWaitInfoRequest{})) != "" })
	s.region = s.requireSuccess(&kvrpcpb.SplitRegionRequest{SplitKeys: [][]byte{s.makeKey("m")}}).(*kvrpcpb.SplitRegionResponse).Regions[1]
	s.requireSuccess(&kvrpcpb.PessimisticRollbackRequest{StartVersion: holderTS, ForUpdateTs: holderTS, Keys: [][]byte{key}})
	s.checkDeviation("fair waiter", <-result, "epoch_not_match|EpochNotMatch", "^results:<>$")
}
