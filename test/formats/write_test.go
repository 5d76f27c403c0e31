package formats

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
)

var archiveFormat = flag.Uint64("archive-format", topology.SupportedFormat, "stored format of KVBRIDGE_BINARY")
var archiveName = flag.String("write-archive", "", "write testdata/NAME.tar.gz with the kvbridge executable in KVBRIDGE_BINARY")

// TestWriteArchive fills a cluster of real processes twice. It stops them cleanly
// the first time and kills them the second, so that the archive has data in
// Pebble's tables and data that is only in the log.
func TestWriteArchive(t *testing.T) {
	if *archiveName == "" {
		t.Skip("-write-archive is not set")
	}
	path := filepath.Join("testdata", *archiveName+".tar.gz")
	require.NoFileExists(t, path)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	config := launcher.Config{Binary: os.Getenv("KVBRIDGE_BINARY"), DataDirectory: t.TempDir()}
	written := manifest{Format: *archiveFormat, Addresses: map[string][]string{}}

	c := launchertest.Start(t, config)
	s := connectClient(ctx, t, c.GetPDAddresses())
	s.writePlacementState(&written)
	s.writeData(&written, "flushed/")
	if written.Format >= mvcc.FormatVersion3 {
		s.writePackedRows(&written)
	}
	time.Sleep(50 * time.Second) // The data leaves the version window, and Pebble flushes it.
	c.Stop()

	c = launchertest.Start(t, config)
	s = connectClient(ctx, t, c.GetPDAddresses())
	s.writeData(&written, "replayed/")
	written.LastTS = s.getTimestamp()
	c.Kill()

	for _, node := range c.GetNodes(launcher.RoleLog, launcher.RoleStorage) {
		written.Addresses[node.Role] = append(written.Addresses[node.Role], node.Address)
	}
	encoded, err := json.MarshalIndent(written, "", " ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, manifestFileName), encoded, 0o600))
	for _, node := range c.Nodes {
		require.NoError(t, os.Remove(node.LogFile))
	}
	// A sparse copy keeps the zeros of preallocated logs out of the archive.
	const script = `cp -R --sparse=always "$1/." "$2" && tar -czf "$3" --sparse --owner=0 --group=0 -C "$2" .`
	output, err := exec.Command("sh", "-c", script, "sh", config.DataDirectory, t.TempDir(), path).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func (s *session) writePlacementState(written *manifest) {
	pd := s.txn.GetPDClient()
	written.ClusterID, written.SafePoint = pd.GetClusterID(s.ctx), s.getTimestamp()
	_, err := pd.UpdateServiceGCSafePoint(s.ctx, "gc_worker", math.MaxInt64, written.SafePoint)
	require.NoError(s.t, err)
	_, err = pd.UpdateGCSafePoint(s.ctx, written.SafePoint)
	require.NoError(s.t, err)
	splitKeys := [][]byte{[]byte(splitKey)}
	if written.Format < mvcc.FormatVersion3 {
		splitKeys = append(splitKeys, bytes.Repeat([]byte("n"), 9000))
	}
	_, err = s.txn.SplitRegions(s.ctx, splitKeys, false, nil)
	require.NoError(s.t, err)
}

const inlineBytes, chunkedBytes = 20, 250_000

func (s *session) writeVersions(written *manifest, prefix string) {
	for seed, length := range []int{inlineBytes, chunkedBytes, 0, 1000, chunkedBytes} {
		version := entry{Key: prefix + "history", Length: length, Seed: seed}
		txn, err := s.txn.Begin()
		require.NoError(s.t, err)
		if length == 0 {
			require.NoError(s.t, txn.Delete([]byte(version.Key)))
		} else {
			require.NoError(s.t, txn.Set([]byte(version.Key), version.makeValue()))
		}
		require.NoError(s.t, txn.Commit(s.ctx))
		version.Timestamp = s.getTimestamp()
		written.Versions = append(written.Versions, version)
	}
}

// writePackedRows leaves runs of several blocks: a base and a delta of heads, and a run of the archive.
func (s *session) writePackedRows(written *manifest) {
	for round, step := range []int{1, 6} {
		txn, err := s.txn.Begin()
		require.NoError(s.t, err)
		var versions []entry
		for index := 0; index < 600; index += step {
			version := entry{Key: fmt.Sprintf("packed/%04d", index), Length: 1000, Seed: round}
			require.NoError(s.t, txn.Set([]byte(version.Key), version.makeValue()))
			if index%30 == 0 {
				versions = append(versions, version)
			}
		}
		require.NoError(s.t, txn.Commit(s.ctx))
		for _, version := range versions {
			version.Timestamp = s.getTimestamp()
			written.Versions = append(written.Versions, version)
		}
		if round == 0 {
			time.Sleep(30 * time.Second) // A checkpoint writes the base.
		}
	}
}

// writeData writes inline and chunked values of every kind under prefix.
func (s *session) writeData(written *manifest, prefix string) {
	s.writeVersions(written, prefix)
	for name, length := range map[string]int{"inline": inlineBytes, "chunked": chunkedBytes} {
		lock, raw := entry{prefix + "lock/" + name, length, 0, s.getTimestamp()}, entry{Key: prefix + "raw/" + name, Length: length}
		require.Empty(s.t, s.prewrite(lock))
		require.NoError(s.t, s.raw.Put(s.ctx, []byte(raw.Key), raw.makeValue()))
		written.Locks, written.RawKeys = append(written.Locks, lock), append(written.RawKeys, raw)
	}
	s.writeLongKeys(written, prefix)
	lock := entry{prefix + "lock/" + pessimisticName, inlineBytes, 0, s.getTimestamp()}
	s.lockPessimistically(lock)
	rollback := entry{prefix + "rollback", inlineBytes, 0, s.getTimestamp()}
	s.rollBack(rollback)
	etcdKey := entry{Key: "/" + prefix + "etcd", Length: inlineBytes}
	response, err := s.etcd.Put(s.ctx, etcdKey.Key, string(etcdKey.makeValue()))
	require.NoError(s.t, err)
	etcdKey.Timestamp = uint64(response.Header.Revision)
	written.Locks, written.Rollbacks = append(written.Locks, lock), append(written.Rollbacks, rollback)
	written.EtcdKeys = append(written.EtcdKeys, etcdKey)
}

// writeLongKeys writes keys that format 2 stores whole and under a digest, and format 3 under a shorter one.
func (s *session) writeLongKeys(written *manifest, prefix string) {
	for keyBytes, valueBytes := range map[int]int{8840: chunkedBytes, 8855: inlineBytes, 20_000: chunkedBytes} {
		key := prefix + strings.Repeat("x", keyBytes-len(prefix))
		raw, rollback := entry{Key: key, Length: valueBytes}, entry{Key: key, Timestamp: s.getTimestamp()}
		require.NoError(s.t, s.raw.SetAtomicForCAS(true).Put(s.ctx, []byte(key), raw.makeValue()))
		s.rollBack(rollback)
		written.RawKeys, written.LongRollbacks = append(written.RawKeys, raw), append(written.LongRollbacks, rollback)
	}
}
