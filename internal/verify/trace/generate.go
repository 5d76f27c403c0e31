package trace

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

// GeneratorOptions select the steps that a generated trace may contain.
type GeneratorOptions struct {
	// Model is the Options.Model of the trace's replay.
	Model model.Config
	// StepCount is the approximate length; the default is 300.
	StepCount int
	// HasLockWaits adds background requests, wake-ups and deadlocks.
	HasLockWaits bool
	// HasSafePoints adds safe_point steps, which need Options.AllowsSafePoint.
	HasSafePoints bool
	// HasInvalidRequests adds requests that crash TiKV.
	HasInvalidRequests bool
	// HasRepeatedWrites adds those that need Options.SendsRepeatedWrites. HasInvalidRequests implies it.
	HasRepeatedWrites bool
	// StressesLimits gives an odd seed very long keys, and an even seed a scenario
	// of tens of megabytes. Consecutive even seeds take the scenarios in turn.
	StressesLimits bool
}

// generator builds a trace while it runs it on the model, so that it can aim
// at the locks and timestamps that exist.
type generator struct {
	*rand.Rand
	options GeneratorOptions
	sim     simulator
	trace   Trace
	keys    [][]byte
	// now is at or above every timestamp used; floor is the safe point.
	now, floor uint64
	// timestamps holds recent timestamps for later commands to collide with.
	timestamps   []uint64
	transactions []*transaction
	// delayed holds steps that were made earlier and are not yet sent.
	delayed []Step
	// flashback is the request that ends the running flashback.
	flashback *Step
	// waitStepCount counts the steps since requests began to wait.
	waitStepCount int
	valueCount    int
	// volumeRound is the number of lower seeds with the same volume scenario.
	volumeRound uint64
	profile
}

// profile holds the biases of one trace. Each trace stresses a few features,
// which reaches deeper states than an even mix of all.
type profile struct {
	sharedPercent, waitPercent, pessimisticPercent, asyncPercent int
	// disorderPercent is the share of a transaction's steps that ignore the protocol.
	disorderPercent                 int
	isRaw, isBulk, changesRegions   bool
	hasMaintenance, collectsGarbage bool
}

var keyPool = []string{"a", "b", "c", "d", "a\x00", "ab", "abcdefgh", "abcdefgh\x00", "b\xff", "\x01", "\xff", "\xff\xff"}

// Generate returns one section of hostile steps: few keys, colliding
// timestamps, and commands that are duplicated, delayed and reordered. The same
// seed and options give the same trace.
func Generate(seed uint64, options GeneratorOptions) Trace {
	if options.StepCount <= 0 {
		options.StepCount = 300
	}
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), options: options, sim: newSimulator(options.Model), now: 1<<logicalBits + 8}
	g.chooseProfile()
	g.emit(Step{Op: OpBegin, Note: fmt.Sprintf("seed %d", seed)})
	if count := uint64(len(volumeScenarios)); options.StressesLimits && seed%2 == 0 {
		g.isRaw, g.volumeRound, options.StepCount = false, seed/2/count, 0
		volumeScenarios[seed/2%count](g)
	} else if options.StressesLimits {
		g.addLongKeys()
	}
	for len(g.trace) < options.StepCount {
		if g.isRaw {
			g.emitRawCommand()
		} else {
			g.emitNext()
		}
	}
	g.drainWaiters()
	g.finishFlashback()
	for _, index := range g.Perm(len(g.keys))[:min(len(g.keys), 20)] {
		if g.isRaw {
			g.emit(NewStep(&kvrpcpb.RawGetRequest{Key: g.keys[index]}))
		} else {
			g.emit(NewStep(&kvrpcpb.MvccGetByKeyRequest{Key: g.keys[index]}))
		}
	}
	return g.trace
}

func (g *generator) chooseProfile() {
	g.profile = profile{
		sharedPercent: pick(g, 0, 0, 0, 10, 60), pessimisticPercent: pick(g, 10, 50, 50, 90), asyncPercent: pick(g, 5, 40, 80),
		disorderPercent: pick(g, 5, 25, 50), isRaw: g.drawBool(5), isBulk: g.drawBool(8), changesRegions: g.drawBool(25),
		hasMaintenance: g.drawBool(25), collectsGarbage: g.options.HasSafePoints && g.drawBool(15),
	}
	if g.options.HasLockWaits && g.drawBool(15) {
		g.waitPercent, g.pessimisticPercent = 70, 90
	}
	if g.isBulk {
		for index := range pick(g, 14, 30, 30, 320) {
			g.keys = append(g.keys, fmt.Appendf(nil, "k%03d", index))
		}
		return
	}
	for _, index := range g.Perm(len(keyPool))[:pick(g, 1, 2, 3, 3, 4, 5, 8)] {
		g.keys = append(g.keys, []byte(keyPool[index]))
	}
}

func (g *generator) drawBool(percent int) bool { return g.IntN(100) < percent }

