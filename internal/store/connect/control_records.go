package connect

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/sentinelkv"
)

const (
	// firstSentinelFormat excludes the releases that would remove a record and keep its sentinel.
	firstSentinelFormat = 4
	rangeChangePrefix   = "Rd"
)

// controlRanges hold the records of packages record and topology whose absence would be taken for an initial state.
// Their decoders must not take an empty value for that state. See journal/bugs/lost-control-records-read-as-initial.md.
var controlRanges = func() (ranges []kv.Range) {
	for _, prefix := range []string{
		"Pexternal-timestamp", "Pgc-safe-point", "Pidentity", "Please", "Pmembers", "Pservice-safe-point/", "Pwatermark/", "Pwitnesses",
		"Ra", rangeChangePrefix, "Rg", "Rh", "Rt", "Ru",
	} {
		ranges = append(ranges, kv.PrefixRange([]byte(prefix)))
	}
	return ranges
}()

func isControlKey(key []byte) bool {
	return len(key) > 1 && (key[0] == 'P' || key[0] == 'R') && slices.ContainsFunc(controlRanges, func(keys kv.Range) bool { return keys.Contains(key) })
}

func readsControlRecord(query kv.Query) bool {
	return isControlKey(query.Begin)
}

func changesControlRecord(mutation kv.Mutation) bool {
	if mutation.Type != kv.ClearRange {
		return isControlKey(mutation.Key)
	}
	return (len(mutation.Key) == 0 || mutation.Key[0] <= 'R') && slices.ContainsFunc(controlRanges, kv.Range{Begin: mutation.Key, End: mutation.Value}.Overlaps)
}

// controlGuard maintains and reads the sentinels of controlRanges. It forwards requests for other keys unchanged.
type controlGuard struct {
	kv.DB
	// hasSentinelFormat is set once the format marker, which never decreases, has reached firstSentinelFormat.
	hasSentinelFormat atomic.Bool
	// markerReadVersion is the latest version at which the marker was read.
	markerReadVersion atomicmax.Value[kv.Version]
}

var _ kv.AsyncDB = (*controlGuard)(nil)

// Unwrap implements kv.Wrapper.
func (db *controlGuard) Unwrap() kv.DB {
	return db.DB
}

func (db *controlGuard) StartGetReadVersion(ctx context.Context, events *eventqueue.Queue, priority kv.Priority, onDone func(kv.Version, error)) {
	kv.StartGetReadVersion(ctx, db.DB, events, priority, onDone)
}

func (db *controlGuard) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	return sentinelkv.Read(func(queries []kv.Query) ([]kv.Result, error) {
		if !db.hasSentinelFormat.Load() && slices.ContainsFunc(queries, readsControlRecord) {
			return db.readWithMarker(ctx, version, queries)
		}
		return db.DB.Read(ctx, version, queries)
	}, queries, isControlKey)
}

// readWithMarker also reads the format marker, which saves a commit at version that round trip.
func (db *controlGuard) readWithMarker(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	results, err := db.DB.Read(ctx, version, append(slices.Clip(queries), kv.Query{Begin: []byte(formatKey)}))
	if err != nil {
		return nil, err
	}
	for _, marker := range results[len(queries)].Pairs {
		if format, _ := decodeMarker(marker.Value); format >= firstSentinelFormat {
			db.hasSentinelFormat.Store(true)
		}
	}
	db.markerReadVersion.Raise(version)
	return results[:len(queries)], nil
}

func (db *controlGuard) StartRead(ctx context.Context, events *eventqueue.Queue, version kv.Version, queries []kv.Query, onDone func([]kv.Result, error)) {
	if slices.ContainsFunc(queries, readsControlRecord) {
		kv.StartBlockingCall(events, func() ([]kv.Result, error) { return db.Read(ctx, version, queries) }, onDone)
	} else {
		kv.StartRead(ctx, db.DB, events, version, queries, onDone)
	}
}

func (db *controlGuard) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if !slices.ContainsFunc(commit.Mutations, changesControlRecord) {
		return db.DB.Commit(ctx, commit)
	}
	if db.markerReadVersion.Load() < commit.ReadVersion && !db.hasSentinelFormat.Load() {
		if _, err := db.readWithMarker(ctx, commit.ReadVersion, nil); err != nil {
			return 0, err
		}
	}
	extended := *commit
	extended.Mutations = appendControlSentinels(slices.Clip(commit.Mutations), db.hasSentinelFormat.Load())
	return db.DB.Commit(ctx, &extended)
}

func (db *controlGuard) StartCommit(ctx context.Context, events *eventqueue.Queue, commit *kv.Commit, onDone func(kv.Version, error)) {
	if slices.ContainsFunc(commit.Mutations, changesControlRecord) {
		kv.StartBlockingCall(events, func() (kv.Version, error) { return db.Commit(ctx, commit) }, onDone)
	} else {
		kv.StartCommit(ctx, db.DB, events, commit, onDone)
	}
}

// appendControlSentinels clears sentinels also without canSet, because the format can rise before the commit is applied.
func appendControlSentinels(mutations []kv.Mutation, canSet bool) []kv.Mutation {
	for _, mutation := range mutations {
		switch {
		case !changesControlRecord(mutation):
		case mutation.Type == kv.ClearRange:
			mutations = append(mutations, kv.Mutation{Type: kv.ClearRange, Key: sentinelkv.MakeKey(mutation.Key), Value: sentinelkv.MakeKey(mutation.Value)})
		case mutation.Type == kv.Clear:
			mutations = append(mutations, kv.Mutation{Type: kv.Clear, Key: sentinelkv.MakeKey(mutation.Key)})
		case canSet:
			mutations = append(mutations, kv.Mutation{Type: kv.Set, Key: sentinelkv.MakeKey(mutation.Key), Value: []byte{}})
		}
	}
	return mutations
}

// AddControlSentinels guards the control records of an earlier format. The format marker must have been raised.
// It omits the range changes, whose count has no bound, and which expire with the safe point.
func AddControlSentinels(ctx context.Context, db kv.DB, transaction *kv.Transaction) error {
	// Running nodes rewrite some records several times a second and never remove them, so those are read without a conflict.
	snapshot, err := kv.Begin(ctx, db, kv.PriorityImmediate)
	if err != nil {
		return err
	}
	rangesByReader := map[*kv.Transaction][]kv.Range{}
	for _, keys := range controlRanges {
		switch string(keys.Begin) {
		case rangeChangePrefix:
		case "Please", "Pwatermark/", "Rt":
			rangesByReader[snapshot] = append(rangesByReader[snapshot], keys)
		default:
			rangesByReader[transaction] = append(rangesByReader[transaction], keys)
		}
	}
	for reader, ranges := range rangesByReader {
		results, err := reader.GetRanges(ctx, ranges)
		if err != nil {
			return err
		}
		for _, pair := range slices.Concat(results...) {
			transaction.Set(sentinelkv.MakeKey(pair.Key), []byte{})
		}
	}
	return nil
}

// ListLostControlKeys returns the keys of the control records that only have their sentinel. db must be a view that this package opened.
func ListLostControlKeys(ctx context.Context, db kv.DB) (lostKeys [][]byte, err error) {
	for _, keys := range controlRanges {
		var pairs []kv.Pair
		if err := transact(ctx, db, func(transaction *kv.Transaction) (err error) {
			pairs, err = transaction.GetRange(ctx, keys, 0)
			return err
		}); err != nil {
			return nil, err
		}
		for _, pair := range pairs {
			if len(pair.Value) == 0 {
				lostKeys = append(lostKeys, pair.Key)
			}
		}
	}
	return lostKeys, nil
}
