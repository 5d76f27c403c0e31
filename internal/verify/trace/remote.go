package trace

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/metapb"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/clients/router"
	"github.com/tikv/pd/client/opt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/model"
)

const (
	// rpcTimeout is client-go's timeout for most commands.
	rpcTimeout = 30 * time.Second
	// etcdTimeout is short, so that a retry reaches another member than a silent one.
	etcdTimeout = 3 * time.Second
	// sectionCounterKey is the etcd key whose version counts the sections of all replays.
	sectionCounterKey = "/kvbridge/replay/sections"
)

// RemoteCluster reaches kvbridge or TiKV through PD. It is safe for concurrent use.
type RemoteCluster struct {
	pd         pd.Client
	etcd       *clientv3.Client
	security   transport.Security
	httpClient *http.Client

	mutex  sync.Mutex
	stores map[uint64]*storeConnection
}

type storeConnection struct {
	connection *grpc.ClientConn
	// stream is replaced, under RemoteCluster.mutex, once it has failed.
	stream *batchStream
}

// Connect opens a cluster by the addresses of its PD members.
func Connect(ctx context.Context, pdAddresses []string, security transport.Security) (*RemoteCluster, error) {
	options := pd.SecurityOption{CAPath: security.CAPath, CertPath: security.CertPath, KeyPath: security.KeyPath}
	client, err := pd.NewClientWithContext(ctx, pdAddresses, options, opt.WithMaxErrorRetry(5))
	if err != nil {
		return nil, fmt.Errorf("connect to PD at %s: %w", strings.Join(pdAddresses, ","), err)
	}
	etcd, err := connectEtcd(client.GetServiceDiscovery().GetServiceURLs(), security)
	if err != nil {
		client.Close()
		return nil, fmt.Errorf("connect to PD's etcd: %w", err)
	}
	return &RemoteCluster{pd: client, etcd: etcd, security: security, httpClient: security.NewHTTPClient(rpcTimeout), stores: map[uint64]*storeConnection{}}, nil
}

func connectEtcd(endpoints []string, security transport.Security) (*clientv3.Client, error) {
	tlsConfig, err := security.ClientTLS()
	if err != nil {
		return nil, err
	}
	return clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: tlsConfig, Logger: zap.NewNop()})
}

// countSection implements sectionCounter.
func (c *RemoteCluster) countSection(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	response, err := c.etcd.Put(ctx, sectionCounterKey, "", clientv3.WithPrevKV())
	if err != nil {
		return 0, fmt.Errorf("write etcd key %s: %w", sectionCounterKey, err)
	}
	if response.PrevKv == nil {
		return 1, nil
	}
	return uint64(response.PrevKv.Version) + 1, nil
}

// Close releases all connections.
func (c *RemoteCluster) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, store := range c.stores {
		_ = store.connection.Close()
	}
	c.httpClient.CloseIdleConnections()
	_ = c.etcd.Close()
	c.pd.Close()
}

// GetTimestamp implements Cluster.
func (c *RemoteCluster) GetTimestamp(ctx context.Context) (uint64, error) {
	physical, logical, err := c.pd.GetTS(ctx)
	return uint64(physical)<<logicalBits + uint64(logical), err
}

// ScanRegions implements Cluster.
func (c *RemoteCluster) ScanRegions(ctx context.Context, start, end []byte) ([]model.Region, error) {
	found, err := c.pd.BatchScanRegions(ctx, []router.KeyRange{{StartKey: start, EndKey: end}}, 0)
	var regions []model.Region
	for _, region := range found {
		regions = append(regions, model.Region{Meta: region.Meta, Leader: region.Leader})
	}
	return regions, err
}

// ListStores implements Cluster. It leaves out TiFlash stores.
func (c *RemoteCluster) ListStores(ctx context.Context) ([]uint64, error) {
	stores, err := c.pd.GetAllStores(ctx, opt.WithExcludeTombstone())
	var storeIDs []uint64
	for _, store := range stores {
		if !isTiFlash(store) {
			storeIDs = append(storeIDs, store.Id)
		}
	}
	return storeIDs, err
}

func isTiFlash(store *metapb.Store) bool {
	for _, label := range store.Labels {
		if label.Key == "engine" && strings.HasPrefix(label.Value, "tiflash") {
			return true
		}
	}
	return false
}

// SetSafePoint implements Cluster.
func (c *RemoteCluster) SetSafePoint(ctx context.Context, ts uint64) error {
	_, err := c.pd.UpdateGCSafePoint(ctx, ts)
	return err
}

// getSafePoint implements safePointReader. An update to 0 changes nothing.
func (c *RemoteCluster) getSafePoint(ctx context.Context) (uint64, error) {
	return c.pd.UpdateGCSafePoint(ctx, 0)
}

// TransferLeader implements Cluster with an operator of PD's HTTP API.
func (c *RemoteCluster) TransferLeader(ctx context.Context, regionID, storeID uint64) error {
	return c.addOperator(ctx, fmt.Appendf(nil, `{"name":"transfer-leader","region_id":%d,"to_store_id":%d}`, regionID, storeID))
}

// MergeRegions implements regionMerger with an operator of PD's HTTP API.
func (c *RemoteCluster) MergeRegions(ctx context.Context, sourceID, targetID uint64) error {
	return c.addOperator(ctx, fmt.Appendf(nil, `{"name":"merge-region","source_region_id":%d,"target_region_id":%d}`, sourceID, targetID))
}

func (c *RemoteCluster) addOperator(ctx context.Context, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.pd.GetLeaderURL()+"/pd/api/v1/operators", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, 1024))
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("operator %s: %s: %s", body, response.Status, bytes.TrimSpace(text))
	}
	return errors.Join(err, response.Body.Close())
}

// Send implements Cluster.
func (c *RemoteCluster) Send(ctx context.Context, storeID uint64, request proto.Message, via Transport) (proto.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, rpcTimeout)
	defer cancel()
	wrapped := wrapBatchRequest(request)
	usesStream := via == TransportBatch && wrapped != nil
	store, err := c.connectStore(ctx, storeID, usesStream)
	if err != nil {
		return nil, fmt.Errorf("store %d: %w", storeID, err)
	}
	if usesStream {
		return store.stream.call(ctx, wrapped)
	}
	command, _ := model.FindCommand(request)
	response := command.NewResponse()
	if err := store.connection.Invoke(ctx, "/tikvpb.Tikv/"+command.Method, request, response); err != nil {
		return nil, err
	}
	return response, nil
}

func (c *RemoteCluster) connectStore(ctx context.Context, storeID uint64, needsStream bool) (storeConnection, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	store := c.stores[storeID]
	if store == nil {
		meta, err := c.pd.GetStore(ctx, storeID)
		if err != nil {
			return storeConnection{}, err
		}
		connection, err := c.security.DialGRPC(meta.GetAddress())
		if err != nil {
			return storeConnection{}, err
		}
		store = &storeConnection{connection: connection}
		c.stores[storeID] = store
	}
	var err error
	if needsStream && (store.stream == nil || store.stream.hasFailed()) {
		store.stream, err = openBatchStream(store.connection)
	}
	return *store, err
}
