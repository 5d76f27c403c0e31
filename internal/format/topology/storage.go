package topology

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/base/retry"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// storeCallTimeout bounds one store call, so that a lost request is repeated.
	storeCallTimeout = 3 * time.Second
	pageBytes        = 1 << 20
	// maxLogBytes bounds one read of the change log. Past it, reading the
	// records is cheaper.
	maxLogBytes = 32 << 20
)

var storeBackoff = retry.Backoff{InitialDelay: time.Millisecond, MaxDelay: 64 * time.Millisecond, HasJitter: true}

// errLogUnavailable means that the changes asked for were trimmed or are too large.
var errLogUnavailable = errors.New("topology changes are not available from the log")

// isTransient reports whether the failed store call can succeed if repeated.
func isTransient(ctx context.Context, err error) bool {
	return ctx.Err() == nil &&
		(kv.IsRetryable(err) || errors.Is(err, kv.ErrUnknownResult) || errors.Is(err, context.DeadlineExceeded))
}

func retryTransient(ctx context.Context, operation func() error) error {
	for attempt := 0; ; attempt++ {
		if err := operation(); err == nil || !isTransient(ctx, err) {
			return err
		}
		if err := storeBackoff.Sleep(ctx, attempt); err != nil {
			return err
		}
	}
}

func getReadVersion(ctx context.Context, db kv.DB) (kv.Version, error) {
	ctx, cancel := context.WithTimeout(ctx, storeCallTimeout)
	defer cancel()
	return db.GetReadVersion(ctx, kv.PriorityImmediate)
}

// commitWithTimeout wraps kv.ErrUnknownResult around every error that does not
// prove that the commit failed.
func commitWithTimeout(ctx context.Context, db kv.DB, commit *kv.Commit) (kv.Version, error) {
	ctx, cancel := context.WithTimeout(ctx, storeCallTimeout)
	defer cancel()
	version, err := db.Commit(ctx, commit)
	if err != nil && !kv.IsNotCommitted(err) && !errors.Is(err, kv.ErrUnknownResult) {
		err = fmt.Errorf("%w: %w", kv.ErrUnknownResult, err)
	}
	return version, err
}

// readPage reads the first pairs of keys and returns the range that remains.
func readPage(ctx context.Context, db kv.DB, version kv.Version, keys kv.Range) ([]kv.Pair, kv.Range, error) {
	ctx, cancel := context.WithTimeout(ctx, storeCallTimeout)
	defer cancel()
	results, err := db.Read(ctx, version, []kv.Query{{Begin: keys.Begin, End: keys.End, ByteLimit: pageBytes}})
	if err != nil {
		return nil, keys, err
	}
	pairs := results[0].Pairs
	if !results[0].More {
		return pairs, kv.Range{}, nil
	}
	return pairs, kv.Range{Begin: kv.KeyAfter(pairs[len(pairs)-1].Key), End: keys.End}, nil
}

// readRange reads keys at version. It fails with errLogUnavailable once the
// values exceed a non-zero byteLimit.
func readRange(ctx context.Context, db kv.DB, version kv.Version, keys kv.Range, byteLimit int) ([]kv.Pair, error) {
	var all []kv.Pair
	for byteCount := 0; !keys.IsEmpty(); {
		if byteLimit > 0 && byteCount > byteLimit {
			return nil, errLogUnavailable
		}
		pairs, rest, err := readPage(ctx, db, version, keys)
		if err != nil {
			return nil, err
		}
		for _, pair := range pairs {
			byteCount += len(pair.Value)
		}
		all, keys = append(all, pairs...), rest
	}
	return all, nil
}

// readLatest reads keys at a fresh version, which it returns.
func readLatest(ctx context.Context, db kv.DB, keys kv.Range, byteLimit int) ([]kv.Pair, kv.Version, error) {
	version, err := getReadVersion(ctx, db)
	if err != nil {
		return nil, 0, err
	}
	pairs, err := readRange(ctx, db, version, keys, byteLimit)
	return pairs, version, err
}

