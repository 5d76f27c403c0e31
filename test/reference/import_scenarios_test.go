package reference

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/ops/importclient"
)

type sstMeta = import_sstpb.SSTMeta

func compareWrites(s *session) {
	ts, a, b := s.allocateTS(), s.newPut("a", "1"), s.newPut("b", "2")
	record := func(label string, writer *importclient.Writer) { s.recordText(label, formatWrite(writer)) }
	record("no batch", s.openFile())
	record("empty batch", s.openFile().SendPairs(ts))
	record("255 bytes", s.openFile().SendPairs(ts, s.newPut("a", strings.Repeat("v", 255))))
	record("256 bytes", s.openFile().SendPairs(ts, s.newPut("a", strings.Repeat("v", 256))))
	record("Delete with a long value", s.openFile().SendPairs(ts, &import_sstpb.Pair{Key: a.Key, Value: make([]byte, 300), Op: import_sstpb.Pair_Delete}))
	record("unsorted keys", s.openFile().SendPairs(ts, b, a))
	record("unsorted batches", s.openFile().SendPairs(ts, b).SendPairs(ts, a))
	record("duplicate key", s.openFile().SendPairs(ts, a, a))
	record("descending timestamps", s.openFile().SendPairs(ts+1, a).SendPairs(ts, a))
	record("ascending timestamps", s.openFile().SendPairs(ts, a).SendPairs(ts+1, a))
	for _, request := range []*import_sstpb.WriteRequest{{}, {Chunk: &import_sstpb.WriteRequest_Meta{Meta: importclient.NewMeta(s.region)}}} {
		writer := s.openFile()
		writer.Send(request)
		record("chunk that is no batch", writer)
	}
	for _, requests := range [][]*import_sstpb.WriteRequest{nil, {{Chunk: &import_sstpb.WriteRequest_Batch{Batch: &import_sstpb.WriteBatch{}}}}} {
		stream, err := s.getImportClient().Write(s.t.Context())
		for index := 0; index < len(requests) && err == nil; index++ {
			err = stream.Send(requests[index])
		}
		s.recordText("no meta", formatImportAnswer(stream.CloseAndRecv()))
	}
	for _, test := range []struct {
		label  string
		adjust func(*sstMeta)
	}{
		{"short uuid", func(meta *sstMeta) { meta.Uuid = meta.Uuid[1:] }},
		{"unknown region", func(meta *sstMeta) { meta.RegionId = 1 << 40 }},
		{"no epoch", func(meta *sstMeta) { meta.RegionEpoch = nil }},
		{"old version", func(meta *sstMeta) { meta.RegionEpoch.Version-- }},
		{"new version", func(meta *sstMeta) { meta.RegionEpoch.Version++ }},
		{"new conf_ver", func(meta *sstMeta) { meta.RegionEpoch.ConfVer++ }},
		{"old version and new conf_ver", func(meta *sstMeta) { meta.RegionEpoch.Version--; meta.RegionEpoch.ConfVer++ }},
		{"other fields", func(meta *sstMeta) {
			meta.CfName, meta.Crc32, meta.Length, meta.TotalKvs, meta.Range = "lock", 1, 2, 3, nil
		}},
	} {
		meta := importclient.NewMeta(s.region)
		test.adjust(meta)
		record(test.label, s.openWriter(meta, false).SendPairs(ts, a))
	}
	s.checkDeviation("key outside the region", formatWrite(s.openFile().SendPairs(ts, &import_sstpb.Pair{Key: s.end})), `^metas`, `^InvalidArgument.* outside region`)
	s.checkDeviation("long key", formatWrite(s.openFile().SendPairs(ts, s.newPut(strings.Repeat("k", 8192), ""))), `^metas`, `^InvalidArgument.* the limit is 8192`)
	s.compareScan("nothing is visible", ts+1)
}

