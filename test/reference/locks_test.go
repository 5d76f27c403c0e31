package reference

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

func init() {
	scenarios["last_change"] = compareLastChange
	scenarios["memory_locks"] = checkInMemoryLocks
	scenarios["waiters"] = compareFairWaiterAcrossSplit
	scenarios["flashback"] = compareFlashback
	scenarios["flashback_marker"] = compareWaiterBehindFlashbackMarker
	scenarios["detector_move"] = checkDeadlockAcrossDetectorMove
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
	s.compareAnswer("long run of rollbacks", &kvrpcpb.MvccGetByKeyRequest{Key: key})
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

// startWaiter returns once request waits on the leader.
func (s *session) startWaiter(request *kvrpcpb.PessimisticLockRequest) <-chan string {
	request.Context, request.WaitTimeout = s.newContext(), 1000
	result, storeID := make(chan string, 1), s.leader.StoreId
	go func() { result <- formatAnswer(s.sendOnce(s.t.Context(), storeID, request)) }()
	s.waitUntil("the waiter", func() bool {
		return len(result) > 0 || formatAnswer(s.sendRequest(&kvrpcpb.GetLockWaitInfoRequest{})) != ""
	})
	return result
}

func compareFairWaiterAcrossSplit(s *session) {
	key, holderTS := s.makeKey("z"), s.allocateTS()
	s.requireSuccess(buildLockRequest(holderTS, kvrpcpb.Op_PessimisticLock, key))
	waiter := buildLockRequest(s.allocateTS(), kvrpcpb.Op_PessimisticLock, key)
	waiter.WakeUpMode = kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock
	result := s.startWaiter(waiter)
	s.region = s.requireSuccess(&kvrpcpb.SplitRegionRequest{SplitKeys: [][]byte{s.makeKey("m")}}).(*kvrpcpb.SplitRegionResponse).Regions[1]
	s.requireSuccess(&kvrpcpb.PessimisticRollbackRequest{StartVersion: holderTS, ForUpdateTs: holderTS, Keys: [][]byte{key}})
	s.recordText("fair waiter", <-result)
	s.compareAnswer("locks", &kvrpcpb.ScanLockRequest{MaxVersion: s.lastTS})
}

// compareFlashback covers a waiter whose holder a flashback rolls back, and the followers meanwhile.
func compareFlashback(s *session) {
	key, version, holderTS := s.makeKey("k"), s.lastTS, s.allocateTS()
	s.requireSuccess(buildPrewrite(holderTS, kvrpcpb.Op_Put, nil, key))
	result := s.startWaiter(buildLockRequest(s.allocateTS(), kvrpcpb.Op_PessimisticLock, key))
	startTS := s.allocateTS()
	s.requireSuccess(&kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: s.start, EndKey: s.end, Version: version, StartTs: startTS})
	s.recordText("waiter", <-result)

	sendToFollower := func(request proto.Message) string {
		requestContext := s.newContext()
		requestContext.Peer = s.follower
		return formatAnswer(s.sendOnce(s.t.Context(), s.follower.StoreId, setContext(request, requestContext)))
	}
	s.waitUntil("the follower's mark", func() bool {
		return strings.Contains(sendToFollower(&kvrpcpb.GetRequest{Key: key, Version: startTS}), "FlashbackInProgress")
	})
	requests := append(s.buildKeyRequests(key), s.buildRawRequests(s.makeRawKey("k"), "")...)
	for _, request := range append(requests, s.buildReads(key, version)...) {
		// TiKV answers NotLeader without any other check while the previous write holds the latch.
		var text string
		s.waitUntil("a free latch", func() bool { text = sendToFollower(request); return !strings.Contains(text, "leader may None") })
		s.recordText(fmt.Sprintf("follower: %T", request), text)
	}
	s.requireSuccess(&kvrpcpb.FlashbackToVersionRequest{StartKey: s.start, EndKey: s.end, Version: version, StartTs: startTS, CommitTs: s.allocateTS()})
}

// compareWaiterBehindFlashbackMarker lets a flashback replace the holder's lock by its own.
func compareWaiterBehindFlashbackMarker(s *session) {
	key, version := s.makeKey("k"), s.lastTS
	s.commitMutations(kvrpcpb.Op_Put, "v", key)
	s.requireSuccess(buildPrewrite(s.allocateTS(), kvrpcpb.Op_Put, nil, key))
	result := s.startWaiter(buildLockRequest(s.allocateTS(), kvrpcpb.Op_PessimisticLock, key))
	startTS := s.allocateTS()
	s.requireSuccess(&kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: s.start, EndKey: s.end, Version: version, StartTs: startTS})
	s.recordText("waiter", <-result)
	s.requireSuccess(&kvrpcpb.FlashbackToVersionRequest{StartKey: s.start, EndKey: s.end, Version: version, StartTs: startTS, CommitTs: s.allocateTS()})
}

// checkDeadlockAcrossDetectorMove shows that TiKV's answer to one cycle of waits
// depends on whether PD moves the first region between the two requests.
func checkDeadlockAcrossDetectorMove(s *session) {
	first := *s
	first.start = nil
	keys, timestamps := s.makeKeys("", 2), []uint64{s.allocateTS(), s.allocateTS()}
	for index, key := range keys {
		s.requireSuccess(buildLockRequest(timestamps[index], kvrpcpb.Op_PessimisticLock, key))
	}
	findsDeadlock := func(movesDetector bool) (isFound, isValid bool) {
		waiter := s.startWaiter(buildLockRequest(timestamps[0], kvrpcpb.Op_PessimisticLock, keys[1]))
		if movesDetector && first.locateRegion(nil) {
			first.transferLeader()
		}
		closing := buildLockRequest(timestamps[1], kvrpcpb.Op_PessimisticLock, keys[0])
		closing.WaitTimeout = 300
		isFound = strings.Contains(formatAnswer(s.sendRequest(closing)), "deadlock")
		isValid = len(waiter) == 0
		<-waiter
		return isFound, isValid
	}
	s.waitUntil("a deadlock without a move", func() bool { isFound, _ := findsDeadlock(false); return isFound })
	s.waitUntil("the engine's answer after a move", func() bool { isFound, isValid := findsDeadlock(true); return isValid && isFound != s.isTiKV })
}
