package model

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// reverseSeekBound is how many of a key's oldest records a reverse scan visits
// before it jumps to the read timestamp.
const reverseSeekBound = 16

// beginRead runs the checks of a read at ts and raises max_ts. TiKV raises it
// even when a region check then fails; the model keeps the lower value, which
// is all that correctness needs.
func (e *execution) beginRead(ts uint64) *failure {
	if err := e.checkAPIVersion(); err != nil {
		return err
	}
	if err := e.checkMaxTS(ts, false); err != nil && !e.context.StaleRead {
		return err
	}
	err := e.checkRegion(access{isRead: true, readTS: ts})
	// The model has no safe ts. It answers as a peer whose safe ts has reached ts.
	if e.context.StaleRead && e.region.Leader.GetStoreId() != e.call.StoreID && e.currentTS != 0 && ts > e.currentTS {
		e.result.Unspecified = "no follower's safe ts can reach a timestamp in the future"
	}
	// A follower sends ts to its leader only together with a key, and only under snapshot isolation.
	batch, isBatch := e.call.Request.(interface{ GetKeys() [][]byte })
	isUnseenByLeader := e.region.Leader.GetStoreId() != e.call.StoreID &&
		((isBatch && len(batch.GetKeys()) == 0) || e.context.IsolationLevel != kvrpcpb.IsolationLevel_SI)
	if err != nil || e.context.StaleRead || isUnseenByLeader {
		return err
	}
	return e.updateMaxTS(ts, false)
}

type readOptions struct {
	ts                       uint64
	needsCommitTS, isReverse bool
}

// readKey returns a key's visible version, or nil.
func (e *execution) readKey(key string, options readOptions) (*kvrpcpb.KvPair, *failure) {
	state := e.keys[key]
	visible := state.records.sliceAt(options.ts)
	if l, isLocked := state.locks.getExclusive(); isLocked {
		if err := e.checkReadLock(key, l, options.ts); err != nil {
			if options.needsCommitTS || !slices.Contains(e.context.CommittedLocks, l.startTS) {
				return nil, err
			} else if change, isFound := visible.findChange(); isFound && change.startTS != l.startTS && change.commitTS > max(l.startTS, l.forUpdateTS) {
				// The request does not say whether the lock's commit precedes that version.
				e.result.UnsafeReason = "a read through a committed lock hides a version that may be newer"
				return nil, err
			} else if l.kind == kvrpcpb.Op_Del {
				return nil, nil
			}
			return &kvrpcpb.KvPair{Key: []byte(key), Value: []byte(l.value)}, nil
		}
	}
	newer := state.records[:len(state.records)-len(visible)]
	if e.context.IsolationLevel == kvrpcpb.IsolationLevel_RCCheckTS && len(newer) > 0 &&
		(!options.isReverse || len(visible) < reverseSeekBound) {
		met := newer[0]
		if options.isReverse {
			met = newer[len(newer)-1]
		}
		return nil, newConflict(kvrpcpb.WriteConflict_RcCheckTs, options.ts,
			encodeVersionedKey(key, met.commitTS), "", record{commitTS: met.commitTS})
	}
	put, isFound := visible.findValue()
	if !isFound {
		return nil, nil
	}
	pair := &kvrpcpb.KvPair{Key: []byte(key), Value: []byte(put.value)}
	if options.needsCommitTS {
		pair.CommitTs = put.commitTS
	}
	return pair, nil
}

func (e *execution) checkReadLock(key string, l lock, ts uint64) *failure {
	if !l.changesValue() || slices.Contains(e.context.ResolvedLocks, l.startTS) {
		return nil
	}
	switch e.context.IsolationLevel {
	case kvrpcpb.IsolationLevel_RC:
		return nil
	case kvrpcpb.IsolationLevel_RCCheckTS:
		return newConflict(kvrpcpb.WriteConflict_RcCheckTs, ts, key, l.primary, record{startTS: l.startTS})
	}
	isLatestReadOfPrimary := ts == MaxTimestamp && key == l.primary && !l.usesAsyncCommit
	if l.startTS > ts || l.minCommitTS > ts || isLatestReadOfPrimary {
		return nil
	}
	return newLocked(l.toInfo(key))
}

// readPoint is readKey for a key that may be outside the region. An RC read
// skips the lock lookup, so it fails in the iterator instead.
func (e *execution) readPoint(key string, options readOptions) (*kvrpcpb.KvPair, *failure) {
	if _, err := e.load(key); err != nil {
		if e.context.IsolationLevel == kvrpcpb.IsolationLevel_RC {
			return nil, e.region.newKeyNotInRegion(encodeVersionedKey(key, options.ts))
		}
		return nil, err
	}
	return e.readKey(key, options)
}

func (e *execution) get(request *kvrpcpb.GetRequest, response *kvrpcpb.GetResponse) *failure {
	if err := e.beginRead(request.Version); err != nil {
		return err
	}
	pair, err := e.readPoint(string(request.Key), readOptions{ts: request.Version, needsCommitTS: request.NeedCommitTs})
	response.NotFound, response.Value, response.CommitTs = pair == nil, pair.GetValue(), pair.GetCommitTs()
	return err
}

func (e *execution) batchGet(request *kvrpcpb.BatchGetRequest, response *kvrpcpb.BatchGetResponse) *failure {
	if err := e.beginRead(request.Version); err != nil {
		return err
	}
	for _, key := range request.Keys {
		pair, err := e.readPoint(string(key), readOptions{ts: request.Version, needsCommitTS: request.NeedCommitTs})
		if err != nil {
			pair = &kvrpcpb.KvPair{Error: err.toKeyError()}
		}
		if pair != nil {
			response.Pairs = append(response.Pairs, pair)
		}
	}
	return nil
}

