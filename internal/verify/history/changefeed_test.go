package history

import (
	"errors"
	"testing"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// In a feed of TestChangeFeedCheck, a uint64 is a resolved timestamp, and subscriptionEnd a region error.
type subscriptionEnd struct{}

func TestChangeFeedCheck(t *testing.T) {
	newRow := func(key string, startTS, commitTS uint64, value, oldValue string) *cdcpb.Event_Row {
		return &cdcpb.Event_Row{Type: cdcpb.Event_COMMITTED, OpType: cdcpb.Event_Row_PUT, Key: []byte(key),
			StartTs: startTS, CommitTs: commitTS, Value: []byte(value), OldValue: []byte(oldValue)}
	}
	first, second, third := newRow("k0", 10, 16, "a", ""), newRow("k1", 10, 16, "b", ""), newRow("k0", 25, 30, "c", "a")
	deletion, prewrite := newRow("k0", 25, 30, "c", "a"), newRow("k0", 25, 30, "c", "a")
	deletion.OpType, prewrite.Type = cdcpb.Event_Row_DELETE, cdcpb.Event_PREWRITE
	const sealTS = uint64(40)
	for name, test := range map[string]struct {
		feed          []any
		expectedError string
	}{
		"complete":                {feed: []any{first, second, uint64(20), third, third, sealTS}},
		"new subscription":        {feed: []any{first, second, third, uint64(35), subscriptionEnd{}, third, uint64(5), sealTS}},
		"key of another round":    {feed: []any{first, second, third, newRow("k00", 1, 2, "x", ""), sealTS}},
		"dropped row":             {[]any{first, third, sealTS}, "change feed: key k1 is resolved at 40 without"},
		"late row":                {[]any{first, uint64(16), subscriptionEnd{}, second, third, sealTS}, "change feed: .* after the resolved timestamp 16"},
		"late repeat":             {[]any{first, second, uint64(20), first, third, sealTS}, "change feed: .* after the resolved timestamp 20"},
		"uncommitted row":         {[]any{first, second, third, newRow("k2", 11, 17, "x", ""), sealTS}, "change feed: .* not committed"},
		"wrong value":             {[]any{first, second, newRow("k0", 25, 30, "x", "a"), sealTS}, "change feed: .*value:x.* expected"},
		"wrong old value":         {[]any{first, second, newRow("k0", 25, 30, "c", ""), sealTS}, "change feed: .* expected"},
		"wrong operation":         {[]any{first, second, deletion, sealTS}, "change feed: .* expected"},
		"wrong type":              {[]any{first, second, prewrite, sealTS}, "change feed: .* PREWRITE"},
		"corrected repeat":        {[]any{first, second, newRow("k0", 25, 30, "x", "a"), third, sealTS}, "change feed: .* and then"},
		"falling timestamp":       {[]any{first, second, uint64(20), uint64(19), third, sealTS}, "change feed: .* fell from 20 to 19"},
		"timestamp before sealTS": {[]any{first, second, third, sealTS - 1}, "^the resolved timestamp of key k0 is 39"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newValidRound()
			addOverwrite(r, &transactionRecord{startTS: 25})
			var record feedRecord
			var err error
			record.setKeys(r.prefix, r.keys)
			for _, event := range test.feed {
				switch event := event.(type) {
				case *cdcpb.Event_Row:
					err = errors.Join(err, record.addRow(event))
				case uint64:
					err = errors.Join(err, record.addResolvedTS(mvcc.Span{}, event))
				case subscriptionEnd:
					record.endSubscriptions(getSpan(r.prefix))
				}
			}
			if err = errors.Join(err, record.compareChanges(digest{prefix: r.prefix, changes: r.listChanges(), sealTS: sealTS})); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.Error(t, err)
				require.Regexp(t, test.expectedError, err.Error())
			}
			record.setKeys(r.prefix, nil)
			require.Empty(t, record.keys)
		})
	}
}
