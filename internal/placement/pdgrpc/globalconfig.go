package pdgrpc

import (
	"cmp"
	"context"
	"strings"

	"github.com/pingcap/kvproto/pkg/pdpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	globalConfigRoot = "/global/config/"
	// controllerConfigPath is outside the root, but older clients load it this way.
	controllerConfigPath = "resource_group/controller"
)

// resolveConfigPath confines a request to globalConfigRoot.
func resolveConfigPath(path string) (string, error) {
	switch {
	case path == "" || path+"/" == globalConfigRoot:
		return globalConfigRoot, nil
	case strings.HasPrefix(path, globalConfigRoot):
		return path, nil
	}
	return "", status.Errorf(codes.InvalidArgument, "global config path %q is not allowed", path)
}

func joinConfigKey(path, name string) string {
	if path = strings.TrimSuffix(path, "/"); name == "" {
		return path
	}
	return path + "/" + name
}

// StoreGlobalConfig applies the changes in one etcd transaction.
func (s *pdService) StoreGlobalConfig(ctx context.Context, request *pdpb.StoreGlobalConfigRequest) (*pdpb.StoreGlobalConfigResponse, error) {
	path, err := resolveConfigPath(request.ConfigPath)
	if err != nil {
		return nil, err
	}
	operations := make([]clientv3.Op, len(request.Changes))
	for index, item := range request.Changes {
		if key := joinConfigKey(path, item.Name); item.Kind == pdpb.EventType_DELETE {
			operations[index] = clientv3.OpDelete(key)
		} else {
			operations[index] = clientv3.OpPut(key, cmp.Or(item.Value, string(item.Payload)))
		}
	}
	etcd, err := s.node.Etcd.GetClient(ctx)
	if err != nil {
		return nil, err
	}
	_, err = etcd.Txn(ctx).Then(operations...).Commit()
	return &pdpb.StoreGlobalConfigResponse{}, err
}

// LoadGlobalConfig returns the named items or, without names, all under the path.
func (s *pdService) LoadGlobalConfig(ctx context.Context, request *pdpb.LoadGlobalConfigRequest) (*pdpb.LoadGlobalConfigResponse, error) {
	path, err := resolveConfigPath(request.ConfigPath)
	if request.ConfigPath == controllerConfigPath && len(request.Names) == 0 {
		path, err = controllerConfigPath, nil
	}
	if err != nil {
		return nil, err
	}
	etcd, err := s.node.Etcd.GetClient(ctx)
	if err != nil {
		return nil, err
	}
	response := &pdpb.LoadGlobalConfigResponse{}
	if len(request.Names) > 0 {
		for _, name := range request.Names {
			response.Items = append(response.Items, loadConfigItem(ctx, etcd, path, name))
		}
		return response, nil
	}
	found, err := etcd.Get(ctx, path, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	response.Revision = found.Header.Revision
	for _, pair := range found.Kvs {
		response.Items = append(response.Items, &pdpb.GlobalConfigItem{Name: string(pair.Key), Payload: pair.Value})
	}
	return response, nil
}

func loadConfigItem(ctx context.Context, etcd *clientv3.Client, path, name string) *pdpb.GlobalConfigItem {
	item := &pdpb.GlobalConfigItem{Name: name}
	switch found, err := etcd.Get(ctx, joinConfigKey(path, name)); {
	case err != nil:
		item.Error = &pdpb.Error{Type: pdpb.ErrorType_UNKNOWN, Message: err.Error()}
	case len(found.Kvs) == 0:
		item.Error = &pdpb.Error{Type: pdpb.ErrorType_GLOBAL_CONFIG_NOT_FOUND, Message: "key " + name + " not found"}
	default:
		item.Payload = found.Kvs[0].Value
	}
	return item
}

// WatchGlobalConfig streams the changes under the path. A deletion carries the last value.
func (s *pdService) WatchGlobalConfig(request *pdpb.WatchGlobalConfigRequest, stream pdpb.PD_WatchGlobalConfigServer) error {
	path, err := resolveConfigPath(request.ConfigPath)
	if err != nil {
		return err
	}
	options := []clientv3.OpOption{clientv3.WithPrefix(), clientv3.WithRev(request.Revision), clientv3.WithPrevKV()}
	return watchEtcd(stream.Context(), s.node, path, options, func(update clientv3.WatchResponse) error {
		response := &pdpb.WatchGlobalConfigResponse{Revision: update.Header.Revision}
		if update.CompactRevision != 0 {
			response.Header = s.newErrorHeader(pdpb.ErrorType_DATA_COMPACTED, describeCompaction(request.Revision, update))
		}
		for _, event := range update.Events {
			item := &pdpb.GlobalConfigItem{Name: string(event.Kv.Key), Payload: event.Kv.Value, Kind: pdpb.EventType(event.Type)}
			if event.Type == clientv3.EventTypeDelete && event.PrevKv != nil {
				item.Payload = event.PrevKv.Value
			}
			response.Changes = append(response.Changes, item)
		}
		return stream.Send(response)
	})
}
