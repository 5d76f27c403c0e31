package command

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/txn"
)

// These tests visit every reachable state of one transaction on a real Service. It writes two keys
// and checks a third, each in its own batch. Its client and a resolver react to each answer as client-go does.
const (
	primaryIndex = iota
	secondaryIndex
	checkedIndex
)

type commitScenario struct {
	usesAsyncCommit, checkedKeyExists bool
	// isDivided starts with a one-phase attempt whose reply is lost, after which the region splits.
	isDivided bool
	// isPessimistic has no existence check. Its client can give up although all locks exist.
	isPessimistic bool
}

type clientResult int

const (
	resultPending clientResult = iota
	resultSuccess
	resultFailure
	resultUndetermined
)

type resolverStep int

const (
	stepCheckStatus resolverStep = iota
	stepCheckSecondary
	stepForceSyncCommit
	stepResolve
)

// keyState is what one key stores for the transaction.
type keyState struct {
	hasLock, hasAsyncLock, hasCommitRecord, hasRollbackRecord bool
}

// commitState determines all later answers, apart from their timestamps.
type commitState struct {
	result        clientResult
	isAsyncCommit bool
	isPrewritten  [3]bool
	// hasRolledBackPrimary lets the client's cleanup continue.
	hasRolledBackPrimary                    bool
	wasCommitted                            [2]bool
	resolverStep                            resolverStep
	resolverCommits                         bool
	isCheckedKeyChanged, isCheckedKeyLocked bool
	isCollected                             bool
	keys                                    [3]keyState
}

// commitRun is one execution of a scenario, on keys of its own.
type commitRun struct {
	f        *fixture
	scenario commitScenario
	commitState
	rowKeys                                      [][]byte
	olderTS, startTS, clientCommitTS, resolverTS uint64
	storedCommitTS                               [2]uint64
}

func startCommitRun(f *fixture, scenario commitScenario) *commitRun {
	r := &commitRun{f: f, scenario: scenario, olderTS: f.allocateTS()}
	for index := range 3 {
		r.rowKeys = append(r.rowKeys, fmt.Appendf(nil, "%d/%d", r.olderTS, index))
	}
	if scenario.checkedKeyExists {
		f.putKeys("older", r.rowKeys[checkedIndex])
	}
	r.startTS, r.isAsyncCommit = f.allocateTS(), scenario.usesAsyncCommit
	r.isPrewritten[checkedIndex] = scenario.isPessimistic
	// The locks have expired from the start, which allows each order of the resolver's steps.
	f.advanceTS(2 * time.Millisecond)
	if scenario.isDivided {
		request := r.buildPrewrite(primaryIndex, secondaryIndex, checkedIndex)
		request.TryOnePc, request.TxnSize = true, 3
		_, err := f.KvPrewrite(f.ctx, request)
		require.NoError(f.t, err)
	}
	return r
}

func (r *commitRun) buildPrewrite(indexes ...int) *kvrpcpb.PrewriteRequest {
	request := &kvrpcpb.PrewriteRequest{
		Context: r.f.context, StartVersion: r.startTS, PrimaryLock: r.rowKeys[primaryIndex], LockTtl: 1,
		UseAsyncCommit: r.scenario.usesAsyncCommit, MaxCommitTs: addDuration(r.startTS, 2*time.Second), Secondaries: r.selectKey(secondaryIndex),
	}
	if r.scenario.isDivided {
		request.TxnSize = math.MaxUint64
	}
	for _, index := range indexes {
		mutation := &kvrpcpb.Mutation{Key: r.rowKeys[index], Value: []byte("new")}
		if index == checkedIndex {
			mutation.Op = kvrpcpb.Op_CheckNotExists
		}
		request.Mutations = append(request.Mutations, mutation)
	}
	if r.scenario.isPessimistic {
		makePessimistic(request)
	}
	return request
}

func (r *commitRun) selectKey(index int) [][]byte { return [][]byte{r.rowKeys[index]} }

