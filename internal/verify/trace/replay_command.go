package trace

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/deadlock"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

// maxLagRetryCount gives a peer about 4 s, two Raft heartbeats, to catch up.
const maxLagRetryCount = 30

// command is a step that is being sent until the cluster gives a final answer.
type command struct {
	index   int
	request proto.Message
	current attempt
	// lost holds the attempts whose outcome is unknown.
	lost []attempt
	// expected is the prediction of the first candidate, without any variation.
	expected prediction
	// lagRetryCount counts the retries that mayBePeerLag has allowed.
	lagRetryCount int
}

func (r *run) runCommand(ctx context.Context, index int) error {
	step := r.section[index]
	c := &command{index: index, request: r.mapRequest(step)}
	backoff := newBackoff(r.options.RetryTimeout)
	for {
		c.current = attempt{newCall(c.request, findRegion(r.regions, r.mapRouteKey(step)), step.Routing), r.regions}
		if step.IsBackground {
			c.current.call.WaiterID = index + 1
		}
		c.expected = c.current.applyTo(r.candidates[0], model.Variation{})
		if c.expected.Response != nil {
			// The replayer awaits this response, so in a state that blocks the request it times out.
			c.current.call.WaiterID = 0
		}
		if reason := r.findSkipReason(step, c); reason != "" && len(c.lost) == 0 {
			if step.Line != 0 {
				slog.Warn("command not sent", "line", step.Line, "op", step.Op, "reason", reason)
			}
			r.Stats.SkippedCount++
			return nil
		}
		isFinal, err := r.sendAttempt(ctx, c)
		if isFinal || !backoff.wait(ctx) {
			return err
		}
		if err := r.refreshRegions(ctx); err != nil {
			return err
		}
	}
}

// findSkipReason returns why a command must not be sent, or "".
func (r *run) findSkipReason(step Step, c *command) string {
	if lowest, _ := findTimestampRange(step); lowest != 0 && lowest+r.offset <= r.safePoint {
		return "a timestamp is at or below the safe point"
	}
	if scan, isScan := c.request.(*kvrpcpb.ScanRequest); isScan && r.safePoint != 0 && scan.Reverse &&
		scan.Context.GetIsolationLevel() == kvrpcpb.IsolationLevel_RCCheckTS {
		// TiKV checks only a key's 16 oldest records, among them those that await collection.
		return "the answer to a reverse RCCheckTS scan depends on the progress of garbage collection"
	}
	reason := r.findHazard(c.expected.Result)
	for _, candidate := range r.candidates[1:] {
		reason = cmp.Or(reason, r.findHazard(c.current.applyTo(candidate, model.Variation{}).Result))
	}
	variations := r.listVariations(c.request)[1:]
	if prewrite, isPrewrite := c.request.(*kvrpcpb.PrewriteRequest); isPrewrite && prewrite.MaxCommitTs != 0 &&
		(!r.options.IsExact || r.sentTS >= prewrite.MaxCommitTs) && !r.options.SendsInvalid {
		// A fallback to two-phase commit can carry a request past the error that would have stopped it.
		variations = append(variations, model.Variation{RaiseMinCommitTS: func(string) uint64 { return prewrite.MaxCommitTs + 1 }})
	}
	for _, variation := range variations {
		for _, candidate := range r.candidates {
			reason = cmp.Or(reason, r.findHazard(c.current.applyTo(candidate, variation).Result))
		}
	}
	return reason
}

func (r *run) findHazard(result model.Result) string {
	switch crashReason := cmp.Or(result.PanicReason, result.UnsafeReason); {
	case result.Unspecified != "":
		return "TiKV's answer is unspecified: " + result.Unspecified
	case crashReason != "" && !r.options.SendsInvalid:
		return "TiKV would crash or malfunction: " + crashReason
	case result.HasRepeatedWrite && !r.options.SendsInvalid && !r.options.SendsRepeatedWrites:
		return "it would crash TiKV: one Raft entry writes a key twice"
	}
	return ""
}

