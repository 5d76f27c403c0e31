package upload

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Release 0.5.0 wrote the expected bytes.
func TestRecordsOfWrittenFilesKeepTheirFormOfFormat3(t *testing.T) {
	span := mvcc.Span{Start: []byte("a"), End: []byte("z")}
	file := &File{ID: FileID{RegionID: 1}, Attempt: AttemptID{2, 3}, State: Published, StoreID: 4, Timestamp: 5, Keyspace: mvcc.Raw,
		Span: span, RowCount: 6, RowBytes: 7, MaxCommitTS: 8, FrameCount: 9, MaxFrameBytes: 10, FrameRowCount: 11, RunCount: 12}
	require.Equal(t, "0201000000000000000200000000000000030405060708090a0b0c0161017a", hex.EncodeToString(file.encode()))
	decodedFile, err := decodeFile(kv.Pair{Key: file.ID.makeKey(), Value: file.encode()})
	require.NoError(t, err)
	require.Equal(t, file, decodedFile)

	ingest, err := NewIngest([]*File{file}, 13)
	require.NoError(t, err)
	require.Equal(t, "01000000000000000d0161017a00000000000000000000000000000000000000000000000100000000000000000000000000000000", hex.EncodeToString(ingest.encode()))
	decodedIngest, err := decodeIngest(kv.Pair{Key: file.Attempt.makeKey(ingestPrefix), Value: ingest.encode()})
	require.NoError(t, err)
	require.Equal(t, ingest, decodedIngest)

	var frame Frame
	rows := []Row{{Key: []byte("a"), Value: []byte("b"), CommitTS: 14}, {Key: []byte("c"), CommitTS: 15, IsDelete: true}}
	for _, row := range rows {
		frame.AddRow(&row)
	}
	encoded := frame.Encode(file.Attempt, 0, kv.DefaultLimits())[0].Value
	require.Equal(t, "0161000000000000000e02620163000000000000000f00012b033656", hex.EncodeToString(encoded))
	decodedRows, err := decodeFrame(file.Attempt.makeFramePrefix(0), encoded)
	require.NoError(t, err)
	require.Equal(t, rows, decodedRows)
}
