package trace

import (
	"slices"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/deadlock"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

// maxRelativeKeyBytes is TiKV's longest raw key less the replay's prefix.
const maxRelativeKeyBytes = 7279 - prefixBytes

// transaction is a client's view of one SQL transaction.
type transaction struct {
	startTS, forUpdateTS, commitTS, generation uint64
	// keys starts with the primary key.
	keys      [][]byte
	mutations map[string]*kvrpcpb.Mutation
	// lockedAt maps the keys that were locked pessimistically to their for_update_ts.
	lockedAt map[string]uint64
	// stages holds, for each key, the next step of the protocol.
	stages                        map[string]stage
	isPipelined, isForced         bool
	usesAsyncCommit, usesOnePhase bool
	failureCount                  int
}

type stage int

const (
	stageLock stage = iota
	stagePrewrite
	stageCommit
	stageDone
)

func (t *transaction) isPessimistic() bool { return t.forUpdateTS != 0 }

// findStage returns the earliest stage and its keys.
func (t *transaction) findStage() (stage, [][]byte) {
	earliest := stageDone
	for _, key := range t.keys {
		earliest = min(earliest, t.stages[string(key)])
	}
	return earliest, slices.DeleteFunc(slices.Clone(t.keys), func(key []byte) bool { return t.stages[string(key)] != earliest })
}

func (g *generator) beginTransaction() *transaction {
	t := &transaction{
		startTS: g.pickTS(70), mutations: map[string]*kvrpcpb.Mutation{}, lockedAt: map[string]uint64{}, stages: map[string]stage{},
		isForced: g.drawBool(45), usesAsyncCommit: g.drawBool(g.asyncPercent), usesOnePhase: g.drawBool(g.asyncPercent / 2),
	}
	if t.forUpdateTS = pickIf(g, g.pessimisticPercent, t.startTS); !t.isPessimistic() {
		t.isPipelined = g.drawBool(15)
	}
	keyCount := pick(g, 1, 1, 2, 2, 3)
	if g.isBulk && g.floor == 0 {
		keyCount = pick(g, 2, 12, 13, len(g.keys))
	}
	for _, index := range g.Perm(len(g.keys))[:min(keyCount, len(g.keys))] {
		t.keys = append(t.keys, g.keys[index])
	}
	if g.IntN(200) == 0 {
		t.keys = append(t.keys, slices.Repeat([]byte("z"), maxRelativeKeyBytes+pick(g, 0, 9)))
	} else if g.drawBool(g.sharedPercent) {
		// A shared lock cannot be the primary, so give the transaction one of its own.
		t.keys = slices.Insert(t.keys, 0, append([]byte("p"), byte('a'+g.IntN(26))))
	}
	for index, key := range t.keys {
		t.mutations[string(key)] = g.newMutation(t, key, index > 0 || g.drawBool(3))
		// A pessimistic transaction does not lock its index keys.
		if !t.isPessimistic() || (index > 0 && g.drawBool(25)) {
			t.stages[string(key)] = stagePrewrite
		}
	}
	g.transactions = append(g.transactions[max(0, len(g.transactions)-7):], t)
	return t
}

func (g *generator) newMutation(t *transaction, key []byte, canShare bool) *kvrpcpb.Mutation {
	const put, del = kvrpcpb.Op_Put, kvrpcpb.Op_Del
	m := &kvrpcpb.Mutation{Key: key, Op: put}
	if isSimple := len(t.keys) > 3 && !g.drawBool(4); isSimple {
		m.Value = g.newValue()
		return m
	}
	m.Op = pick(g, put, put, put, put, put, del, del, kvrpcpb.Op_Lock, kvrpcpb.Op_Insert)
	m.Assertion = pickIf(g, 25, pick(g, kvrpcpb.Assertion_Exist, kvrpcpb.Assertion_NotExist))
	switch {
	case canShare && g.drawBool(g.sharedPercent) && (t.isPessimistic() || g.drawBool(20)):
		m.Op = kvrpcpb.Op_SharedLock
		t.usesAsyncCommit, t.usesOnePhase = t.usesAsyncCommit && g.drawBool(15), t.usesOnePhase && g.drawBool(15)
	case g.drawBool(6) && (!t.isPessimistic() || g.drawBool(10)):
		m.Op = kvrpcpb.Op_CheckNotExists
	case m.Op == put || m.Op == kvrpcpb.Op_Insert:
		m.Value = g.newValue()
	}
	return m
}

// pickTransaction prefers unfinished transactions but also returns ended ones.
func (g *generator) pickTransaction() *transaction {
	active := slices.DeleteFunc(slices.Clone(g.transactions), func(t *transaction) bool {
		earliest, _ := t.findStage()
		return earliest == stageDone
	})
	switch {
	case len(active) == 0 || (len(active) < 4 && g.drawBool(15)):
		return g.beginTransaction()
	case g.drawBool(g.disorderPercent / 2):
		return pick(g, g.transactions...)
	}
	return pick(g, active...)
}

func (g *generator) emitTransactionStep() {
	t := g.pickTransaction()
	current, keys := t.findStage()
	if current == stageDone || g.drawBool(g.disorderPercent) {
		g.send(g.newDisorderlyRequest(t))
		return
	}
	if t.failureCount > 1 {
		g.abortTransaction(t)
		return
	}
	keys = g.pickKeys(keys)
	var request proto.Message
	switch {
	case current == stageLock:
		lockRequest := g.newLock(t, keys)
		request, keys = lockRequest, keys[:len(lockRequest.Mutations)]
	case current == stagePrewrite && t.isPipelined:
		request = g.newFlush(t, keys)
	case current == stagePrewrite:
		request = g.newPrewrite(t, keys)
	default:
		request = g.newCommit(t, keys)
	}
	g.advanceTransaction(t, keys, g.send(request).Response)
}

func (g *generator) advanceTransaction(t *transaction, keys [][]byte, response proto.Message) {
	if response == nil || hasError(response) {
		t.failureCount++
		return
	}
	isCommitted := false
	if prewrite, isPrewrite := response.(*kvrpcpb.PrewriteResponse); isPrewrite {
		t.commitTS, isCommitted = max(t.commitTS, prewrite.MinCommitTs), prewrite.OnePcCommitTs != 0
	}
	for _, key := range keys {
		if t.stages[string(key)]++; isCommitted || (t.mutations[string(key)].Op == kvrpcpb.Op_CheckNotExists && t.stages[string(key)] == stageCommit) {
			t.stages[string(key)] = stageDone
		}
		t.stages[string(key)] = min(t.stages[string(key)], stageDone)
	}
}

// abortTransaction rolls back, or leaves the locks as a crashed client does.
func (g *generator) abortTransaction(t *transaction) {
	if g.drawBool(75) {
		g.send(&kvrpcpb.BatchRollbackRequest{StartVersion: t.startTS, Keys: g.pickKeys(t.keys)})
	}
	for _, key := range t.keys {
		t.stages[string(key)] = stageDone
	}
}

// newDisorderlyRequest returns any request of the transaction, at any stage.
func (g *generator) newDisorderlyRequest(t *transaction) proto.Message {
	keys := g.pickKeys(t.keys)
	switch g.IntN(14) {
	case 0, 1:
		return g.newLock(t, keys)
	case 2, 3, 4:
		if t.isPipelined && g.drawBool(80) {
			return g.newFlush(t, keys)
		}
		return g.newPrewrite(t, keys)
	case 5, 6:
		return g.newCommit(t, keys)
	case 7:
		return &kvrpcpb.BatchRollbackRequest{StartVersion: t.startTS, Keys: keys}
	case 8:
		return &kvrpcpb.PessimisticRollbackRequest{StartVersion: t.startTS, ForUpdateTs: pick(g, t.forUpdateTS, g.pickTS(50)), Keys: pickIf(g, 70, keys)}
	case 9, 10:
		return &kvrpcpb.TxnHeartBeatRequest{
			StartVersion: t.startTS, PrimaryLock: pick(g, t.keys[0], pick(g, t.keys...)), AdviseLockTtl: g.pickTTL(), MinCommitTs: pickIf(g, 50, g.pickTS(50)),
		}
	case 11:
		return &kvrpcpb.BufferBatchGetRequest{Version: t.startTS, Keys: g.pickKeys(slices.Concat(t.keys, g.keys[:1]))}
	case 12:
		return g.newFlush(t, keys)
	}
	status := &kvrpcpb.TxnStatus{StartTs: t.startTS, IsCompleted: g.drawBool(20)}
	status.CommitTs, status.RolledBack = pickIf(g, 60, max(t.commitTS, t.startTS+1)), g.drawBool(20)
	return &kvrpcpb.BroadcastTxnStatusRequest{TxnStatus: []*kvrpcpb.TxnStatus{status}}
}

func (g *generator) pickTTL() uint64 { return pick[uint64](g, 0, 1, 2, 5, 3000, 3000) }

// pickPrimary is wrong at times, as after a change of the primary key.
func (g *generator) pickPrimary(t *transaction) []byte {
	if g.drawBool(5) {
		return g.pickKey()
	}
	return t.keys[0]
}

func (g *generator) newLock(t *transaction, keys [][]byte) *kvrpcpb.PessimisticLockRequest {
	request := &kvrpcpb.PessimisticLockRequest{
		StartVersion: t.startTS, ForUpdateTs: max(t.startTS, g.pickTS(55)), PrimaryLock: g.pickPrimary(t), LockTtl: g.pickTTL(),
		ReturnValues: g.drawBool(40), CheckExistence: g.drawBool(25), IsFirstLock: g.drawBool(10), WaitTimeout: -1,
	}
	request.MinCommitTs = pickIf(g, 70, request.ForUpdateTs+1)
	request.LockOnlyIfExists = g.drawBool(20) && (request.ReturnValues || g.drawBool(10))
	if g.drawBool(g.waitPercent) {
		request.WaitTimeout, request.Context = 0, &kvrpcpb.Context{ResourceGroupTag: pickIf(g, 50, []byte("tag"))}
	} else if g.drawBool(4) {
		request.WaitTimeout = 1
	}
	if t.isForced != g.drawBool(10) && (len(keys) < 2 || t.mutations[string(keys[0])].GetOp() != kvrpcpb.Op_SharedLock) {
		request.WakeUpMode = kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock
		keys = keys[:min(len(keys), 1+pickIf(g, 3, 1))]
	}
	for _, key := range keys {
		m := &kvrpcpb.Mutation{Key: key, Op: kvrpcpb.Op_PessimisticLock, Assertion: pickIf(g, 30/len(keys), kvrpcpb.Assertion(g.IntN(3)))}
		if (t.mutations[string(key)].GetOp() == kvrpcpb.Op_SharedLock) != g.drawBool(g.sharedPercent/8/len(keys)) {
			m.Op = kvrpcpb.Op_SharedPessimisticLock
		}
		if g.IntN(500*len(keys)) == 0 {
			m.Op = kvrpcpb.Op_Put
		}
		request.Mutations, t.lockedAt[string(key)] = append(request.Mutations, m), request.ForUpdateTs
	}
	if t.isPessimistic() {
		t.forUpdateTS = max(t.forUpdateTS, request.ForUpdateTs)
	}
	return request
}

func (g *generator) listMutations(t *transaction, keys [][]byte) []*kvrpcpb.Mutation {
	var mutations []*kvrpcpb.Mutation
	for _, key := range keys {
		mutations = append(mutations, t.mutations[string(key)])
	}
	if len(keys) > 0 && g.IntN(200) == 0 {
		mutations[0] = &kvrpcpb.Mutation{Key: keys[0], Op: pick(g, kvrpcpb.Op_Rollback, kvrpcpb.Op_Lock, kvrpcpb.Op_Lock, kvrpcpb.Op_SharedLock)}
	}
	return mutations
}

func (g *generator) newPrewrite(t *transaction, keys [][]byte) proto.Message {
	request := &kvrpcpb.PrewriteRequest{
		StartVersion: t.startTS, PrimaryLock: g.pickPrimary(t), Mutations: g.listMutations(t, keys), LockTtl: g.pickTTL(),
		TxnSize: uint64(len(t.keys)), ForUpdateTs: pickIf(g, 97, t.forUpdateTS), SkipConstraintCheck: g.drawBool(4),
		AssertionLevel: kvrpcpb.AssertionLevel(g.IntN(3)), UseAsyncCommit: t.usesAsyncCommit != g.drawBool(3),
		TryOnePc:    t.usesOnePhase && (len(keys) == len(t.keys) || g.drawBool(20)),
		MinCommitTs: pick(g, 0, max(t.startTS, t.forUpdateTS)+1, max(t.startTS, t.forUpdateTS)+1, g.pickTS(50)),
	}
	if g.drawBool(15) {
		request.Context = &kvrpcpb.Context{IsRetryRequest: true}
	}
	if request.UseAsyncCommit || request.TryOnePc {
		request.MaxCommitTs, request.Secondaries = pickIf(g, 25, g.pickTS(40)), t.keys[1:]
	}
	if g.drawBool(10) {
		request.TxnSize = model.MaxTimestamp // as client-go sends after a region error
	}
	for index, key := range keys {
		if request.ForUpdateTs == 0 || g.IntN(200*len(keys)) == 0 {
			break
		}
		lockedAt, isLocked := t.lockedAt[string(key)]
		action := pick(g, kvrpcpb.PrewriteRequest_SKIP_PESSIMISTIC_CHECK, kvrpcpb.PrewriteRequest_SKIP_PESSIMISTIC_CHECK, kvrpcpb.PrewriteRequest_DO_CONSTRAINT_CHECK)
		if isLocked != (g.IntN(12*len(keys)) == 0) {
			action = kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK
		}
		request.PessimisticActions = append(request.PessimisticActions, action)
		if g.drawBool(30 / len(keys)) {
			request.ForUpdateTsConstraints = append(request.ForUpdateTsConstraints, &kvrpcpb.PrewriteRequest_ForUpdateTSConstraint{
				Index: uint32(index + pickIf(g, 4, 1)), ExpectedForUpdateTs: pick(g, lockedAt, lockedAt, t.forUpdateTS),
			})
		}
	}
	return request
}

// newFlush may change a key's mutation, as a later statement does.
func (g *generator) newFlush(t *transaction, keys [][]byte) proto.Message {
	for _, key := range keys[:min(len(keys), pickIf(g, 50, 1))] {
		t.mutations[string(key)] = g.newMutation(t, key, true)
	}
	t.generation++
	return &kvrpcpb.FlushRequest{
		StartTs: t.startTS, PrimaryKey: g.pickPrimary(t), Mutations: g.listMutations(t, keys), LockTtl: g.pickTTL(),
		Generation: t.generation - pickIf[uint64](g, 10, 1), MinCommitTs: pickIf(g, 30, g.pickTS(50)), AssertionLevel: kvrpcpb.AssertionLevel(g.IntN(3)),
	}
}

// pickCommitTS usually keeps the transaction's first choice.
func (g *generator) pickCommitTS(t *transaction) uint64 {
	if t.commitTS == 0 || g.drawBool(15) {
		t.commitTS = g.pickTS(75)
	}
	return t.commitTS
}

func (g *generator) newCommit(t *transaction, keys [][]byte) proto.Message {
	return &kvrpcpb.CommitRequest{StartVersion: t.startTS, CommitVersion: g.pickCommitTS(t), Keys: keys}
}

// findTransaction returns the owner of a lock, or a stand-in for a forgotten one.
func (g *generator) findTransaction(info *kvrpcpb.LockInfo) *transaction {
	if index := slices.IndexFunc(g.transactions, func(t *transaction) bool { return t.startTS == info.LockVersion }); index >= 0 {
		return g.transactions[index]
	}
	return &transaction{startTS: info.LockVersion, keys: [][]byte{info.PrimaryLock, info.Key}, lockedAt: map[string]uint64{}}
}

// emitResolution acts as a client that met a lock, or that asks about a
// transaction whose start_ts collides with some other timestamp.
func (g *generator) emitResolution() {
	t := g.pickTransaction()
	key := pick(g, t.keys...)
	if locks := g.sim.ListLocks(); len(locks) > 0 && g.drawBool(70) {
		info := pick(g, locks...)
		t, key = g.findTransaction(info), info.Key
	}
	if g.drawBool(20) {
		t = &transaction{startTS: g.pickTS(25), keys: [][]byte{key}}
	}
	commitTS := pickIf(g, 45, g.pickCommitTS(t))
	switch roll := g.IntN(100); {
	case roll < 40:
		g.send(&kvrpcpb.CheckTxnStatusRequest{
			PrimaryKey: pick(g, t.keys[0], key), LockTs: t.startTS, CallerStartTs: g.pickOptionalTS(), CurrentTs: g.pickOptionalTS(),
			RollbackIfNotExist: g.drawBool(60), ForceSyncCommit: g.drawBool(25), ResolvingPessimisticLock: g.drawBool(30), VerifyIsPrimary: g.drawBool(70),
		})
	case roll < 55:
		g.send(&kvrpcpb.CheckSecondaryLocksRequest{StartVersion: g.keepOrRaise(t.startTS), Keys: g.pickKeys(t.keys)})
	case roll < 67:
		g.send(&kvrpcpb.CleanupRequest{StartVersion: t.startTS, Key: key, CurrentTs: g.pickOptionalTS()})
	case roll < 82:
		g.send(&kvrpcpb.ResolveLockRequest{StartVersion: pickIf(g, 99, t.startTS), CommitVersion: commitTS, Keys: pick(g, [][]byte{key}, g.pickKeys(t.keys))})
	default:
		request := &kvrpcpb.ResolveLockRequest{StartVersion: pickIf(g, 50, t.startTS), CommitVersion: commitTS}
		for _, other := range append([]*transaction{t}, g.transactions[:g.IntN(len(g.transactions))]...) {
			request.TxnInfos = append(request.TxnInfos, &kvrpcpb.TxnInfo{Txn: other.startTS, Status: pickIf(g, 40, other.commitTS)})
		}
		step := NewStep(request)
		step.Route, step.Routing = key, pickIf(g, 2, pick(g, routings...))
		g.emit(step)
	}
}

func (g *generator) keepOrRaise(ts uint64) uint64 {
	if g.drawBool(1) {
		return firstAbsoluteTS
	}
	return ts
}

func (g *generator) pickOptionalTS() uint64 {
	if g.drawBool(70) {
		return g.pickRaisingTS()
	}
	return pick(g, 0, ^uint64(0))
}

// emitContention makes a transaction wait for a locked key. One that is itself
// waited for is preferred, which closes cycles.
func (g *generator) emitContention() {
	locks, waiters := g.sim.ListLocks(), g.sim.ListWaiters()
	if len(locks) == 0 {
		return
	}
	t, target := g.findTransaction(pick(g, locks...)), pick(g, locks...)
	if g.drawBool(35) {
		t = g.beginTransaction()
	} else if len(waiters) > 0 {
		entry := pick(g, waiters...)
		t = g.findTransaction(&kvrpcpb.LockInfo{LockVersion: entry.WaitForTxn, PrimaryLock: entry.Key, Key: entry.Key})
	}
	isWaiting := slices.ContainsFunc(waiters, func(entry *deadlock.WaitForEntry) bool { return entry.Txn == t.startTS })
	if !isWaiting && t.startTS != 0 && t.startTS != target.LockVersion {
		g.send(g.newLock(t, [][]byte{target.Key}))
	}
}