// sendAttempt reports whether its error, or lack of one, is final.
func (r *run) sendAttempt(ctx context.Context, c *command) (isFinal bool, err error) {
	step, startTime := r.section[c.index], time.Now()
	response, err := r.send(ctx, c)
	if err == nil && response == nil {
		r.candidates, r.Stats.CommandCount = r.enqueueInCandidates(c), r.Stats.CommandCount+1
		return true, nil
	}
	// The model does not raise max_ts for these requests, but a cluster may.
	mayRaiseMaxTS := err != nil || getRegionError(response) != nil || c.expected.PanicReason != "" ||
		getRegionError(c.expected.Response) != nil || step.Routing == RoutingFollower || getContext(c.request).GetStaleRead()
	if _, highest := findTimestampRange(step); highest != 0 && (mayRaiseMaxTS || !r.options.IsExact) {
		r.sentTS = max(r.sentTS, highest+r.offset)
	}
	if c.expected.PanicReason != "" && (err != nil || hasError(response)) {
		// kvbridge answers with an error of its choice.
		r.Stats.CommandCount++
		return true, nil
	}
	if err != nil {
		c.lost, r.Stats.UnknownCount = append(c.lost, c.current), r.Stats.UnknownCount+1
		if len(r.waiters) > 0 || step.IsBackground {
			return true, fmt.Errorf("%w: a transport failure during a lock wait", errAbandoned)
		}
		return false, err
	}
	return r.checkResponse(ctx, c, response, startTime)
}

// send returns no response and no error for a request that has been queued.
func (r *run) send(ctx context.Context, c *command) (proto.Message, error) {
	call := c.current.call
	transport := cmp.Or(r.section[c.index].Transport, r.options.Transport)
	if c.expected.Response == nil {
		return r.startWaiter(ctx, c, transport)
	}
	if _, isStoreWide := call.Request.(*kvrpcpb.UnsafeDestroyRangeRequest); isStoreWide {
		r.awaitFollowers(ctx)
		return r.broadcast(ctx, call.Request)
	}
	response, err := r.cluster.Send(ctx, call.StoreID, call.Request, transport)
	if info, isWaitInfo := response.(*kvrpcpb.GetLockWaitInfoResponse); isWaitInfo && err == nil {
		info.Entries = slices.DeleteFunc(info.Entries, func(entry *deadlock.WaitForEntry) bool { return !bytes.HasPrefix(entry.Key, r.prefix) })
	}
	return response, err
}

func (r *run) checkResponse(ctx context.Context, c *command, response proto.Message, startTime time.Time) (isFinal bool, err error) {
	endTime := time.Now()
	matches, err := r.findMatches(ctx, c, response)
	regionError := getRegionError(response)
	if len(matches) == 0 && err == nil && regionError == nil && getRegionError(c.expected.Response) != nil {
		// The request was misaddressed on purpose, but the routing may have changed.
		if err = r.refreshRegions(ctx); err == nil {
			c.current.regions = r.regions
			matches, err = r.findMatches(ctx, c, response)
		}
	}
	switch {
	case err != nil:
		return true, err
	case len(matches) > 0:
		return true, cmp.Or(r.checkAnswer(c.index, c.expected.Response, response), r.acceptMatches(ctx, c, matches, response))
	case r.isStaleReadRefusal(c, regionError) || r.isFollowerInFlashback(c, regionError):
		r.Stats.VariationCount++
		return true, nil
	case isRetryable(regionError) || r.hasForeignLock(response) || (!r.isWaiterNearTimeout(endTime) && r.mayBePeerLag(c, regionError)):
		r.Stats.RetryCount++
		return false, r.newMismatch(c.index, c.expected.Response, response)
	}
	if lockRequest, isLock := c.request.(*kvrpcpb.PessimisticLockRequest); isLock && lockRequest.WaitTimeout >= 0 {
		// A request that wrongly waits must not be excused by the time it took.
		endTime = startTime
	}
	if r.isWaiterNearTimeout(endTime) || r.isDetectionVariation(c.expected.Response, response) || r.hasOtherVictim() ||
		r.hasRoutingChangedSince(ctx, slices.Collect(maps.Values(r.waiters))...) {
		return true, newAbandonment(r.newMismatch(c.index, c.expected.Response, response))
	}
	return true, r.newMismatch(c.index, c.expected.Response, response)
}

// isStaleReadRefusal accepts DataIsNotReady for a stale read above the safe ts.
func (r *run) isStaleReadRefusal(c *command, regionError *errorpb.Error) bool {
	read, hasVersion := c.request.(interface{ GetVersion() uint64 })
	refusal := regionError.GetDataIsNotReady()
	return hasVersion && refusal != nil && getContext(c.request).GetStaleRead() && refusal.SafeTs < read.GetVersion()
}

