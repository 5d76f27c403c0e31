package trace

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

const maxCandidateCount = 64

// attempt is one delivery of a command, with the routing that held at the time.
type attempt struct {
	call    model.Call
	regions []model.Region
}

// applyTo returns a copy of state after the attempt.
func (a attempt) applyTo(state *model.Model, variation model.Variation) prediction {
	state = state.Clone()
	state.SetRegions(a.regions)
	a.call.Variation = variation
	return prediction{state, state.Apply(a.call)}
}

type prediction struct {
	state *model.Model
	model.Result
}

// findMatches returns each distinct state that explains the response.
func (r *run) findMatches(ctx context.Context, c *command, response proto.Message) ([]prediction, error) {
	matches := r.predictMatches(c, response, nil)
	var locks *kvrpcpb.ScanLockResponse
	if r.mayHaveRaisedMaxTS(c.request, response, len(matches) > 0) {
		if locks = r.probeLocks(ctx, c); locks == nil {
			return nil, fmt.Errorf("%w: the locks of a prewrite cannot be read", errAbandoned)
		}
		var err error
		if matches, err = r.addRaisedMatches(ctx, c, matches, response, locks); err != nil {
			return nil, err
		}
	} else if len(matches) > 1 && r.section[c.index].Op != "prepare_flashback" {
		// TiKV drops the in-memory locks of a flashback only after its reply, so no probe can tell then.
		locks = r.probeLocks(ctx, c)
	}
	if len(matches) > 0 && len(c.lost) == 0 && (c.expected.Response == nil || r.compare(c.request, c.expected, response) != nil) {
		r.Stats.VariationCount++
		r.hasRaisedCommitTS = r.hasRaisedCommitTS || r.section[c.index].Op == "prewrite"
	}
	return r.filterByLocks(matches, c, locks), nil
}

// mayHaveRaisedMaxTS reports whether a prewrite may have met a higher max_ts
// than the model's. A fallback can hide that: the response has no timestamp,
// but the keys before the fallback got one. So can a repeated key, whose lock
// may supply the response's timestamp, as may its commit record past max_commit_ts.
func (r *run) mayHaveRaisedMaxTS(request, response proto.Message, isExplained bool) bool {
	result, isPrewrite := response.(*kvrpcpb.PrewriteResponse)
	if !isPrewrite || (result.RegionError != nil && result.RegionError.RaftEntryTooLarge == nil) {
		return false
	}
	prewrite := request.(*kvrpcpb.PrewriteRequest)
	isFallback := result.MinCommitTs == 0 && result.OnePcCommitTs == 0 && len(result.Errors) == 0
	isFromOwnLock := result.MinCommitTs != 0 && len(prewrite.Mutations) > 1 && slices.ContainsFunc(r.candidates[0].ListLocks(), func(l *kvrpcpb.LockInfo) bool {
		return l.LockVersion == prewrite.StartVersion && l.MinCommitTs == result.MinCommitTs
	})
	return (prewrite.UseAsyncCommit || prewrite.TryOnePc) && (isFallback || isFromOwnLock || prewrite.MaxCommitTs != 0 || !isExplained)
}

// addRaisedMatches adds the states in which a higher max_ts explains a prewrite. Other
// clients and the store itself raise max_ts at any time, but never past PD's timestamp.
// An exact replay accepts no raise above sentTS; PD's timestamp only selects its error.
func (r *run) addRaisedMatches(ctx context.Context, c *command, matches []prediction, response proto.Message, locks *kvrpcpb.ScanLockResponse) ([]prediction, error) {
	addMatchesUpTo := func(limit uint64) []prediction {
		extended := slices.Clone(matches)
		for _, raise := range listRaises(c.request.(*kvrpcpb.PrewriteRequest), response.(*kvrpcpb.PrewriteResponse), locks, limit) {
			extended = appendDistinct(extended, r.predictMatches(c, response, raise)...)
		}
		return extended
	}
	if r.options.IsExact {
		if matches = addMatchesUpTo(r.sentTS); time.Since(r.startTime) < exactSectionTimeout {
			return matches, nil
		}
	}
	now, err := r.getTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	raised := addMatchesUpTo(max(r.sentTS, now))
	if !r.options.IsExact {
		return raised, nil
	}
	// The filter keeps the order, so a remaining element of matches comes first.
	if raised = r.filterByLocks(raised, c, locks); len(raised) > 0 &&
		!slices.ContainsFunc(matches, func(match prediction) bool { return match.state == raised[0].state }) {
		return nil, fmt.Errorf("%w: within %v, PD's timestamps passed its own and raised max_ts", errSectionTooSlow, time.Since(r.startTime).Round(time.Second))
	}
	return matches, nil
}

