package reference

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

func init() {
	scenarios["contexts"] = compareContexts
	scenarios["bounds"] = compareKeysOutsideRegion
}

func compareContexts(s *session) {
	edits := map[string]func(*kvrpcpb.Context){
		"valid":                   func(*kvrpcpb.Context) {},
		"no context":              nil,
		"empty context":           func(c *kvrpcpb.Context) { c.Reset() },
		"no region":               func(c *kvrpcpb.Context) { c.RegionId = 0 },
		"other region":            func(c *kvrpcpb.Context) { c.RegionId = 1 << 50 },
		"no peer":                 func(c *kvrpcpb.Context) { c.Peer = nil },
		"no peer id":              func(c *kvrpcpb.Context) { c.Peer.Id = 0 },
		"no store id":             func(c *kvrpcpb.Context) { c.Peer.StoreId = 0 },
		"other peer id":           func(c *kvrpcpb.Context) { c.Peer.Id = s.follower.Id },
		"other store":             func(c *kvrpcpb.Context) { c.Peer = s.follower },
		"follower":                func(c *kvrpcpb.Context) { c.Peer = s.follower },
		"no epoch":                func(c *kvrpcpb.Context) { c.RegionEpoch = nil },
		"future epoch":            func(c *kvrpcpb.Context) { c.RegionEpoch.Version++ },
		"no conf_ver":             func(c *kvrpcpb.Context) { c.RegionEpoch.ConfVer = 0 },
		"old term":                func(c *kvrpcpb.Context) { c.Term = 1 },
		"future term":             func(c *kvrpcpb.Context) { c.Term = 1000 },
		"other cluster":           func(c *kvrpcpb.Context) { c.ClusterId = 1 },
		"API V1TTL":               func(c *kvrpcpb.Context) { c.ApiVersion = kvrpcpb.APIVersion_V1TTL },
		"API V2":                  func(c *kvrpcpb.Context) { c.ApiVersion = kvrpcpb.APIVersion_V2 },
		"keyspace":                func(c *kvrpcpb.Context) { c.KeyspaceId = 7 },
		"unknown isolation level": func(c *kvrpcpb.Context) { c.IsolationLevel = 7 },
		"unknown priority":        func(c *kvrpcpb.Context) { c.Priority = -1 },
		"unknown peer role":       func(c *kvrpcpb.Context) { c.Peer.Role = 7 },
		"unknown origin":          func(c *kvrpcpb.Context) { c.RequestOrigin = 7 },
		"buckets":                 func(c *kvrpcpb.Context) { c.BucketsVersion = 7 },
	}
	for _, name := range slices.Sorted(maps.Keys(edits)) {
		requests := append(s.buildKeyRequests(s.makeKey(name)), s.buildRawRequests(s.makeRawKey(name), "")...)
		for _, request := range append(requests,
			&kvrpcpb.SplitRegionRequest{SplitKeys: [][]byte{[]byte("z")}},
			&kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: s.start, EndKey: s.end, Version: s.allocateTS(), StartTs: s.lastTS + 1},
			&kvrpcpb.FlashbackToVersionRequest{StartKey: s.start, EndKey: s.end, Version: s.lastTS, StartTs: s.lastTS + 1, CommitTs: s.lastTS + 2},
		) {
			var requestContext *kvrpcpb.Context
			if edit := edits[name]; edit != nil {
				requestContext = s.newContext()
				edit(requestContext)
			}
			storeID := s.leader.StoreId
			if name == "follower" {
				storeID = s.follower.StoreId
			}
			// TiKV answers NotLeader without any other check while the previous write holds the
			// latch, and its followers apply the end of the previous flashback with a delay.
			var text string
			s.waitUntil("the end of the previous request", func() bool {
				text = formatAnswer(s.sendOnce(s.t.Context(), storeID, setContext(request, requestContext)))
				return !s.isTiKV || !strings.Contains(text, "leader may None") && !strings.Contains(text, "FlashbackInProgress")
			})
			s.recordText(fmt.Sprintf("%s: %T", name, request), text)
		}
	}
	s.waitUntil("the end of the last flashback", func() bool {
		return !s.isTiKV || !strings.Contains(formatAnswer(s.sendRequest(&kvrpcpb.GetRequest{Key: s.start, Version: 1})), "FlashbackInProgress")
	})
	otherCluster := s.newContext()
	otherCluster.ClusterId = 1
	s.compareAnswer("other cluster", &kvrpcpb.GetLockWaitInfoRequest{Context: otherCluster})
	s.compareAnswer("other cluster", &kvrpcpb.GetHealthFeedbackRequest{Context: otherCluster})
	s.compareAnswer("other cluster", &kvrpcpb.BroadcastTxnStatusRequest{Context: otherCluster})
	s.commitMutations(kvrpcpb.Op_Put, "v", s.start)
	_, _ = s.sendRequest(&kvrpcpb.UnsafeDestroyRangeRequest{Context: otherCluster, StartKey: s.start, EndKey: s.end})
	get := &kvrpcpb.GetRequest{Key: s.start, Version: s.allocateTS()}
	s.checkDeviation("row after another cluster's deletion", formatAnswer(s.sendRequest(get)), "not_found", "value")
	s.compareAnswer("unknown op", buildPrewrite(s.allocateTS(), 99, nil, s.start))
	prewrite := buildPrewrite(s.allocateTS(), kvrpcpb.Op_Put, nil, s.makeKeys("", 2)...)
	prewrite.ForUpdateTs, prewrite.PessimisticActions = s.lastTS, []kvrpcpb.PrewriteRequest_PessimisticAction{9, 0}
	s.compareAnswer("unknown action", prewrite)
	s.compareAnswer("unknown action", &kvrpcpb.ScanLockRequest{MaxVersion: s.lastTS})
	s.compareAnswer("unknown algorithm", &kvrpcpb.RawChecksumRequest{Algorithm: 9})
}

func compareKeysOutsideRegion(s *session) {
	for _, key := range []string{"a", "z"} {
		for _, request := range append(s.buildKeyRequests([]byte(key)), s.buildRawRequests([]byte(key), "")...) {
			s.compareAnswer("key "+key, request)
		}
		for _, request := range s.buildReads([]byte(key), s.lastTS) {
			readCommitted := s.newContext()
			readCommitted.IsolationLevel = kvrpcpb.IsolationLevel_RC
			s.compareAnswer("read committed, key "+key, setContext(request, readCommitted))
		}
	}
}
