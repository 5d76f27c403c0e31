package history

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/cdcclient"
)

// change is a version as the change feed must report it. Values are abbreviated.
type change struct {
	version
	value, oldValue string
}

// feedKey is what the change feed has sent about one key.
type feedKey struct {
	key string
	// changes is keyed by commit timestamp.
	changes map[uint64]change
	// resolvedTS is the greatest resolved timestamp of any subscription, and subscriptionTS the last of the current one.
	resolvedTS, subscriptionTS uint64
}

// feedRecord holds the change feed of the running and the retained rounds. It ignores other keys.
type feedRecord struct {
	mutex sync.Mutex
	// keys is sorted.
	keys []*feedKey
}

// findKeys returns the indexes that bound span in f.keys. The caller holds f.mutex.
func (f *feedRecord) findKeys(span mvcc.Span) (start, end int) {
	compare := func(k *feedKey, key string) int { return strings.Compare(k.key, key) }
	start, _ = slices.BinarySearchFunc(f.keys, string(span.Start), compare)
	if end = len(f.keys); len(span.End) > 0 {
		end, _ = slices.BinarySearchFunc(f.keys, string(span.End), compare)
	}
	return start, end
}

// visitKeys calls visit for each key in span, and returns the first error.
func (f *feedRecord) visitKeys(span mvcc.Span, visit func(*feedKey) error) (firstError error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	start, end := f.findKeys(span)
	for _, k := range f.keys[start:end] {
		if err := visit(k); firstError == nil {
			firstError = err
		}
	}
	return firstError
}

func getSpan(prefix string) mvcc.Span { return mvcc.Span{Start: []byte(prefix), End: getLimit(prefix)} }

