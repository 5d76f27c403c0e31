package migrate

import (
	"context"
	"errors"
	"fmt"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/admin"
)

// ErrNotCompared means that CutOverOptions.ReusesCompare or DefersCompare found no earlier comparison.
var ErrNotCompared = errors.New("--defer-compare or --reuse-compare needs a passed 'kvbridge migrate compare' of all keys")

// schemaVersionKey holds the counter that TiDB raises in each step of a schema change.
var schemaVersionKey = codec.EncodeUint(codec.EncodeBytes([]byte("m"), []byte("SchemaVersionKey")), 's')

// compareRecord describes the comparisons that have passed since the last failed
// one, the last repair and the last schema change.
type compareRecord struct {
	Spans spanSet `json:"spans"`
	// OldestSourceTS is the oldest snapshot of the source that they read.
	OldestSourceTS uint64 `json:"oldest_source_ts"`
	// SchemaVersion is the value of schemaVersionKey in all of those snapshots.
	SchemaVersion string `json:"schema_version,omitempty"`
	// VerifiedProcesses identifies the stores' processes before the comparisons. It is
	// empty unless each of them confirmed that its change feed reports every change.
	VerifiedProcesses string `json:"verified_processes,omitempty"`
}

func (c *cluster) readSchemaVersion(ctx context.Context, timestamp uint64) (string, error) {
	reader := c.newPageReader(timestamp)
	rows, err := reader.getRows(ctx, [][]byte{schemaVersionKey})
	if err != nil {
		return "", err
	}
	return string(rows[0].value), nil
}

// invalidateComparisons discards the comparisons of snapshots before point, including those that are still running.
func (s *state) invalidateComparisons(point SyncPoint) {
	s.Compared = compareRecord{}
	s.MinCompared = SyncPoint{SourceTS: max(s.MinCompared.SourceTS, point.SourceTS), TargetTS: max(s.MinCompared.TargetTS, point.TargetTS)}
}

// recordComparison stores the result for span, if a migration in this direction has a sync point.
func (m *Migration) recordComparison(ctx context.Context, span mvcc.Span, result Comparison, processes string) error {
	sourceTS := result.Timestamps.SourceTS
	schemaVersion, err := m.source.readSchemaVersion(ctx, sourceTS)
	if err != nil {
		return err
	}
	// A range deletion changes old snapshots too, so a difference dates from now and not from its snapshots.
	var now SyncPoint
	if now.SourceTS, err = m.source.getTimestamp(ctx); err != nil {
		return err
	}
	if now.TargetTS, err = m.target.getTimestamp(ctx); err != nil {
		return err
	}
	return m.target.updateState(ctx, func(current *state) error {
		record := &current.Compared
		switch {
		case current.SourceID != m.source.id || !current.hasSyncPoint() || span.IsEmpty():
			return errStateUnchanged
		case result.DifferenceCount > 0:
			current.invalidateComparisons(now)
		case sourceTS < current.MinCompared.SourceTS || result.Timestamps.TargetTS < current.MinCompared.TargetTS:
			return errStateUnchanged
		case len(record.Spans) == 0 || record.SchemaVersion != schemaVersion || record.VerifiedProcesses != processes || len(span.Start)+len(span.End) == 0:
			*record = compareRecord{Spans: spanSet{span}, OldestSourceTS: sourceTS, SchemaVersion: schemaVersion, VerifiedProcesses: processes}
		default:
			record.Spans, record.OldestSourceTS = record.Spans.add(span), min(record.OldestSourceTS, sourceTS)
		}
		return nil
	})
}

// checkCoverage returns nil if the record covers all keys of a source whose schema has schemaVersion.
func (r *compareRecord) checkCoverage(schemaVersion string) error {
	switch gaps := r.Spans.listGaps(); {
	case len(r.Spans) == 0:
		return fmt.Errorf("%w: none has passed since the last copy or difference", ErrNotCompared)
	case len(gaps) > 0:
		return fmt.Errorf("%w: none covers [%s, %s)", ErrNotCompared, admin.Key(gaps[0].Start), admin.Key(gaps[0].End))
	case r.SchemaVersion != schemaVersion:
		return fmt.Errorf("%w: TiDB's schema version was %q in the last one, and is now %q", ErrNotCompared, r.SchemaVersion, schemaVersion)
	}
	return nil
}
