package reference

import (
	"fmt"
	"strings"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/cdcproto"
	"github.com/parvane/kvbridge/internal/format/topology"
)

var changeDataScenarios = map[string]func(*feedSession){
	"cdc_commits": compareCommitKinds, "cdc_locks": compareFeedLocks, "cdc_filters": compareFeedFilters, "cdc_requests": compareFeedRequests,
	"cdc_versions": compareClientVersions, "cdc_regions": compareFeedRegionChanges, "cdc_ranges": compareRangeChanges,
}

func compareCommitKinds(s *feedSession) {
	s.putKeys("first", "a", "b", "unchanged")
	checkpointTS := s.getTimestamp(s.t)
	f := s.subscribe(s.newRequest(1, checkpointTS))
	s.putKeys("2pc", "a", "c")
	s.putKeys(strings.Repeat("long", 100), "a")
	s.putKeys(strings.Repeat("wide", 10_000), "a")
	s.runTransaction(s.newPrewrite(kvrpcpb.Op_Lock, "", "a"))
	s.runTransaction(s.newPrewrite(kvrpcpb.Op_Del, "", "a", "missing"))
	s.runTransaction(s.newPrewrite(kvrpcpb.Op_Insert, "inserted", "a"))
	s.putKeys("", "c")

	onePhase := s.newPrewrite(kvrpcpb.Op_Put, "1pc", "b", "d")
	onePhase.TryOnePc = true
	s.runTransaction(onePhase)
	async := s.newPrewrite(kvrpcpb.Op_Put, "async", "b", "d")
	async.UseAsyncCommit, async.Secondaries = true, listKeys(async)[1:]
	s.runTransaction(async)
	pessimistic := s.newPrewrite(kvrpcpb.Op_Put, "pessimistic", "b")
	pessimistic.ForUpdateTs, pessimistic.PessimisticActions = pessimistic.StartVersion, []kvrpcpb.PrewriteRequest_PessimisticAction{kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK}
	s.requireSuccess(buildLockRequest(pessimistic.StartVersion, kvrpcpb.Op_PessimisticLock, s.makeKey("b")))
	s.runTransaction(pessimistic)
	// The rollback rewrites the record of that commit, which is not sent again.
	s.requireSuccess(&kvrpcpb.CleanupRequest{Key: s.makeKey("b"), StartVersion: s.commitTimestamps[pessimistic.StartVersion]})
	rolledBack := s.newPrewrite(kvrpcpb.Op_Put, "rolled back", "c")
	s.requireSuccess(rolledBack)
	s.requireSuccess(&kvrpcpb.BatchRollbackRequest{StartVersion: rolledBack.StartVersion, Keys: listKeys(rolledBack)})

	f.compareRows("live", 1)
	s.checkDeviation("row types", formatSet(f.rowTypes), `^COMMIT, COMMITTED, INITIALIZED, PREWRITE, ROLLBACK, UNKNOWN$`, `^COMMITTED, INITIALIZED$`)
	s.compareInitialScan("scan", s.newRequest(1, checkpointTS))
	s.compareInitialScan("scan from a commit", s.newRequest(1, s.commitTimestamps[async.StartVersion]))
}

func compareFeedLocks(s *feedSession) {
	s.putKeys("old", "a", "p")
	s.requireSuccess(buildLockRequest(s.beginTransaction(), kvrpcpb.Op_PessimisticLock, s.makeKey("pessimistic")))
	s.requireSuccess(s.newPrewrite(kvrpcpb.Op_Lock, "", "lock"))
	late, scanned := s.newPrewrite(kvrpcpb.Op_Put, "late", "primary", "secondary"), s.newPrewrite(kvrpcpb.Op_Put, "scanned", "a")
	s.requireSuccess(late)
	s.commitKeys(late.StartVersion, s.makeKey("primary"))
	s.requireSuccess(scanned)
	f := s.subscribe(s.newRequest(1, s.getTimestamp(s.t)))
	f.compareHolder("secondary lock below the checkpoint", late.StartVersion)
	s.commitKeys(late.StartVersion, s.makeKey("secondary"))
	f.compareHolder("lock before the subscription", scanned.StartVersion)
	// TiCDC drops such a COMMIT, but fails on such a COMMITTED row.
	s.checkDeviation("commit below the checkpoint", strings.Join(f.receiveRows(1, 0), ";"), `^t3 PUT secondary=late old=$`, `^$`)

	startTS := s.beginTransaction()
	for generation, value := range []string{"first flush", "second flush"} {
		s.requireSuccess(&kvrpcpb.FlushRequest{StartTs: startTS, MinCommitTs: startTS + 1, PrimaryKey: s.makeKey("p"), Generation: uint64(generation + 1), LockTtl: 600_000,
			Mutations: buildPrewrite(startTS, kvrpcpb.Op_Put, []byte(value), s.makeKey("p"), s.makeKey(fmt.Sprint("q", generation))).Mutations})
	}
	s.commitKeys(scanned.StartVersion, s.makeKey("a"))
	s.requireSuccess(&kvrpcpb.TxnHeartBeatRequest{PrimaryLock: s.makeKey("p"), StartVersion: startTS, MinCommitTs: s.getTimestamp(s.t)})
	f.compareHolder("pipelined transaction", startTS)
	s.commitKeys(startTS, s.makeKey("p"))
	s.requireSuccess(&kvrpcpb.ResolveLockRequest{StartVersion: startTS, CommitVersion: s.commitTimestamps[startTS]})
	f.compareRows("after the locks", 1)
}

