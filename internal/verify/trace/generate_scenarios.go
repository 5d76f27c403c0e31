package trace

import (
	"fmt"
	"slices"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

// A scenario is a short sequence that independent random steps almost never form.
// Each one closes a gap that mutating the rules has shown.
type scenario struct {
	*generator
	key []byte
}

func (g *generator) emitScenario() {
	s := scenario{g, g.pickKey()}
	if len(g.sim.ListLockViews(s.key)) > 0 {
		s.key = fmt.Appendf(nil, "m%d", len(g.trace))
	}
	scenarios := []func(){s.overlapRollback, s.repeatForcedLock, s.resendIndexPrewrite, s.assertBeneathRollback, s.stackLockRecords, s.delayForcedLock, s.divideOnePhaseCommit, s.resolveAsyncCommit}
	if g.waitPercent > 0 {
		scenarios = []func(){s.handOverToWaiters}
	}
	pick(g, scenarios...)()
	s.emitRequest(&kvrpcpb.MvccGetByKeyRequest{Key: s.key})
}

// emitRequest leaves a step out at times, which gives the scenario's near misses.
func (s scenario) emitRequest(request proto.Message) proto.Message {
	if s.drawBool(4) {
		return nil
	}
	step := NewStep(request)
	step.Route = s.key
	if lockRequest, isLock := request.(*kvrpcpb.PessimisticLockRequest); isLock {
		step.IsBackground = lockRequest.WaitTimeout == 0
	}
	return s.emit(step).Response
}

func (s scenario) newPrewrite(startTS uint64, op kvrpcpb.Op) *kvrpcpb.PrewriteRequest {
	mutation := &kvrpcpb.Mutation{Op: op, Key: s.key, Value: fmt.Appendf(nil, "m%d", len(s.trace))}
	return &kvrpcpb.PrewriteRequest{StartVersion: startTS, PrimaryLock: s.key, Mutations: []*kvrpcpb.Mutation{mutation}}
}

// newIndexPrewrite is a pessimistic transaction's prewrite of a key that it has not locked.
func (s scenario) newIndexPrewrite(startTS uint64) *kvrpcpb.PrewriteRequest {
	request := s.newPrewrite(startTS, kvrpcpb.Op_Put)
	request.ForUpdateTs, request.PessimisticActions = startTS, make([]kvrpcpb.PrewriteRequest_PessimisticAction, 1)
	return request
}

func (s scenario) newLock(key []byte, startTS, forUpdateTS uint64, forcePercent int) *kvrpcpb.PessimisticLockRequest {
	return &kvrpcpb.PessimisticLockRequest{
		StartVersion: startTS, ForUpdateTs: forUpdateTS, PrimaryLock: key, WaitTimeout: -1,
		Mutations:  []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: key}},
		WakeUpMode: pickIf(s.generator, forcePercent, kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock),
	}
}

func (s scenario) commit(startTS, commitTS uint64) uint64 {
	s.emitRequest(&kvrpcpb.CommitRequest{StartVersion: startTS, CommitVersion: commitTS, Keys: [][]byte{s.key}})
	return commitTS
}

func (s scenario) write(op kvrpcpb.Op) (commitTS uint64) {
	startTS := s.nextTS()
	s.emitRequest(s.newPrewrite(startTS, op))
	return s.commit(startTS, s.nextTS())
}

// checkStatus uses any of the commands that roll back a missing lock.
func (s scenario) checkStatus(startTS uint64) {
	s.emitRequest(pick[proto.Message](s.generator,
		&kvrpcpb.CleanupRequest{Key: s.key, StartVersion: startTS},
		&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: s.key, LockTs: startTS, RollbackIfNotExist: true},
		&kvrpcpb.CheckSecondaryLocksRequest{Keys: [][]byte{s.key}, StartVersion: startTS},
		&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{s.key}, StartVersion: startTS}))
}

