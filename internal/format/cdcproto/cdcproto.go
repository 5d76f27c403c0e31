// Package cdcproto names the features of ChangeData's EventFeedV2, and defines kvbridge's own.
package cdcproto

import (
	"github.com/pingcap/kvproto/pkg/cdcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// FeaturesHeader lists the features that a client requires, separated by commas.
	FeaturesHeader = "features"
	// MultiplexingFeature adds the request ID to resolved timestamps.
	MultiplexingFeature = "stream-multiplexing"
	// ChangedKeysFeature, which TiKV lacks, is for a client that reads the values itself. A row then means
	// that its key may have changed in (StartTs, CommitTs], and no change is omitted: those of every
	// txn_source, flashbacks below the checkpoint, and with NewRangeRow, range deletions and ingests.
	ChangedKeysFeature = "kvbridge-changed-keys"
)

// NewRangeRow returns the row that reports a range deletion or an ingest in span. TiKV never sends its type.
// Only snapshots from changeTS on are sure to show the change.
func NewRangeRow(span mvcc.Span, changeTS uint64) *cdcpb.Event_Row {
	return &cdcpb.Event_Row{Type: cdcpb.Event_UNKNOWN, OpType: cdcpb.Event_Row_DELETE, Key: span.Start, Value: span.End, CommitTs: changeTS}
}

// ParseRangeRow returns the span of NewRangeRow.
func ParseRangeRow(row *cdcpb.Event_Row) (_ mvcc.Span, isRangeRow bool) {
	return mvcc.Span{Start: row.Key, End: row.Value}, row.Type == cdcpb.Event_UNKNOWN && row.OpType == cdcpb.Event_Row_DELETE
}