// setKeys replaces the keys under prefix. keys must be sorted.
func (f *feedRecord) setKeys(prefix string, keys []string) {
	var added []*feedKey
	for _, key := range keys {
		added = append(added, &feedKey{key: key, changes: map[uint64]change{}})
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	start, end := f.findKeys(getSpan(prefix))
	f.keys = slices.Replace(f.keys, start, end, added...)
}

// addRow accepts a row at or below a resolved timestamp only as a later subscription's repeat.
func (f *feedRecord) addRow(row *cdcpb.Event_Row) error {
	received := change{version{kvrpcpb.Op_Put, row.StartTs, row.CommitTs}, string(abbreviate(row.Value)), string(abbreviate(row.OldValue))}
	if row.OpType == cdcpb.Event_Row_DELETE {
		received.kind = kvrpcpb.Op_Del
	}
	return f.visitKeys(mvcc.Span{Start: row.Key, End: slices.Concat(row.Key, []byte{0})}, func(k *feedKey) error {
		earlier, isRepeat := k.changes[row.CommitTs]
		k.changes[row.CommitTs] = received
		switch {
		case row.Type != cdcpb.Event_COMMITTED:
			return newViolation(ChangeFeed, "key %s got a row of type %v, expected COMMITTED", k.key, row.Type)
		case isRepeat && earlier != received:
			return newViolation(ChangeFeed, "key %s got %+v, and then %+v", k.key, earlier, received)
		case row.CommitTs <= k.subscriptionTS || !isRepeat && row.CommitTs <= k.resolvedTS:
			return newViolation(ChangeFeed, "key %s got %+v after the resolved timestamp %d", k.key, received, k.resolvedTS)
		}
		return nil
	})
}

func (f *feedRecord) addResolvedTS(span mvcc.Span, resolvedTS uint64) error {
	return f.visitKeys(span, func(k *feedKey) error {
		previousTS := k.subscriptionTS
		if k.resolvedTS, k.subscriptionTS = max(k.resolvedTS, resolvedTS), resolvedTS; resolvedTS < previousTS {
			return newViolation(ChangeFeed, "the resolved timestamp of key %s fell from %d to %d in one subscription", k.key, previousTS, resolvedTS)
		}
		return nil
	})
}

// endSubscriptions lets the next subscription of span start at a lower resolved timestamp, such as an old lock's.
func (f *feedRecord) endSubscriptions(span mvcc.Span) {
	_ = f.visitKeys(span, func(k *feedKey) error {
		k.subscriptionTS = 0
		return nil
	})
}

// compareChanges returns an error that is no Violation while a key's resolved timestamp is below d.sealTS.
func (f *feedRecord) compareChanges(d digest) error {
	return f.visitKeys(getSpan(d.prefix), func(k *feedKey) error {
		if k.resolvedTS < d.sealTS {
			return fmt.Errorf("the resolved timestamp of key %s is %d, expected at least %d", k.key, k.resolvedTS, d.sealTS)
		}
		unexpected := maps.Clone(k.changes)
		for _, expected := range d.changes[k.key] {
			if received, exists := k.changes[expected.commitTS]; !exists {
				return newViolation(ChangeFeed, "key %s is resolved at %d without its version %+v", k.key, k.resolvedTS, expected)
			} else if received != expected {
				return newViolation(ChangeFeed, "key %s got %+v, expected %+v", k.key, received, expected)
			}
			delete(unexpected, expected.commitTS)
		}
		if len(unexpected) > 0 {
			return newViolation(ChangeFeed, "key %s got versions that are not committed: %+v", k.key, unexpected)
		}
		return nil
	})
}

// listChanges returns each key's versions with the values that the clients wrote. The round must have passed checkTransactions.
func (r *round) listChanges() map[string][]change {
	changes := map[string][]change{}
	for key, versions := range r.versions {
		for _, v := range versions {
			changes[key] = append(changes[key], change{v, r.getValueAt(key, v.commitTS), r.getValueAt(key, v.commitTS-1)})
		}
	}
	return changes
}

// startSubscriber follows the change feed of all rounds until backgroundContext ends. ctx only bounds the start.
func (c *Checker) startSubscriber(ctx, backgroundContext context.Context) error {
	store := c.clients[0].Store
	checkpointTS, err := c.getTimestamp(ctx, store)
	if err != nil {
		return err
	}
	endSubscriptions := func(span mvcc.Span) {
		c.feed.endSubscriptions(span)
		c.updateReport(func(r *Report) { r.FeedInterruptionCount++ })
	}
	c.subscriber = cdcclient.NewSubscriber(cdcclient.Config{
		Placement: store.GetPDClient(), Security: c.config.Security, Dial: c.config.Dial, Span: getSpan(c.keyPrefix), CheckpointTS: checkpointTS,
		OnRow: func(_ context.Context, row *cdcpb.Event_Row) error {
			c.recordFailure(c.feed.addRow(row))
			return nil
		},
		OnResolved:    func(span mvcc.Span, resolvedTS uint64) { c.recordFailure(c.feed.addResolvedTS(span, resolvedTS)) },
		OnRegionError: func(span mvcc.Span, _ *cdcpb.Error) { endSubscriptions(span) },
		// A failure does not name the spans of its stream.
		OnFailure: func(string, error) { endSubscriptions(mvcc.Span{}) },
	})
	c.background.Go(func() {
		if err := c.subscriber.Run(backgroundContext); backgroundContext.Err() == nil {
			c.recordFailure(fmt.Errorf("follow the change feed: %w", err))
			c.hasSubscriberFailed.Store(true)
		}
	})
	return nil
}

// verifyChangeFeed waits until the change feed has passed a round, compares them, and forgets the round's feed.
func (c *Checker) verifyChangeFeed(d digest) error {
	defer c.feed.setKeys(d.prefix, nil)
	return retry(func() error {
		if c.subscriber == nil || c.hasSubscriberFailed.Load() {
			return nil
		} else if err := c.feed.compareChanges(d); err != nil {
			return err
		}
		for _, changes := range d.changes {
			c.updateReport(func(r *Report) { r.FeedChangeCount += int64(len(changes)) })
		}
		return nil
	})
}
