package restore

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/adapter/command"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
	"github.com/parvane/kvbridge/internal/store/connect"
)

// flashbackTimeout bounds one phase in one region.
const flashbackTimeout = 10 * time.Minute

// FlashBackStore is BackupTools.FlashBack. It runs this executable as a temporary cluster on loopback, whose
// certificate keeps the machine's other users from the data, and sets client-go's process-wide TLS settings.
func FlashBackStore(ctx context.Context, store connect.Config, timestamp uint64) (err error) {
	directory, err := createRestoreDirectory(store.RestoreTag)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			err = fmt.Errorf("%w (the logs of the temporary nodes are in %s)", err, directory)
		} else {
			_ = os.RemoveAll(directory) // It holds no rows.
		}
	}()
	security, err := createCertificate(directory)
	if err != nil {
		return err
	}
	// The launcher would replace an empty prefix with the default.
	flags := []string{"--restore-tag", store.RestoreTag, "--key-prefix", store.KeyPrefix}
	// The source's limit is not stored, and a flashback writes its largest rows again.
	adapterFlags := append(slices.Clip(flags), "--max-entry-mib", fmt.Sprint(command.LargestMaxEntryBytes>>20))
	cluster, err := launcher.Start(ctx, launcher.Config{
		DataDirectory: filepath.Join(directory, "cluster"), BasePort: launcher.AnyBasePort, AdapterCount: 1, FDBClusterFile: store.FDBClusterFile,
		KeyPrefix: store.KeyPrefix, Security: security, ExtraFlags: map[string][]string{launcher.RolePlacement: flags, launcher.RoleAdapter: adapterFlags},
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	txnclient.Configure(security, zapcore.ErrorLevel)
	client, err := txnclient.Connect(ctx, "pd", cluster.GetPDAddresses())
	if err != nil {
		return err
	}
	defer client.Close()
	return flashBackCluster(ctx, client, timestamp)
}

// createRestoreDirectory creates a temporary directory, and deletes those of earlier calls with restoreTag,
// which were killed or have failed. The reset before a flashback has excluded their nodes from the store.
func createRestoreDirectory(restoreTag string) (string, error) {
	prefix := "kvbridge-restore-" + restoreTag + "-"
	entries, _ := os.ReadDir(os.TempDir()) // A failure only leaves disk space in use.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			_ = os.RemoveAll(filepath.Join(os.TempDir(), entry.Name()))
		}
	}
	return os.MkdirTemp("", prefix)
}

// createCertificate writes a self-signed certificate and its key to directory.
func createCertificate(directory string) (transport.Security, error) {
	path := filepath.Join(directory, "node.crt")
	security := transport.Security{CAPath: path, CertPath: path, KeyPath: filepath.Join(directory, "node.key")}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return security, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "kvbridge restore"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0),
	}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	return security, errors.Join(certificateErr, keyErr,
		os.WriteFile(security.CertPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(security.KeyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
}

// flashBackCluster rolls back all locks and returns every key to its value at timestamp, which must be at most
// the safe timestamp. The cluster must have no other client. It can be repeated after a failure.
func flashBackCluster(ctx context.Context, client *tikv.KVStore, timestamp uint64) error {
	spans, err := txnclient.ListRegionSpans(ctx, client, mvcc.Span{})
	if err != nil {
		return err
	}
	return visitConcurrently(ctx, "undoing the later commits of each region", len(spans), func(ctx context.Context, index int) (err error) {
		for span := spans[index]; ; {
			if span.Start, err = flashBackRegion(ctx, client, span, timestamp); err != nil || len(span.Start) == 0 || span.IsEmpty() {
				return err
			}
		}
	})
}

// flashBackRegion runs both phases on the part of span in its first region, and returns the end of that part.
func flashBackRegion(ctx context.Context, client *tikv.KVStore, span mvcc.Span, timestamp uint64) (endKey []byte, _ error) {
	for backoffer := txnclient.NewBackoffer(ctx); ; {
		location, err := client.GetRegionCache().LocateKey(backoffer, span.Start)
		if err != nil {
			return nil, err
		}
		part := span.Intersect(mvcc.Span{Start: location.StartKey, End: location.EndKey})
		startTS, err := txnclient.GetTimestamp(ctx, client)
		if err != nil {
			return nil, err
		}
		commitTS, err := txnclient.GetTimestamp(ctx, client)
		if err != nil {
			return nil, err
		}
		regionError, err := sendFlashback(backoffer, client, location.Region, tikvrpc.NewRequest(tikvrpc.CmdPrepareFlashbackToVersion,
			&kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: part.Start, EndKey: part.End, StartTs: startTS, Version: timestamp}))
		if err == nil && regionError == nil {
			regionError, err = sendFlashback(backoffer, client, location.Region, tikvrpc.NewRequest(tikvrpc.CmdFlashbackToVersion,
				&kvrpcpb.FlashbackToVersionRequest{StartKey: part.Start, EndKey: part.End, StartTs: startTS, CommitTs: commitTS, Version: timestamp}))
		}
		if err != nil || regionError == nil {
			return part.End, err
		}
		if err := backoffer.Backoff(tikv.BoRegionMiss(), errors.New(regionError.String())); err != nil {
			return nil, err
		}
	}
}

func sendFlashback(backoffer *tikv.Backoffer, client *tikv.KVStore, region tikv.RegionVerID, request *tikvrpc.Request) (*errorpb.Error, error) {
	response, err := client.SendReq(backoffer, request, region, flashbackTimeout)
	if err != nil {
		return nil, err
	}
	if result, hasText := response.Resp.(interface{ GetError() string }); hasText && result.GetError() != "" {
		return nil, fmt.Errorf("flashback of region %d: %s", region.GetID(), result.GetError())
	}
	return response.GetRegionError()
}
