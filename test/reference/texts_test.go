package reference

import (
	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

func init() { scenarios["source_locations"] = compareSourceLocations }

// compareSourceLocations covers each error whose text names a line of TiKV's source.
func compareSourceLocations(s *session) {
	key, startTS := s.makeKey("k"), s.allocateTS()
	shared := buildLockRequest(startTS, kvrpcpb.Op_SharedPessimisticLock, key)
	shared.PrimaryLock = s.makeKey("primary")
	s.requireSuccess(shared)
	buildPessimistic := func(op kvrpcpb.Op, edit func(*kvrpcpb.PrewriteRequest)) proto.Message {
		request := buildPrewrite(startTS, op, nil, key)
		request.PrimaryLock, request.ForUpdateTs = shared.PrimaryLock, startTS
		request.PessimisticActions = []kvrpcpb.PrewriteRequest_PessimisticAction{kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK}
		edit(request)
		return request
	}
	fair := buildLockRequest(startTS, kvrpcpb.Op_PessimisticLock, s.makeKey("a"), s.makeKey("b"))
	fair.WakeUpMode = kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock
	for _, request := range []proto.Message{
		fair,
		buildPessimistic(kvrpcpb.Op_Put, func(*kvrpcpb.PrewriteRequest) {}),
		buildPessimistic(kvrpcpb.Op_CheckNotExists, func(*kvrpcpb.PrewriteRequest) {}),
		buildPessimistic(kvrpcpb.Op_SharedLock, func(r *kvrpcpb.PrewriteRequest) { r.TryOnePc = true }),
		buildPessimistic(kvrpcpb.Op_SharedLock, func(r *kvrpcpb.PrewriteRequest) { r.UseAsyncCommit = true }),
		buildPessimistic(kvrpcpb.Op_Put, func(r *kvrpcpb.PrewriteRequest) {
			r.ForUpdateTsConstraints = []*kvrpcpb.PrewriteRequest_ForUpdateTSConstraint{{Index: 5}}
		}),
		&kvrpcpb.FlushRequest{Mutations: []*kvrpcpb.Mutation{{Key: s.makeKey("a")}}, StartTs: startTS},
		&kvrpcpb.DeleteRangeRequest{StartKey: key, EndKey: s.start},
		&kvrpcpb.SplitRegionRequest{},
		&kvrpcpb.SplitRegionRequest{SplitKeys: [][]byte{{}}, IsRawKv: true},
		&kvrpcpb.SplitRegionRequest{SplitKeys: [][]byte{s.start}},
	} {
		s.compareAnswer("refusal", request)
	}
}
