package command

import (
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/txn"
)

// readDetails holds the execution details of a point read in one allocation.
// client-go charges a resource group for processed_versions_size and
// process_wall_time_ns.
type readDetails struct {
	details kvrpcpb.ExecDetailsV2
	scan    kvrpcpb.ScanDetailV2
	time    kvrpcpb.TimeDetail
	timeV2  kvrpcpb.TimeDetailV2
}

// newReadDetails returns the details of a rule that began to run at startTime and was blocked for waitTime.
func newReadDetails(startTime time.Time, waitTime time.Duration, statistics txn.GetStatistics) *kvrpcpb.ExecDetailsV2 {
	elapsed := max(time.Since(startTime)-waitTime, 0)
	d := &readDetails{
		scan: kvrpcpb.ScanDetailV2{
			ProcessedVersions: statistics.VersionCount, ProcessedVersionsSize: statistics.RowBytes, TotalVersions: statistics.SeekCount},
		time:   kvrpcpb.TimeDetail{ProcessWallTimeMs: uint64(elapsed.Milliseconds()), KvReadWallTimeMs: uint64(elapsed.Milliseconds())},
		timeV2: kvrpcpb.TimeDetailV2{ProcessWallTimeNs: uint64(elapsed), KvReadWallTimeNs: uint64(elapsed)},
	}
	d.time.WaitWallTimeMs, d.timeV2.WaitWallTimeNs = uint64(waitTime.Milliseconds()), uint64(waitTime)
	d.details.ScanDetailV2, d.details.TimeDetail, d.details.TimeDetailV2 = &d.scan, &d.time, &d.timeV2
	return &d.details
}
