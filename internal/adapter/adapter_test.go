package adapter_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	tikverr "github.com/tikv/client-go/v2/error"

	"github.com/parvane/kvbridge/internal/base/statusserver"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

func TestGarbageCollectionFollowsSafePoint(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	client, ctx := cluster.NewClient(), t.Context()
	updated, deleted := []byte("updated"), []byte("deleted")
	makeValue := func(round int) []byte { return bytes.Repeat([]byte{byte(round)}, 40_000) }
	var safePoint uint64
	for round := range 5 {
		txn, err := client.Begin()
		require.NoError(t, err)
		require.NoError(t, txn.Set(updated, makeValue(round)))
		if round < 2 {
			require.NoError(t, txn.Set(deleted, makeValue(round)))
		} else if round == 2 {
			require.NoError(t, txn.Delete(deleted))
		}
		require.NoError(t, txn.Commit(ctx))
		if round == 3 {
			safePoint, err = client.GetTimestamp(ctx)
			require.NoError(t, err)
		}
	}
	_, err := client.GetPDClient().UpdateGCSafePoint(ctx, safePoint)
	require.NoError(t, err)

	require.EventuallyWithT(t, func(t *assert.CollectT) {
		report, err := mvcc.Check(ctx, cluster.DB)
		require.NoError(t, err)
		require.Equal(t, mvcc.CheckReport{KeyCount: 1, RecordCount: 2, ChunkCount: 6}, report)
	}, time.Minute, 10*time.Millisecond)
	entry, err := client.GetSnapshot(safePoint).Get(ctx, updated)
	require.NoError(t, err)
	require.Equal(t, makeValue(3), entry.Value)
	_, err = client.GetSnapshot(safePoint).Get(ctx, deleted)
	require.ErrorIs(t, err, tikverr.ErrNotExist)
}

func TestStatusPortAnswersWhatTiDBAsks(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{AdapterCount: 1})
	status, err := statusserver.Start("127.0.0.1:0", transport.Security{})
	require.NoError(t, err)
	defer func() { require.NoError(t, status.Close()) }()
	cluster.Adapter(0).RegisterStatusHandlers(status)
	get := func(path string) []byte {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+status.Address()+path, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, http.StatusOK, response.StatusCode, path)
		return body
	}
	require.Empty(t, get("/status"))
	require.Equal(t, "raft-kv", string(get("/engine_type")))
	var config struct{ Storage struct{ Engine string } }
	require.NoError(t, json.Unmarshal(get("/config"), &config))
	require.Equal(t, "raft-kv", config.Storage.Engine)
}
