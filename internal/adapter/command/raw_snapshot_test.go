package command

import (
	"bytes"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestRawScanOfSeveralPagesIsOneSnapshot(t *testing.T) {
	const keyCount, scanCount = 3000, 30
	f, keys := newFixture(t), buildKeys(keyCount)
	putKeys := func(value byte, keys ...[]byte) error {
		request := &kvrpcpb.RawBatchPutRequest{Context: f.context}
		for _, key := range keys {
			request.Pairs = append(request.Pairs, &kvrpcpb.KvPair{Key: key, Value: bytes.Repeat([]byte{value}, 1000)})
		}
		_, err := f.RawBatchPut(f.ctx, request)
		return err
	}
	require.NoError(t, putKeys(0, keys...))
	var writer errgroup.Group
	finished := make(chan struct{}, 1)
	writer.Go(func() (err error) {
		for value := byte(1); err == nil && len(finished) == 0; value++ {
			err = putKeys(value, keys[0], keys[keyCount-1])
		}
		return err
	})
	defer func() {
		finished <- struct{}{}
		require.NoError(t, writer.Wait())
	}()
	for range scanCount {
		response, err := f.RawScan(f.ctx, &kvrpcpb.RawScanRequest{Context: f.context, Limit: keyCount})
		require.NoError(t, err)
		require.Len(t, response.Kvs, keyCount)
		require.Equal(t, response.Kvs[0].Value[0], response.Kvs[keyCount-1].Value[0])
	}
}
