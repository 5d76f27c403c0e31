package reference

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/util/codec"
)

func init() {
	scenarios["raw"] = compareRawCommands
	scenarios["raw_split"] = compareRawSplit
	scenarios["rawkey"] = checkUndecodableRawSplit
	scenarios["raw_snapshot"] = compareRawScanBesideWrites
}

func compareRawCommands(s *session) {
	a, b, c, value := s.makeRawKey("a"), s.makeRawKey("b"), s.makeRawKey("c"), []byte("v")
	for _, family := range []string{"default", "raft", "Default"} {
		for _, request := range s.buildRawRequests(a, family) {
			s.compareAnswer("family "+family, request)
		}
	}
	pairs := []*kvrpcpb.KvPair{{Key: a, Value: value}, {Key: b}, {Key: c, Value: value}}
	for _, request := range []proto.Message{
		&kvrpcpb.RawPutRequest{Key: a, Ttl: 1},
		&kvrpcpb.RawPutRequest{Key: a, Ttl: 1, ForCas: true},
		&kvrpcpb.RawCASRequest{Key: a, Ttl: 1, PreviousNotExist: true},
		&kvrpcpb.RawBatchPutRequest{},
		&kvrpcpb.RawBatchDeleteRequest{},
		&kvrpcpb.RawBatchPutRequest{Pairs: pairs, Ttls: []uint64{1}},
		&kvrpcpb.RawBatchPutRequest{Pairs: pairs, Ttls: []uint64{0, 0}},
		&kvrpcpb.RawBatchGetRequest{Keys: [][]byte{c, b, a, a}},
		&kvrpcpb.RawBatchPutRequest{Pairs: pairs, ForCas: true},
		&kvrpcpb.RawGetRequest{Key: b},
		&kvrpcpb.RawBatchPutRequest{Pairs: append(pairs[:2:2], &kvrpcpb.KvPair{Key: padKey(s.makeRawKey(""), 9000)}), Ttls: []uint64{0, 0}},
		&kvrpcpb.RawBatchGetRequest{},
		&kvrpcpb.RawCASRequest{Key: b, PreviousNotExist: true},
		&kvrpcpb.RawCASRequest{Key: b, Value: value},
		&kvrpcpb.RawScanRequest{StartKey: a},
		&kvrpcpb.RawScanRequest{StartKey: a, Limit: 9, KeyOnly: true},
		&kvrpcpb.RawScanRequest{StartKey: c, Limit: 9, Reverse: true},
		&kvrpcpb.RawScanRequest{StartKey: c, EndKey: a, Limit: 9},
		&kvrpcpb.RawScanRequest{StartKey: a, EndKey: c, Limit: 9, Reverse: true},
		&kvrpcpb.RawScanRequest{Limit: 9},
		&kvrpcpb.RawBatchScanRequest{EachLimit: 9},
		&kvrpcpb.RawBatchScanRequest{EachLimit: 9, Ranges: []*kvrpcpb.KeyRange{{StartKey: a}, {StartKey: b}}},
		&kvrpcpb.RawBatchScanRequest{EachLimit: 9, Ranges: []*kvrpcpb.KeyRange{{StartKey: b}, {StartKey: a}}},
		&kvrpcpb.RawBatchScanRequest{EachLimit: 9, Ranges: []*kvrpcpb.KeyRange{{StartKey: c}, {StartKey: b}}, Reverse: true},
		&kvrpcpb.RawChecksumRequest{},
		&kvrpcpb.RawChecksumRequest{Ranges: []*kvrpcpb.KeyRange{{StartKey: a, EndKey: c}, {StartKey: b}}},
		&kvrpcpb.RawChecksumRequest{Ranges: []*kvrpcpb.KeyRange{{StartKey: c, EndKey: a}}},
		&kvrpcpb.RawCoprocessorRequest{CoprName: "plugin"},
		&kvrpcpb.RawDeleteRangeRequest{StartKey: c, EndKey: a},
		&kvrpcpb.RawDeleteRangeRequest{StartKey: a},
		&kvrpcpb.RawDeleteRangeRequest{StartKey: a, EndKey: c},
		&kvrpcpb.RawScanRequest{StartKey: a, Limit: 9},
	} {
		s.compareAnswer(request.String(), request)
	}

	s.commitMutations(kvrpcpb.Op_Put, "v", s.makeKey("row"))
	scan := &kvrpcpb.RawScanRequest{StartKey: s.region.StartKey, Limit: 9, Cf: "write"}
	s.checkDeviation("raw scan of transactional records", formatAnswer(s.sendRequest(scan)), "^kvs:", "^$")
	// On TiKV a raw deletion removes an acknowledged commit.
	s.requireSuccess(&kvrpcpb.RawDeleteRangeRequest{StartKey: s.region.StartKey, EndKey: s.region.EndKey, Cf: "write"})
	get := &kvrpcpb.GetRequest{Key: s.makeKey("row"), Version: s.allocateTS()}
	s.checkDeviation("row after a raw deletion", formatAnswer(s.sendRequest(get)), "not_found", "value")
}

