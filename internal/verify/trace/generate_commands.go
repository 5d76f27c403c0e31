package trace

import (
	"slices"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

func (g *generator) newReadContext() *kvrpcpb.Context {
	context := &kvrpcpb.Context{
		IsolationLevel: pickIf(g, 30, pick(g, kvrpcpb.IsolationLevel_RC, kvrpcpb.IsolationLevel_RCCheckTS)),
		StaleRead:      g.drawBool(4),
	}
	// TiKV does not combine replica reads with RCCheckTS.
	context.ReplicaRead = g.drawBool(5) && context.IsolationLevel != kvrpcpb.IsolationLevel_RCCheckTS
	if locks := g.sim.ListLocks(); len(locks) > 0 {
		context.ResolvedLocks = pickIf(g, 15, []uint64{pick(g, locks...).LockVersion})
		context.CommittedLocks = pickIf(g, 25, []uint64{pick(g, locks...).LockVersion, pick(g, locks...).LockVersion})
	}
	return context
}

func (g *generator) newRead() proto.Message {
	context, ts := g.newReadContext(), g.pickRaisingTS()
	if g.drawBool(10) {
		ts = pick(g, model.MaxTimestamp, model.MaxTimestamp, model.MaxTimestamp, 0)
	}
	if context.StaleRead && g.drawBool(5) {
		ts = firstAbsoluteTS
	}
	if g.floor != 0 && ts == 0 {
		ts = model.MaxTimestamp
	}
	switch g.IntN(5) {
	case 0, 1:
		return &kvrpcpb.GetRequest{Context: context, Key: g.pickKey(), Version: ts, NeedCommitTs: g.drawBool(20)}
	case 2:
		return &kvrpcpb.BatchGetRequest{Context: context, Keys: g.pickKeys(g.keys), Version: ts, NeedCommitTs: g.drawBool(20)}
	}
	request := &kvrpcpb.ScanRequest{
		Context: context, Version: ts, Limit: pick[uint32](g, 0, 1, 2, 3, 256, 256, 1000), KeyOnly: g.drawBool(20),
		SampleStep: pickIf(g, 15, g.Uint32N(4)),
		// What a reverse RCCheckTS scan sees depends on the number of old records.
		Reverse: g.drawBool(40) && (g.floor == 0 || context.IsolationLevel != kvrpcpb.IsolationLevel_RCCheckTS),
	}
	request.StartKey, request.EndKey = g.pickScanRange(request.Reverse)
	return request
}

func (g *generator) pickScanRange(isReverse bool) (start, end []byte) {
	start, end = g.pickRange()
	if !isReverse {
		return start, end
	}
	if end == nil && g.drawBool(90) {
		end = []byte("\xff\xff\xff")
	}
	return end, start
}

// newInspection returns a request that shows state which reads do not.
func (g *generator) newInspection() proto.Message {
	switch roll := g.IntN(100); {
	case roll < 50:
		return &kvrpcpb.MvccGetByKeyRequest{Key: g.pickKey()}
	case roll < 60:
		return &kvrpcpb.MvccGetByStartTsRequest{StartTs: g.pickTransaction().startTS}
	}
	request := &kvrpcpb.ScanLockRequest{MaxVersion: pick(g, model.MaxTimestamp, g.pickRaisingTS()), Limit: pickIf(g, 40, g.Uint32N(4))}
	request.StartKey, request.EndKey = g.pickRange()
	return request
}

// emitAdministration changes regions, deletes ranges, starts flashbacks and
// collects garbage, as far as the profile allows.
func (g *generator) emitAdministration() {
	start, end := g.pickRange()
	switch roll := g.IntN(100); {
	case roll < 20 && g.changesRegions && len(g.sim.GetRegions()) < 4:
		request := &kvrpcpb.SplitRegionRequest{SplitKeys: pickIf(g, 92, g.pickKeys(g.keys))}
		request.SplitKeys = request.SplitKeys[:min(len(request.SplitKeys), 3)]
		request.SplitKey = pickIf(g, 15, g.pickKey())
		step := NewStep(request)
		step.Routing = pickIf(g, 20, pick(g, routings...))
		step.Route = pickIf(g, 10, g.pickKey())
		g.emit(step)
	case roll < 28 && len(g.sim.GetRegions()) > 1 && g.flashback == nil:
		g.emit(Step{Op: OpMergeRegion, Route: g.pickKey()})
	case roll < 40 && g.changesRegions && g.flashback == nil:
		g.emit(Step{Op: OpTransferLeader, Route: g.pickKey()})
	case roll < 48 && len(g.sim.GetRegions()) > 1:
		// Bounds at and beyond the region's.
		step := NewStep(&kvrpcpb.DeleteRangeRequest{StartKey: g.pickKey(), EndKey: g.pickKey(), NotifyOnly: g.drawBool(50)})
		step.Route = pickIf(g, 40, g.pickKey())
		g.emit(step)
	case roll < 55 && g.hasMaintenance:
		g.send(&kvrpcpb.DeleteRangeRequest{StartKey: start, EndKey: pick(g, end, g.pickBound()), NotifyOnly: g.drawBool(20)})
	case roll < 62 && g.hasMaintenance:
		g.emit(NewStep(&kvrpcpb.UnsafeDestroyRangeRequest{StartKey: start, EndKey: end}))
	case roll < 90 && g.hasMaintenance && g.flashback == nil:
		g.beginFlashback(start, end)
	case g.collectsGarbage && g.flashback == nil:
		g.advanceSafePoint()
	}
}

func (g *generator) beginFlashback(start, end []byte) {
	if g.drawBool(50) {
		start, end = nil, nil
	}
	version, startTS := max(g.floor+1, g.pickTS(10)-pickIf(g, 50, g.now%(1<<logicalBits)/2)), g.nextTS()
	finish := NewStep(&kvrpcpb.FlashbackToVersionRequest{StartKey: start, EndKey: end, Version: version, StartTs: startTS})
	prepare := NewStep(&kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: start, EndKey: end, Version: version, StartTs: startTS})
	prepare.Route = pickIf(g, 8, g.pickKey())
	finish.Route, g.flashback = prepare.Route, &finish
	for range pick(g, 0, 1, 1, 1, 1, 1, 1, 2) {
		prepare.Routing = pickIf(g, 10, pick(g, routings...))
		g.emit(prepare)
	}
}

