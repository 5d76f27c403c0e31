package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// retriedUpdate is a transaction T that locks a row fairly, releases it in a statement retry, locks it
// again and appends "T". Its requests are those of client-go.
type retriedUpdate struct {
	*fixture
	key        []byte
	secondMode kvrpcpb.PessimisticLockWakeUpMode
	tryOnePC   bool

	firstLock, secondLock *kvrpcpb.PessimisticLockRequest
	rollback              *kvrpcpb.PessimisticRollbackRequest
	prewrite              *kvrpcpb.PrewriteRequest
	constraints           []*kvrpcpb.PrewriteRequest_ForUpdateTSConstraint
	lockedValue           string
	isPrewritten          bool
	// acknowledged holds the names of the transactions whose commits were acknowledged.
	acknowledged string
}

// orderedStep is an event that can run once the step called after has.
type orderedStep struct {
	name, after string
	run         func(*retriedUpdate)
}

var retriedUpdateSteps = []orderedStep{
	{"first lock", "", (*retriedUpdate).lockFirst},
	{"retry", "first lock", (*retriedUpdate).beginRetry},
	{"second lock", "retry", (*retriedUpdate).lockSecond},
	{"prewrite", "second lock", (*retriedUpdate).sendFirstPrewrite},
	{"commit", "prewrite", (*retriedUpdate).finishTransaction},
	{"expiry and commit of U", "first lock", (*retriedUpdate).commitOther},
	{"asynchronous rollback", "retry", func(u *retriedUpdate) { u.sendRollback(u.rollback) }},
	{"delayed first lock", "retry", func(u *retriedUpdate) { u.sendLock(u.firstLock) }},
	{"delayed second lock", "second lock", func(u *retriedUpdate) { u.sendLock(u.secondLock) }},
	{"delayed prewrite", "prewrite", func(u *retriedUpdate) { u.sendPrewrite(u.prewrite) }},
}

func (u *retriedUpdate) sendLock(request *kvrpcpb.PessimisticLockRequest) *kvrpcpb.PessimisticLockResponse {
	response, err := u.KvPessimisticLock(u.ctx, request)
	require.NoError(u.t, err)
	require.Nil(u.t, response.RegionError)
	return response
}

func (u *retriedUpdate) sendRollback(request *kvrpcpb.PessimisticRollbackRequest) {
	response, err := u.KVPessimisticRollback(u.ctx, request)
	require.NoError(u.t, err)
	require.Nil(u.t, response.RegionError)
}

func (u *retriedUpdate) sendPrewrite(request *kvrpcpb.PrewriteRequest) (isSuccess bool) {
	response, err := u.KvPrewrite(u.ctx, request)
	require.NoError(u.t, err)
	require.Nil(u.t, response.RegionError)
	return len(response.Errors) == 0
}

func (u *retriedUpdate) lockFirst() {
	u.firstLock = u.buildLockRequest(u.key, fairMode)
	require.Empty(u.t, u.sendLock(u.firstLock).Errors)
}

func (u *retriedUpdate) beginRetry() {
	u.rollback = &kvrpcpb.PessimisticRollbackRequest{
		Context: u.context, StartVersion: u.firstLock.StartVersion, ForUpdateTs: u.firstLock.ForUpdateTs, Keys: [][]byte{u.key}}
	u.secondLock = new(*u.firstLock)
	u.secondLock.ForUpdateTs, u.secondLock.WakeUpMode = u.allocateTS(), u.secondMode
}

func (u *retriedUpdate) lockSecond() {
	response := u.sendLock(u.secondLock)
	if len(response.Errors) > 0 {
		require.NotNil(u.t, response.Errors[0].Conflict)
		retry := *u.secondLock
		retry.ForUpdateTs = u.allocateTS()
		response = u.sendLock(&retry)
		require.Empty(u.t, response.Errors)
	}
	if u.secondMode == fairMode {
		u.lockedValue, u.constraints = string(response.Results[0].Value), buildFairConstraint(u.secondLock, response)
	} else {
		u.lockedValue = string(response.Values[0])
	}
}

