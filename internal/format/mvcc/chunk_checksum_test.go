package mvcc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestChangedByteOfAChunkIsAnErrorFromFormat4(t *testing.T) {
	key, content := []byte("row"), bytes.Repeat([]byte("v"), 2*maxChunkBytes+1)
	for _, version := range []uint64{FormatVersion3, FormatVersion4} {
		for damagedIndex := -1; damagedIndex < 3; damagedIndex++ {
			db := memkv.New()
			written := &KeyState{Key: key}
			written.PushChange(Change{CommitTS: 10, Record: &Record{Type: RecordPut, CommitTS: 10, Value: NewValue(bytes.Clone(content))}})
			batch := Batch{Format: &Format{Version: version, Limits: db.Limits(), NewChunkID: func() ChunkID { return ChunkID{1, 1} }}}
			require.NoError(t, batch.AddKey(emptyStore{}, written))
			if damagedIndex >= 0 {
				batch.chunks[damagedIndex].Value[0] ^= 1
			}
			state := &KeyState{Key: key}
			require.NoError(t, state.SetHead(batch.Updates[0].Head))
			value := state.GetStoredNewest().Value
			if version == FormatVersion3 {
				require.Zero(t, value.checksum, "release 0.5.0 cannot decode a checksum")
				continue
			}
			data, loadErr := LoadValue(&chunkStore{batch.chunks, 1}, Transactional, key, value)
			readVersion, err := db.GetReadVersion(t.Context(), kv.PriorityDefault)
			require.NoError(t, err)
			_, err = db.Commit(t.Context(), &kv.Commit{ReadVersion: readVersion, Mutations: batch.MakePlan(Transactional, 1<<20).Steps[0]})
			require.NoError(t, err)
			report, err := Check(t.Context(), db)
			require.NoError(t, err)
			if damagedIndex < 0 {
				require.NoError(t, loadErr)
				require.Equal(t, content, data)
				require.Empty(t, report.Problems)
			} else {
				require.ErrorIs(t, loadErr, ErrCorrupt)
				require.Len(t, report.Problems, 1)
				require.Contains(t, report.Problems[0].Description, "does not match its checksum")
			}
		}
	}
}