func compareIngestErrors(s *session) {
	ts := s.allocateTS()
	writeFile := func() *sstMeta { return s.closeFile(s.openFile().SendPairs(ts, s.newPut("a", "1")))[0] }
	s.recordText("probe", s.formatIngest(nil))
	s.recordText("no files", s.formatIngest(s.newContext()))
	s.recordText("no meta", formatImportAnswer(s.getImportClient().Ingest(s.t.Context(), &import_sstpb.IngestRequest{Context: s.newContext()})))
	meta, follower, stale := writeFile(), s.newContext(), s.newContext()
	follower.Peer, stale.RegionEpoch.Version = s.follower, stale.RegionEpoch.Version-1
	s.recordText("follower", formatImportAnswer(import_sstpb.NewImportSSTClient(s.connections[s.follower.StoreId]).Ingest(
		s.t.Context(), &import_sstpb.IngestRequest{Context: follower, Sst: meta})))
	s.recordText("other store", s.formatIngest(follower, meta))
	s.recordText("old context", strings.Contains(s.formatIngest(stale, meta), "epoch_not_match"))
	s.recordText("file listed twice", s.formatIngest(s.newContext(), meta, meta))
	for _, test := range []struct {
		label  string
		adjust func(*sstMeta)
	}{
		{"unknown uuid", func(meta *sstMeta) { meta.Uuid[0]++ }},
		{"short uuid", func(meta *sstMeta) { meta.Uuid = meta.Uuid[1:] }},
		{"other family", func(meta *sstMeta) { meta.CfName = "lock" }},
		{"no family", func(meta *sstMeta) { meta.CfName = "" }},
		{"other region", func(meta *sstMeta) { meta.RegionId++ }},
		{"other version", func(meta *sstMeta) { meta.RegionEpoch.Version-- }},
		{"range ends at the region's end", func(meta *sstMeta) { meta.Range.End = s.region.EndKey }},
		{"no range", func(meta *sstMeta) { meta.Range = nil }},
	} {
		meta := writeFile()
		test.adjust(meta)
		s.recordText(test.label, s.formatIngest(s.newContext(), meta))
	}
	missing := proto.Clone(meta).(*sstMeta)
	missing.Uuid[0]++
	s.recordText("one of two is missing", s.formatIngest(s.newContext(), meta, missing))
	s.compareScan("nothing is visible", ts)

	suspend := func(isSuspended bool) {
		s.recordText("suspension", formatImportAnswer(s.getImportClient().SuspendImportRPC(s.t.Context(),
			&import_sstpb.SuspendImportRPCRequest{ShouldSuspendImports: isSuspended, DurationInSecs: 600})))
	}
	suspend(true)
	s.recordText("suspended", strings.Contains(s.formatIngest(s.newContext(), meta), "server_is_busy:<backoff_ms:"))
	suspend(false)
	suspend(false)
	s.recordText("Ingest", formatImportAnswer(s.getImportClient().Ingest(s.t.Context(), &import_sstpb.IngestRequest{Context: s.newContext(), Sst: meta})))
	s.compareScan("ingested", ts)
	// TiKV deletes the file some time after the ingest.
	s.checkDeviation("repeated ingest", s.formatIngest(s.newContext(), meta), `^$|stale_command`, `^$`)
}

func compareIngestedVersions(s *session) {
	long, huge := strings.Repeat("l", 300), strings.Repeat("h", 40_000)
	belowTS := s.allocateTS()
	s.commitMutations(kvrpcpb.Op_Put, "old", s.makeKey("below"), s.makeKey("between"), s.makeKey("deleted"), s.makeKey("newer"), s.makeKey("same"))
	sameTS, betweenTS := s.lastTS, s.allocateTS()
	s.commitMutations(kvrpcpb.Op_Put, "new", s.makeKey("between"))
	s.commitMutations(kvrpcpb.Op_Del, "", s.makeKey("deleted"))
	rollbackTS, lockTS := s.allocateTS(), s.allocateTS()
	s.requireSuccess(&kvrpcpb.BatchRollbackRequest{StartVersion: rollbackTS, Keys: [][]byte{s.makeKey("rollback")}})
	s.requireSuccess(buildPrewrite(lockTS, kvrpcpb.Op_Put, []byte("locked"), s.makeKey("locked")))
	newTS := s.allocateTS()

	first := s.closeFile(s.openFile().SendPairs(belowTS, s.newPut("below", long)).SendPairs(betweenTS, s.newPut("between", "i"), s.newPut("deleted", "i")).
		SendPairs(newTS, s.newPut("empty", ""), s.newPut("huge", huge), s.newPut("locked", "i"), s.newDelete("newer"), s.newDelete("none")).
		SendPairs(rollbackTS, s.newPut("rollback", "i")).SendPairs(sameTS, s.newPut("same", "i")).
		SendPairs(newTS, s.newPut("twice", "2")).SendPairs(belowTS, s.newPut("twice", long)))
	second := s.closeFile(s.openFile().SendPairs(0, s.newPut("x0", "i")).SendPairs(math.MaxUint64, s.newPut("xmax", "i")))
	s.recordText("ingest", s.formatIngest(s.newContext(), slices.Concat(first, second)...))
	s.compareAnswer("lock stays", &kvrpcpb.GetRequest{Key: s.makeKey("locked"), Version: newTS})
	s.compareAnswer("lock commits", &kvrpcpb.CommitRequest{StartVersion: lockTS, CommitVersion: s.allocateTS(), Keys: [][]byte{s.makeKey("locked")}})
	for _, ts := range []uint64{1, belowTS, sameTS, betweenTS, rollbackTS, newTS, s.lastTS, math.MaxUint64} {
		s.compareScan(fmt.Sprintf("at %d", ts), ts)
	}
	for _, suffix := range []string{"below", "between", "deleted", "empty", "locked", "newer", "none", "rollback", "same", "twice"} {
		s.compareAnswer(suffix, &kvrpcpb.MvccGetByKeyRequest{Key: s.makeKey(suffix)})
	}
	s.compareAnswer("conflict", buildPrewrite(newTS-1, kvrpcpb.Op_Put, nil, s.makeKey("empty")))

	// A client without MultiIngest sends the two families in turn.
	for _, meta := range s.closeFile(s.openFile().SendPairs(newTS, s.newPut("empty", long))) {
		s.recordText(meta.CfName, s.formatIngest(s.newContext(), meta))
	}
	s.compareAnswer("replaced", &kvrpcpb.MvccGetByKeyRequest{Key: s.makeKey("empty")})
}

