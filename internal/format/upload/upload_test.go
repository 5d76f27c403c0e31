package upload

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func isNeverRevoked(uint64) bool { return false }

func claimFile(t *testing.T, db kv.DB, storeID, sequence uint64, isRevoked func(uint64) bool) (_ *File, isClaimed bool) {
	file := &File{Attempt: AttemptID{Incarnation: storeID, Sequence: sequence}, StoreID: storeID}
	isClaimed, err := file.Claim(t.Context(), db, isRevoked)
	require.NoError(t, err)
	return file, isClaimed
}

func encodeRows(file *File, rows ...Row) []kv.Mutation {
	frame := Frame{IsRestored: file.IsDownloaded}
	for index := range rows {
		frame.AddRow(&rows[index])
	}
	file.FrameCount, file.FrameRowCount = file.FrameCount+1, file.FrameRowCount+len(rows)
	return frame.Encode(file.Attempt, file.FrameCount-1, kv.DefaultLimits())
}

func requireReport(t *testing.T, db kv.DB, fileCount, problemCount int) {
	t.Helper()
	report, err := Check(t.Context(), db)
	require.NoError(t, err)
	require.Equal(t, fileCount, report.FileCount)
	require.Len(t, report.Problems, problemCount)
}

func TestClaimPassesOnlyToTheSameAdapterOrFromARevokedWriter(t *testing.T) {
	db, isRevoked := memkv.New(), func(uint64) bool { return true }
	first, isClaimed := claimFile(t, db, 1, 1, isNeverRevoked)
	require.True(t, isClaimed)
	require.NoError(t, first.Stage(t.Context(), db, encodeRows(first, Row{})))
	_, isClaimed = claimFile(t, db, 2, 1, isNeverRevoked)
	require.False(t, isClaimed)
	_, isClaimed = claimFile(t, db, 1, 2, isNeverRevoked)
	require.True(t, isClaimed)
	require.ErrorIs(t, first.Complete(t.Context(), db), ErrMissing)
	require.NoError(t, first.Remove(t.Context(), db))
	requireReport(t, db, 1, 0)

	third, isClaimed := claimFile(t, db, 2, 2, isRevoked)
	require.True(t, isClaimed)
	_, err := ReadFiles(t.Context(), db, []FileID{third.ID})
	require.ErrorIs(t, err, ErrMissing)
	require.NoError(t, third.Complete(t.Context(), db))
	_, isClaimed = claimFile(t, db, 3, 1, isRevoked)
	require.False(t, isClaimed)
	// A collector that has read the record before its completion removes nothing.
	require.NoError(t, third.Remove(t.Context(), db))
	requireReport(t, db, 1, 0)
}

func TestFrameInFlightDoesNotOutliveItsFile(t *testing.T) {
	store := memkv.New()
	db := faultkv.Wrap(store)
	file, _ := claimFile(t, db, 1, 1, isNeverRevoked)
	hold, result := db.HoldCommit(nil, faultkv.BeforeStore), make(chan error)
	go func() { result <- file.Stage(t.Context(), db, encodeRows(&File{Attempt: file.Attempt}, Row{})) }()
	<-hold.Reached()
	require.NoError(t, file.Remove(t.Context(), store))
	hold.Release()
	require.ErrorIs(t, <-result, ErrMissing)
	requireReport(t, store, 0, 0)
}

func TestFramesReturnTheirRowsAndCheckFindsDamage(t *testing.T) {
	random := make([]byte, 200_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random) // It never fails.
	frames := [][]Row{
		{{Key: []byte{}, Value: []byte{}}, {Key: []byte("a"), CommitTS: mvcc.MaxTimestamp, IsDelete: true}, {Key: []byte("b"), Value: random}},
		{{Key: []byte("c"), Value: make([]byte, 9<<20), CommitTS: 1}},
		{{Key: []byte("d"), Value: make([]byte, 1000), CommitTS: 1}},
	}
	for name, damage := range map[string]func(*kv.Transaction, []kv.Pair){
		"missing part":  func(tx *kv.Transaction, pairs []kv.Pair) { tx.Clear(pairs[1].Key) },
		"missing frame": func(tx *kv.Transaction, pairs []kv.Pair) { tx.Clear(pairs[len(pairs)-1].Key) },
		"changed byte":  func(tx *kv.Transaction, pairs []kv.Pair) { pairs[0].Value[100]++; tx.Set(pairs[0].Key, pairs[0].Value) },
		"unlisted data": func(tx *kv.Transaction, _ []kv.Pair) { tx.Set(AttemptID{}.makeFramePrefix(0), nil) },
		"ingest without a published file": func(tx *kv.Transaction, _ []kv.Pair) {
			tx.Set(AttemptID{}.makeKey(ingestPrefix), (&Ingest{FileIDs: []FileID{{}}}).encode())
		},
	} {
		t.Run(name, func(t *testing.T) {
			db := memkv.New()
			file, _ := claimFile(t, db, 1, 1, isNeverRevoked)
			for index, rows := range frames {
				require.NoError(t, file.Stage(t.Context(), db, encodeRows(file, rows...)))
				actual, err := file.ReadFrame(t.Context(), db, index)
				require.NoError(t, err)
				require.Equal(t, rows, actual)
			}
			require.NoError(t, file.Complete(t.Context(), db))
			requireReport(t, db, 1, 0)
			require.NoError(t, transact(t.Context(), db, kv.PriorityDefault, func(tx *kv.Transaction) error {
				pairs, err := tx.GetRange(t.Context(), kv.PrefixRange([]byte(dataPrefix)), 0)
				damage(tx, pairs)
				return err
			}))
			requireReport(t, db, 1, 1)
		})
	}
}

func FuzzDecodeFrame(f *testing.F) {
	for _, value := range [][]byte{nil, bytes.Repeat([]byte("value"), 100)} {
		data := encodeRows(&File{IsDownloaded: value != nil}, Row{Key: []byte("a"), Value: value}, Row{Key: []byte("b"), IsDelete: true})[0].Value
		f.Add(data[:len(data)-4])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		rows, err := decodeFrame(nil, binary.BigEndian.AppendUint32(bytes.Clone(data), computeChecksum(nil, data)))
		if err != nil {
			require.ErrorIs(t, err, mvcc.ErrCorrupt)
			return
		}
		var encoded []byte
		for _, mutation := range encodeRows(&File{IsDownloaded: true}, rows...) {
			encoded = append(encoded, mutation.Value...)
		}
		decoded, err := decodeFrame(AttemptID{}.makeFramePrefix(0), encoded)
		require.NoError(t, err)
		require.Equal(t, rows, decoded)
	})
}

func FuzzDecodeRecords(f *testing.F) {
	span := mvcc.Span{Start: []byte("a"), End: []byte("b")}
	f.Add((&File{State: Staged, Span: span, RowCount: 3, FrameCount: 1}).encode())
	f.Add((&Ingest{Span: span, FileIDs: []FileID{{RegionID: 1}}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if file, err := decodeFile(kv.Pair{Key: FileID{}.makeKey(), Value: data}); err == nil {
			decoded, err := decodeFile(kv.Pair{Key: file.ID.makeKey(), Value: file.encode()})
			require.NoError(t, err)
			require.Equal(t, file, decoded)
		}
		if ingest, err := decodeIngest(kv.Pair{Key: AttemptID{}.makeKey(ingestPrefix), Value: data}); err == nil {
			decoded, err := decodeIngest(kv.Pair{Key: AttemptID{}.makeKey(ingestPrefix), Value: ingest.encode()})
			require.NoError(t, err)
			require.Equal(t, ingest, decoded)
		}
	})
}