// sendFirstPrewrite takes a new for_update_ts, as a later statement on another row does.
func (u *retriedUpdate) sendFirstPrewrite() {
	u.prewrite = u.buildOnePhaseCommit(u.firstLock, []byte(u.lockedValue+"T"))
	u.prewrite.TryOnePc, u.prewrite.ForUpdateTsConstraints = u.tryOnePC, u.constraints
	u.isPrewritten = u.sendPrewrite(u.prewrite)
}

func (u *retriedUpdate) finishTransaction() {
	if u.isPrewritten {
		u.acknowledged += "T"
	}
	switch {
	case u.tryOnePC:
	case u.isPrewritten:
		u.commitKeys(u.firstLock.StartVersion, u.key)
	default:
		_, err := u.KvBatchRollback(u.ctx, &kvrpcpb.BatchRollbackRequest{Context: u.context, StartVersion: u.firstLock.StartVersion, Keys: [][]byte{u.key}})
		require.NoError(u.t, err)
	}
}

// commitOther removes T's pessimistic lock, as a resolver does after its TTL, and appends "U" unless T is prewritten.
func (u *retriedUpdate) commitOther() {
	u.sendRollback(&kvrpcpb.PessimisticRollbackRequest{
		Context: u.context, StartVersion: u.firstLock.StartVersion, ForUpdateTs: mvcc.MaxTimestamp, Keys: [][]byte{u.key}})
	startTS := u.allocateTS()
	read, err := u.KvGet(u.ctx, &kvrpcpb.GetRequest{Context: u.context, Key: u.key, Version: startTS})
	require.NoError(u.t, err)
	if read.Error == nil && u.sendPrewrite(u.buildPrewrite(startTS, []byte(string(read.Value)+"U"), u.key)) {
		u.commitKeys(startTS, u.key)
		u.acknowledged += "U"
	}
}

// checkRow requires that each version appends one new name, and that no prewrite lock remains.
func (u *retriedUpdate) checkRow(order []string) {
	response, err := u.MvccGetByKey(u.ctx, &kvrpcpb.MvccGetByKeyRequest{Context: u.context, Key: u.key})
	require.NoError(u.t, err)
	if lock := response.Info.Lock; lock != nil {
		require.Equal(u.t, kvrpcpb.Op_PessimisticLock, lock.Type, order)
	}
	value := ""
	for _, write := range slices.Backward(response.Info.Writes) {
		if write.Type == kvrpcpb.Op_Put {
			name, isAppended := strings.CutPrefix(string(write.ShortValue), value)
			require.True(u.t, isAppended && len(name) == 1 && !strings.Contains(value, name), "%q replaces %q in %q", write.ShortValue, value, order)
			value += name
		}
	}
	require.ElementsMatch(u.t, []byte(u.acknowledged), []byte(value), order)
	if slices.Index(order, "expiry and commit of U") < slices.Index(order, "second lock") && u.secondMode == normalMode {
		require.Contains(u.t, value, "T", "T has lost no lock since its last lock request in %q", order)
	}
}

// visitOrders calls visit with each order of retriedUpdateSteps that begins with prefix.
func visitOrders(prefix []string, visit func(order []string)) {
	if len(prefix) == len(retriedUpdateSteps) {
		visit(prefix)
	}
	for _, step := range retriedUpdateSteps {
		if !slices.Contains(prefix, step.name) && (step.after == "" || slices.Contains(prefix, step.after)) {
			visitOrders(append(slices.Clip(prefix), step.name), visit)
		}
	}
}

func TestNoOrderOfDelayedRequestsLosesAWrite(t *testing.T) {
	for _, secondMode := range []kvrpcpb.PessimisticLockWakeUpMode{normalMode, fairMode} {
		for _, tryOnePC := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v/one_phase_%t", secondMode, tryOnePC), func(t *testing.T) {
				t.Parallel()
				runWithFixture(t, func(t *testing.T, f *fixture) {
					orderCount := 0
					visitOrders(nil, func(order []string) {
						orderCount++
						update := &retriedUpdate{fixture: f, key: fmt.Append(nil, orderCount), secondMode: secondMode, tryOnePC: tryOnePC}
						for _, name := range order {
							index := slices.IndexFunc(retriedUpdateSteps, func(step orderedStep) bool { return step.name == name })
							retriedUpdateSteps[index].run(update)
						}
						update.checkRow(order)
					})
					require.Equal(t, 3024, orderCount)
				})
			})
		}
	}
}