func compareRawImport(s *session) {
	openFile := func() *importclient.Writer {
		s.closeFile(s.openFile())
		return s.openWriter(importclient.NewMeta(s.region), true)
	}
	newPair := func(suffix, value string, op import_sstpb.Pair_OP) *import_sstpb.Pair {
		return &import_sstpb.Pair{Key: s.makeRawKey(suffix), Value: []byte(value), Op: op}
	}
	for _, suffix := range []string{"a", "b", "c"} {
		s.requireSuccess(&kvrpcpb.RawPutRequest{Key: s.makeRawKey(suffix), Value: []byte("old")})
	}
	put, deletion := newPair("a", "new", import_sstpb.Pair_Put), newPair("b", "", import_sstpb.Pair_Delete)
	s.recordText("no pairs", formatWrite(openFile()))
	s.recordText("only a Delete", formatWrite(openFile().SendPairs(0, deletion)))
	s.recordText("Put", formatWrite(openFile().SendPairs(0, put)))
	s.recordText("duplicate key", formatWrite(openFile().SendPairs(0, put).SendPairs(0, put)))
	withTTL := openFile()
	withTTL.Send(&import_sstpb.RawWriteRequest{Chunk: &import_sstpb.RawWriteRequest_Batch{Batch: &import_sstpb.RawWriteBatch{Ttl: 1}}})
	s.recordText("TTL", formatWrite(withTTL))
	s.recordText("ingest", s.formatIngest(s.newContext(), s.closeFile(openFile().SendPairs(0, put, deletion,
		newPair("d", "", import_sstpb.Pair_Put), newPair("e", "", import_sstpb.Pair_Delete), newPair("f", strings.Repeat("v", 20_000), import_sstpb.Pair_Put)))...))
	s.compareAnswer("keys", &kvrpcpb.RawScanRequest{StartKey: s.region.StartKey, EndKey: s.region.EndKey, Limit: 10, KeyOnly: true})
	s.compareAnswer("rows", &kvrpcpb.RawScanRequest{StartKey: s.region.StartKey, EndKey: s.region.EndKey, Limit: 10})
}

func compareDuplicates(s *session) {
	long := strings.Repeat("l", 300)
	s.commitMutations(kvrpcpb.Op_Put, "oldest", s.makeKey("b"), s.makeKey("c"), s.makeKey("d"), s.makeKey("e"))
	s.commitMutations(kvrpcpb.Op_Put, long, s.makeKey("b"), s.makeKey("e"))
	s.commitMutations(kvrpcpb.Op_Del, "", s.makeKey("c"))
	s.commitMutations(kvrpcpb.Op_Lock, "", s.makeKey("d"))
	minTS := s.lastTS
	s.importPairs(s.allocateTS(), s.newPut("a", "1"), s.newPut("b", "1"), s.newPut("c", "1"), s.newPut("d", "1"), s.newPut("f", "1"), s.newPut("g", "1"))
	s.importPairs(s.lastTS, s.newPut("a", "retry"))
	s.importPairs(s.allocateTS(), s.newPut("b", "2"), s.newPut("f", long), s.newDelete("g"))
	s.importPairs(s.allocateTS(), s.newPut("g", "3"))
	s.requireSuccess(buildPrewrite(s.allocateTS(), kvrpcpb.Op_Put, nil, s.makeKey("f")))
	for _, ts := range []uint64{0, minTS, minTS + 10, s.lastTS, math.MaxUint64} {
		for _, isKeyOnly := range []bool{false, true} {
			s.compareDetection(fmt.Sprintf("above %d, key_only %t", ts, isKeyOnly), &import_sstpb.DuplicateDetectRequest{MinCommitTs: ts, KeyOnly: isKeyOnly})
		}
	}
	s.compareDetection("range", &import_sstpb.DuplicateDetectRequest{StartKey: s.makeKey("c"), EndKey: s.makeKey("f"), MinCommitTs: minTS})
	s.compareDetection("empty range", &import_sstpb.DuplicateDetectRequest{StartKey: s.makeKey("b"), EndKey: s.makeKey("b")})
	follower := s.newContext()
	follower.Peer = s.follower
	s.compareDetection("other store", &import_sstpb.DuplicateDetectRequest{Context: follower})

	s.commitMutations(kvrpcpb.Op_Del, "", s.makeKey("x"))
	s.commitMutations(kvrpcpb.Op_Lock, "", s.makeKey("y"))
	s.requireSuccess(&kvrpcpb.BatchRollbackRequest{StartVersion: s.allocateTS(), Keys: [][]byte{s.makeKey("z")}})
	for _, suffix := range []string{"", "y", "z"} {
		s.compareDetection("newest record is no Put", &import_sstpb.DuplicateDetectRequest{StartKey: s.makeKey(suffix), MinCommitTs: minTS})
	}
}

