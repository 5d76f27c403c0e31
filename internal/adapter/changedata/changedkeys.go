package changedata

import (
	"context"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/rangechange"
	"github.com/parvane/kvbridge/internal/format/cdcproto"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// This file has what cdcproto.ChangedKeysFeature adds.

// prepareKeyScan returns a replacement of scanVersions that reads only heads, and returns one row for each changed key.
func (s *subscription) prepareKeyScan() (func(mvcc.Snapshot, scanPosition) ([]change, scanPosition, error), error) {
	rangeChanges, err := topology.ReadRangeChanges(s.ctx, s.stream.config.DB, s.checkpointTS)
	var now uint64
	if err == nil {
		now, err = s.stream.config.GetTimestamp(s.ctx)
	}
	if err != nil {
		return nil, engine.ErrUnavailable
	}
	flashbacks := slices.DeleteFunc(rangeChanges, func(c topology.RangeChange) bool { return c.FlashbackCommitTS == 0 || s.clipRangeChange(c).IsEmpty() })
	return func(snapshot mvcc.Snapshot, position scanPosition) (changes []change, _ scanPosition, err error) {
		err = s.visitHeads(snapshot, &position, func(row *mvcc.Row) bool {
			interval := mvcc.Record{Type: row.Version.Type, StartTS: s.checkpointTS, CommitTS: row.Version.CommitTS}
			if interval.CommitTS <= s.checkpointTS && slices.ContainsFunc(flashbacks, func(c topology.RangeChange) bool { return c.FlashbackCommitTS == interval.CommitTS }) {
				interval.CommitTS = now
			}
			if interval.CommitTS > s.checkpointTS {
				changes = append(changes, newChange(engine.Version{Key: row.Key, Record: &interval}, true))
			}
			return len(changes) == stepVersionCount
		})
		return changes, position, err
	}, nil
}

func (s *subscription) clipRangeChange(c topology.RangeChange) mvcc.Span {
	return s.region.Load().Range.Bounds().GetSpan(mvcc.Transactional).Intersect(s.span).Intersect(mvcc.Span{Start: c.StartKey, End: c.EndKey})
}

// sendRangeChanges reports each range deletion and ingest in every round until one that began after its end. now precedes the call.
func (s *stream) sendRangeChanges(ctx context.Context, subscriptions []*subscription, now uint64) error {
	sinceTS := now
	for _, subscribed := range subscriptions {
		sinceTS = min(sinceTS, subscribed.rangeChangesTS)
	}
	rangeChanges, err := topology.ReadRangeChanges(ctx, s.config.DB, sinceTS)
	if err != nil {
		return err
	}
	for _, subscribed := range subscriptions {
		for _, c := range rangeChanges {
			if span := subscribed.clipRangeChange(c); c.FlashbackCommitTS == 0 && c.EndTS >= subscribed.rangeChangesTS && !span.IsEmpty() {
				s.addRows(subscribed, cdcproto.NewRangeRow(span, rangechange.GetChangeTS(c)))
			}
		}
		subscribed.rangeChangesTS = now
	}
	return nil
}
