package clientgo_test

import (
	"errors"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestPrewriteDelayedPastGarbageCollectionRestoresNoRow(t *testing.T) {
	f := newFixture(t)
	keys, startTS := buildKeys(2)[:2], f.getTimestamp()
	primaryKey, deletedKey := keys[0], keys[1]
	sendPrewrite := func(key []byte, value string) []*kvrpcpb.KeyError {
		return f.sendRequest(key, tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
			Mutations: []*kvrpcpb.Mutation{{Key: key, Value: []byte(value)}}, PrimaryLock: primaryKey, StartVersion: startTS,
		}).(*kvrpcpb.PrewriteResponse).Errors
	}
	require.Empty(t, sendPrewrite(primaryKey, "kept"))
	require.Empty(t, sendPrewrite(deletedKey, "deleted"))
	commit := &kvrpcpb.CommitRequest{Keys: keys, StartVersion: startTS, CommitVersion: f.getTimestamp()}
	require.Nil(t, f.sendRequest(primaryKey, tikvrpc.CmdCommit, commit).(*kvrpcpb.CommitResponse).Error)
	deletion := f.beginTransaction()
	require.NoError(t, deletion.Delete(deletedKey))
	require.NoError(t, deletion.Commit(f.ctx))
	sendPrewrite(deletedKey, "deleted")
	require.Equal(t, map[string]int{"kept": 1}, f.countLatestValues(), "a duplicate before garbage collection")

	_, err := f.client.GC(f.ctx, f.getTimestamp())
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(f.getMvccInfo(deletedKey).GetWrites()) == 0 }, timeout, pollInterval)
	sendPrewrite(deletedKey, "deleted")

	var violation error
	if f.countLatestValues()["deleted"] > 0 {
		violation = errors.New("a read after the deletion returns the row")
	}
	knownbug.Expect(t, "A prewrite that is delayed past garbage collection restores a deleted row", violation)
}
