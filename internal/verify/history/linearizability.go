package history

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

const (
	searchTimeout = time.Minute
	// maxStepCount bounds the memory of a search, and its duration in virtual time, where searchTimeout cannot expire.
	maxStepCount = 5_000_000
	// maxRepeatCount bounds the unanswered copies of one request that the search may apply.
	// Fewer copies only make the check stricter.
	maxRepeatCount = 2
	// endTime is after every response. Unanswered operations return after it.
	endTime = math.MaxInt64 - 1
)

// endOfHistory is the input of an operation at endTime, which turns the state into a nil
// model. Unanswered operations that never took effect are ordered after it.
type endOfHistory struct{}

// keyChecker searches, for one key, an order of its operations that respects real
// time and in which the reference model gives every recorded response.
type keyChecker struct {
	// commitTSCandidates holds, by start_ts, the values of min_commit_ts that the history
	// shows. Reads of other keys raise max_ts, so one key's history cannot predict them.
	commitTSCandidates map[uint64][]uint64
}

func checkLinearizability(r *round) (failures []error) {
	checker := keyChecker{commitTSCandidates: collectCommitTSCandidates(r)}
	var stepCount atomic.Int64
	specification := (&porcupine.NondeterministicModel{
		Init: func() []any {
			initial := model.New()
			initial.UsesTiKVAsyncCommit = r.isTiKV
			return []any{initial}
		},
		Step: func(state, input, _ any) []any {
			if stepCount.Add(1) > maxStepCount {
				return nil
			}
			return checker.applyInput(state.(*model.Model), input)
		},
		Equal: func(a, b any) bool { return areStatesEqual(a.(*model.Model), b.(*model.Model)) },
	}).ToModel()
	for _, key := range r.keys {
		operations := listOperations(r, key)
		stepCount.Store(0)
		switch result := porcupine.CheckOperationsTimeout(specification, operations, searchTimeout); {
		case result == porcupine.Illegal && stepCount.Load() <= maxStepCount:
			stepCount.Store(0)
			failures = append(failures, newViolation(Linearizability, "no order of the commands on key %s explains: %s", key, findUnexplained(specification, operations)))
		case result != porcupine.Ok:
			failures = append(failures, fmt.Errorf("the search over %d commands on key %s did not end within %v and %d steps", len(operations), key, searchTimeout, maxStepCount))
		}
	}
	return failures
}

func areStatesEqual(a, b *model.Model) bool { return a == b || a != nil && b != nil && a.Equal(b) }

func listOperations(r *round, key string) []porcupine.Operation {
	operations := []porcupine.Operation{{Input: endOfHistory{}, Call: endTime, Return: endTime}}
	repeatCounts := map[string]int{}
	for _, c := range slices.Concat(r.commands, listStaleLockResolutions(r), listAsyncSettlements(r)) {
		o, isRelevant := project(c, []byte(key))
		if !isRelevant || r.isTiKV && reportsPendingLock(r, c) || r.reportsSettledRollback(c) {
			continue
		}
		returnTime := c.returnTime
		if o.source.response == nil {
			returnTime = endTime + 1
			identity := fmt.Sprintf("%T %v", o.request, o.request)
			if repeatCounts[identity]++; repeatCounts[identity] > maxRepeatCount {
				continue
			}
		}
		operations = append(operations, porcupine.Operation{Input: o, Call: c.callTime, Return: returnTime})
	}
	return mergeRepeatedResolves(operations)
}

// mergeRepeatedResolves reduces each group of identical, answered ResolveLock commands that
// overlap in time to two operations: the first and the last of them to take effect.
//
// A reader sends another copy for each retry while the first is being committed, and the
// search would try every subset of them. Only the first has an effect, unless the
// transaction locks the key again, so a group ends at the call and at the return of each
// command that may do so. operations must be ordered by Call, apart from endOfHistory.
func mergeRepeatedResolves(operations []porcupine.Operation) (merged []porcupine.Operation) {
	groups := map[string][]int{}
	for _, current := range operations {
		o, _ := current.Input.(operation)
		request, isResolve := o.request.(*kvrpcpb.ResolveLockRequest)
		if !isResolve || o.source.response == nil {
			merged = append(merged, current)
			continue
		}
		identity := fmt.Sprint(request.StartVersion, request.CommitVersion, request.TxnInfos, request.Keys, listKeyErrors(o.source.response))
		indexes := groups[identity]
		if slices.ContainsFunc(indexes, func(index int) bool { return merged[index].Return < current.Call }) ||
			len(indexes) > 0 && hasLockEvent(operations, request, merged[indexes[0]].Call, current.Call) {
			indexes = nil
		}
		if len(indexes) < 2 {
			groups[identity], merged = append(indexes, len(merged)), append(merged, current)
			continue
		}
		first, last := &merged[indexes[0]], &merged[indexes[1]]
		minReturn, maxReturn := min(first.Return, last.Return, current.Return), max(first.Return, last.Return, current.Return)
		// Any one of several optional copies may be the only one that reached the key.
		if last.Return = maxReturn; !o.isOptional {
			first.Return, last.Call = minReturn, current.Call
		}
	}
	return merged
}

