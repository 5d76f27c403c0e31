package reference

import (
	"fmt"
	"math"
	"regexp"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc/metadata"
)

// secondTS is one second as a difference of timestamps.
const secondTS = 1000 << 18

var safeTSPattern = regexp.MustCompile(`(peer |safe_ts[: ])\d+`)

func init() {
	scenarios["follower_reads"] = compareFollowerReads
	scenarios["safe_ts"] = compareSafeTimestamps
	scenarios["forwarding"] = compareForwarding
}

func (s *session) buildReads(key []byte, ts uint64) []proto.Message {
	return []proto.Message{
		&kvrpcpb.GetRequest{Key: key, Version: ts},
		&kvrpcpb.BatchGetRequest{Keys: [][]byte{key}, Version: ts},
		&kvrpcpb.ScanRequest{StartKey: key, EndKey: s.end, Version: ts, Limit: 1},
	}
}

// sendToPeer sends a stale read, or else a replica read.
func (s *session) sendToPeer(peer *metapb.Peer, isStale bool, request proto.Message) string {
	if isStale && peer == s.leader {
		// A TiKV leader whose lease has expired refuses a stale read as a follower does. An ordinary read renews
		// the lease, and at version 1 it leaves max_ts unchanged.
		s.requireSuccess(&kvrpcpb.GetRequest{Key: s.start, Version: 1})
	}
	requestContext := s.newContext()
	requestContext.Peer, requestContext.StaleRead, requestContext.ReplicaRead = peer, isStale, !isStale
	return formatAnswer(s.sendOnce(s.t.Context(), peer.StoreId, setContext(request, requestContext)))
}

func compareFollowerReads(s *session) {
	committed, locked := s.makeKey("committed"), s.makeKey("locked")
	s.commitMutations(kvrpcpb.Op_Put, "v", committed)
	lockTS := s.allocateTS()
	s.requireSuccess(buildPrewrite(lockTS, kvrpcpb.Op_Put, nil, locked))
	requests := append(s.buildReads(committed, s.allocateTS()), s.buildReads(locked, s.lastTS)...)
	requests = append(requests,
		&kvrpcpb.BufferBatchGetRequest{Keys: [][]byte{locked}, Version: lockTS},
		&kvrpcpb.ScanLockRequest{MaxVersion: s.lastTS},
		&kvrpcpb.MvccGetByKeyRequest{Key: committed},
		&kvrpcpb.MvccGetByStartTsRequest{StartTs: 1},
		&kvrpcpb.RawGetRequest{Key: s.makeRawKey("k")},
		&kvrpcpb.RawScanRequest{StartKey: s.makeRawKey("k"), Limit: 1},
		&kvrpcpb.RawPutRequest{Key: s.makeRawKey("k"), Value: []byte("v")},
		&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{locked}, StartVersion: lockTS})
	for _, request := range requests {
		s.recordText(fmt.Sprintf("follower: %T", request), s.sendToPeer(s.follower, false, request))
		s.recordText(fmt.Sprintf("leader: %T", request), s.sendToPeer(s.leader, false, request))
	}
}

// waitForSafeTS waits until each peer's safe timestamp reaches minTS, and requires that none exceeds maxTS.
func (s *session) waitForSafeTS(minTS, maxTS uint64) {
	s.t.Helper()
	s.waitForRangeSafeTS(&kvrpcpb.KeyRange{StartKey: s.makeRawKey("a"), EndKey: s.makeRawKey("b")}, minTS, maxTS)
}

func (s *session) waitForRangeSafeTS(keys *kvrpcpb.KeyRange, minTS, maxTS uint64) {
	s.t.Helper()
	request := &kvrpcpb.StoreSafeTSRequest{KeyRange: keys}
	for _, peer := range s.region.Peers {
		s.waitUntil(fmt.Sprintf("safe timestamp %d on store %d", minTS, peer.StoreId), func() bool {
			response, err := s.sendOnce(s.t.Context(), peer.StoreId, request)
			require.NoError(s.t, err)
			safeTS := response.(*kvrpcpb.StoreSafeTSResponse).SafeTs
			require.LessOrEqual(s.t, safeTS, maxTS, "isTiKV=%t", s.isTiKV)
			return safeTS >= minTS
		})
	}
}

// requireSafeTSStays requires for 5 s that each peer's safe timestamp is in [minTS, maxTS].
func (s *session) requireSafeTSStays(minTS, maxTS uint64) {
	s.t.Helper()
	endTS := s.getTimestamp(s.t) + 5*secondTS
	s.waitUntil("the end of the observation", func() bool {
		s.waitForSafeTS(minTS, maxTS)
		return s.getTimestamp(s.t) > endTS
	})
}

