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
	time    kvrpcpb.TimeDetailV2
}

// newReadDetails returns the details of a rule that began to run at startTime.
func newReadDetails(startTime time.Time) *readDetails {
	elapsed := uint64(time.Since(startTime))
	d := &readDetails{time: kvrpcpb.TimeDetailV2{ProcessWallTimeNs: elapsed, KvReadWallTimeNs: elapsed}}
	d.details.ScanDetailV2, d.details.TimeDetailV2 = &d.scan, &d.time
	return d
}

// addRow counts a returned row as TiKV does, with its key in encoded form.
func (d *readDetails) addRow(key, value []byte) {
	d.scan.ProcessedVersions++
	d.scan.TotalVersions++
	d.scan.ProcessedVersionsSize += uint64(txn.GetEncodedKeyLength(key) + len(value))
}
