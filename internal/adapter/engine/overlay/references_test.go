package overlay

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestOnlyAStoredEntryIsASource(t *testing.T) {
	var o Overlay
	row := bytes.Repeat([]byte("row"), 25)
	locks := []kv.Mutation{{Key: []byte("lother")}, {Key: []byte("lkey"), Value: append([]byte("lock"), row...)}}
	commit := []kv.Mutation{{Type: kv.Clear, Key: []byte("lkey")}, {Key: []byte("hkey"), Value: append([]byte("head"), row...)}}
	o.Publish(&commitlog.Entry{Sequence: 5, Mutations: locks}, 0, nil)
	require.Equal(t, []commitlog.Reference{{MutationIndex: 1, SourceSequence: 5, SourceIndex: 1, ByteCount: len(row)}}, o.FindReferences(commit))
	o.PublishUnstored(&commitlog.Entry{Sequence: 6, Mutations: locks}, nil)
	require.Empty(t, o.FindReferences(commit))
}