// hasLockEvent reports whether a command that locks the key for a transaction of resolve
// is called or returns in [minTime, maxTime].
func hasLockEvent(operations []porcupine.Operation, resolve *kvrpcpb.ResolveLockRequest, minTime, maxTime int64) bool {
	return slices.ContainsFunc(operations, func(other porcupine.Operation) bool {
		o, _ := other.Input.(operation)
		switch o.request.(type) {
		case *kvrpcpb.PrewriteRequest, *kvrpcpb.PessimisticLockRequest, *kvrpcpb.FlushRequest:
			_, startTS, _ := describeRequest(o.request)
			isResolved := startTS == resolve.StartVersion || slices.ContainsFunc(resolve.TxnInfos, func(info *kvrpcpb.TxnInfo) bool { return info.Txn == startTS })
			return isResolved && (minTime <= other.Call && other.Call <= maxTime || minTime <= other.Return && other.Return <= maxTime)
		}
		return false
	})
}

// applyInput returns the states that can follow state.
func (k keyChecker) applyInput(state *model.Model, input any) (states []any) {
	o, isOperation := input.(operation)
	if !isOperation || state == nil {
		return []any{(*model.Model)(nil)}
	}
	isAnswered := o.source.response != nil
	if o.isOptional && isAnswered {
		states = append(states, state)
	}
	for _, variation := range k.listVariations(o) {
		next := state.Clone()
		variation.IgnoresOtherKeys = true
		response := next.Apply(model.Call{Request: o.request, Variation: variation}).Response
		// An unanswered operation without an effect stays pending, which keeps the search small.
		if o.accepts != nil && o.accepts(response) || o.accepts == nil && !next.HasEqualData(state) {
			states = append(states, next)
		}
	}
	return states
}

func (k keyChecker) listVariations(o operation) []model.Variation {
	prewrite, isPrewrite := o.request.(*kvrpcpb.PrewriteRequest)
	if !isPrewrite {
		return []model.Variation{{}}
	}
	candidates := []uint64{0}
	if prewrite.UseAsyncCommit || prewrite.TryOnePc {
		// The last candidate makes the prewrite fall back to two-phase commit.
		candidates = slices.Concat(candidates, k.commitTSCandidates[prewrite.StartVersion], []uint64{prewrite.MaxCommitTs + 1})
	}
	var variations []model.Variation
	for _, candidate := range candidates {
		raise := func(string) uint64 { return candidate }
		variations = append(variations, model.Variation{RaiseMinCommitTS: raise}, model.Variation{RaiseMinCommitTS: raise, MissesStatusCache: true})
	}
	return variations
}

func collectCommitTSCandidates(r *round) map[uint64][]uint64 {
	candidates := map[uint64][]uint64{}
	add := func(startTS, candidate uint64) {
		if candidate != 0 && !slices.Contains(candidates[startTS], candidate) {
			candidates[startTS] = append(candidates[startTS], candidate)
		}
	}
	for _, versions := range r.versions {
		for _, v := range versions {
			add(v.startTS, v.commitTS)
		}
	}
	for startTS, commitTS := range r.lockCommits {
		add(startTS, commitTS)
	}
	for _, c := range r.commands {
		_, startTS, _ := describeRequest(c.request)
		if prewrite, isPrewrite := c.response.(*kvrpcpb.PrewriteResponse); isPrewrite {
			add(startTS, max(prewrite.MinCommitTs, prewrite.OnePcCommitTs))
		}
		for _, lock := range listLocks(c.response) {
			if lock.GetUseAsyncCommit() {
				add(lock.LockVersion, lock.MinCommitTs)
			}
		}
		if conflict := findConflict(c.response); conflict != nil {
			add(conflict.ConflictTs, conflict.ConflictCommitTs)
		}
	}
	return candidates
}

func listKeyErrors(response proto.Message) (keyErrors []*kvrpcpb.KeyError) {
	if r, hasError := response.(interface{ GetError() *kvrpcpb.KeyError }); hasError {
		keyErrors = append(keyErrors, r.GetError())
	}
	if r, hasErrors := response.(interface{ GetErrors() []*kvrpcpb.KeyError }); hasErrors {
		keyErrors = append(keyErrors, r.GetErrors()...)
	}
	if r, hasPairs := response.(interface{ GetPairs() []*kvrpcpb.KvPair }); hasPairs {
		for _, pair := range r.GetPairs() {
			keyErrors = append(keyErrors, pair.Error)
		}
	}
	return keyErrors
}

// listLocks returns the locks that response shows. Some entries are nil.
func listLocks(response proto.Message) (locks []*kvrpcpb.LockInfo) {
	for _, keyError := range listKeyErrors(response) {
		locks = append(locks, keyError.GetLocked(), keyError.GetPrimaryMismatch().GetLockInfo())
	}
	switch r := response.(type) {
	case *kvrpcpb.CheckTxnStatusResponse:
		locks = append(locks, r.LockInfo)
	case *kvrpcpb.CheckSecondaryLocksResponse:
		locks = append(locks, r.Locks...)
	}
	return locks
}

func findConflict(response proto.Message) *kvrpcpb.WriteConflict {
	for _, keyError := range listKeyErrors(response) {
		if keyError.GetConflict() != nil {
			return keyError.Conflict
		}
	}
	return nil
}

// findUnexplained describes the first command to return that the longest valid order leaves out.
func findUnexplained(specification porcupine.Model, operations []porcupine.Operation) string {
	_, info := porcupine.CheckOperationsVerbose(specification, operations, searchTimeout)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	first := porcupine.Operation{Return: endTime}
	for index, o := range operations {
		if o.Return < first.Return && !slices.Contains(longest, index) {
			first = o
		}
	}
	if o, isOperation := first.Input.(operation); isOperation {
		return o.source.format()
	}
	return "the end of the history"
}