func (g *generator) finishFlashback() {
	if g.flashback == nil {
		return
	}
	step := *g.flashback
	request := cloneMessage(step.Request).(*kvrpcpb.FlashbackToVersionRequest)
	request.StartTs, request.CommitTs = request.StartTs-pickIf[uint64](g, 5, 1), g.nextTS()
	if g.drawBool(6) {
		request.CommitTs = request.StartTs
	}
	step.Request, step.Routing = request, pickIf(g, 10, pick(g, routings...))
	g.emit(step)
	// Repeat it, at times as another flashback that nobody has prepared.
	for range pick(g, 0, 1, 2) {
		request = cloneMessage(request)
		request.StartTs, request.CommitTs = request.StartTs-pickIf[uint64](g, 25, 1), max(request.CommitTs, pickIf(g, 25, g.nextTS()))
		step.Request = request
		g.emit(step)
	}
	// Clear any mark that is left with a flashback that changes nothing.
	for _, region := range g.sim.GetRegions() {
		if g.sim.IsInFlashback(region.Meta.Id) {
			g.emit(NewStep(&kvrpcpb.FlashbackToVersionRequest{StartKey: decodeStartKey(region), Version: model.MaxTimestamp, CommitTs: g.nextTS()}))
		}
	}
	g.flashback = nil
}

// advanceSafePoint first removes all locks, as a garbage collector must.
func (g *generator) advanceSafePoint() {
	for _, info := range g.sim.ListLocks() {
		if len(g.sim.ListLockViews(info.Key)) > 0 {
			step := NewStep(&kvrpcpb.ResolveLockRequest{StartVersion: info.LockVersion})
			step.Route = info.Key
			g.emit(step)
		}
	}
	if len(g.sim.ListLocks()) == 0 {
		g.floor = g.pickTS(20)
		g.emit(Step{Op: OpSafePoint, TS: g.floor})
		g.transactions, g.delayed = nil, nil
	}
}

func (g *generator) emitRawCommand() {
	if g.changesRegions && g.drawBool(2) {
		g.emit(pick(g, NewStep(&kvrpcpb.SplitRegionRequest{SplitKeys: [][]byte{g.pickKey()}}), Step{Op: OpTransferLeader, Route: g.pickKey()}))
	}
	family := pickIf(g, 15, pick(g, "default", "default", "default", "unknown"))
	if g.options.HasInvalidRequests && g.drawBool(20) {
		// TiKV accepts these too, and crashes when it later parses them as transactions.
		if family = pick(g, "lock", "write"); g.drawBool(40) {
			g.send(g.newRawRecordWrite(family))
		}
	}
	if g.drawBool(50) {
		g.send(g.newRawRead(family))
	} else {
		g.send(g.newRawWrite(family))
	}
}