// compareManyDuplicates crosses each bound of a step.
func compareManyDuplicates(s *session) {
	var all, some []*import_sstpb.Pair
	for index := range 40_000 {
		if all = append(all, s.newPut(fmt.Sprintf("k%05d", index), "1")); index < 3000 || index > 39_990 {
			some = append(some, s.newPut(fmt.Sprintf("k%05d", index), "2"))
		}
	}
	s.importPairs(s.allocateTS(), all...)
	s.importPairs(s.allocateTS(), some...)
	writer := s.openFile()
	for index := range uint64(5000) {
		writer.SendPairs(s.lastTS-index, s.newPut("many", "v"))
	}
	for index := range uint64(5) {
		writer.SendPairs(s.lastTS-index, s.newPut("wide", strings.Repeat("w", 400_000)))
	}
	s.ingestFiles(s.closeFile(writer)...)
	s.compareDetection("all", &import_sstpb.DuplicateDetectRequest{})
	s.compareDetection("keys", &import_sstpb.DuplicateDetectRequest{KeyOnly: true, MinCommitTs: s.lastTS - 4500})
}

func compareImportAcrossChanges(s *session) {
	ts := s.allocateTS()
	moved := s.closeFile(s.openFile().SendPairs(ts, s.newPut("a", "1")))
	s.transferLeader()
	s.recordText("after a move", s.formatIngest(s.newContext(), moved...))

	split := s.closeFile(s.openFile().SendPairs(ts, s.newPut("y", "1")))
	id := s.region.Id
	s.requireSuccess(&kvrpcpb.SplitRegionRequest{SplitKeys: [][]byte{s.makeKey("m")}})
	s.waitUntil("the split", func() bool {
		return s.locateRegion(s.makeKey("m")) && s.region.Id == id && s.region.RegionEpoch.Version > split[0].RegionEpoch.Version
	})
	s.recordText("after a split", strings.Split(s.formatIngest(s.newContext(), split...), "current_regions")[0])
	s.compareAnswer("nothing is visible", &kvrpcpb.ScanRequest{StartKey: s.makeKey("m"), Version: ts, Limit: 10})
}

func compareTuningCalls(s *session) {
	client, ctx, keys := s.getImportClient(), s.t.Context(), &import_sstpb.Range{Start: s.start, End: s.end}
	for _, mode := range []import_sstpb.SwitchMode{import_sstpb.SwitchMode_Import, import_sstpb.SwitchMode_Normal} {
		s.recordText("SwitchMode", formatAnswer(client.SwitchMode(ctx, &import_sstpb.SwitchModeRequest{Mode: mode, Ranges: []*import_sstpb.Range{keys}})))
	}
	s.recordText("GetMode", formatAnswer(client.GetMode(ctx, &import_sstpb.GetModeRequest{})))
	s.recordText("Compact", formatAnswer(client.Compact(ctx, &import_sstpb.CompactRequest{OutputLevel: -1})))
	s.recordText("AddForcePartitionRange", formatAnswer(client.AddForcePartitionRange(ctx, &import_sstpb.AddPartitionRangeRequest{Range: keys})))
	s.recordText("RemoveForcePartitionRange", formatAnswer(client.RemoveForcePartitionRange(ctx, &import_sstpb.RemovePartitionRangeRequest{Range: keys})))
	s.recordText("long suspension", formatAnswer(client.SuspendImportRPC(ctx, &import_sstpb.SuspendImportRPCRequest{ShouldSuspendImports: true, DurationInSecs: 6*3600 + 1})))
	s.checkDeviation("log backup", formatImportAnswer(client.ClearFiles(ctx, &import_sstpb.ClearRequest{Prefix: "none"})), `^$`, `^Unimplemented.*log backup`)
	meta := importclient.NewMeta(s.region)
	meta.ApiVersion = kvrpcpb.APIVersion_V2
	s.checkDeviation("API V2", formatWrite(s.openWriter(meta, false)), `^$`, `^Unimplemented.*API V2`)
}