// overlapRollback rolls back a transaction at the timestamp at which a running
// async commit then commits.
func (s scenario) overlapRollback() {
	prewrite := s.newPrewrite(s.nextTS(), kvrpcpb.Op_Put)
	prewrite.UseAsyncCommit, prewrite.MinCommitTs = s.drawBool(85), s.nextTS()
	s.emitRequest(prewrite)
	ts := s.recordTimestamp(s.now + pick[uint64](s.generator, 0, 0, 1))
	s.checkStatus(ts)
	s.commit(prewrite.StartVersion, ts)
	s.emitRequest(pick[proto.Message](s.generator, s.newPrewrite(ts, kvrpcpb.Op_Put), s.newLock(s.key, ts, ts, 0),
		&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: s.key, LockTs: ts}))
	s.emitRequest(&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{s.key}, StartVersion: ts})
}

// repeatForcedLock repeats a request below the for_update_ts of its own lock.
func (s scenario) repeatForcedLock() {
	startTS := s.nextTS()
	commitTS := s.write(pick(s.generator, kvrpcpb.Op_Put, kvrpcpb.Op_Put, kvrpcpb.Op_Del))
	s.emitRequest(s.newLock(s.key, startTS, pick(s.generator, startTS, s.nextTS()), 100))
	repeat := s.newLock(s.key, startTS, pick(s.generator, startTS, commitTS-1, commitTS), 85)
	repeat.Mutations[0].Assertion, repeat.ReturnValues = pickIf(s.generator, 70, kvrpcpb.Assertion_NotExist), s.drawBool(50)
	s.emitRequest(repeat)
	s.emitRequest(&kvrpcpb.PessimisticRollbackRequest{Keys: [][]byte{s.key}, StartVersion: startTS, ForUpdateTs: s.nextTS()})
}

// delayForcedLock delivers a forced request after its transaction has lost the lock, to its own
// commit or to another transaction. The transaction's other requests then meet the new lock.
func (s scenario) delayForcedLock() {
	startTS := s.nextTS()
	forced, normal := s.newLock(s.key, startTS, startTS, 100), s.newLock(s.key, startTS, s.nextTS(), 0)
	s.emitRequest(normal)
	prewrite := s.newPrewrite(startTS, kvrpcpb.Op_Put)
	prewrite.ForUpdateTs, prewrite.UseAsyncCommit, prewrite.TryOnePc = normal.ForUpdateTs, s.drawBool(30), s.drawBool(20)
	prewrite.PessimisticActions = []kvrpcpb.PrewriteRequest_PessimisticAction{kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK}
	if s.drawBool(50) {
		s.emitRequest(prewrite)
		s.commit(startTS, s.nextTS())
	} else {
		s.emitRequest(&kvrpcpb.PessimisticRollbackRequest{Keys: [][]byte{s.key}, StartVersion: startTS, ForUpdateTs: normal.ForUpdateTs})
	}
	conflictTS := s.write(pick(s.generator, kvrpcpb.Op_Put, kvrpcpb.Op_Del, kvrpcpb.Op_Lock))
	s.emitRequest(forced)
	if s.drawBool(50) {
		s.emitRequest(s.newLock(s.key, startTS, pick(s.generator, normal.ForUpdateTs, conflictTS, s.nextTS()), 30))
	}
	prewrite = cloneMessage(prewrite)
	// A later statement on another key raises the prewrite's for_update_ts above the conflict.
	prewrite.ForUpdateTs = pick(s.generator, normal.ForUpdateTs, s.nextTS())
	if s.drawBool(30) {
		prewrite.ForUpdateTsConstraints = []*kvrpcpb.PrewriteRequest_ForUpdateTSConstraint{{ExpectedForUpdateTs: pick(s.generator, normal.ForUpdateTs, conflictTS)}}
	}
	s.emitRequest(prewrite)
	s.checkStatus(startTS)
}

