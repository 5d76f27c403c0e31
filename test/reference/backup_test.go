package reference

import (
	"bytes"
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/pingcap/kvproto/pkg/encryptionpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/adapter/backup/backuptest"
	"github.com/parvane/kvbridge/internal/adapter/externalstorage"
	"github.com/parvane/kvbridge/internal/adapter/externalstorage/s3test"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/sst/ssttest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

// startWithStorage returns kvbridge with an allow-list of entries and of the test's temporary directories.
func startWithStorage(t *testing.T, entries ...string) *engine {
	allowList, err := externalstorage.ParseAllowList(append(entries, filepath.Dir(t.TempDir())))
	require.NoError(t, err)
	cluster := testcluster.Start(t, testcluster.Options{ConfigureAdapter: func(_ int, config *adapter.Config) { config.ExternalStorage = allowList }})
	return connectEngine(t, cluster.PlacementAddresses(), false)
}

// backupSide is one engine with the same history as the other.
type backupSide struct {
	*session
	client *backuptest.Client
}

func TestEachEngineRestoresTheBackupsOfTheOther(t *testing.T) {
	tikv := startSSTCluster(t).engine
	server := s3test.Start(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*timeout)
	defer cancel()
	var sides [2]backupSide
	for index, e := range []*engine{tikv, startWithStorage(t, server.GetAllowListEntry())} {
		client, err := backuptest.Connect(ctx, e.pdAddresses, 3)
		require.NoError(t, err)
		defer client.Close()
		s := e.openSession(t, "source", sstReadTS)
		versions := generateLargeVersions(s.start)
		// An incompressible default file of several parts.
		random := rand.NewChaCha8([32]byte{1})
		for index := 2001; index < 2400; index++ {
			if versions[index].Record.Type == mvcc.RecordPut {
				versions[index].Record.Value = mvcc.NewValue(make([]byte, 30_000))
				_, _ = random.Read(versions[index].GetValue())
			}
		}
		s.commitVersions(versions)
		s.commitMutations(kvrpcpb.Op_Del, "", versions[0].Key, versions[100].Key)
		sides[index] = backupSide{s, client}
		s = e.openSession(t, "raw", sstReadTS)
		for _, version := range ssttest.SelectPuts(versions[:200]) {
			s.requireSuccess(&kvrpcpb.RawPutRequest{Key: s.makeRawKey(string(version.Key)), Value: version.GetValue()})
		}
	}
	cipher := &brpb.CipherInfo{CipherType: encryptionpb.EncryptionMethod_AES256_CTR, CipherKey: bytes.Repeat([]byte("k"), 32)}
	for name, request := range map[string]brpb.BackupRequest{
		"local-lz4":    {StorageBackend: backuptest.NewLocalBackend(t.TempDir())},
		"local-snappy": {StorageBackend: backuptest.NewLocalBackend(t.TempDir()), CompressionType: brpb.CompressionType_SNAPPY, CipherInfo: cipher},
		"s3-zstd":      {StorageBackend: server.NewBackend("daily"), CompressionType: brpb.CompressionType_ZSTD, CipherInfo: cipher},
		"unchanged":    {StorageBackend: server.NewBackend(""), CompressionType: brpb.CompressionType_ZSTD},
	} {
		t.Run(name, func(t *testing.T) {
			exchangeTransactionalBackups(ctx, t, sides, request, name)
			exchangeRawBackups(ctx, t, sides, request, name)
		})
	}
}

// makeBackups makes the same backup on both sides.
func makeBackups(ctx context.Context, t *testing.T, sides [2]backupSide, request brpb.BackupRequest) (backups [2]backuptest.Backup) {
	for index, side := range sides {
		var err error
		backups[index], err = side.client.BackUp(ctx, request)
		require.NoError(t, err)
	}
	require.NotZero(t, backups[0].GetChecksum())
	require.Equal(t, backups[0].GetChecksum(), backups[1].GetChecksum())
	return backups
}

// exchangeBackups restores the backup of each side on the other.
func exchangeBackups(ctx context.Context, t *testing.T, sides [2]backupSide, request brpb.BackupRequest, backups [2]backuptest.Backup, newPrefix []byte) {
	for index, side := range sides {
		require.NoError(t, side.client.Restore(ctx, &backuptest.Restore{Backup: backups[1-index], Storage: request.StorageBackend, Cipher: request.CipherInfo,
			OldPrefix: request.StartKey, NewPrefix: newPrefix, IsRaw: request.IsRawKv}), "isTiKV=%t", side.isTiKV)
	}
}

// exchangeTransactionalBackups restores a full and then an incremental backup.
func exchangeTransactionalBackups(ctx context.Context, t *testing.T, sides [2]backupSide, request brpb.BackupRequest, name string) {
	source := sides[0].session
	request.StartKey, request.EndKey = source.start, source.end
	var backups [2][2]backuptest.Backup
	var expected [2]sst.Checksum
	timestamps := []uint64{ssttest.BaseTS + 20, source.lastTS}
	for index, endTS := range timestamps {
		var err error
		request.StartVersion, request.EndVersion = request.EndVersion, endTS
		backups[index] = makeBackups(ctx, t, sides, request)
		expected[index], err = sides[0].client.ComputeChecksum(mvcc.Span{Start: source.start, End: source.end}, endTS, nil, nil)
		require.NoError(t, err)
	}
	newPrefix := []byte(name + "/")
	if name == "unchanged" {
		// Without a rewrite, TiKV ingests the file itself.
		newPrefix = source.start
		for _, side := range sides {
			_, err := side.client.DeleteRange(ctx, source.start, source.end, 1)
			require.NoError(t, err)
		}
	}
	for index, endTS := range timestamps {
		exchangeBackups(ctx, t, sides, request, backups[index], newPrefix)
		for _, side := range sides {
			actual, err := side.client.ComputeChecksum(mvcc.Span{Start: newPrefix, End: kv.PrefixEnd(newPrefix)}, endTS, source.start, newPrefix)
			require.NoError(t, err)
			require.Equal(t, expected[index], actual, "isTiKV=%t", side.isTiKV)
		}
	}
}

func exchangeRawBackups(ctx context.Context, t *testing.T, sides [2]backupSide, request brpb.BackupRequest, name string) {
	sessions := []*session{sides[0].openSession(t, "raw", sstReadTS), sides[1].openSession(t, "raw", sstReadTS)}
	oldPrefix, newPrefix := sessions[0].makeRawKey("source/"), sessions[0].makeRawKey(name+"/")
	request.IsRawKv, request.StartKey, request.EndKey = true, oldPrefix, kv.PrefixEnd(oldPrefix)
	backups := makeBackups(ctx, t, sides, request)
	exchangeBackups(ctx, t, sides, request, backups, newPrefix)
	for _, s := range sessions {
		response, err := s.sendRequest(&kvrpcpb.RawScanRequest{StartKey: newPrefix, EndKey: kv.PrefixEnd(newPrefix), Limit: 1000})
		require.NoError(t, err)
		var actual sst.Checksum
		for _, pair := range response.(*kvrpcpb.RawScanResponse).Kvs {
			actual.AddRow(slices.Concat(oldPrefix, pair.Key[len(newPrefix):]), pair.Value)
		}
		require.Equal(t, backups[0].GetChecksum(), actual, "isTiKV=%t", s.isTiKV)
	}
}
