package reference

import (
	"bytes"
	"context"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"
	pd "github.com/tikv/pd/client"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/transport"
)

const (
	timeout      = time.Minute
	pollInterval = 50 * time.Millisecond
)

// engine is a connection to one cluster.
type engine struct {
	pd          pd.Client
	pdAddresses []string
	isTiKV      bool
	addresses   map[uint64]string
	connections map[uint64]*grpc.ClientConn
}

func connectEngine(t *testing.T, pdAddresses []string, isTiKV bool) *engine {
	client, err := pd.NewClientWithContext(t.Context(), pdAddresses, pd.SecurityOption{})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	e := &engine{pd: client, pdAddresses: pdAddresses, isTiKV: isTiKV, addresses: map[uint64]string{}, connections: map[uint64]*grpc.ClientConn{}}
	var stores []*metapb.Store
	require.Eventually(t, func() bool {
		stores, err = client.GetAllStores(t.Context())
		return err == nil && len(stores) == 3
	}, timeout, pollInterval)
	for _, store := range stores {
		connection, err := transport.Security{}.DialGRPC(store.Address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		e.addresses[store.Id], e.connections[store.Id] = store.Address, connection
	}
	if !isTiKV {
		// The scenarios need fixed regions and leaders.
		e.postJSON(t, "/pd/api/v1/schedulers/all", `{"delay":3600}`)
	}
	return e
}

func (e *engine) postJSON(t *testing.T, path, body string) {
	response, err := transport.Security{}.NewHTTPClient(timeout).Post(e.pd.GetLeaderURL()+path, "application/json", strings.NewReader(body))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func (e *engine) getTimestamp(t *testing.T) uint64 {
	physical, logical, err := e.pd.GetTS(t.Context())
	require.NoError(t, err)
	return uint64(physical)<<18 + uint64(logical)
}

// session is one run of a scenario, in a region of its own.
type session struct {
	*engine
	t                *testing.T
	start, end       []byte
	region           *metapb.Region
	leader, follower *metapb.Peer
	// lastTS starts equal on both engines, so that answers contain the same timestamps.
	lastTS  uint64
	answers []answer
}

func (e *engine) openSession(t *testing.T, name string, baseTS uint64) *session {
	s := &session{engine: e, t: t, start: []byte(name + "/"), end: []byte(name + "0"), lastTS: baseTS}
	for _, bound := range [][]byte{s.end, s.start} {
		s.waitUntil("the split", func() bool {
			if !s.locateRegion(bound) {
				return false
			} else if bytes.Equal(s.region.StartKey, codec.EncodeBytes(nil, bound)) {
				return true
			}
			_, _ = s.sendOnce(t.Context(), s.leader.StoreId, &kvrpcpb.SplitRegionRequest{Context: s.newContext(), SplitKeys: [][]byte{bound}})
			return false
		})
	}
	s.waitUntil("a serving leader", func() bool {
		return s.locateRegion(s.start) && formatAnswer(s.sendOnce(t.Context(), s.leader.StoreId,
			&kvrpcpb.GetRequest{Context: s.newContext(), Key: s.start, Version: 1})) == "not_found:true"
	})
	return s
}

func (s *session) waitUntil(description string, condition func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		require.True(s.t, time.Now().Before(deadline), "timeout while waiting for %s (isTiKV=%t)", description, s.isTiKV)
	}
}

// locateRegion loads the region of key, and reports whether it has a leader and three peers.
func (s *session) locateRegion(key []byte) bool {
	region, err := s.pd.GetRegion(s.t.Context(), codec.EncodeBytes(nil, key))
	require.NoError(s.t, err)
	if region == nil || region.Leader.GetId() == 0 || len(region.Meta.Peers) < 3 {
		return false
	}
	s.region, s.leader = region.Meta, region.Leader
	for _, peer := range region.Meta.Peers {
		if peer.Id != s.leader.Id {
			s.follower = peer
		}
	}
	return true
}

func (s *session) allocateTS() uint64 {
	s.lastTS += 10
	return s.lastTS
}

func (s *session) makeKey(suffix string) []byte {
	return append(bytes.Clone(s.start), suffix...)
}

// makeRawKey returns a key in the region. Raw keys compare with its encoded bounds.
func (s *session) makeRawKey(suffix string) []byte {
	return append(bytes.Clone(s.region.StartKey), suffix...)
}

func (s *session) newContext() *kvrpcpb.Context {
	epoch, peer := *s.region.RegionEpoch, *s.leader
	return &kvrpcpb.Context{RegionId: s.region.Id, RegionEpoch: &epoch, Peer: &peer}
}

func setContext(request proto.Message, requestContext *kvrpcpb.Context) proto.Message {
	reflect.ValueOf(request).Elem().FieldByName("Context").Set(reflect.ValueOf(requestContext))
	return request
}

// sendOnce calls the RPC that takes request's type. Of a response stream it returns only the first error.
func (s *session) sendOnce(ctx context.Context, storeID uint64, request proto.Message) (proto.Message, error) {
	if command, isCommand := request.(*batchCommand); isCommand {
		responses, err := s.sendBatch(command)
		return responses[0], err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, method := range reflect.ValueOf(tikvpb.NewTikvClient(s.connections[storeID])).Methods() {
		if method.Type().In(1) == reflect.TypeOf(request) {
			results := method.Call([]reflect.Value{reflect.ValueOf(ctx), reflect.ValueOf(request)})
			err, _ := results[1].Interface().(error)
			if stream, isStream := results[0].Interface().(grpc.ClientStream); isStream {
				return &tikvpb.BatchCommandsEmptyResponse{}, stream.RecvMsg(&tikvpb.BatchCommandsEmptyResponse{})
			}
			response, _ := results[0].Interface().(proto.Message)
			return response, err
		}
	}
	s.t.Fatalf("no RPC takes a %T", request)
	return nil, nil
}

// sendRequest sends to the leader, with a valid context unless request has one. It
// retries only the error of a TiKV leader that has just been elected.
func (s *session) sendRequest(request proto.Message) (response proto.Message, err error) {
	if addressed, hasField := request.(interface{ GetContext() *kvrpcpb.Context }); hasField && addressed.GetContext() == nil {
		setContext(request, s.newContext())
	}
	s.waitUntil("a synced max_ts", func() bool {
		response, err = s.sendOnce(s.t.Context(), s.leader.StoreId, request)
		routed, hasField := response.(interface{ GetRegionError() *errorpb.Error })
		return !hasField || routed.GetRegionError().GetMaxTimestampNotSynced() == nil
	})
	return response, err
}

// requireSuccess sends a request that must have no error of any kind.
func (s *session) requireSuccess(request proto.Message) proto.Message {
	s.t.Helper()
	response, err := s.sendRequest(request)
	require.NotRegexp(s.t, `^(region_error|errors?|transport)\b`, formatAnswer(response, err), "%T, isTiKV=%t", request, s.isTiKV)
	return response
}

func buildPrewrite(startTS uint64, op kvrpcpb.Op, value []byte, keys ...[]byte) *kvrpcpb.PrewriteRequest {
	request := &kvrpcpb.PrewriteRequest{StartVersion: startTS, PrimaryLock: keys[0], LockTtl: 600_000}
	for _, key := range keys {
		request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{Op: op, Key: key, Value: value})
	}
	return request
}

func buildLockRequest(startTS uint64, op kvrpcpb.Op, keys ...[]byte) *kvrpcpb.PessimisticLockRequest {
	return &kvrpcpb.PessimisticLockRequest{
		StartVersion: startTS, ForUpdateTs: startTS, PrimaryLock: keys[0], LockTtl: 600_000, WaitTimeout: -1,
		Mutations: buildPrewrite(startTS, op, nil, keys...).Mutations,
	}
}

// commitMutations runs a two-phase transaction and returns its start timestamp.
func (s *session) commitMutations(op kvrpcpb.Op, value string, keys ...[]byte) uint64 {
	s.t.Helper()
	startTS := s.allocateTS()
	s.requireSuccess(buildPrewrite(startTS, op, []byte(value), keys...))
	s.requireSuccess(&kvrpcpb.CommitRequest{StartVersion: startTS, CommitVersion: s.allocateTS(), Keys: keys})
	return startTS
}

func (s *session) scanLocks(limit uint32) []*kvrpcpb.LockInfo {
	return s.requireSuccess(&kvrpcpb.ScanLockRequest{MaxVersion: s.lastTS, Limit: limit}).(*kvrpcpb.ScanLockResponse).Locks
}

// buildKeyRequests returns one request of each transactional kind on key, in an order that leaves no lock.
func (s *session) buildKeyRequests(key []byte) []proto.Message {
	ts, keys := s.allocateTS(), [][]byte{key}
	return []proto.Message{
		&kvrpcpb.GetRequest{Key: key, Version: ts},
		&kvrpcpb.BatchGetRequest{Keys: keys, Version: ts},
		&kvrpcpb.BufferBatchGetRequest{Keys: keys, Version: ts},
		&kvrpcpb.ScanRequest{StartKey: key, EndKey: s.end, Version: ts, Limit: 1},
		&kvrpcpb.ScanLockRequest{StartKey: key, MaxVersion: ts},
		&kvrpcpb.MvccGetByKeyRequest{Key: key},
		&kvrpcpb.MvccGetByStartTsRequest{StartTs: ts},
		buildLockRequest(ts, kvrpcpb.Op_PessimisticLock, key),
		&kvrpcpb.PessimisticRollbackRequest{Keys: keys, StartVersion: ts, ForUpdateTs: ts},
		buildPrewrite(ts, kvrpcpb.Op_Put, []byte("v"), key),
		&kvrpcpb.TxnHeartBeatRequest{PrimaryLock: key, StartVersion: ts},
		&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: key, LockTs: ts, RollbackIfNotExist: true},
		&kvrpcpb.CheckSecondaryLocksRequest{Keys: keys, StartVersion: ts},
		&kvrpcpb.CleanupRequest{Key: key, StartVersion: ts},
		&kvrpcpb.CommitRequest{Keys: keys, StartVersion: ts, CommitVersion: ts + 1},
		&kvrpcpb.FlushRequest{Mutations: []*kvrpcpb.Mutation{{Key: key}}, PrimaryKey: key, StartTs: ts + 2, Generation: 1},
		&kvrpcpb.BatchRollbackRequest{Keys: keys, StartVersion: ts + 2},
		&kvrpcpb.ResolveLockRequest{Keys: keys, StartVersion: ts + 3},
		&kvrpcpb.ResolveLockRequest{StartVersion: ts},
		&kvrpcpb.DeleteRangeRequest{StartKey: key, EndKey: s.end},
	}
}

