package pdgrpc

import (
	"context"
	"errors"
	"io"
	"time"

	rmpb "github.com/pingcap/kvproto/pkg/resource_manager"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/resourcegroup"
)

const successBody = "Success!"

// resourceManagerService serves resource groups on the leader.
type resourceManagerService struct {
	node *coordinator.Coordinator
}

func (s *resourceManagerService) getState(ctx context.Context) (*clientv3.Client, *resourcegroup.Buckets, error) {
	leadership, err := s.node.GetLeadership()
	if err != nil {
		return nil, nil, errNotLeader
	}
	etcd, err := s.node.Etcd.GetClient(ctx)
	return etcd, &leadership.TokenBuckets, err
}

// GetResourceGroup returns one group.
func (s *resourceManagerService) GetResourceGroup(ctx context.Context, request *rmpb.GetResourceGroupRequest) (*rmpb.GetResourceGroupResponse, error) {
	etcd, buckets, err := s.getState(ctx)
	if err != nil {
		return nil, err
	}
	group, err := resourcegroup.Get(ctx, etcd, request.ResourceGroupName)
	if err == nil && request.WithRuStats {
		group.RUStats = buckets.GetConsumption(group.Name)
	}
	return &rmpb.GetResourceGroupResponse{Group: group}, err
}

// ListResourceGroups returns all groups.
func (s *resourceManagerService) ListResourceGroups(ctx context.Context, request *rmpb.ListResourceGroupsRequest) (*rmpb.ListResourceGroupsResponse, error) {
	etcd, buckets, err := s.getState(ctx)
	if err != nil {
		return nil, err
	}
	groups, err := resourcegroup.List(ctx, etcd)
	if request.WithRuStats {
		for _, group := range groups {
			group.RUStats = buckets.GetConsumption(group.Name)
		}
	}
	return &rmpb.ListResourceGroupsResponse{Groups: groups}, err
}

// AddResourceGroup creates or replaces a group.
func (s *resourceManagerService) AddResourceGroup(ctx context.Context, request *rmpb.PutResourceGroupRequest) (*rmpb.PutResourceGroupResponse, error) {
	etcd, _, err := s.getState(ctx)
	if err != nil {
		return nil, err
	}
	return &rmpb.PutResourceGroupResponse{Body: successBody}, resourcegroup.Add(ctx, etcd, request.Group)
}

// ModifyResourceGroup changes an existing group.
func (s *resourceManagerService) ModifyResourceGroup(ctx context.Context, request *rmpb.PutResourceGroupRequest) (*rmpb.PutResourceGroupResponse, error) {
	etcd, _, err := s.getState(ctx)
	if err != nil {
		return nil, err
	}
	return &rmpb.PutResourceGroupResponse{Body: successBody}, resourcegroup.Modify(ctx, etcd, request.Group)
}

// DeleteResourceGroup removes a group.
func (s *resourceManagerService) DeleteResourceGroup(ctx context.Context, request *rmpb.DeleteResourceGroupRequest) (*rmpb.DeleteResourceGroupResponse, error) {
	etcd, buckets, err := s.getState(ctx)
	if err != nil {
		return nil, err
	}
	if err := resourcegroup.Delete(ctx, etcd, request.ResourceGroupName); err != nil {
		return nil, err
	}
	buckets.Remove(request.ResourceGroupName)
	return &rmpb.DeleteResourceGroupResponse{Body: successBody}, nil
}

// AcquireTokenBuckets records consumption and grants request units.
func (s *resourceManagerService) AcquireTokenBuckets(stream rmpb.ResourceManager_AcquireTokenBucketsServer) error {
	for {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		response, err := s.grantBatch(stream.Context(), batch)
		if err != nil {
			return err
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

// grantBatch leaves out, as PD does, unknown groups and background work.
func (s *resourceManagerService) grantBatch(ctx context.Context, batch *rmpb.TokenBucketsRequest) (*rmpb.TokenBucketsResponse, error) {
	etcd, buckets, err := s.getState(ctx)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(batch.Requests))
	for index, request := range batch.Requests {
		names[index] = request.ResourceGroupName
	}
	groups, err := resourcegroup.GetMany(ctx, etcd, names)
	if err != nil {
		return nil, err
	}
	response := &rmpb.TokenBucketsResponse{}
	period := time.Duration(batch.TargetRequestPeriodMs) * time.Millisecond
	for _, request := range batch.Requests {
		group := groups[request.ResourceGroupName]
		if group == nil {
			continue
		}
		buckets.RecordConsumption(group, request.ConsumptionSinceLastRequest, time.Now())
		if request.IsBackground {
			continue
		}
		granted := &rmpb.TokenBucketResponse{ResourceGroupName: group.Name}
		for _, item := range request.GetRuItems().GetRequestRU() {
			demand := resourcegroup.Request{ClientID: batch.ClientUniqueId, Tokens: item.Value, Period: period}
			granted.GrantedRUTokens = append(granted.GrantedRUTokens, buckets.Grant(group, demand, time.Now()))
		}
		response.Responses = append(response.Responses, granted)
	}
	return response, nil
}
