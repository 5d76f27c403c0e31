package trace

import (
	"fmt"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// A motif is a short sequence that independent random steps almost never form.
// Each one closes a gap that mutating the rules has shown.
type motif struct {
	*generator
	key []byte
}

func (g *generator) emitMotif() {
	m := motif{g, g.pickKey()}
	if len(g.sim.ListLockViews(m.key)) > 0 {
		m.key = fmt.Appendf(nil, "m%d", len(g.trace))
	}
	motifs := []func(){m.overlapRollback, m.repeatForcedLock, m.resendIndexPrewrite, m.assertBeneathRollback}
	if g.waitPercent > 0 {
		motifs = []func(){m.handOverToWaiters}
	}
	pick(g, motifs...)()
	m.emitRequest(&kvrpcpb.MvccGetByKeyRequest{Key: m.key})
}

// emitRequest leaves a step out at times, which gives the motif's near misses.
func (m motif) emitRequest(request proto.Message) proto.Message {
	if m.chance(4) {
		return nil
	}
	step := NewStep(request)
	step.Route = m.key
	if lockRequest, isLock := request.(*kvrpcpb.PessimisticLockRequest); isLock {
		step.IsBackground = lockRequest.WaitTimeout == 0
	}
	return m.emit(step).Response
}

func (m motif) newPrewrite(startTS uint64, op kvrpcpb.Op) *kvrpcpb.PrewriteRequest {
	mutation := &kvrpcpb.Mutation{Op: op, Key: m.key, Value: fmt.Appendf(nil, "m%d", len(m.trace))}
	return &kvrpcpb.PrewriteRequest{StartVersion: startTS, PrimaryLock: m.key, Mutations: []*kvrpcpb.Mutation{mutation}}
}

// newIndexPrewrite is a pessimistic transaction's prewrite of a key that it has not locked.
func (m motif) newIndexPrewrite(startTS uint64) *kvrpcpb.PrewriteRequest {
	request := m.newPrewrite(startTS, kvrpcpb.Op_Put)
	request.ForUpdateTs, request.PessimisticActions = startTS, make([]kvrpcpb.PrewriteRequest_PessimisticAction, 1)
	return request
}

func (m motif) newLock(key []byte, startTS, forUpdateTS uint64, forcePercent int) *kvrpcpb.PessimisticLockRequest {
	return &kvrpcpb.PessimisticLockRequest{
		StartVersion: startTS, ForUpdateTs: forUpdateTS, PrimaryLock: key, WaitTimeout: -1,
		Mutations:  []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: key}},
		WakeUpMode: pickIf(m.generator, forcePercent, kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock),
	}
}

func (m motif) commit(startTS, commitTS uint64) uint64 {
	m.emitRequest(&kvrpcpb.CommitRequest{StartVersion: startTS, CommitVersion: commitTS, Keys: [][]byte{m.key}})
	return commitTS
}

func (m motif) write(op kvrpcpb.Op) (commitTS uint64) {
	startTS := m.nextTS()
	m.emitRequest(m.newPrewrite(startTS, op))
	return m.commit(startTS, m.nextTS())
}

// checkStatus uses any of the commands that roll back a missing lock.
func (m motif) checkStatus(startTS uint64) {
	m.emitRequest(pick[proto.Message](m.generator,
		&kvrpcpb.CleanupRequest{Key: m.key, StartVersion: startTS},
		&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: m.key, LockTs: startTS, RollbackIfNotExist: true},
		&kvrpcpb.CheckSecondaryLocksRequest{Keys: [][]byte{m.key}, StartVersion: startTS},
		&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{m.key}, StartVersion: startTS}))
}

// overlapRollback rolls back a transaction at the timestamp at which a running
// async commit then commits.
func (m motif) overlapRollback() {
	prewrite := m.newPrewrite(m.nextTS(), kvrpcpb.Op_Put)
	prewrite.UseAsyncCommit, prewrite.MinCommitTs = m.chance(85), m.nextTS()
	m.emitRequest(prewrite)
	ts := m.remember(m.now + pick[uint64](m.generator, 0, 0, 1))
	m.checkStatus(ts)
	m.commit(prewrite.StartVersion, ts)
	m.emitRequest(pick[proto.Message](m.generator, m.newPrewrite(ts, kvrpcpb.Op_Put), m.newLock(m.key, ts, ts, 0),
		&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: m.key, LockTs: ts}))
	m.emitRequest(&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{m.key}, StartVersion: ts})
}