func compareFeedFilters(s *feedSession) {
	checkpointTS := s.getTimestamp(s.t)
	newRequests := func() (requests []*cdcpb.ChangeDataRequest) {
		for id := range uint64(7) {
			requests = append(requests, s.newRequest(id+1, checkpointTS))
		}
		requests[1].FilterLoop = true
		requests[2].StartKey, requests[2].EndKey = topology.EncodeKey(s.makeKey("b")), topology.EncodeKey(s.makeKey("d"))
		requests[3].StartKey, requests[3].EndKey = s.makeKey("b"), s.makeKey("d")
		requests[4].EndKey = topology.EncodeKey(s.makeKey("b"))
		requests[5].StartKey = topology.EncodeKey(s.makeKey("b"))
		requests[6].StartKey, requests[6].EndKey = codec.EncodeBytes(nil, nil), topology.EncodeKey(s.makeKey("b"))
		return requests
	}
	f := s.subscribe(newRequests()...)
	s.putKeys("user", "a", "b", "c", "d")
	for _, source := range []uint64{1, 255, 256, 257} {
		prewrite := s.newPrewrite(kvrpcpb.Op_Put, fmt.Sprint(source), "c")
		prewrite.Context.TxnSource = source
		s.runTransaction(prewrite)
	}
	s.putKeys("last", "c")
	now := s.getTimestamp(s.t)
	for index, label := range []string{"all", "filter_loop", "range", "range that is not memcomparable", "range without a start", "range without an end", "range from the empty key"} {
		s.recordText("live, "+label, strings.Join(f.receiveRows(uint64(index+1), now), "; "))
		s.compareInitialScan("scan, "+label, newRequests()[index])
	}
	s.requireSuccess(s.newPrewrite(kvrpcpb.Op_Put, "outside", "d"))
	f.compareRows("lock outside the range", 3)
}

func compareFeedRequests(s *feedSession) {
	f := s.subscribe(s.newRequest(1, 0), s.newRequest(2, 0), s.newRequest(3, 0))
	for index, c := range []struct {
		label  string
		change func(*cdcpb.ChangeDataRequest)
	}{
		{"duplicate", func(r *cdcpb.ChangeDataRequest) { r.RequestId = 1 }},
		{"cluster ID", func(r *cdcpb.ChangeDataRequest) { r.Header.ClusterId = 7 }},
		{"no header", func(r *cdcpb.ChangeDataRequest) { r.Header = nil }},
		{"RawKV", func(r *cdcpb.ChangeDataRequest) { r.KvApi = cdcpb.ChangeDataRequest_RawKV }},
		{"TxnKV", func(r *cdcpb.ChangeDataRequest) { r.KvApi = cdcpb.ChangeDataRequest_TxnKV }},
		{"missing region", func(r *cdcpb.ChangeDataRequest) { r.RegionId = 1 << 40 }},
		{"older version", func(r *cdcpb.ChangeDataRequest) { r.RegionEpoch.Version-- }},
		{"newer version", func(r *cdcpb.ChangeDataRequest) { r.RegionEpoch.Version++ }},
		{"no epoch", func(r *cdcpb.ChangeDataRequest) { r.RegionEpoch = nil }},
		{"other conf_ver", func(r *cdcpb.ChangeDataRequest) { r.RegionEpoch.ConfVer++ }},
		{"explicit register", func(r *cdcpb.ChangeDataRequest) {
			r.Request = &cdcpb.ChangeDataRequest_Register_{Register: &cdcpb.ChangeDataRequest_Register{}}
		}},
	} {
		request := s.newRequest(uint64(10+index), 0)
		c.change(request)
		s.recordText(c.label, f.exchange(request))
	}
	s.recordText("follower", s.openFeed(s.follower.StoreId, cdcproto.MultiplexingFeature).exchange(s.newRequest(1, 0)))

	deregister := &cdcpb.ChangeDataRequest_Deregister_{Deregister: &cdcpb.ChangeDataRequest_Deregister{}}
	_ = f.Send(&cdcpb.ChangeDataRequest{RequestId: 99, Request: deregister}) // It has no answer.
	s.recordText("deregister a region", f.exchange(&cdcpb.ChangeDataRequest{RequestId: 2, RegionId: s.region.Id, Request: deregister}))
	s.recordText("deregister a request", f.exchange(&cdcpb.ChangeDataRequest{RequestId: 3, Request: deregister}))
	s.recordText("register again", f.exchange(s.newRequest(2, 0)))
	s.putKeys("value", "a")
	f.compareRows("kept", 1)
	f.compareRows("registered again", 2)
	s.recordText("deregistered", f.receiveRows(3, 0))

	for _, features := range []string{"first, stream-multiplexing,second", ""} {
		_, err := s.openFeed(s.leader.StoreId, features).Recv()
		s.recordText(fmt.Sprintf("features %q", features), formatImportAnswer(nil, err))
	}
	err := f.CloseSend()
	for err == nil {
		_, err = f.Recv()
	}
	s.recordText("end of the requests", err)
}