func (e *execution) scan(request *kvrpcpb.ScanRequest, response *kvrpcpb.ScanResponse) *failure {
	if err := e.beginRead(request.Version); err != nil {
		return err
	}
	keys, err := e.listScanKeys(request)
	if err != nil {
		return err
	}
	rowCount := uint32(0)
	for _, key := range keys {
		if len(response.Pairs) == int(request.Limit) {
			break
		}
		pair, err := e.readKey(key, readOptions{ts: request.Version, isReverse: request.Reverse})
		switch {
		case err != nil && err.keyError.Locked == nil:
			return err
		case err != nil:
			response.Pairs = append(response.Pairs, &kvrpcpb.KvPair{Error: err.keyError})
		case pair != nil:
			if request.KeyOnly {
				pair.Value = nil
			}
			if request.SampleStep == 0 || rowCount%request.SampleStep == 0 {
				response.Pairs = append(response.Pairs, pair)
			}
			rowCount++
		}
	}
	return nil
}

// listScanKeys checks a scan's bounds and returns its keys in scan order. Only
// end_key can be unbounded: an empty start_key is the empty key.
func (e *execution) listScanKeys(request *kvrpcpb.ScanRequest) ([]string, *failure) {
	lower, upper := string(request.StartKey), string(request.EndKey)
	hasLower, hasUpper := true, upper != ""
	if request.Reverse {
		lower, upper, hasLower, hasUpper = upper, lower, hasUpper, hasLower
	}
	if hasLower && encodeKey(lower) < e.region.getStart() ||
		hasUpper && e.region.getEnd() != "" && encodeKey(upper) > e.region.getEnd() {
		return nil, newAbort(txnLayer, "InvalidReqRange { start: %s, end: %s, lower_bound: %s, upper_bound: %s }",
			formatOptionalBytes(encodeKey(lower), hasLower), formatOptionalBytes(encodeKey(upper), hasUpper),
			formatOptionalBytes(e.region.getStart(), true), formatOptionalBytes(e.region.getEnd(), true))
	}
	if request.Limit == 0 {
		return nil, nil
	}
	if err := e.region.checkSeek(encodeKey(string(request.StartKey))); err != nil || (hasUpper && upper == "") {
		return nil, err
	}
	keys := e.listRegionKeys(lower, upper)
	if request.Reverse {
		slices.Reverse(keys)
	}
	return keys, nil
}

func (e *execution) bufferBatchGet(request *kvrpcpb.BufferBatchGetRequest, response *kvrpcpb.BufferBatchGetResponse) *failure {
	if err := e.beginRead(request.Version); err != nil {
		return err
	}
	if e.IsInFlashback(e.region.Meta.GetId()) {
		e.result.Unspecified = "a buffer read during a flashback fails in TiKV's in-memory lock table"
	}
	keys := toStrings(request.Keys)
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		state, err := e.load(key)
		if err != nil {
			response.Pairs = append(response.Pairs, &kvrpcpb.KvPair{Error: err.keyError})
		} else if l, isLocked := state.locks.getExclusive(); isLocked && l.startTS == request.Version {
			if !l.changesValue() {
				return newPanic("a buffer read meets an own lock that holds no change")
			}
			response.Pairs = append(response.Pairs, &kvrpcpb.KvPair{Key: []byte(key), Value: []byte(l.value)})
		}
	}
	return nil
}

// scanLock counts each member of a shared set toward the limit, unless it
// finds an in-memory lock. Then it counts keys.
func (e *execution) scanLock(request *kvrpcpb.ScanLockRequest, response *kvrpcpb.ScanLockResponse) *failure {
	if err := e.checkMaxTS(request.MaxVersion, true); err != nil {
		return err
	}
	if err := e.checkRegion(access{}); err != nil {
		return err
	}
	if len(request.EndKey) > 0 && string(request.StartKey) > string(request.EndKey) {
		e.result.UnsafeReason = "ScanLock has an inverted range"
	}
	e.RaiseMaxTS(e.call.StoreID, request.MaxVersion)
	if err := e.region.checkSeek(encodeKey(string(request.StartKey))); err != nil && len(request.StartKey) > 0 {
		return err
	}
	keys, lockCount := e.listRegionKeys(string(request.StartKey), string(request.EndKey)), uint32(0)
	countsKeys := slices.ContainsFunc(keys, func(key string) bool {
		return e.hasInMemoryLock(key) && e.keys[key].locks.members[0].startTS <= request.MaxVersion
	})
	for _, key := range keys {
		if request.Limit > 0 && len(response.Locks) == int(request.Limit) {
			break
		}
		// TiKV prefers a key's stored lock to a newer one in memory.
		locks := e.getStoredLocks(key)
		if locks.isEmpty() {
			locks = e.keys[key].locks
		}
		locks = locks.filterMembers(func(l lock) bool { return l.startTS <= request.MaxVersion })
		if request.Limit > 0 && !countsKeys {
			locks.members = locks.members[:min(len(locks.members), int(request.Limit-lockCount))]
		}
		if !locks.isEmpty() {
			lockCount += uint32(len(locks.members))
			response.Locks = append(response.Locks, locks.toInfo(key))
		}
	}
	return nil
}