// listRaises returns the per-key values of min_commit_ts that could explain a prewrite's
// response and locks, for a max_ts of at most limit. It can rise even between two keys.
func listRaises(request *kvrpcpb.PrewriteRequest, response *kvrpcpb.PrewriteResponse, locks *kvrpcpb.ScanLockResponse, limit uint64) []func(string) uint64 {
	// A lock at or below the request's own bounds shows no computed timestamp.
	shown, floor := map[string]uint64{}, max(request.MinCommitTs, request.StartVersion)
	for _, info := range locks.Locks {
		if info.LockVersion == request.StartVersion && (info.UseAsyncCommit || (!request.UseAsyncCommit && info.MinCommitTs > floor)) {
			shown[string(info.Key)] = info.MinCommitTs
		}
	}
	var raises []func(string) uint64
	for _, otherwise := range []uint64{0, max(response.MinCommitTs, response.OnePcCommitTs), request.MaxCommitTs + 1} {
		for _, known := range []map[string]uint64{shown, nil} {
			raises = append(raises, func(key string) uint64 {
				if ts := cmp.Or(known[key], otherwise); ts <= limit+1 {
					return ts
				}
				return 0
			})
		}
	}
	return raises
}

// newLockProbe returns a request for all locks of the command's region. It
// changes nothing, not even max_ts.
func (r *run) newLockProbe(c *command) model.Call {
	routed := getContext(c.current.call.Request)
	context := &kvrpcpb.Context{RegionId: routed.GetRegionId(), RegionEpoch: routed.GetRegionEpoch(), Peer: routed.GetPeer()}
	// Without bounds TiKV would report the running prewrites of other regions.
	start := decodeStartKey(findRegion(c.current.regions, r.mapRouteKey(r.section[c.index])))
	request := &kvrpcpb.ScanLockRequest{Context: context, MaxVersion: model.MaxTimestamp, StartKey: start, EndKey: r.getPrefixEnd()}
	return model.Call{Request: request, StoreID: c.current.call.StoreID}
}

// probeLocks returns nil if the cluster does not answer. Only an exact replay waits
// for the region, because it must not abandon a section after a leader move.
func (r *run) probeLocks(ctx context.Context, c *command) *kvrpcpb.ScanLockResponse {
	const immediateAttemptCount = 4
	key, backoff := r.mapRouteKey(r.section[c.index]), newBackoff(r.options.RetryTimeout)
	call, version := r.newLockProbe(c), findRegion(c.current.regions, key).Meta.RegionEpoch.Version
	for attemptCount := 1; ; attemptCount++ {
		response, err := r.cluster.Send(ctx, call.StoreID, call.Request, r.options.Transport)
		locks, _ := response.(*kvrpcpb.ScanLockResponse)
		if err == nil && !hasError(response) {
			return locks
		}
		isTransient := err != nil || isRetryable(locks.GetRegionError()) || locks.GetError().GetLocked() != nil
		if attemptCount >= immediateAttemptCount && (!r.options.IsExact || !isTransient || !backoff.wait(ctx)) {
			return nil
		}
		if regions, err := r.cluster.ScanRegions(ctx, key, append(slices.Clone(key), 0)); err == nil && len(regions) > 0 && regions[0].Leader.GetId() != 0 {
			if regions[0].Meta.RegionEpoch.Version > version {
				// A region with other bounds has other locks.
				return nil
			}
			call = newCall(call.Request, regions[0], "")
		}
	}
}

