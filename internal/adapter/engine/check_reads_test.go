package engine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// replyMeter measures the values that the store returns.
type replyMeter struct {
	kv.DB
	mutex                     sync.Mutex
	totalBytes, maxQueryBytes int
}

func (m *replyMeter) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	results, err := m.DB.Read(ctx, version, queries)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, result := range results {
		byteCount := 0
		for _, pair := range result.Pairs {
			byteCount += len(pair.Value)
		}
		m.totalBytes, m.maxQueryBytes = m.totalBytes+byteCount, max(m.maxQueryBytes, byteCount)
	}
	return results, err
}

// makeRandomRows returns rows of 1,000 bytes that do not compress.
func makeRandomRows(rowCount int) []upload.Row {
	rows, random := makeSpacedRows(0, 1, rowCount, ingestTS, ""), rand.NewChaCha8([32]byte{})
	for index := range rows {
		rows[index].Value = make([]byte, 1000)
		_, _ = random.Read(rows[index].Value) // It never fails.
	}
	return rows
}

func TestCheckOfSegmentsSkipsStagedRuns(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.Packing.SegmentBytes = 256 << 10
	o := startOwner(t, memkv.New(), config)
	// Below 4 MiB the check has a single part, which starts with one full page.
	o.stageLargeFile(makeRandomRows(3500))
	store := &replyMeter{DB: o.store}
	report, err := mvcc.Check(t.Context(), store)
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	require.Less(t, store.totalBytes, 1500_000)

	// An unlisted run after the staged ones is still found.
	prefix := segment.MakeRunPrefix([]byte("hz"), segment.RunID{Sequence: 1})
	o.changeFence(func(tx *kv.Transaction) { tx.Set(append(prefix, 0, 0, 0, 0), []byte("block")) })
	report, err = mvcc.Check(t.Context(), store)
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(report.Problems), "is in no manifest and is not staged")
}

func TestCheckReportsADamagedBlockOfAStagedRun(t *testing.T) {
	t.Parallel()
	o := startOwner(t, memkv.New(), newTestConfig())
	o.stageLargeFile(makeRandomRows(100))
	o.checkUploads()
	o.changeFence(func(tx *kv.Transaction) { tx.Set([]byte(o.listStoredKeys(segment.RunTable)[2]), []byte("damaged")) })
	report, err := upload.Check(t.Context(), o.store)
	require.NoError(t, err)
	require.Len(t, report.Problems, 1)
}

func TestCheckReadsPackedRowsInPages(t *testing.T) {
	t.Parallel()
	const pageBytes = 8 << 10
	o := startOwner(t, memkv.New(), newTestConfig())
	require.NoError(t, o.ingest(o.stageLargeFile(makeRandomRows(1000))))
	store := &replyMeter{DB: o.store}
	report, err := mvcc.CheckSpan(t.Context(), store, mvcc.CheckOptions{PageBytes: pageBytes})
	require.NoError(t, err)
	require.Equal(t, 1000, report.KeyCount)
	var violation error
	if store.maxQueryBytes > 4*pageBytes {
		violation = fmt.Errorf("one query returned %d bytes, and PageBytes is %d", store.maxQueryBytes, pageBytes)
	}
	knownbug.Expect(t, "check exceeds its rate on packed rows", violation)
}