func (r *commitRun) readKeys() {
	for index, key := range r.rowKeys {
		response, err := r.f.MvccGetByKey(r.f.ctx, &kvrpcpb.MvccGetByKeyRequest{Context: r.f.context, Key: key})
		require.NoError(r.f.t, err)
		lock := response.Info.Lock
		state := keyState{hasLock: lock.GetStartTs() == r.startTS, hasAsyncLock: lock.GetUseAsyncCommit()}
		for _, record := range response.Info.Writes {
			if record.StartTs == r.startTS && record.Type == kvrpcpb.Op_Rollback {
				state.hasRollbackRecord = true
			} else if record.StartTs == r.startTS {
				state.hasCommitRecord, r.wasCommitted[index], r.storedCommitTS[index] = true, true, record.CommitTs
			}
		}
		r.keys[index] = state
	}
}

func (r *commitRun) hasLock() bool {
	return r.keys[primaryIndex].hasLock || r.keys[secondaryIndex].hasLock
}

func (r *commitRun) isPrewriting() bool {
	return r.result == resultPending && slices.Contains(r.isPrewritten[:], false)
}

// sendPrewrite takes a lock error as a failure, because the lock can outlast the client's backoff.
func (r *commitRun) sendPrewrite(index int) {
	response, err := r.f.KvPrewrite(r.f.ctx, r.buildPrewrite(index))
	require.Nil(r.f.t, response.GetRegionError())
	switch {
	case err != nil && r.isAsyncCommit:
		require.ErrorIs(r.f.t, err, txn.ErrOutcomeCollected)
		r.result = resultUndetermined
	case err != nil || len(response.Errors) > 0:
		r.result = resultFailure
	default:
		r.isPrewritten[index], r.isAsyncCommit = true, r.isAsyncCommit && response.MinCommitTs != 0
		r.clientCommitTS = max(r.clientCommitTS, response.MinCommitTs)
		if !r.isPrewriting() && r.isAsyncCommit {
			r.result = resultSuccess
		} else if !r.isPrewriting() {
			r.clientCommitTS = r.f.allocateTS()
		}
	}
}

func (r *commitRun) sendCommit(index int) {
	response, err := r.f.sendCommit(r.startTS, r.clientCommitTS, r.rowKeys[index])
	switch {
	case r.result != resultPending:
	case err != nil:
		require.ErrorIs(r.f.t, err, txn.ErrOutcomeCollected)
		r.result = resultUndetermined
	case response.Error != nil:
		r.result = resultFailure
	default:
		r.result = resultSuccess
	}
}

func (r *commitRun) sendRollback(index int) {
	keys := r.rowKeys[secondaryIndex:]
	if index == primaryIndex {
		keys = r.selectKey(primaryIndex)
	}
	response, err := r.f.KvBatchRollback(r.f.ctx, &kvrpcpb.BatchRollbackRequest{Context: r.f.context, StartVersion: r.startTS, Keys: keys})
	require.NoError(r.f.t, err)
	r.hasRolledBackPrimary = r.hasRolledBackPrimary || response.Error == nil
}

