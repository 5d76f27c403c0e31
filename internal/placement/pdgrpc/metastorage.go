package pdgrpc

import (
	"context"
	"fmt"

	metapb "github.com/pingcap/kvproto/pkg/meta_storagepb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/placement/coordinator"
)

// metaStorageService is etcd's key space under other message types. Every member
// answers, since etcd itself orders the requests.
type metaStorageService struct {
	node *coordinator.Coordinator
}

func (s *metaStorageService) newHeader(revision int64) *metapb.ResponseHeader {
	return &metapb.ResponseHeader{ClusterId: s.node.ClusterID, Revision: revision}
}

func (s *metaStorageService) newErrorHeader(err error) *metapb.ResponseHeader {
	return &metapb.ResponseHeader{ClusterId: s.node.ClusterID, Error: &metapb.Error{Type: metapb.ErrorType_UNKNOWN, Message: err.Error()}}
}

func (s *metaStorageService) runOperation(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	etcd, err := s.node.Etcd.GetClient(ctx)
	if err != nil {
		return clientv3.OpResponse{}, err
	}
	return etcd.Do(ctx, operation)
}

func convertPair(pair *mvccpb.KeyValue) *metapb.KeyValue {
	if pair == nil {
		return nil
	}
	return &metapb.KeyValue{
		Key: pair.Key, Value: pair.Value, Lease: pair.Lease,
		CreateRevision: pair.CreateRevision, ModRevision: pair.ModRevision, Version: pair.Version,
	}
}

func convertPairs(pairs []*mvccpb.KeyValue) []*metapb.KeyValue {
	converted := make([]*metapb.KeyValue, len(pairs))
	for index, pair := range pairs {
		converted[index] = convertPair(pair)
	}
	return converted
}

// newRangeOption selects one key if rangeEnd is empty. In process, etcd takes an
// empty end that is not nil as unbounded.
func newRangeOption(rangeEnd []byte) clientv3.OpOption {
	if len(rangeEnd) == 0 {
		return func(*clientv3.Op) {}
	}
	return clientv3.WithRange(string(rangeEnd))
}

func appendPrevKVOption(options []clientv3.OpOption, isRequested bool) []clientv3.OpOption {
	if isRequested {
		return append(options, clientv3.WithPrevKV())
	}
	return options
}

// Get reads a key or a range.
func (s *metaStorageService) Get(ctx context.Context, request *metapb.GetRequest) (*metapb.GetResponse, error) {
	result, err := s.runOperation(ctx, clientv3.OpGet(string(request.Key),
		newRangeOption(request.RangeEnd), clientv3.WithRev(request.Revision), clientv3.WithLimit(request.Limit)))
	if err != nil {
		return &metapb.GetResponse{Header: s.newErrorHeader(err)}, nil
	}
	found := result.Get()
	return &metapb.GetResponse{Header: s.newHeader(found.Header.Revision), Kvs: convertPairs(found.Kvs), More: found.More, Count: found.Count}, nil
}

// Put writes a key.
func (s *metaStorageService) Put(ctx context.Context, request *metapb.PutRequest) (*metapb.PutResponse, error) {
	options := appendPrevKVOption([]clientv3.OpOption{clientv3.WithLease(clientv3.LeaseID(request.Lease))}, request.PrevKv)
	result, err := s.runOperation(ctx, clientv3.OpPut(string(request.Key), string(request.Value), options...))
	if err != nil {
		return &metapb.PutResponse{Header: s.newErrorHeader(err)}, nil
	}
	return &metapb.PutResponse{Header: s.newHeader(result.Put().Header.Revision), PrevKv: convertPair(result.Put().PrevKv)}, nil
}

// Delete removes one key. Like PD, it ignores RangeEnd.
func (s *metaStorageService) Delete(ctx context.Context, request *metapb.DeleteRequest) (*metapb.DeleteResponse, error) {
	result, err := s.runOperation(ctx, clientv3.OpDelete(string(request.Key), appendPrevKVOption(nil, request.PrevKv)...))
	if err != nil {
		return &metapb.DeleteResponse{Header: s.newErrorHeader(err)}, nil
	}
	deleted := result.Del()
	return &metapb.DeleteResponse{Header: s.newHeader(deleted.Header.Revision), Deleted: deleted.Deleted, PrevKvs: convertPairs(deleted.PrevKvs)}, nil
}

// Watch streams the changes of a key or a range.
func (s *metaStorageService) Watch(request *metapb.WatchRequest, stream metapb.MetaStorage_WatchServer) error {
	options := []clientv3.OpOption{newRangeOption(request.RangeEnd), clientv3.WithRev(request.StartRevision)}
	options = appendPrevKVOption(options, request.PrevKv)
	return watchEtcd(stream.Context(), s.node, string(request.Key), options, func(update clientv3.WatchResponse) error {
		response := &metapb.WatchResponse{Header: s.newHeader(update.Header.Revision), CompactRevision: update.CompactRevision}
		if update.CompactRevision != 0 {
			response.Header.Error = &metapb.Error{Type: metapb.ErrorType_DATA_COMPACTED, Message: describeCompaction(request.StartRevision, update)}
		}
		for _, event := range update.Events {
			response.Events = append(response.Events, &metapb.Event{
				Type: metapb.Event_EventType(event.Type), Kv: convertPair(event.Kv), PrevKv: convertPair(event.PrevKv),
			})
		}
		return stream.Send(response)
	})
}

// watchEtcd calls send for each batch of events, and for a compaction that ends
// the watch.
func watchEtcd(
	ctx context.Context, node *coordinator.Coordinator, key string, options []clientv3.OpOption, send func(clientv3.WatchResponse) error,
) error {
	etcd, err := node.Etcd.GetClient(ctx)
	if err != nil {
		return err
	}
	for update := range etcd.Watch(ctx, key, options...) {
		if len(update.Events) > 0 || update.CompactRevision != 0 {
			if err := send(update); err != nil {
				return err
			}
		}
		if err := update.Err(); err != nil {
			return err
		}
	}
	return status.Error(codes.Unavailable, "etcd has stopped")
}

func describeCompaction(revision int64, update clientv3.WatchResponse) string {
	return fmt.Sprintf("required watch revision: %d is smaller than current compact/min revision %d.", revision, update.CompactRevision)
}
