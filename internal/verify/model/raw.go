package model

import (
	"cmp"
	"hash/crc64"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// rawKey is a key of the raw API. It is compared with region bounds as it is.
// TiKV stores raw and transactional keys together and does not support mixing
// them; the model keeps them apart.
type rawKey struct{ columnFamily, key string }

func parseColumnFamily(name string) (string, *failure) {
	if name = cmp.Or(name, defaultFamily); name != defaultFamily && name != lockFamily && name != writeFamily {
		return "", newAbort(storageLayer, "InvalidCf(%q)", name).withText("invalid cf name: %s", name)
	}
	return name, nil
}

func (e *execution) beginRawRead(columnFamily string) (string, *failure) {
	if err := e.checkAPIVersion(); err != nil {
		return "", err
	}
	if err := e.checkRegion(access{isRead: true}); err != nil {
		return "", err
	}
	return parseColumnFamily(columnFamily)
}

func (e *execution) loadRaw(columnFamily string, key []byte) (value string, exists bool, err *failure) {
	if !e.region.contains(string(key)) {
		return "", false, e.region.newOutsideAbort(string(key))
	}
	value, exists = e.rawKeys[rawKey{columnFamily, string(key)}]
	return value, exists, nil
}

func (e *execution) rawGet(request *kvrpcpb.RawGetRequest, response *kvrpcpb.RawGetResponse) *failure {
	columnFamily, err := e.beginRawRead(request.Cf)
	if err != nil {
		return err
	}
	value, exists, err := e.loadRaw(columnFamily, request.Key)
	response.Value, response.NotFound = []byte(value), !exists
	return err
}

func (e *execution) rawBatchGet(request *kvrpcpb.RawBatchGetRequest, response *kvrpcpb.RawBatchGetResponse) *failure {
	columnFamily, err := e.beginRawRead(request.Cf)
	if err != nil {
		return err
	}
	for _, key := range request.Keys {
		if value, exists, err := e.loadRaw(columnFamily, key); err != nil {
			response.Pairs = append(response.Pairs, &kvrpcpb.KvPair{Error: err.keyError})
		} else if exists {
			response.Pairs = append(response.Pairs, &kvrpcpb.KvPair{Key: key, Value: []byte(value)})
		}
	}
	return nil
}

func (e *execution) rawGetKeyTTL(request *kvrpcpb.RawGetKeyTTLRequest, _ *kvrpcpb.RawGetKeyTTLResponse) *failure {
	if _, err := e.beginRawRead(request.Cf); err != nil {
		return err
	}
	return newPanic("RawGetKeyTTL on a store without TTLs")
}

type rawScanOptions struct {
	columnFamily         string
	limit                uint32
	isKeyOnly, isReverse bool
}

// scanRaw starts at start, exclusive if reverse, and ends at end; "" ends nowhere.
func (e *execution) scanRaw(start, end string, options rawScanOptions) ([]*kvrpcpb.KvPair, *failure) {
	if options.limit == 0 {
		return nil, nil
	}
	var keys []string
	for k := range e.rawKeys {
		isInRange := k.key >= start && (end == "" || k.key < end)
		if options.isReverse {
			isInRange = k.key < start && k.key >= end
		}
		if isInRange && k.columnFamily == options.columnFamily && e.region.contains(k.key) {
			keys = append(keys, k.key)
		}
	}
	slices.Sort(keys)
	if options.isReverse {
		slices.Reverse(keys)
	}
	var pairs []*kvrpcpb.KvPair
	for _, key := range keys[:min(len(keys), int(options.limit))] {
		pair := &kvrpcpb.KvPair{Key: []byte(key)}
		if !options.isKeyOnly {
			pair.Value = []byte(e.rawKeys[rawKey{options.columnFamily, key}])
		}
		pairs = append(pairs, pair)
	}
	return pairs, e.region.checkSeek(start)
}

func (e *execution) rawScan(request *kvrpcpb.RawScanRequest, response *kvrpcpb.RawScanResponse) *failure {
	columnFamily, err := e.beginRawRead(request.Cf)
	if err == nil {
		options := rawScanOptions{columnFamily, request.Limit, request.KeyOnly, request.Reverse}
		response.Kvs, err = e.scanRaw(string(request.StartKey), string(request.EndKey), options)
	}
	return err
}

func (e *execution) rawBatchScan(request *kvrpcpb.RawBatchScanRequest, response *kvrpcpb.RawBatchScanResponse) *failure {
	columnFamily, err := e.beginRawRead(request.Cf)
	if err != nil {
		return err
	}
	// A range without an end runs to the start of the next one.
	ends := make([]string, len(request.Ranges))
	for index, keys := range request.Ranges {
		start := string(keys.StartKey)
		if ends[index] = string(keys.EndKey); ends[index] == "" && index+1 < len(ends) {
			ends[index] = string(request.Ranges[index+1].StartKey)
		}
		if ends[index] != "" && (start == ends[index] || (start > ends[index]) != request.Reverse) {
			return newOtherAbort(storageLayer, "Invalid KeyRanges")
		}
	}
	for index, keys := range request.Ranges {
		pairs, err := e.scanRaw(string(keys.StartKey), ends[index], rawScanOptions{columnFamily, request.EachLimit, request.KeyOnly, request.Reverse})
		if err != nil {
			return err
		}
		response.Kvs = append(response.Kvs, pairs...)
	}
	return nil
}

func (e *execution) rawChecksum(request *kvrpcpb.RawChecksumRequest, response *kvrpcpb.RawChecksumResponse) *failure {
	columnFamily, err := e.beginRawRead("")
	if err != nil {
		return err
	}
	for _, keys := range request.Ranges {
		pairs, err := e.scanRaw(string(keys.StartKey), string(keys.EndKey), rawScanOptions{columnFamily: columnFamily, limit: 1 << 30})
		if err != nil {
			return err
		}
		for _, pair := range pairs {
			response.Checksum ^= crc64.Checksum(slices.Concat(pair.Key, pair.Value), crc64.MakeTable(crc64.ECMA))
			response.TotalKvs++
			response.TotalBytes += uint64(len(pair.Key) + len(pair.Value))
		}
	}
	return nil
}

type rawWrite struct {
	columnFamily string
	pairs        []*kvrpcpb.KvPair
	ttls         []uint64
	// isAtomic is for_cas: the write takes latches and skips the key size check.
	isDelete, isAtomic bool
	// isBatch, like isAtomic, checks the column family before the keys and TTLs.
	isBatch bool
}

// listAppliedPairs drops the pairs beyond a list of several TTLs.
func (w rawWrite) listAppliedPairs() []*kvrpcpb.KvPair {
	if len(w.ttls) > 1 {
		return w.pairs[:min(len(w.pairs), len(w.ttls))]
	}
	return w.pairs
}

func (e *execution) beginRawWrite(write rawWrite) (string, *failure) {
	if err := e.checkAPIVersion(); err != nil {
		return "", err
	}
	columnFamily, err := parseColumnFamily(write.columnFamily)
	longKeyIndex := slices.IndexFunc(write.pairs, func(p *kvrpcpb.KvPair) bool { return len(p.Key) > maxEncodedKeyBytes })
	switch {
	case err != nil && (write.isBatch || write.isAtomic):
		return "", err
	case !write.isAtomic && longKeyIndex >= 0:
		return "", newKeyTooLarge(len(write.pairs[longKeyIndex].Key))
	case slices.ContainsFunc(write.ttls, func(ttl uint64) bool { return ttl != 0 }):
		return "", newAbort(storageLayer, "TtlNotEnabled").withText("ttl is not enabled, but get put request with ttl")
	case err != nil:
		return "", err
	case !write.isAtomic && len(write.pairs) == 0:
		return "", newAbort(engineLayer, "EmptyRequest").withText("an empty request")
	case !write.isDelete && slices.ContainsFunc(write.listAppliedPairs(), func(p *kvrpcpb.KvPair) bool { return isTransactionalRecord(columnFamily, p) }):
		e.result.UnsafeReason = "a raw write changes the records of transactions"
		return "", &failure{text: "column family " + columnFamily + " takes no raw write of a transactional record: transactions would not see it", keyError: &kvrpcpb.KeyError{}}
	case !write.isAtomic:
		return columnFamily, e.checkRegion(access{skipsSnapshot: true})
	}
	return columnFamily, e.beginWrite(len(write.pairs))
}

func (e *execution) writeRaw(write rawWrite) *failure {
	columnFamily, err := e.beginRawWrite(write)
	if err != nil {
		return err
	}
	write.pairs = write.listAppliedPairs()
	for _, pair := range write.pairs {
		e.countWrite(columnFamily, len(pair.Key), len(pair.Value))
	}
	if err := e.checkEntrySize(write.isAtomic); err != nil {
		return err
	}
	for _, pair := range write.pairs {
		if !e.region.contains(string(pair.Key)) {
			return e.region.newKeyNotInRegion(string(pair.Key))
		}
	}
	for _, pair := range write.pairs {
		if key := (rawKey{columnFamily, string(pair.Key)}); write.isDelete {
			delete(e.rawKeys, key)
		} else {
			e.rawKeys[key] = string(pair.Value)
		}
	}
	return nil
}

func toPairs(keys ...[]byte) []*kvrpcpb.KvPair {
	var pairs []*kvrpcpb.KvPair
	for _, key := range keys {
		pairs = append(pairs, &kvrpcpb.KvPair{Key: key})
	}
	return pairs
}

func (e *execution) rawPut(request *kvrpcpb.RawPutRequest, _ *kvrpcpb.RawPutResponse) *failure {
	pairs := []*kvrpcpb.KvPair{{Key: request.Key, Value: request.Value}}
	return e.writeRaw(rawWrite{columnFamily: request.Cf, pairs: pairs, ttls: []uint64{request.Ttl}, isAtomic: request.ForCas})
}

func (e *execution) rawBatchPut(request *kvrpcpb.RawBatchPutRequest, _ *kvrpcpb.RawBatchPutResponse) *failure {
	ttls := request.Ttls
	if len(ttls) == 1 {
		ttls = slices.Repeat(ttls, len(request.Pairs))
	}
	return e.writeRaw(rawWrite{columnFamily: request.Cf, pairs: request.Pairs, ttls: ttls, isBatch: true, isAtomic: request.ForCas})
}

func (e *execution) rawDelete(request *kvrpcpb.RawDeleteRequest, _ *kvrpcpb.RawDeleteResponse) *failure {
	return e.writeRaw(rawWrite{columnFamily: request.Cf, pairs: toPairs(request.Key), isDelete: true, isAtomic: request.ForCas})
}

func (e *execution) rawBatchDelete(request *kvrpcpb.RawBatchDeleteRequest, _ *kvrpcpb.RawBatchDeleteResponse) *failure {
	return e.writeRaw(rawWrite{columnFamily: request.Cf, pairs: toPairs(request.Keys...), isBatch: true, isDelete: true, isAtomic: request.ForCas})
}

func (e *execution) rawDeleteRange(request *kvrpcpb.RawDeleteRangeRequest, _ *kvrpcpb.RawDeleteRangeResponse) *failure {
	// Only this command checks the key size before the API version.
	for _, bound := range [][]byte{request.StartKey, request.EndKey} {
		if len(bound) > maxEncodedKeyBytes {
			return newKeyTooLarge(len(bound))
		}
	}
	columnFamily, err := e.beginRawWrite(rawWrite{columnFamily: request.Cf, pairs: toPairs(request.StartKey, request.EndKey)})
	if err != nil {
		return err
	}
	start, end := string(request.StartKey), string(request.EndKey)
	if err := e.region.checkDeletion(start, end); err != nil {
		return err
	}
	for k := range e.rawKeys {
		if k.columnFamily == columnFamily && k.key >= start && (end == "" || k.key < end) {
			delete(e.rawKeys, k)
		}
	}
	return nil
}

func (e *execution) rawCompareAndSwap(request *kvrpcpb.RawCASRequest, response *kvrpcpb.RawCASResponse) *failure {
	write := rawWrite{
		columnFamily: request.Cf, pairs: []*kvrpcpb.KvPair{{Key: request.Key, Value: request.Value}},
		ttls: []uint64{request.Ttl}, isAtomic: true,
	}
	columnFamily, err := e.beginRawWrite(write)
	if err != nil {
		return err
	}
	value, exists, err := e.loadRaw(columnFamily, request.Key)
	response.PreviousValue, response.PreviousNotExist = []byte(value), !exists
	response.Succeed = exists != request.PreviousNotExist && (!exists || value == string(request.PreviousValue))
	if err != nil || !response.Succeed {
		return err
	}
	return e.writeRaw(write)
}
