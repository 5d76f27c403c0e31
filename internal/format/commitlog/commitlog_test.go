package commitlog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func commit(t *testing.T, db kv.DB, mutations []kv.Mutation) {
	version, err := db.GetReadVersion(t.Context(), kv.PriorityDefault)
	require.NoError(t, err)
	_, err = db.Commit(t.Context(), &kv.Commit{ReadVersion: version, Mutations: mutations})
	require.NoError(t, err)
}

func makeRecord(entries ...Entry) []kv.Mutation {
	var builder RecordBuilder
	for _, entry := range entries {
		builder.Add(&entry)
	}
	return builder.Finish(nil, 1, 100)
}

func TestSnapshotEqualsTablesWithLogApplied(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawKey := func() []byte { return []byte{'h', byte(random.IntN(30))} }
		drawMutations := func() (mutations []kv.Mutation) {
			for range random.IntN(40) {
				mutation := kv.Mutation{Key: drawKey(), Value: bytes.Repeat(drawKey(), random.IntN(40))}
				if random.IntN(2) == 0 {
					mutation = kv.Mutation{Type: kv.Clear, Key: drawKey()}
				}
				mutations = append(mutations, mutation)
			}
			return mutations
		}
		logged, plain, stored := memkv.New(), memkv.New(), drawMutations()
		commit(t, plain, stored)
		commit(t, logged, append(stored, Header{Incarnation: 1, Floor: 10}.Encode()))
		for sequence := uint64(10); sequence < 13; sequence++ {
			entry := Entry{Sequence: sequence, Stream: 1, Mutations: drawMutations()}
			commit(t, plain, entry.Mutations)
			// The record also has an entry below the floor, which replay must ignore.
			commit(t, logged, makeRecord(entry, Entry{Sequence: sequence - 9, Stream: 1, Mutations: drawMutations()}))
		}
		snapshot, err := (&SnapshotSource{DB: logged}).GetSnapshot(t.Context(), nil)
		require.NoError(t, err)
		version, err := plain.GetReadVersion(t.Context(), kv.PriorityDefault)
		require.NoError(t, err)
		for range 30 {
			query := kv.Query{Begin: drawKey(), End: drawKey(), Limit: random.IntN(5), ByteLimit: 30 * random.IntN(3), Reverse: random.IntN(2) == 0}
			if bytes.Compare(query.Begin, query.End) > 0 {
				query = kv.Query{Begin: query.Begin}
			}
			expected, err := kv.ReadRange(t.Context(), plain, version, query)
			require.NoError(t, err)
			var actual []kv.Pair
			for hasNext := true; hasNext; {
				results, err := snapshot.ReadStore([]kv.Query{query})
				require.NoError(t, err)
				actual = append(actual, results[0].Pairs...)
				query, hasNext = query.Resume(results[0])
			}
			require.Equal(t, fmt.Sprint(expected), fmt.Sprint(actual), "seed %d", seed)
		}
	}
}

func TestLaterSnapshotFindsRecordThatLandedLate(t *testing.T) {
	db := memkv.New()
	source, snapshot := &SnapshotSource{DB: db}, (*Snapshot)(nil)
	commit(t, db, []kv.Mutation{Header{Incarnation: 1, Floor: 1, Settled: 1}.Encode()})
	for sequence := uint64(40); sequence > 0; sequence-- {
		key := []byte{'h', byte(sequence)}
		commit(t, db, makeRecord(Entry{Sequence: sequence, Mutations: []kv.Mutation{{Key: key}}}))
		var err error
		snapshot, err = source.GetSnapshot(t.Context(), snapshot)
		require.NoError(t, err)
		results, err := snapshot.ReadStore([]kv.Query{{Begin: key}})
		require.NoError(t, err)
		require.Len(t, results[0].Pairs, 1)
	}
}

var referringMutations = []kv.Mutation{{Key: []byte("hkey"), Value: []byte("prefix and suffix")}}

func makeReferringEntry(sourceSequence uint64) Entry {
	return Entry{Sequence: 9, Mutations: referringMutations, References: []Reference{{SourceSequence: sourceSequence, ByteCount: 6}}}
}

func TestLiveEntryWithoutItsSourceIsCorrupt(t *testing.T) {
	db := memkv.New()
	commit(t, db, append(makeRecord(makeReferringEntry(1)), Header{Incarnation: 1}.Encode()))
	_, err := (&SnapshotSource{DB: db}).GetSnapshot(t.Context(), nil)
	require.ErrorIs(t, err, ErrCorrupt)
	commit(t, db, makeRecord(Entry{Sequence: 10, StreamFloor: 10}))
	_, err = (&SnapshotSource{DB: db}).GetSnapshot(t.Context(), nil)
	require.NoError(t, err)
}

func FuzzDecode(f *testing.F) {
	for _, valueBytes := range []int{10, 2000} {
		f.Add(makeRecord(Entry{Sequence: 1, Mutations: []kv.Mutation{{Key: []byte("hkey"), Value: make([]byte, valueBytes)}}})[0].Value)
	}
	f.Add(makeRecord(Entry{Sequence: 1, Mutations: referringMutations}, makeReferringEntry(1))[0].Value)
	var builder RecordBuilder
	builder.Add(&Entry{Sequence: 1, Mutations: referringMutations})
	chained, _ := builder.FinishChained(nil, 1, 100, Chain{300, 2})
	f.Add(chained[0].Value)
	f.Add(Header{Floor: 5, Settled: 9}.Encode().Value)
	f.Fuzz(func(t *testing.T, data []byte) {
		if header, err := DecodeHeader(kv.Pair{Key: HeaderKey(1), Value: data}); err == nil {
			again, err := DecodeHeader(kv.Pair{Key: HeaderKey(1), Value: header.Encode().Value})
			require.NoError(t, err)
			require.Equal(t, header, again)
		}
		if chain, isValid := decodeChain(data); isValid {
			again, _ := decodeChain(chain.Append(nil))
			require.Equal(t, chain, again)
		}
		entries, _ := DecodeRecord(data)
		var log Log
		if log.addRecord(0, entries, nil); log.resolveReferences() == nil {
			Resolve(log.ListStreams()...)
		}
		for _, entry := range entries {
			if entry.unresolved = nil; entry.Sequence == 0 {
				continue
			}
			again, err := DecodeEntries(entry.Append(nil))
			require.NoError(t, err)
			require.Equal(t, []Entry{entry}, again)
		}
	})
}