// isFollowerInFlashback accepts FlashbackInProgress in place of NotLeader, which
// a follower gives once it has applied the region's flashback mark.
func (r *run) isFollowerInFlashback(c *command, regionError *errorpb.Error) bool {
	notLeader := getRegionError(c.expected.Response).GetNotLeader()
	return notLeader != nil && regionError.GetFlashbackInProgress().GetRegionId() == notLeader.RegionId && r.candidates[0].IsInFlashback(notLeader.RegionId)
}

// mayBePeerLag allows a few retries where a peer answers from state that lags: for
// a follower's stale read, since a replay writes below the safe timestamp, for a
// follower's flashback mark, and for the wait table, which TiKV updates after its reply.
func (r *run) mayBePeerLag(c *command, regionError *errorpb.Error) bool {
	isLaggingFollower := r.section[c.index].Routing == RoutingFollower &&
		(getContext(c.request).GetStaleRead() ||
			cmp.Or(regionError.GetFlashbackInProgress(), getRegionError(c.expected.Response).GetFlashbackInProgress()) != nil)
	if !isLaggingFollower && r.section[c.index].Op != "get_lock_wait_info" {
		return false
	}
	c.lagRetryCount++
	return c.lagRetryCount <= maxLagRetryCount
}

// hasForeignLock reports whether a scan without an end has met a running prewrite of
// another client. TiKV checks those locks for the whole store, not for the region.
func (r *run) hasForeignLock(response proto.Message) bool {
	carrier, hasField := response.(interface{ GetError() *kvrpcpb.KeyError })
	if !hasField {
		return false
	}
	key := slices.Concat(carrier.GetError().GetLocked().GetKey(), carrier.GetError().GetConflict().GetKey())
	return len(key) > 0 && !bytes.HasPrefix(key, r.prefix)
}

// isRetryable reports whether a region error can come from a fault or from
// routing that changed unasked. It means that the command was not applied.
func isRetryable(regionError *errorpb.Error) bool {
	return regionError != nil && regionError.KeyNotInRegion == nil && regionError.RaftEntryTooLarge == nil &&
		regionError.FlashbackInProgress == nil && regionError.FlashbackNotPrepared == nil && regionError.DataIsNotReady == nil
}

func (r *run) acceptMatches(ctx context.Context, c *command, matches []prediction, response proto.Message) error {
	r.Stats.CommandCount++
	r.Stats.countDeadlock(response)
	isAmbiguous := len(matches) > 1
	r.candidates = r.candidates[:0]
	for _, match := range matches {
		r.candidates = append(r.candidates, match.state)
	}
	if len(matches) > maxCandidateCount || (isAmbiguous && len(r.waiters) > 0) ||
		slices.ContainsFunc(matches, func(match prediction) bool { return match.Unspecified != "" }) {
		return fmt.Errorf("%w: %d possible states and %d waiters", errAbandoned, len(matches), len(r.waiters))
	}
	switch response := response.(type) {
	case *kvrpcpb.SplitRegionResponse:
		r.Stats.SplitCount += max(len(response.Regions)-1, 0)
		return r.awaitSplit(ctx, response)
	case *kvrpcpb.PrepareFlashbackToVersionResponse, *kvrpcpb.FlashbackToVersionResponse:
		r.awaitFlashbackMark(ctx, findRegion(r.regions, r.mapRouteKey(r.section[c.index])))
	}
	return r.collectReplies(ctx, matches[0].Replies, r.isWaiterNearTimeout(time.Now()))
}

func (r *run) newMismatch(index int, expected, actual proto.Message) *Mismatch {
	mismatch := &Mismatch{Step: r.section[index], Index: index, Section: r.section, Expected: "the request waits"}
	relativeActual := r.unmapResponse(actual)
	mismatch.Actual = encodeMessage(relativeActual)
	if expected != nil {
		relativeExpected := r.unmapResponse(expected)
		mismatch.Expected = encodeMessage(relativeExpected)
		mismatch.Difference = cmp.Or(Compare(relativeExpected, relativeActual), Compare(expected, actual))
	}
	mismatch.Difference = cmp.Or(mismatch.Difference, &Difference{"response", mismatch.Expected, mismatch.Actual})
	if len(r.candidates) > 1 {
		mismatch.Expected += fmt.Sprintf(" (or the response in one of %d other possible states)", len(r.candidates)-1)
	}
	return mismatch
}