// newRawRecordWrite puts a lock or a commit record in TiKV's encoding, or a pair that nearly is one.
func (g *generator) newRawRecordWrite(family string) proto.Message {
	key := append(model.EncodeKey(g.pickKey()), make([]byte, pick(g, 0, 0, 0, 8, 8, 8, 7))...)
	if g.drawBool(10) {
		key[g.IntN(len(key))]--
	}
	value := []byte(pick(g, "P", "D", "L", "R", "S", "H", "x") + pick(g, "", "h", "i", "\x80", "\x00\x05", "\x02k\x05v", "\x02k", "\x01\x05"))
	pair := &kvrpcpb.KvPair{Key: key, Value: value}
	ordinary := &kvrpcpb.KvPair{Key: g.pickKey(), Value: g.newValue()}
	return pick[proto.Message](g,
		&kvrpcpb.RawPutRequest{Cf: family, Key: key, Value: value, ForCas: g.drawBool(20)},
		&kvrpcpb.RawBatchPutRequest{Cf: family, Pairs: []*kvrpcpb.KvPair{ordinary, ordinary, pair}, Ttls: pickIf(g, 20, []uint64{0, 0})},
		&kvrpcpb.RawCASRequest{Cf: family, Key: key, Value: value, PreviousNotExist: g.drawBool(50)})
}

func (g *generator) newRawWrite(family string) proto.Message {
	key, ttl, forCAS := g.pickKey(), pickIf[uint64](g, 3, 10), g.drawBool(20)
	if g.drawBool(2) && !forCAS {
		key = slices.Repeat([]byte("z"), 8193)
	}
	switch g.IntN(10) {
	case 0, 1, 2:
		return &kvrpcpb.RawPutRequest{Cf: family, Key: key, Value: g.newValue(), Ttl: ttl, ForCas: forCAS}
	case 3, 4:
		request := &kvrpcpb.RawBatchPutRequest{Cf: family, ForCas: forCAS, Ttls: pick(g, nil, nil, nil, []uint64{ttl}, []uint64{0, ttl})}
		for _, key := range pickIf(g, 97, g.pickKeys(g.keys)) {
			request.Pairs = append(request.Pairs, &kvrpcpb.KvPair{Key: key, Value: g.newValue()})
		}
		return request
	case 5:
		return &kvrpcpb.RawDeleteRequest{Cf: family, Key: key, ForCas: forCAS}
	case 6:
		return &kvrpcpb.RawBatchDeleteRequest{Cf: family, Keys: g.pickKeys(g.keys), ForCas: forCAS}
	case 7:
		start, end := g.pickRange()
		return &kvrpcpb.RawDeleteRangeRequest{Cf: family, StartKey: start, EndKey: end}
	}
	key = g.pickKey()
	current := simulator{g.sim.Clone()}.apply(NewStep(&kvrpcpb.RawGetRequest{Key: key}), 0).Response.(*kvrpcpb.RawGetResponse)
	return &kvrpcpb.RawCASRequest{
		Cf: family, Key: key, Value: g.newValue(), Ttl: ttl,
		PreviousValue: pickIf(g, 70, current.Value), PreviousNotExist: current.NotFound != g.drawBool(25),
	}
}

func (g *generator) newRawRead(family string) proto.Message {
	isReverse, limit := g.drawBool(40), pick[uint32](g, 0, 1, 2, 100, 1000)
	newRanges := func(isReverse bool) []*kvrpcpb.KeyRange {
		var ranges []*kvrpcpb.KeyRange
		for range pick(g, 1, 1, 2) {
			start, end := g.pickScanRange(isReverse)
			ranges = append(ranges, &kvrpcpb.KeyRange{StartKey: start, EndKey: end})
		}
		return ranges
	}
	switch roll := g.IntN(100); {
	case roll < 25:
		return &kvrpcpb.RawGetRequest{Cf: family, Key: g.pickKey()}
	case roll < 45:
		return &kvrpcpb.RawBatchGetRequest{Cf: family, Keys: g.pickKeys(g.keys)}
	case roll < 70:
		start, end := g.pickScanRange(isReverse)
		return &kvrpcpb.RawScanRequest{Cf: family, StartKey: start, EndKey: end, Limit: limit, Reverse: isReverse, KeyOnly: g.drawBool(20)}
	case roll < 85:
		return &kvrpcpb.RawBatchScanRequest{Cf: family, Ranges: newRanges(isReverse), EachLimit: limit, Reverse: isReverse, KeyOnly: g.drawBool(20)}
	case roll < 97:
		return &kvrpcpb.RawChecksumRequest{Ranges: newRanges(false)}
	}
	return &kvrpcpb.RawGetKeyTTLRequest{Cf: family, Key: g.pickKey()}
}