func pick[Item any](g *generator, items ...Item) Item { return items[g.IntN(len(items))] }

// pickIf returns value with the given probability, and the zero value otherwise.
func pickIf[Value any](g *generator, percent int, value Value) (picked Value) {
	if g.drawBool(percent) {
		return value
	}
	return picked
}

func (g *generator) emitNext() {
	if len(g.sim.ListWaiters()) == 0 {
		g.waitStepCount = 0
	} else if g.waitStepCount++; g.waitStepCount > 12 {
		g.drainWaiters()
	}
	if g.flashback != nil && g.drawBool(25) {
		g.finishFlashback()
	}
	switch roll := g.IntN(100); {
	case g.waitPercent > 0 && g.drawBool(25):
		g.emitContention()
	case g.waitStepCount > 0 && g.drawBool(10):
		g.emit(Step{Op: "get_lock_wait_info", Request: &kvrpcpb.GetLockWaitInfoRequest{}, Route: g.pickKey()})
	case roll < 1 && len(g.sim.ListWaiters()) == 0:
		g.emitScenario()
	case roll < 52:
		g.emitTransactionStep()
	case roll < 66:
		g.send(g.newRead())
	case roll < 78:
		g.emitResolution()
	case roll < 84:
		g.send(g.newInspection())
	case roll < 90 && len(g.delayed) > 0:
		index := g.IntN(len(g.delayed))
		g.emit(g.delayed[index])
		g.delayed = slices.Delete(g.delayed, index, index+1)
	case roll < 97:
		g.emitDuplicate()
	case len(g.sim.ListWaiters()) == 0:
		g.emitAdministration()
	}
}

// emitDuplicate resends an earlier command, usually a recent one.
func (g *generator) emitDuplicate() {
	step := g.trace[len(g.trace)-1-g.IntN(min(len(g.trace), pick(g, 2, 10, 60)))]
	if step.Request == nil || step.Op == "prepare_flashback" || (step.Op == "split_region" && g.waitStepCount > 0) {
		return
	}
	step.Request = cloneMessage(step.Request)
	if g.drawBool(40) {
		ensureContext(step.Request).IsRetryRequest = true
	}
	g.emit(step)
}

func ensureContext(request proto.Message) *kvrpcpb.Context {
	if getContext(request) == nil {
		setContext(request, &kvrpcpb.Context{})
	}
	return getContext(request)
}

// send emits request, now or later, with an occasional mistake in its context.
func (g *generator) send(request proto.Message) model.Result {
	step := NewStep(request)
	step.Transport = pickIf(g, 25, TransportUnary)
	if lockRequest, isLock := request.(*kvrpcpb.PessimisticLockRequest); isLock {
		step.IsBackground = lockRequest.WaitTimeout == 0
	}
	switch roll := g.IntN(1000); {
	case roll < 15:
		step.Routing = pick(g, routings...)
		if step.Routing == RoutingFollower && g.drawBool(40) && getContext(request).GetIsolationLevel() != kvrpcpb.IsolationLevel_RCCheckTS {
			ensureContext(request).ReplicaRead = true
		}
	case getContext(request).GetReplicaRead() || getContext(request).GetStaleRead():
		step.Routing = pickIf(g, 50, RoutingFollower)
	case roll < 30 && g.changesRegions:
		step.Route = g.pickKey()
	case roll < 33:
		ensureContext(request).ApiVersion = kvrpcpb.APIVersion_V2
	case roll >= 960 && len(g.delayed) < 8 && step.Op != "split_region" && step.Op != "prepare_flashback":
		g.delayed = append(g.delayed, step)
		return model.Result{}
	}
	return g.emit(step)
}

// emit appends step unless TiKV's answer to it would be unspecified or depend
// on timing. The result is empty for a rejected step.
func (g *generator) emit(step Step) model.Result {
	if lowest, _ := findTimestampRange(step); step.Op != OpSafePoint && lowest != 0 && lowest <= g.floor {
		return model.Result{}
	}
	trial := simulator{g.sim.Clone()}
	result := trial.apply(step, len(g.trace))
	crashesTiKV := result.PanicReason != "" || result.UnsafeReason != "" || (result.HasRepeatedWrite && !g.options.HasRepeatedWrites)
	if result.Unspecified != "" || (crashesTiKV && !g.options.HasInvalidRequests) || g.dependsOnTiming(step, trial) ||
		exceedsStoreKeyLimit(step.Request) {
		return model.Result{}
	}
	g.sim, g.trace = trial, append(g.trace, step)
	if prewrite, isPrewrite := result.Response.(*kvrpcpb.PrewriteResponse); isPrewrite {
		g.recordTimestamp(max(prewrite.MinCommitTs, prewrite.OnePcCommitTs))
	}
	return result
}

