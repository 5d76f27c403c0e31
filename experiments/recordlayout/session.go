package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/google/btree"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

var errWrongAnswer = errors.New("layout returned a wrong answer")

// storeCost counts a session's use of the store.
type storeCost struct {
	roundTrips, rangeQueries, pointQueries, readBytes, mutations, writtenBytes int
}

// history is the expected versions of one key, oldest first.
type history struct {
	key      []byte
	versions []version
}

func (h *history) getValue(ts uint64) []byte {
	for _, candidate := range slices.Backward(h.versions) {
		if candidate.commitTS <= ts {
			return candidate.value
		}
	}
	return nil
}

// session drives one layout over keys of its own and checks every answer.
type session struct {
	ctx      context.Context
	db       kv.DB
	layout   layout
	random   *rand.Rand
	expected *btree.BTreeG[*history]
	// ts is the last commit timestamp, and storeVersion covers that commit.
	ts           uint64
	storeVersion kv.Version
	cost         storeCost
}

func newSession(ctx context.Context, db kv.DB, kind layoutKind, seed uint64) (*session, error) {
	s := &session{ctx: ctx, db: db, random: rand.New(rand.NewPCG(seed, 0)), ts: 1 << 58,
		expected: btree.NewG(32, func(a, b *history) bool { return bytes.Compare(a.key, b.key) < 0 })}
	s.layout = kind.create(s)
	return s, s.refreshVersion()
}

func (s *session) refreshVersion() (err error) {
	s.storeVersion, err = s.db.GetReadVersion(s.ctx, kv.PriorityImmediate)
	return err
}

// retry repeats attempt at a fresh version while it fails with a retryable error.
func (s *session) retry(attempt func() error) error {
	for {
		if err := attempt(); !kv.IsRetryable(err) {
			return err
		}
		if err := s.refreshVersion(); err != nil {
			return err
		}
	}
}

// ReadStore implements mvcc.StoreReader.
func (s *session) ReadStore(queries []kv.Query) (results []kv.Result, err error) {
	if len(queries) == 0 {
		return nil, nil
	}
	err = s.retry(func() (err error) {
		results, err = s.db.Read(s.ctx, s.storeVersion, queries)
		return err
	})
	s.cost.roundTrips++
	for index, result := range results {
		if queries[index].End == nil {
			s.cost.pointQueries++
		} else {
			s.cost.rangeQueries++
		}
		for _, pair := range result.Pairs {
			s.cost.readBytes += len(pair.Key) + len(pair.Value)
		}
	}
	return results, err
}

func (s *session) commit(mutations []kv.Mutation) error {
	s.cost.mutations += len(mutations)
	for _, mutation := range mutations {
		s.cost.writtenBytes += len(mutation.Key) + len(mutation.Value)
	}
	return s.retry(func() error {
		version, err := s.db.Commit(s.ctx, &kv.Commit{ReadVersion: s.storeVersion, Mutations: mutations})
		s.storeVersion = max(s.storeVersion, version)
		return err
	})
}

func (s *session) write(rows ...kv.Pair) error {
	mutations, err := s.prepareWrite(rows)
	if err != nil {
		return err
	}
	return s.commit(mutations)
}

func (s *session) prepareWrite(rows []kv.Pair) ([]kv.Mutation, error) {
	s.ts += 2
	for _, row := range rows {
		entry, found := s.expected.Get(&history{key: row.Key})
		if !found {
			entry = &history{key: row.Key}
			s.expected.ReplaceOrInsert(entry)
		}
		entry.versions = append(entry.versions, version{commitTS: s.ts, value: row.Value})
	}
	return s.layout.PrepareWrite(rows, s.ts-1, s.ts)
}

func (s *session) checkGet(ts uint64, keys ...[]byte) error {
	values, err := s.layout.Get(keys, ts)
	for index := 0; index < len(keys) && err == nil; index++ {
		var expected []byte
		if entry, found := s.expected.Get(&history{key: keys[index]}); found {
			expected = entry.getValue(ts)
		}
		if !bytes.Equal(values[index], expected) {
			err = fmt.Errorf("%w: get of %x at %d", errWrongAnswer, keys[index], ts)
		}
	}
	return err
}

func (s *session) checkScan(span mvcc.Span, ts uint64, limit int, isReverse bool) ([]kv.Pair, error) {
	var expected []kv.Pair
	s.expected.AscendRange(&history{key: span.Start}, &history{key: span.End}, func(entry *history) bool {
		if value := entry.getValue(ts); value != nil {
			expected = append(expected, kv.Pair{Key: entry.key, Value: value})
		}
		return isReverse || len(expected) < limit
	})
	if isReverse {
		slices.Reverse(expected)
	}
	rows, err := s.layout.Scan(span, ts, limit, isReverse)
	isEqual := func(a, b kv.Pair) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
	if err == nil && !slices.EqualFunc(rows, expected[:min(len(expected), limit)], isEqual) {
		err = fmt.Errorf("%w: scan from %x at %d", errWrongAnswer, span.Start, ts)
	}
	return rows, err
}