// repeatForcedLock repeats a request below the for_update_ts of its own lock.
func (m motif) repeatForcedLock() {
	startTS := m.nextTS()
	commitTS := m.write(pick(m.generator, kvrpcpb.Op_Put, kvrpcpb.Op_Put, kvrpcpb.Op_Del))
	m.emitRequest(m.newLock(m.key, startTS, pick(m.generator, startTS, m.nextTS()), 100))
	repeat := m.newLock(m.key, startTS, pick(m.generator, startTS, commitTS-1, commitTS), 85)
	repeat.Mutations[0].Assertion, repeat.ReturnValues = pickIf(m.generator, 70, kvrpcpb.Assertion_NotExist), m.chance(50)
	m.emitRequest(repeat)
	m.emitRequest(&kvrpcpb.PessimisticRollbackRequest{Keys: [][]byte{m.key}, StartVersion: startTS, ForUpdateTs: m.nextTS()})
}

// resendIndexPrewrite repeats a committed prewrite without the retry flag, so
// that only the status cache of the current leader can stop it.
func (m motif) resendIndexPrewrite() {
	prewrite := m.newIndexPrewrite(m.nextTS())
	startTS := prewrite.StartVersion
	m.emitRequest(prewrite)
	commitTS := m.commit(startTS, m.nextTS())
	if m.changesRegions && m.flashback == nil {
		m.emit(Step{Op: OpTransferLeader, Route: m.key})
	}
	if m.chance(30) {
		status := &kvrpcpb.TxnStatus{StartTs: startTS, CommitTs: pickIf(m.generator, 60, commitTS), RolledBack: m.chance(40)}
		m.emitRequest(&kvrpcpb.BroadcastTxnStatusRequest{TxnStatus: []*kvrpcpb.TxnStatus{status}})
	}
	m.checkStatus(startTS)
	m.emitRequest(prewrite)
	m.emitRequest(&kvrpcpb.ScanLockRequest{MaxVersion: startTS})
	m.commit(startTS, m.nextTS())
}

// assertBeneathRollback makes a retried prewrite step over a newer rollback.
func (m motif) assertBeneathRollback() {
	m.write(pick(m.generator, kvrpcpb.Op_Put, kvrpcpb.Op_Del, kvrpcpb.Op_Del, kvrpcpb.Op_Lock))
	prewrite := m.newIndexPrewrite(m.nextTS())
	m.checkStatus(m.nextTS())
	prewrite.Context = &kvrpcpb.Context{IsRetryRequest: m.chance(70)}
	prewrite.AssertionLevel, prewrite.Mutations[0].Assertion = kvrpcpb.AssertionLevel(1+m.IntN(2)), kvrpcpb.Assertion(1+m.IntN(2))
	m.emitRequest(prewrite)
	m.commit(prewrite.StartVersion, m.nextTS())
}

// handOverToWaiters queues several transactions on a key and passes it on. The
// new holder then asks for a key of one that still waits, which is a deadlock
// only if that waiter's edge has followed the hand-over.
func (m motif) handOverToWaiters() {
	holderTS, firstTS, secondTS := m.nextTS(), m.nextTS(), m.nextTS()
	otherKey := append(m.key[:len(m.key):len(m.key)], "+"...)
	m.emitRequest(m.newLock(m.key, holderTS, holderTS, 0))
	m.emitRequest(m.newLock(otherKey, secondTS, secondTS, 0))
	wait := func(key []byte, startTS uint64, forcePercent int) {
		request := m.newLock(key, startTS, m.nextTS(), forcePercent)
		request.WaitTimeout, request.IsFirstLock = 0, m.chance(10)
		m.emitRequest(request)
	}
	wait(m.key, secondTS, 60)
	wait(m.key, firstTS, 90)
	m.emitRequest(&kvrpcpb.PessimisticRollbackRequest{Keys: [][]byte{m.key}, StartVersion: holderTS, ForUpdateTs: holderTS})
	m.emitRequest(&kvrpcpb.GetLockWaitInfoRequest{})
	wait(otherKey, firstTS, 50)
	if m.chance(2) {
		m.emit(Step{Op: OpAwait})
	}
	m.drainWaiters()
	for _, startTS := range []uint64{firstTS, secondTS} {
		m.emitRequest(&kvrpcpb.PessimisticRollbackRequest{StartVersion: startTS, ForUpdateTs: m.now})
	}
}