// divideOnePhaseCommit repeats a one-phase commit in parts, as client-go does after a lost reply and a
// split. By then another transaction has locked or written the key that the commit only checked.
func (s scenario) divideOnePhaseCommit() {
	checked := scenario{s.generator, fmt.Appendf(slices.Clip(s.key), "+%d", len(s.trace))}
	whole := s.newPrewrite(s.nextTS(), kvrpcpb.Op_Put)
	write, check := whole.Mutations[0], &kvrpcpb.Mutation{Op: kvrpcpb.Op_CheckNotExists, Key: checked.key}
	whole.Mutations, whole.TryOnePc, whole.UseAsyncCommit = []*kvrpcpb.Mutation{write, check}, s.drawBool(80), s.drawBool(50)
	whole.MaxCommitTs = whole.StartVersion + 1<<logicalBits
	if s.drawBool(80) {
		s.emitRequest(whole)
	}
	if s.changesRegions && s.flashback == nil {
		s.emitRequest(&kvrpcpb.SplitRegionRequest{SplitKeys: [][]byte{checked.key}})
		s.emit(Step{Op: OpTransferLeader, Route: checked.key})
	}
	if otherTS := pick(s.generator, whole.StartVersion-1, s.nextTS()); s.drawBool(50) {
		checked.emitRequest(checked.newPrewrite(otherTS, kvrpcpb.Op_Put))
	} else {
		checked.write(kvrpcpb.Op_Put)
	}
	for _, mutations := range [][]*kvrpcpb.Mutation{pick(s.generator, whole.Mutations[1:], []*kvrpcpb.Mutation{check, write}), {write}} {
		part := cloneMessage(whole)
		part.Mutations, part.TryOnePc, part.TxnSize = mutations, s.drawBool(10), model.MaxTimestamp
		scenario{s.generator, mutations[0].Key}.emitRequest(part)
	}
	s.checkStatus(whole.StartVersion)
}

// resolveAsyncCommit checks one secondary key of a pessimistic async commit whose other keys may lack
// their locks, have fallen back to two phases, or be committed or rolled back.
func (s scenario) resolveAsyncCommit() {
	startTS, keys := s.nextTS(), [][]byte{s.key}
	for index := range pick(s.generator, 1, 2, 3) {
		keys = append(keys, fmt.Appendf(slices.Clip(s.key), "+%d+%d", len(s.trace), index))
	}
	if s.changesRegions && s.flashback == nil {
		s.emitRequest(&kvrpcpb.SplitRegionRequest{SplitKeys: keys[len(keys)-1:]})
		s.emit(Step{Op: OpTransferLeader, Route: keys[len(keys)-1]})
	}
	pickKey := func(keys [][]byte) scenario { return scenario{s.generator, pick(s.generator, keys...)} }
	for _, index := range s.Perm(len(keys)) {
		part := scenario{s.generator, keys[index]}
		prewrite := part.newIndexPrewrite(startTS)
		prewrite.PrimaryLock, prewrite.Secondaries, prewrite.MinCommitTs, prewrite.UseAsyncCommit = s.key, keys[1:], s.nextTS(), s.drawBool(90)
		if s.drawBool(90) {
			part.emitRequest(prewrite)
		}
	}
	finishKey := func() {
		if part := pickKey(keys); s.drawBool(50) {
			part.commit(startTS, s.nextTS())
		} else {
			part.emitRequest(&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{part.key}, StartVersion: startTS})
		}
	}
	if s.drawBool(30) {
		finishKey()
	}
	checked := pickKey(keys[1:])
	checked.emitRequest(&kvrpcpb.CheckSecondaryLocksRequest{Keys: [][]byte{checked.key}, StartVersion: startTS})
	finishKey()
	for _, key := range keys[1:] {
		scenario{s.generator, key}.emitRequest(&kvrpcpb.MvccGetByKeyRequest{Key: key})
	}
}

