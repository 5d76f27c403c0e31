package main

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/parvane/kvbridge/internal/ops/restore"
)

// singleKeyEtcd answers Get with one key. It calls beforeResponse after it has read value.
type singleKeyEtcd struct {
	clientv3.KV
	value          string
	beforeResponse func()
}

func (e *singleKeyEtcd) Get(context.Context, string, ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	response := &clientv3.GetResponse{Kvs: []*mvccpb.KeyValue{{Key: []byte("key"), Value: []byte(e.value)}}}
	e.beforeResponse()
	return response, nil
}

func TestDelayedSaveEtcdKeepsANewerFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "etcd.json")
	etcd := &singleKeyEtcd{}
	saveValue := func(value string, beforeResponse func()) {
		etcd.value, etcd.beforeResponse = value, beforeResponse
		require.NoError(t, saveEtcd(t.Context(), nil, &clientv3.Client{KV: etcd}, path))
	}
	saveValue("old", func() { saveValue("new", func() {}) })
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	backup, err := restore.DecodeEtcdBackup(encoded)
	require.NoError(t, err)
	require.Len(t, backup.Pairs, 1)
	require.Equal(t, "new", string(backup.Pairs[0].Value))
}