func compareClientVersions(s *feedSession) {
	var feeds []*feed
	versions := []string{"", "invalid", "4.0.7", "4.0.8", "5.0.0", "5.3.0-alpha", "5.3.0", "v8.5.0"}
	for _, version := range versions {
		request, f := s.newRequest(5, 0), s.openFeed(s.leader.StoreId)
		request.Header = &cdcpb.Header{TicdcVersion: version}
		event := f.exchange(request)
		if s.recordText("no cluster ID from "+version, event); event != "INITIALIZED" {
			f.exchange(s.newRequest(5, 0))
		}
		feeds = append(feeds, f)
	}
	feeds = append(feeds, s.subscribe(s.newRequest(5, 0)))
	for index, version := range append(versions, "multiplexing") {
		feeds[index].receiveRows(5, 1)
		s.recordText("resolved timestamps for "+version, formatSet(feeds[index].resolvedForms))
	}
}

func compareFeedRegionChanges(s *feedSession) {
	checkpointTS := s.getTimestamp(s.t)
	f := s.subscribe(s.newRequest(1, checkpointTS))
	s.putKeys("1", "a", "z")
	f.compareRows("before the changes", 1)
	s.transferLeader()
	// TiKV names the new leader only if it has heard of the election.
	s.recordText("move", strings.Split(f.receiveEvent(1), "region_id")[0])

	f = s.subscribe(s.newRequest(1, checkpointTS))
	f.compareRows("after the move", 1)
	s.requireSuccess(&kvrpcpb.SplitRegionRequest{SplitKeys: [][]byte{s.makeKey("m")}})
	s.recordText("split", f.receiveEvent(1))

	var feeds []*feed
	var regionIDs []uint64
	for _, suffix := range []string{"a", "z"} {
		s.waitUntil("the split", func() bool {
			return s.locateRegion(s.makeKey(suffix)) && (suffix == "a") == (string(s.region.EndKey) == string(topology.EncodeKey(s.makeKey("m")))) &&
				(suffix == "a" || string(s.region.StartKey) == string(topology.EncodeKey(s.makeKey("m")))) &&
				!strings.Contains(formatAnswer(s.sendRequest(&kvrpcpb.GetRequest{Key: s.makeKey(suffix), Version: 1})), "error")
		})
		f = s.subscribe(s.newRequest(1, checkpointTS))
		f.compareRows("after the split", 1)
		feeds, regionIDs = append(feeds, f), append(regionIDs, s.region.Id)
	}
	s.postJSON(s.t, "/pd/api/v1/operators", fmt.Sprintf(`{"name":"merge-region","source_region_id":%d,"target_region_id":%d}`, regionIDs[0], regionIDs[1]))
	for _, f := range feeds {
		s.checkDeviation("merge", f.receiveEvent(1), `^epoch_not_match:<>$`, `^epoch_not_match:<current_regions`)
	}
}

func compareRangeChanges(s *feedSession) {
	checkpointTS := s.getTimestamp(s.t)
	f := s.subscribe(s.newRequest(1, checkpointTS))
	s.putKeys("old", "a", "b", "x")
	f.compareRows("before", 1)

	s.requireSuccess(&kvrpcpb.DeleteRangeRequest{StartKey: s.makeKey("x"), EndKey: s.end})
	s.importPairs(s.beginTransaction(), s.newPut("b", "ingested"), s.newPut("i", "ingested"))
	f.compareRows("range deletion and ingest", 1)
	s.compareInitialScan("scan after them", s.newRequest(1, checkpointTS))

	version := s.getTimestamp(s.t)
	s.putKeys("new", "a", "c", "i")
	startTS := s.beginTransaction()
	s.requireSuccess(&kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: s.start, EndKey: s.end, Version: version, StartTs: startTS})
	f.compareHolder("prepared flashback", startTS)
	s.compareInitialScan("scan during the flashback", s.newRequest(1, version))
	s.commitTimestamps[startTS] = s.getTimestamp(s.t)
	s.requireSuccess(&kvrpcpb.FlashbackToVersionRequest{StartKey: s.start, EndKey: s.end, Version: version, StartTs: startTS, CommitTs: s.commitTimestamps[startTS]})
	f.compareRows("flashback", 1)
}