func compareSafeTimestamps(s *session) {
	key, locked := s.makeKey("k"), s.makeKey("locked")
	s.lastTS = s.getTimestamp(s.t)
	s.commitMutations(kvrpcpb.Op_Put, "v", key)
	readTS := s.lastTS
	// A pessimistic lock does not hold the safe timestamp back.
	s.requireSuccess(buildLockRequest(s.allocateTS(), kvrpcpb.Op_PessimisticLock, key))
	s.waitForSafeTS(s.allocateTS(), math.MaxUint64)

	lockTS := s.getTimestamp(s.t)
	s.requireSuccess(buildPrewrite(lockTS, kvrpcpb.Op_Put, nil, locked))
	s.requireSafeTSStays(lockTS-1, lockTS+secondTS)
	for _, peer := range []*metapb.Peer{s.leader, s.follower} {
		for _, request := range append(s.buildReads(key, readTS), s.buildReads(locked, readTS)...) {
			s.recordText(fmt.Sprintf("stale read, isLeader=%t: %T", peer == s.leader, request), s.sendToPeer(peer, true, request))
		}
	}
	now := s.getTimestamp(s.t)
	for _, request := range s.buildReads(key, now) {
		s.recordText(fmt.Sprintf("stale read above the leader's safe timestamp: %T", request), s.sendToPeer(s.leader, true, request))
		s.recordText(fmt.Sprintf("stale read above a follower's safe timestamp: %T", request),
			safeTSPattern.ReplaceAllString(s.sendToPeer(s.follower, true, request), "${1}N"))
	}
	// The lock does not hold back the region before the session's.
	s.waitForRangeSafeTS(&kvrpcpb.KeyRange{StartKey: codec.EncodeBytes(nil, s.start[:len(s.start)-1]), EndKey: s.region.StartKey}, now, math.MaxUint64)
	require.Contains(s.t, s.sendToPeer(s.leader, true, &kvrpcpb.GetRequest{Key: locked, Version: now}), "error:<locked:")
	future := &kvrpcpb.GetRequest{Key: key, Version: s.getTimestamp(s.t) + 30*secondTS}
	require.Contains(s.t, s.sendToPeer(s.follower, true, future), "data_is_not_ready")
	s.checkDeviation("stale read in the future on the leader", s.sendToPeer(s.leader, true, future), `value:"v"`, "data_is_not_ready")
	s.requireSuccess(&kvrpcpb.ResolveLockRequest{StartVersion: lockTS})
	s.waitForSafeTS(now, math.MaxUint64)

	// A pipelined transaction releases the safe timestamp by broadcasting its min_commit_ts.
	startTS := s.getTimestamp(s.t)
	s.requireSuccess(&kvrpcpb.FlushRequest{Mutations: []*kvrpcpb.Mutation{{Key: locked}}, PrimaryKey: locked, StartTs: startTS, Generation: 1, LockTtl: 600_000})
	s.requireSafeTSStays(now, startTS+secondTS)
	minCommitTS := s.getTimestamp(s.t)
	s.requireSuccess(&kvrpcpb.TxnHeartBeatRequest{PrimaryLock: locked, StartVersion: startTS, MinCommitTs: minCommitTS})
	for storeID := range s.connections {
		_, err := s.sendOnce(s.t.Context(), storeID, &kvrpcpb.BroadcastTxnStatusRequest{TxnStatus: []*kvrpcpb.TxnStatus{{StartTs: startTS, MinCommitTs: minCommitTS}}})
		require.NoError(s.t, err)
	}
	s.requireSafeTSStays(minCommitTS-1, minCommitTS)
	s.requireSuccess(&kvrpcpb.ResolveLockRequest{StartVersion: startTS})
}

func compareForwarding(s *session) {
	// The second key is outside the region.
	for _, key := range [][]byte{s.makeKey("k"), []byte("a")} {
		ctx := metadata.AppendToOutgoingContext(s.t.Context(), "tikv-forwarded-host", s.addresses[s.leader.StoreId])
		for _, request := range append(s.buildKeyRequests(key), s.buildRawRequests(s.makeRawKey("k"), "")...) {
			s.recordText(fmt.Sprintf("%s: %T", key, request), formatAnswer(s.sendOnce(ctx, s.follower.StoreId, setContext(request, s.newContext()))))
		}
	}
	for _, host := range []string{"", s.addresses[s.leader.StoreId]} {
		ctx := metadata.AppendToOutgoingContext(s.t.Context(), "tikv-forwarded-host", host)
		request := &kvrpcpb.GetRequest{Context: s.newContext(), Key: s.start, Version: s.lastTS}
		s.recordText(fmt.Sprintf("sent to the leader, hasHost=%t", host != ""), formatAnswer(s.sendOnce(ctx, s.leader.StoreId, request)))
	}
}