// readDeltas returns all changes after sequence and the version it read them at.
func readDeltas(ctx context.Context, db kv.DB, sequence uint64) ([]*delta, kv.Version, error) {
	keys := kv.Range{Begin: makeKey(changePrefix, sequence+1), End: makePrefixRange(changePrefix).End}
	chunks, version, err := readLatest(ctx, db, keys, maxLogBytes)
	if err != nil {
		return nil, 0, err
	}
	var deltas []*delta
	for len(chunks) > 0 {
		sequence++
		var value []byte
		for ; len(chunks) > 0 && parseKeyNumber(chunks[0].Key) == sequence; chunks = chunks[1:] {
			value = append(value, chunks[0].Value...)
		}
		if value == nil {
			return nil, 0, errLogUnavailable
		}
		d, err := decodeDelta(value)
		if err != nil {
			return nil, 0, fmt.Errorf("topology change %d: %w", sequence, err)
		}
		deltas = append(deltas, d)
	}
	return deltas, version, nil
}

func readChangeToken(ctx context.Context, db kv.DB, sequence uint64) (uint64, error) {
	chunks, _, err := readLatest(ctx, db, kv.KeyRange(makeKey(changePrefix, sequence, 0)), 0)
	if err != nil {
		return 0, err
	}
	if len(chunks) == 0 {
		return 0, errLogUnavailable
	}
	d := newDecoder(chunks[0].Value)
	token := d.ReadUvarint()
	return token, d.getError()
}

// readSnapshot returns the whole topology as one delta, and a version at which
// it held. The records are read at several versions, so that their count is not
// bounded by the version window; replaying the changes made meanwhile makes the
// result consistent.
func readSnapshot(ctx context.Context, db kv.DB) (*delta, kv.Version, error) {
	snapshot := &delta{}
	pairs, version, err := readLatest(ctx, db, kv.KeyRange([]byte(headerKey)), 0)
	if err != nil || len(pairs) == 0 {
		return snapshot, version, err
	}
	if snapshot.header, err = decodeHeader(pairs[0].Value); err != nil {
		return nil, 0, fmt.Errorf("topology header: %w", err)
	}
	adapters, err := readRecords(ctx, db, adapterPrefix, decodeAdapter)
	if err != nil {
		return nil, 0, err
	}
	regions, err := readRecords(ctx, db, regionPrefix, decodeRegion)
	if err != nil {
		return nil, 0, err
	}
	deltas, version, err := readDeltas(ctx, db, snapshot.header.sequence)
	if errors.Is(err, errLogUnavailable) {
		return nil, 0, fmt.Errorf("%w: %w", kv.ErrTooOld, err)
	} else if err != nil {
		return nil, 0, err
	}
	for _, d := range deltas {
		snapshot.header = d.header
		for _, adapter := range d.adapters {
			adapters[adapter.StoreID] = adapter
		}
		for _, region := range d.regions {
			regions[region.ID] = region
		}
		for _, id := range d.deletedRegionIDs {
			delete(regions, id)
		}
	}
	snapshot.adapters = slices.Collect(maps.Values(adapters))
	// The trees are built faster in id order than in a map's random order.
	for _, id := range slices.Sorted(maps.Keys(regions)) {
		snapshot.regions = append(snapshot.regions, regions[id])
	}
	return snapshot, version, nil
}

// readRecords reads each page of the records under prefix at a fresh version.
func readRecords[T any](ctx context.Context, db kv.DB, prefix string, decode func([]byte) (T, error)) (map[uint64]T, error) {
	records := map[uint64]T{}
	for keys := makePrefixRange(prefix); !keys.IsEmpty(); {
		var pairs []kv.Pair
		err := retryTransient(ctx, func() error {
			version, err := getReadVersion(ctx, db)
			if err == nil {
				pairs, keys, err = readPage(ctx, db, version, keys)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, pair := range pairs {
			if records[parseKeyNumber(pair.Key)], err = decode(pair.Value); err != nil {
				return nil, fmt.Errorf("topology record %q: %w", pair.Key, err)
			}
		}
	}
	return records, nil
}

// ReadHeartbeats returns, by store id, the last heartbeat of every adapter that
// holds a fence.
func ReadHeartbeats(ctx context.Context, db kv.DB) (heartbeats map[uint64][]byte, err error) {
	err = retryTransient(ctx, func() error {
		pairs, _, err := readLatest(ctx, db, makePrefixRange(heartbeatPrefix), 0)
		heartbeats = make(map[uint64][]byte, len(pairs))
		for _, pair := range pairs {
			heartbeats[parseKeyNumber(pair.Key)] = pair.Value
		}
		return err
	})
	return heartbeats, err
}
