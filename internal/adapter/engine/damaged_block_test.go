package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestSegmentWithADamagedBlockCanBeCut(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*owner) error{
		"split": func(o *owner) error { return o.PrepareSplit(t.Context(), [][]byte{[]byte("k00080")}) },
		"deletion of intact rows": func(o *owner) error {
			return o.DeleteRange(t.Context(), mvcc.Transactional, []byte("k00080"), []byte("k00090"))
		},
		"deletion of the damaged rows": func(o *owner) error { return o.DeleteRange(t.Context(), mvcc.Transactional, nil, []byte("k00050")) },
	} {
		o := startOwner(t, memkv.New(), newTestConfig())
		require.NoError(t, o.ingest(o.stageLargeFile(makeRandomRows(100))))
		require.NoError(t, o.Checkpoint(t.Context()))
		o.changeFence(func(tx *kv.Transaction) { tx.Set([]byte(o.listStoredKeys(segment.RunTable)[0]), []byte("damaged")) })
		o = o.failOver()
		require.Contains(t, o.getAt("k00000", ingestTS), mvcc.ErrCorrupt.Error())
		require.Len(t, o.getAt("k00080", ingestTS), 1000)
		violation := change(o)
		if violation != nil {
			require.ErrorIs(t, violation, mvcc.ErrCorrupt, name)
		}
		knownbug.Expect(t, "a damaged block fails the splits and range deletions in its segment", violation)
	}
}
