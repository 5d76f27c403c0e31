package etcdmember

import (
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
)

// Each replica preallocates two log segments. At etcd's 64 MB, the parallel tests need about 10 GB.
func TestMain(m *testing.M) {
	wal.SegmentSizeBytes = 2 << 20
	m.Run()
}
