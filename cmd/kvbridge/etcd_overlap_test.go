package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// singleKeyEtcd answers Get with one key, after it has called beforeResponse.
type singleKeyEtcd struct {
	clientv3.KV
	value          string
	beforeResponse func()
}

func (e singleKeyEtcd) Get(context.Context, string, ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	e.beforeResponse()
	return &clientv3.GetResponse{Kvs: []*mvccpb.KeyValue{{Key: []byte("key"), Value: []byte(e.value)}}}, nil
}

func TestDelayedSaveEtcdKeepsANewerFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "etcd.json")
	saveValue := func(value string, beforeResponse func()) {
		require.NoError(t, saveEtcd(t.Context(), nil, &clientv3.Client{KV: singleKeyEtcd{value: value, beforeResponse: beforeResponse}}, path))
	}
	saveValue("old", func() { saveValue("new", func() {}) })
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	backup, err := restore.DecodeEtcdBackup(encoded)
	require.NoError(t, err)
	require.Len(t, backup.Pairs, 1)
	var violation error
	if actual := string(backup.Pairs[0].Value); actual != "new" {
		violation = fmt.Errorf("the file has value %q, expected %q", actual, "new")
	}
	knownbug.Expect(t, "a delayed save-etcd replaces a newer file", violation)
}