// compareRawSplit splits at a memcomparable key, which both engines keep.
func compareRawSplit(s *session) {
	s.compareAnswer("raw split", &kvrpcpb.SplitRegionRequest{
		SplitKeys: [][]byte{append(codec.EncodeBytes(nil, s.makeKey("m")), "suffix"...)}, IsRawKv: true})
}

// checkUndecodableRawSplit shows that a bound in another form ends transactions on TiKV.
func checkUndecodableRawSplit(s *session) {
	key, regionID := s.makeKey("a"), s.region.Id
	s.commitMutations(kvrpcpb.Op_Put, "v", key)
	s.requireSuccess(&kvrpcpb.SplitRegionRequest{SplitKeys: [][]byte{s.makeKey("m")}, IsRawKv: true})
	s.waitUntil("the split", func() bool { return s.locateRegion(key) && s.region.Id != regionID })
	client, err := txnkv.NewClient(s.pdAddresses)
	require.NoError(s.t, err)
	defer client.Close()
	_, err = client.GetSnapshot(s.getTimestamp(s.t)).Get(s.t.Context(), key)
	s.checkDeviation("transactional read", fmt.Sprint(err), "decode", "^<nil>$")
	// Other scenarios scan the regions.
	s.postJSON(s.t, "/pd/api/v1/operators", fmt.Sprintf(`{"name":"merge-region","source_region_id":%d,"target_region_id":%d}`, s.region.Id, regionID))
	s.waitUntil("the merge", func() bool { return s.locateRegion(key) && s.region.Id == regionID })
}

// compareRawScanBesideWrites counts the scans that see a part of a batch.
func compareRawScanBesideWrites(s *session) {
	const keyCount = 3000
	buildPut := func(value byte, indexes ...int) proto.Message {
		request := &kvrpcpb.RawBatchPutRequest{Context: s.newContext()}
		for _, index := range indexes {
			request.Pairs = append(request.Pairs, &kvrpcpb.KvPair{Key: s.makeRawKey(fmt.Sprintf("%06d", index)), Value: bytes.Repeat([]byte{value}, 1000)})
		}
		return request
	}
	s.requireSuccess(buildPut(0, rand.Perm(keyCount)...))
	ctx, cancel := context.WithCancel(s.t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for value := byte(1); ctx.Err() == nil; value++ {
			_, _ = s.sendOnce(ctx, s.leader.StoreId, buildPut(value, 0, keyCount-1))
		}
	})
	defer writer.Wait()
	defer cancel()
	for range 30 {
		response, err := s.sendRequest(&kvrpcpb.RawScanRequest{StartKey: s.region.StartKey, Limit: keyCount})
		require.NoError(s.t, err)
		pairs := response.(*kvrpcpb.RawScanResponse).Kvs
		s.recordText("scan is one snapshot", pairs[0].Value[0] == pairs[keyCount-1].Value[0])
	}
}
