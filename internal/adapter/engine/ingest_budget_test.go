package engine

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// stageLargeFile is stageFile with the engine's own sizes.
func (o *owner) stageLargeFile(rows []upload.Row) *upload.File {
	ctx, options := o.t.Context(), o.engine.GetUploadOptions()
	file := &upload.File{Attempt: upload.AttemptID(options.Format.NewChunkID())}
	file.ID.RegionID, file.ID.Version = file.Attempt.Incarnation, file.Attempt.Sequence
	_, err := file.Claim(ctx, o.store, o.lease.IsRevoked)
	require.NoError(o.t, err)
	file.Span, file.RowCount = mvcc.Span{Start: rows[0].Key, End: kv.KeyAfter(rows[len(rows)-1].Key)}, uint64(len(rows))
	writer := file.NewWriter(options, func(part upload.Part) error { return file.Stage(ctx, o.store, part.Encode()) })
	for index := range rows {
		require.NoError(o.t, writer.AddRow(&rows[index]))
	}
	require.NoError(o.t, writer.Flush())
	require.NoError(o.t, file.Complete(ctx, o.store))
	file.State = upload.Staged
	return file
}

func TestIngestOfShortRowsDisplacesABoundedCountOfHeadsAtATime(t *testing.T) {
	const rowCount, maxRowCount = 30_000, 17_000
	// Puts are staged as runs, and Deletes as frames.
	for _, isDelete := range []bool{false, true} {
		runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
			require.NoError(t, o.ingest(o.stageLargeFile(makeSpacedRows(0, 1, rowCount, 10, "o"))))
			rows := makeSpacedRows(0, 1, rowCount, ingestTS, "")
			for index := range rows {
				rows[index].IsDelete = isDelete
			}
			files := []*upload.File{o.stageLargeFile(rows)}
			record, err := upload.NewIngest(files, 1)
			require.NoError(t, err)
			var startedBytes atomic.Int64
			release := make(chan struct{})
			result := startAsync(func() error {
				return o.Ingest(t.Context(), record, files, func(_ context.Context, byteCount int, run func() error) error {
					startedBytes.Add(int64(byteCount))
					<-release
					return run()
				})
			})
			synctest.Wait()
			startedRowCount := int(startedBytes.Load()) / rows[0].GetBytes()
			close(release)
			require.NoError(t, <-result)
			require.Positive(t, startedRowCount)
			require.LessOrEqual(t, startedRowCount, maxRowCount, "isDelete=%t", isDelete)
		})
	}
}