// dependsOnTiming reports a short wait beside other waiters, whose deadlock
// detection would race with its timeout, and a step after which only a slow
// timeout can end some wait.
func (g *generator) dependsOnTiming(step Step, after simulator) bool {
	request, isLock := step.Request.(*kvrpcpb.PessimisticLockRequest)
	if isLock && request.WaitTimeout > 0 && len(g.sim.ListWaiters()) > 0 {
		return true
	}
	for len(after.ListWaiters()) > 0 {
		rollback, isLocked := newHolderRollback(after)
		if !isLocked {
			return true
		}
		after = simulator{after.Clone()}
		if result := after.apply(rollback, 0); hasError(result.Response) || result.Unspecified != "" {
			return true
		}
	}
	return false
}

// newHolderRollback rolls back a lock that the oldest waiter waits for.
func newHolderRollback(s simulator) (step Step, isLocked bool) {
	key := s.ListWaiters()[0].Key
	holders := s.ListLockViews(key)
	if len(holders) == 0 {
		return Step{}, false
	}
	return NewStep(&kvrpcpb.BatchRollbackRequest{StartVersion: holders[0].StartTs, Keys: [][]byte{key}}), true
}

func (g *generator) drainWaiters() {
	for len(g.sim.ListWaiters()) > 0 {
		rollback, _ := newHolderRollback(g.sim)
		if g.IntN(300) == 0 || g.emit(rollback).Response == nil {
			g.emit(Step{Op: OpAwait})
		}
	}
}

func (g *generator) recordTimestamp(ts uint64) uint64 {
	if isRelative(ts) {
		g.now = max(g.now, ts)
		g.timestamps = append(g.timestamps[max(0, len(g.timestamps)-11):], ts)
	}
	return ts
}

// nextTS is a fresh timestamp from PD. The logical part never restarts, so
// arithmetic on timestamps stays within a millisecond.
func (g *generator) nextTS() uint64 {
	return g.recordTimestamp(g.now + pick[uint64](g, 1, 1, 1, 2) + pickIf[uint64](g, 6, 1<<logicalBits))
}

// pickTS returns a fresh timestamp, or one at or beside a recent one.
func (g *generator) pickTS(freshPercent int) uint64 {
	if len(g.timestamps) == 0 || g.drawBool(freshPercent) {
		return g.nextTS()
	}
	ts := pick(g, g.timestamps...) + pick[uint64](g, 0, 1, 1, 1, 2) - 1
	g.now = max(g.now, ts)
	return max(ts, g.floor+1)
}

// pickRaisingTS is pickTS for a field that raises max_ts, which the cluster
// must refuse far in the future.
func (g *generator) pickRaisingTS() uint64 {
	if g.IntN(300) == 0 {
		return firstAbsoluteTS
	}
	return g.pickTS(50)
}

func (g *generator) pickKey() []byte { return pick(g, g.keys...) }

// pickBound returns a key, the gap after one, or no bound.
func (g *generator) pickBound() []byte {
	key := g.pickKey()
	return pick(g, nil, key, key, append(slices.Clip(key), 0))
}

// pickRange returns bounds that are usually in order and within one region.
func (g *generator) pickRange() (start, end []byte) {
	start, end = g.pickBound(), g.pickBound()
	if len(end) > 0 && string(start) > string(end) && g.drawBool(92) {
		start, end = end, start
	}
	if len(end) > 0 && !g.isInOneRegion(start, end) && g.drawBool(70) {
		end = nil
	}
	return start, end
}

func (g *generator) isInOneRegion(first, second []byte) bool {
	return findRegion(g.sim.GetRegions(), model.EncodeKey(first)).Contains(model.EncodeKey(second))
}

// pickKeys returns some of keys, nearly always distinct and from one region.
func (g *generator) pickKeys(keys [][]byte) [][]byte {
	if g.IntN(300) == 0 {
		return nil
	}
	limit, mixesRegions := pick(g, 1, 2, 3, len(keys), len(keys)), g.drawBool(2)
	var picked [][]byte
	for _, index := range g.Perm(len(keys)) {
		if len(picked) == 0 || (len(picked) < limit && (mixesRegions || g.isInOneRegion(picked[0], keys[index]))) {
			picked = append(picked, keys[index])
		}
	}
	if g.drawBool(2) {
		picked = append(picked, pick(g, picked...))
	}
	return picked
}

// newValue returns a distinct value, at times at the edge of a size limit.
func (g *generator) newValue() []byte {
	g.valueCount++
	unit := fmt.Appendf(nil, "v%04d", g.valueCount%10000)
	switch roll := g.IntN(4000); {
	case roll == 0 && !g.isBulk:
		return slices.Repeat(unit, model.MaxEntryBytes/len(unit)+1)
	case roll < 12 && !g.isBulk:
		return slices.Repeat(unit, pick(g, 20_000, 20_001, 60_000))
	case roll < 100:
		return nil
	case roll < 400:
		return slices.Repeat(unit, pick(g, 51, 52, 200, 1000))
	case roll < 440:
		return slices.Repeat(unit[1:], 64)
	}
	return unit
}
