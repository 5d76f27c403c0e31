package changefeed

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

type discardingWriter struct{ mvcc.Writer }

func (discardingWriter) PutRecord([]byte, *mvcc.Record) {}

func TestFullBufferEndsTheSubscriptionAndNotTheWrite(t *testing.T) {
	const bufferBytes = 2 * rowOverheadBytes
	subscribed := &subscription{availableBytes: new(atomic.Int64)}
	subscribed.availableBytes.Store(bufferBytes)
	writer := Writer{Writer: discardingWriter{}, Registry: &Registry{}}
	writer.Registry.add(subscribed)
	for _, lastType := range []mvcc.RecordType{mvcc.RecordRollback, mvcc.RecordPut} {
		for _, recordType := range []mvcc.RecordType{mvcc.RecordPut, mvcc.RecordDelete, lastType} {
			writer.PutRecord([]byte("key"), &mvcc.Record{Type: recordType, CommitTS: 2})
		}
		rows, hasOverflowed := subscribed.takeRows()
		require.Len(t, rows, 2)
		require.Equal(t, lastType == mvcc.RecordPut, hasOverflowed)
	}
	writer.PutRecord([]byte("key"), &mvcc.Record{CommitTS: 3})
	writer.Registry.remove(subscribed)
	require.EqualValues(t, bufferBytes, subscribed.availableBytes.Load())
	require.Empty(t, writer.Registry.subscriptions)
}