// advanceResolver runs the next step before stepResolve.
func (r *commitRun) advanceResolver() {
	if r.resolverStep == stepCheckSecondary {
		response, err := r.f.KvCheckSecondaryLocks(r.f.ctx, &kvrpcpb.CheckSecondaryLocksRequest{
			Context: r.f.context, StartVersion: r.startTS, Keys: r.selectKey(secondaryIndex)})
		require.NoError(r.f.t, err)
		switch r.resolverStep = stepResolve; {
		case len(response.Locks) == 0:
			r.resolverTS = response.CommitTs
		case response.Locks[0].UseAsyncCommit:
			r.resolverTS = max(r.resolverTS, response.Locks[0].MinCommitTs)
		default:
			r.resolverStep = stepForceSyncCommit
		}
	} else {
		response, err := r.f.KvCheckTxnStatus(r.f.ctx, &kvrpcpb.CheckTxnStatusRequest{
			Context: r.f.context, PrimaryKey: r.rowKeys[primaryIndex], LockTs: r.startTS, CurrentTs: r.f.allocateTS(),
			RollbackIfNotExist: true, ForceSyncCommit: r.resolverStep == stepForceSyncCommit})
		require.NoError(r.f.t, err)
		r.resolverStep, r.resolverTS = stepResolve, response.CommitVersion
		if response.LockInfo != nil {
			require.True(r.f.t, response.LockInfo.UseAsyncCommit)
			r.resolverStep, r.resolverTS = stepCheckSecondary, response.LockInfo.MinCommitTs
		}
	}
	r.resolverCommits = r.resolverStep == stepResolve && r.resolverTS != 0
}

// resolveLock ignores a key error, which client-go only logs.
func (r *commitRun) resolveLock(index int) {
	_, err := r.f.KvResolveLock(r.f.ctx, &kvrpcpb.ResolveLockRequest{
		Context: r.f.context, StartVersion: r.startTS, CommitVersion: r.resolverTS, Keys: r.selectKey(index)})
	require.NoError(r.f.t, err)
}

type commitEvent struct {
	name      string
	isEnabled bool
	run       func()
}

// listEvents returns the same events in every state. Their isEnabled fields are valid after readKeys.
func (r *commitRun) listEvents() []commitEvent {
	canChangeCheckedKey := !r.scenario.isPessimistic && !r.isCheckedKeyChanged && !r.isCollected
	events := []commitEvent{
		// A client that gives up after its lost reply reports a failure without any answer.
		{"client gives up", r.isPrewriting() && !r.scenario.isDivided, func() { r.result = resultFailure }},
		{"resolver checks", r.resolverStep != stepResolve && (r.hasLock() || r.resolverStep != stepCheckStatus), r.advanceResolver},
		{"newer transaction writes the checked key", canChangeCheckedKey, func() {
			r.f.putKeys("newer", r.rowKeys[checkedIndex])
			r.isCheckedKeyChanged = true
		}},
		{"older transaction locks the checked key", canChangeCheckedKey && !r.scenario.checkedKeyExists && !r.keys[checkedIndex].hasRollbackRecord, func() {
			r.f.requirePrewrite(r.f.buildPrewrite(r.olderTS, nil, r.rowKeys[checkedIndex]))
			r.isCheckedKeyChanged, r.isCheckedKeyLocked = true, true
		}},
		// The safe point advances only after the locks below it are resolved.
		{"rows are overwritten and collected", !r.isCollected && !r.hasLock(), func() {
			r.readKeys()
			r.f.putKeys("newer", r.rowKeys[:checkedIndex]...)
			r.f.collectGarbage(r.f.allocateTS())
			r.isCollected = true
		}},
	}
	for index, role := range []string{"primary key", "secondary key", "checked key"} {
		events = append(events,
			commitEvent{"prewrite of " + role, r.isPrewriting() && !r.isPrewritten[index], func() { r.sendPrewrite(index) }},
			commitEvent{"unanswered prewrite of " + role, index != checkedIndex || !r.scenario.isPessimistic, func() { _, _ = r.f.KvPrewrite(r.f.ctx, r.buildPrewrite(index)) }})
		if index == checkedIndex {
			break
		}
		canCommit := r.result == resultSuccess || r.result == resultPending && !r.isPrewriting() && index == primaryIndex
		events = append(events,
			commitEvent{"commit of " + role, canCommit, func() { r.sendCommit(index) }},
			commitEvent{"rollback of " + role, r.result == resultFailure && (index == primaryIndex || r.hasRolledBackPrimary), func() { r.sendRollback(index) }},
			commitEvent{"resolution of " + role, r.resolverStep == stepResolve, func() { r.resolveLock(index) }})
	}
	return events
}

