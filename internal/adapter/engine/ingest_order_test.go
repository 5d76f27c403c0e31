package engine

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// The first file has its long values in frames, and the second has the same keys and timestamp in runs.
func TestLaterFileOfAnIngestWinsThroughACrashAtEachCommit(t *testing.T) {
	t.Parallel()
	for number, isComplete := int32(1), false; !isComplete; number++ {
		o := startOwner(t, newSmallStore(), newIngestConfig())
		laterRows := makeIngestRows(0, ingestRowCount, "2")
		for index := range laterRows {
			laterRows[index].Value = []byte("2")
		}
		files := []*upload.File{o.stageFile(makeIngestRows(0, ingestRowCount, "1")), o.stageFile(laterRows)}
		hold := o.faults.HoldCommit(matchCommitNumber(number), faultkv.AfterStore)
		result := startAsync(func() error { return o.ingest(files...) })
		select {
		case err := <-result:
			require.NoError(t, err)
			isComplete = true
		case <-hold.Reached():
			o.stop()
			_ = receive(t, result)
		}
		o.checkUploads()
		successor := o.failOver()
		hold.Release()
		if values := successor.requireValues(ingestTS); values != "" || isComplete {
			require.Equal(t, strings.Repeat("2", ingestRowCount), values, "commit %d", number)
		}
		successor.stop()
	}
}

func TestNoIngestStartsWhileATransitionIsPrepared(t *testing.T) {
	t.Parallel()
	o := startOwner(t, memkv.New(), newIngestConfig())
	file := o.stageFile(makeIngestRows(0, ingestRowCount, "i"))
	resumeIngests := o.SuspendIngests()
	require.ErrorIs(t, o.ingest(file), ErrRangeClosed)
	require.NoError(t, o.put("a", 10, "a"))
	resumeIngests()
	require.NoError(t, o.ingest(file))
}

func TestScanThatOutlivesItsRangeReturnsNoPartOfADeletedSpan(t *testing.T) {
	t.Parallel()
	var changedSpans []mvcc.Span
	config := newIngestConfig()
	config.ReadChangedSpans = func(context.Context, uint64) ([]mvcc.Span, error) { return changedSpans, nil }
	o := startOwner(t, memkv.New(), config).reopen("", "n", false)
	for index := range ingestRowCount {
		require.NoError(t, o.put(formatIngestKey(index), 10, "o"))
	}
	values, err := o.scanValues(ingestTS, func() {
		if changedSpans == nil {
			changedSpans = []mvcc.Span{{Start: []byte("m"), End: []byte("n")}}
			require.NoError(t, o.reopen("", "n", true).DeleteRange(t.Context(), mvcc.Transactional, []byte("m"), []byte("n")))
		}
	})
	require.ErrorIs(t, err, ErrRangeClosed, values)
}
