// Package etcdtest shrinks etcd's log segments in the test binaries that import it.
// A member preallocates two segments of 64 MB by default, so the parallel tests of
// one package would take over 10 GB of disk.
package etcdtest

import "go.etcd.io/etcd/server/v3/storage/wal"

func init() { wal.SegmentSizeBytes = 1 << 20 }
