package reference

import (
	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

func init() { scenarios["raw"] = compareRawCommands }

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
}
