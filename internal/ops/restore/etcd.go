package restore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/tikv/client-go/v2/tikv"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
)

const (
	etcdBackupFormat = 1
	etcdPageKeyCount = 64
	// etcdTxnOverheadBytes exceeds the size of a transaction on one key, without the key and the value.
	etcdTxnOverheadBytes = 256

	// RequestTimeout bounds each request to etcd or the store. An operation has no limit as a whole.
	RequestTimeout = 2 * time.Minute
)

// NewEtcdClient returns a client that can send every request that etcd accepts.
func NewEtcdClient(endpoints []string, security transport.Security) (*clientv3.Client, error) {
	tlsConfig, err := security.ClientTLS()
	if err != nil {
		return nil, err
	}
	return clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: tlsConfig, Logger: zap.NewNop(), MaxCallSendMsgSize: 2 * etcdmember.MaxRequestBytes})
}

// EtcdBackup holds the keys of one etcd revision that have no lease. Keys with a
// lease describe running processes, which a restored cluster must not find.
type EtcdBackup struct {
	Format int        `json:"kvbridge_etcd_format"`
	Pairs  []EtcdPair `json:"pairs"`
}

// EtcdPair is one key of an EtcdBackup.
type EtcdPair struct {
	Key   []byte `json:"key"`
	Value []byte `json:"value"`
}

// DecodeEtcdBackup parses the JSON of an EtcdBackup.
func DecodeEtcdBackup(encoded []byte) (backup EtcdBackup, err error) {
	if err := json.Unmarshal(bytes.TrimPrefix(encoded, []byte("\ufeff")), &backup); err != nil {
		return backup, fmt.Errorf("not a complete file of `kvbridge save-etcd`: %w", err)
	}
	if backup.Format != etcdBackupFormat {
		return backup, fmt.Errorf("kvbridge_etcd_format is %d, expected %d", backup.Format, etcdBackupFormat)
	}
	for index, pair := range backup.Pairs {
		if len(pair.Key) == 0 {
			return backup, fmt.Errorf("pair %d has an empty key", index)
		}
	}
	return backup, nil
}

// SaveEtcd reads a backup from a running cluster.
func SaveEtcd(ctx context.Context, etcd clientv3.KV) (EtcdBackup, error) {
	backup := EtcdBackup{Format: etcdBackupFormat}
	for startKey, revision := "\x00", int64(0); ; {
		requestContext, cancel := context.WithTimeout(ctx, RequestTimeout)
		page, err := etcd.Get(requestContext, startKey, clientv3.WithFromKey(), clientv3.WithRev(revision), clientv3.WithLimit(etcdPageKeyCount))
		cancel()
		if err != nil {
			return backup, err
		}
		for _, pair := range page.Kvs {
			if startKey = string(pair.Key) + "\x00"; pair.Lease == 0 {
				backup.Pairs = append(backup.Pairs, EtcdPair{Key: pair.Key, Value: pair.Value})
			}
		}
		if !page.More {
			return backup, nil
		}
		revision = cmp.Or(revision, page.Header.Revision)
	}
}

// LoadEtcd creates the keys of backup. It overwrites none, and returns those
// that exist with another value.
//
// Clients refuse to read below the safe point that etcd holds. It is raised to
// gcSafePoint, the store's, because the store's backup can be the newer one.
func LoadEtcd(ctx context.Context, etcd clientv3.KV, backup EtcdBackup, gcSafePoint uint64) (conflictingKeys []string, err error) {
	values := make(map[string]string, len(backup.Pairs))
	for _, pair := range backup.Pairs {
		values[string(pair.Key)] = string(pair.Value)
	}
	if savedSafePoint, _ := strconv.ParseUint(values[tikv.GcSavedSafePoint], 10, 64); savedSafePoint < gcSafePoint {
		values[tikv.GcSavedSafePoint] = strconv.FormatUint(gcSafePoint, 10)
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		storedValue, err := createKey(ctx, etcd, key, values[key])
		if err != nil {
			return nil, fmt.Errorf("write etcd key %q: %w", key, err)
		}
		if storedValue != values[key] {
			conflictingKeys = append(conflictingKeys, key)
		}
	}
	return conflictingKeys, nil
}

// createKey writes value unless key exists, and returns the value that key then has.
func createKey(ctx context.Context, etcd clientv3.KV, key, value string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	if 3*len(key)+len(value)+etcdTxnOverheadBytes > etcdmember.MaxRequestBytes {
		return createLargeKey(ctx, etcd, key, value)
	}
	response, err := etcd.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).
		Then(clientv3.OpPut(key, value)).Else(clientv3.OpGet(key)).Commit()
	if err != nil || response.Succeeded {
		return value, err
	}
	return string(response.Responses[0].GetResponseRange().Kvs[0].Value), nil
}

// createLargeKey is createKey for a pair that fits in a Put but not in a transaction. It is not atomic.
func createLargeKey(ctx context.Context, etcd clientv3.KV, key, value string) (string, error) {
	response, err := etcd.Get(ctx, key)
	if err != nil {
		return "", err
	}
	if len(response.Kvs) > 0 {
		return string(response.Kvs[0].Value), nil
	}
	_, err = etcd.Put(ctx, key, value)
	return value, err
}