// resendIndexPrewrite repeats a committed prewrite without the retry flag, so
// that only the status cache of the current leader can stop it.
func (s scenario) resendIndexPrewrite() {
	prewrite := s.newIndexPrewrite(s.nextTS())
	startTS := prewrite.StartVersion
	s.emitRequest(prewrite)
	commitTS := s.commit(startTS, s.nextTS())
	if s.changesRegions && s.flashback == nil {
		s.emit(Step{Op: OpTransferLeader, Route: s.key})
	}
	if s.drawBool(30) {
		status := &kvrpcpb.TxnStatus{StartTs: startTS, CommitTs: pickIf(s.generator, 60, commitTS), RolledBack: s.drawBool(40)}
		s.emitRequest(&kvrpcpb.BroadcastTxnStatusRequest{TxnStatus: []*kvrpcpb.TxnStatus{status}})
	}
	s.checkStatus(startTS)
	s.emitRequest(prewrite)
	s.emitRequest(&kvrpcpb.ScanLockRequest{MaxVersion: startTS})
	s.commit(startTS, s.nextTS())
}

// assertBeneathRollback makes a retried prewrite step over a newer rollback.
func (s scenario) assertBeneathRollback() {
	s.write(pick(s.generator, kvrpcpb.Op_Put, kvrpcpb.Op_Del, kvrpcpb.Op_Del, kvrpcpb.Op_Lock))
	prewrite := s.newIndexPrewrite(s.nextTS())
	s.checkStatus(s.nextTS())
	prewrite.Context = &kvrpcpb.Context{IsRetryRequest: s.drawBool(70)}
	prewrite.AssertionLevel, prewrite.Mutations[0].Assertion = kvrpcpb.AssertionLevel(1+s.IntN(2)), kvrpcpb.Assertion(1+s.IntN(2))
	s.emitRequest(prewrite)
	s.commit(prewrite.StartVersion, s.nextTS())
}

// handOverToWaiters queues several transactions on a key and passes it on. The
// new holder then asks for a key of one that still waits, which is a deadlock
// only if that waiter's edge has followed the hand-over.
func (s scenario) handOverToWaiters() {
	holderTS, firstTS, secondTS := s.nextTS(), s.nextTS(), s.nextTS()
	otherKey := append(s.key[:len(s.key):len(s.key)], "+"...)
	s.emitRequest(s.newLock(s.key, holderTS, holderTS, 0))
	s.emitRequest(s.newLock(otherKey, secondTS, secondTS, 0))
	wait := func(key []byte, startTS uint64, forcePercent int) {
		request := s.newLock(key, startTS, s.nextTS(), forcePercent)
		request.WaitTimeout, request.IsFirstLock = 0, s.drawBool(10)
		s.emitRequest(request)
	}
	wait(s.key, secondTS, 60)
	wait(s.key, firstTS, 90)
	s.emitRequest(&kvrpcpb.PessimisticRollbackRequest{Keys: [][]byte{s.key}, StartVersion: holderTS, ForUpdateTs: holderTS})
	s.emitRequest(&kvrpcpb.GetLockWaitInfoRequest{})
	wait(otherKey, firstTS, 50)
	if s.drawBool(2) {
		s.emit(Step{Op: OpAwait})
	}
	s.drainWaiters()
	for _, startTS := range []uint64{firstTS, secondTS} {
		s.emitRequest(&kvrpcpb.PessimisticRollbackRequest{StartVersion: startTS, ForUpdateTs: s.now})
	}
}

// stackLockRecords buries the key's value beneath more Lock and Rollback records
// than TiKV steps over before it follows last_change_ts.
func (s scenario) stackLockRecords() {
	s.write(pick(s.generator, kvrpcpb.Op_Put, kvrpcpb.Op_Put, kvrpcpb.Op_Del))
	for range pick(s.generator, 2, 8, 12) {
		s.write(kvrpcpb.Op_Lock)
		if s.drawBool(25) {
			s.checkStatus(s.nextTS())
		}
	}
	startTS := s.nextTS()
	s.emitRequest(pick[proto.Message](s.generator, s.newLock(s.key, startTS, startTS, 0), s.newPrewrite(startTS, kvrpcpb.Op_Lock)))
	s.emitRequest(&kvrpcpb.MvccGetByKeyRequest{Key: s.key})
	s.commit(startTS, s.nextTS())
}