// listViolations lets the client and the resolver crash, and a second resolver finish the transaction.
func (r *commitRun) listViolations() (violations []string) {
	hasReadRows := r.resolverCommits
	if r.hasLock() {
		for r.resolverStep = stepCheckStatus; r.resolverStep != stepResolve; {
			r.advanceResolver()
		}
		r.resolveLock(primaryIndex)
		r.resolveLock(secondaryIndex)
		r.readKeys()
	}
	isCommitted := slices.Contains(r.wasCommitted[:], true)
	for violation, isFound := range map[string]bool{
		"lock remains":              r.hasLock(),
		"partial commit":            r.storedCommitTS[primaryIndex] != r.storedCommitTS[secondaryIndex],
		"reported failure commits":  isCommitted && r.result == resultFailure,
		"failing check commits":     isCommitted && r.scenario.checkedKeyExists,
		"reported success is lost":  !isCommitted && r.result == resultSuccess,
		"resolver's commit is lost": !isCommitted && hasReadRows,
	} {
		if isFound {
			violations = append(violations, violation)
		}
	}
	return violations
}

// exploreCommitOrders searches breadth first, and returns a shortest order of events for each kind of violation.
func exploreCommitOrders(f *fixture, scenario commitScenario) (violations map[string][]string, results map[clientResult]int) {
	violations, results = map[string][]string{}, map[clientResult]int{}
	isVisited := map[commitState]bool{}
	for queue := [][]int{nil}; len(queue) > 0; queue = queue[1:] {
		r := startCommitRun(f, scenario)
		var names []string
		for _, eventIndex := range queue[0] {
			event := r.listEvents()[eventIndex]
			event.run()
			names = append(names, event.name)
		}
		if r.readKeys(); isVisited[r.commitState] {
			continue
		}
		isVisited[r.commitState] = true
		results[r.result]++
		for eventIndex, event := range r.listEvents() {
			if event.isEnabled {
				queue = append(queue, append(slices.Clip(queue[0]), eventIndex))
			}
		}
		for _, violation := range r.listViolations() {
			if _, isKnown := violations[violation]; !isKnown {
				violations[violation] = names
			}
		}
	}
	return violations, results
}

func TestEveryCommitOrderIsAtomicAndReportedCorrectly(t *testing.T) {
	for _, scenario := range []commitScenario{
		{usesAsyncCommit: true},
		{usesAsyncCommit: true, checkedKeyExists: true},
		{isDivided: true},
		{isDivided: true, checkedKeyExists: true},
		{isDivided: true, usesAsyncCommit: true},
		{isDivided: true, usesAsyncCommit: true, checkedKeyExists: true},
	} {
		t.Run(fmt.Sprintf("%+v", scenario), func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, func(t *testing.T, f *fixture) {
				violations, results := exploreCommitOrders(f, scenario)
				t.Logf("states by client result: %v", results)
				require.Empty(t, violations)
				require.Equal(t, scenario.checkedKeyExists, results[resultSuccess] == 0)
			})
		})
	}
}

func TestTiKVAnswersAllowPartialCommitAfterFailedCheck(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.config.UsesTiKVAsyncCommit = true
		violations, results := exploreCommitOrders(f, commitScenario{usesAsyncCommit: true, checkedKeyExists: true})
		t.Logf("states by client result: %v; violations: %q", results, violations)
		for _, violation := range []string{"partial commit", "reported failure commits", "failing check commits"} {
			require.Contains(t, violations, violation)
		}
	})
}

func TestEveryOrderOfAbandonedPessimisticCommitIsAtomic(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		scenario := commitScenario{usesAsyncCommit: true, isPessimistic: true}
		violations, results := exploreCommitOrders(f, scenario)
		t.Logf("states by client result: %v", results)
		// No answer prevents the client's report.
		delete(violations, "reported failure commits")
		require.Empty(t, violations)
		require.NotZero(t, results[resultSuccess])
	})
}