// buildRawRequests returns one request of each raw kind on key, in an order that leaves no value.
func (s *session) buildRawRequests(key []byte, family string) []proto.Message {
	keys, ranges := [][]byte{key}, []*kvrpcpb.KeyRange{{StartKey: key, EndKey: s.region.EndKey}}
	return []proto.Message{
		&kvrpcpb.RawPutRequest{Key: key, Value: []byte("v"), Cf: family},
		&kvrpcpb.RawBatchPutRequest{Pairs: []*kvrpcpb.KvPair{{Key: key, Value: []byte("w")}}, Cf: family},
		&kvrpcpb.RawGetRequest{Key: key, Cf: family},
		&kvrpcpb.RawBatchGetRequest{Keys: keys, Cf: family},
		&kvrpcpb.RawCASRequest{Key: key, PreviousValue: []byte("w"), Value: []byte("x"), Cf: family},
		&kvrpcpb.RawScanRequest{StartKey: key, Limit: 1, Cf: family},
		&kvrpcpb.RawBatchScanRequest{Ranges: ranges, EachLimit: 1, Cf: family},
		&kvrpcpb.RawChecksumRequest{Ranges: ranges},
		&kvrpcpb.RawDeleteRequest{Key: key, Cf: family},
		&kvrpcpb.RawDeleteRequest{Key: key, Cf: family, ForCas: true},
		&kvrpcpb.RawBatchDeleteRequest{Keys: keys, Cf: family},
		&kvrpcpb.RawDeleteRangeRequest{StartKey: key, EndKey: s.region.EndKey, Cf: family},
	}
}