// filterByLocks keeps the states that hold the probed locks. If none does, it
// keeps all, and a step of the trace will show the difference.
func (r *run) filterByLocks(matches []prediction, c *command, locks *kvrpcpb.ScanLockResponse) []prediction {
	if len(matches) < 2 || locks == nil {
		return matches
	}
	probe := r.newLockProbe(c)
	remaining := slices.DeleteFunc(slices.Clone(matches), func(match prediction) bool {
		return !slices.ContainsFunc(r.listVariations(probe.Request), func(variation model.Variation) bool {
			probe.Variation = variation
			return Compare(match.state.Apply(probe).Response, locks) == nil
		})
	})
	if len(remaining) == 0 {
		return matches
	}
	return remaining
}

func (r *run) predictMatches(c *command, response proto.Message, raise func(string) uint64) []prediction {
	variations := r.listVariations(c.request)
	for index := range variations {
		variations[index].RaiseMinCommitTS = raise
	}
	var states, matches []prediction
	for _, candidate := range r.candidates {
		states = append(states, prediction{state: candidate})
	}
	for _, lost := range c.lost {
		for _, before := range states {
			for _, variation := range variations {
				states = appendDistinct(states, lost.applyTo(before.state, variation))
			}
		}
	}
	for _, before := range states {
		for _, variation := range variations {
			after := c.current.applyTo(before.state, variation)
			after.Unspecified = cmp.Or(before.Unspecified, after.Unspecified)
			if after.Response != nil && r.compare(c.request, after, response) == nil {
				matches = appendDistinct(matches, after)
			}
		}
	}
	return matches
}

func (r *run) listVariations(request proto.Message) []model.Variation {
	if r.options.IsExact {
		return []model.Variation{{}}
	}
	switch request.(type) {
	case *kvrpcpb.PrewriteRequest:
		return []model.Variation{{}, {MissesStatusCache: true}, {SharesStatusCache: true}, {HasInMemoryLocks: true}}
	case *kvrpcpb.ResolveLockRequest, *kvrpcpb.ScanLockRequest, *kvrpcpb.MvccGetByKeyRequest, *kvrpcpb.MvccGetByStartTsRequest,
		*kvrpcpb.PessimisticLockRequest, *kvrpcpb.DeleteRangeRequest, *kvrpcpb.UnsafeDestroyRangeRequest, *kvrpcpb.PrepareFlashbackToVersionRequest:
		return []model.Variation{{}, {HasInMemoryLocks: true}}
	}
	return []model.Variation{{}}
}

// appendDistinct keeps the earlier of two states with equal data, which has the
// lower max_ts.
func appendDistinct(predictions []prediction, additions ...prediction) []prediction {
	for _, addition := range additions {
		if !slices.ContainsFunc(predictions, func(p prediction) bool { return p.state.HasEqualData(addition.state) }) {
			predictions = append(predictions, addition)
		}
	}
	return predictions
}

// compare is Compare with the variations that depend on the model's state.
func (r *run) compare(request proto.Message, expected prediction, actual proto.Message) *Difference {
	expectedResponse := expected.Response
	if shown, isMvcc := actual.(mvccResponse); isMvcc && expectedResponse.(mvccResponse).GetInfo() != nil {
		keyed, hasKey := request.(interface{ GetKey() []byte })
		if !hasKey {
			keyed = actual.(*kvrpcpb.MvccGetByStartTsResponse)
		}
		expectedResponse = cloneMessage(expectedResponse)
		info := expectedResponse.(mvccResponse).GetInfo()
		for _, view := range expected.state.ListLockViews(keyed.GetKey()) {
			if lock := shown.GetInfo().GetLock(); lock != nil && view.StartTs == lock.StartTs {
				info.Lock = view
			}
		}
		// A response does not tell an empty value from a long one, so Compare cannot see that an empty Put has leaked a value.
		info.Values = slices.DeleteFunc(info.Values, func(value *kvrpcpb.MvccValue) bool {
			return expected.state.IsValueLeaked(keyed.GetKey(), value.StartTs) &&
				!slices.ContainsFunc(shown.GetInfo().GetValues(), func(v *kvrpcpb.MvccValue) bool { return v.StartTs == value.StartTs })
		})
	}
	if r.safePoint != 0 {
		expectedResponse, actual = cloneMessage(expectedResponse), cloneMessage(actual)
		dropGarbage(expectedResponse, r.safePoint)
		dropGarbage(actual, r.safePoint)
	}
	return Compare(expectedResponse, actual)
}
