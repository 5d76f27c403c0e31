package pdhttp

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"sync"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/parvane/kvbridge/internal/base/release"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/safepoint"
	"github.com/parvane/kvbridge/internal/store/health"
)

// object is a JSON object.
type object = map[string]any

func (h *handler) registerCluster() {
	version := "v" + coordinator.ProtocolVersion
	h.handleLocally("GET /ping", replyWith(nil))
	h.handleLocally("GET /ready", replyWithReadiness(h.node.CheckReady))
	h.handleLocally("GET /kvbridge/etcd-ready", replyWithReadiness(h.node.CheckEtcdReady))
	h.handleLocally("GET /kvbridge/etcd-quota-alarm", func(context.Context, call) (any, error) { return h.node.Etcd.HasQuotaAlarm(), nil })
	h.handleLocally("GET /version", replyWith(object{"version": version}))
	h.handleLocally("GET /status", replyWith(object{
		"version": version, "build_ts": "", "git_hash": "", "start_timestamp": h.node.StartTime.Unix(), "kvbridge_release": release.GetName(),
	}))
	h.handleLocally("GET /members", func(ctx context.Context, _ call) (any, error) { return h.node.GetMembers(ctx), nil })
	h.handleLocally("GET /kvbridge/member-names", replyWith(h.node.Etcd.ListNames()))
	h.handleLocally("GET /leader", func(ctx context.Context, _ call) (any, error) { return h.node.GetMembers(ctx).Leader, nil })
	h.handleLocally("GET /health", h.getHealth)
	h.handleLocally("GET /"+health.ReportPath, func(ctx context.Context, _ call) (any, error) { return health.ReadReport(ctx, h.node.DB), nil })
	h.handleOnLeader("POST /leader/resign", h.resignLeader)
	h.handleOnLeader("POST /leader/transfer/{name}", h.transferLeader)

	h.handleLocally("GET /cluster", replyWith(&metapb.Cluster{Id: h.node.ClusterID, MaxPeerCount: coordinator.PeerCount}))
	h.handleOnLeader("GET /cluster/status", replyWith(object{
		"raft_bootstrap_time": h.node.CreationTime, "is_initialized": true, "replication_status": "",
	}))

	h.handleLocally("GET /gc/safepoint", h.getSafePoints)
	h.handleOnLeader("DELETE /gc/safepoint/{id}", h.deleteServiceSafePoint)
}

func replyWithReadiness(checkReady func() error) endpoint {
	return func(context.Context, call) (any, error) {
		if err := checkReady(); err != nil {
			return nil, newStatusError(http.StatusServiceUnavailable, "%v", err)
		}
		return "ready", nil
	}
}

func (h *handler) getHealth(ctx context.Context, _ call) (any, error) {
	members := h.node.GetMembers(ctx).Members
	results := make([]object, len(members))
	var probes sync.WaitGroup
	for index, member := range members {
		probes.Go(func() {
			results[index] = object{
				"name": member.Name, "member_id": member.MemberId, "client_urls": member.ClientUrls, "health": h.node.IsMemberReady(ctx, member.ClientUrls[0]),
			}
		})
	}
	probes.Wait()
	return results, nil
}

func (h *handler) resignLeader(ctx context.Context, _ call) (any, error) {
	for _, member := range h.node.GetMembers(ctx).Members {
		if member.Name != h.node.Name && h.node.IsMemberReady(ctx, member.ClientUrls[0]) {
			return "The resign command is submitted.", h.node.Elector.Resign(ctx, member.Name)
		}
	}
	return nil, errors.New("no valid pd to transfer etcd leader")
}

func (h *handler) transferLeader(ctx context.Context, request call) (any, error) {
	name := request.PathValue("name")
	if !slices.ContainsFunc(h.node.GetMembers(ctx).Members, func(member *pdpb.Member) bool { return member.Name == name }) {
		return nil, newStatusError(http.StatusNotFound, "not found, pd: %s", name)
	}
	return "The transfer command is submitted.", h.node.Elector.Resign(ctx, name)
}

func (h *handler) getSafePoints(ctx context.Context, _ call) (any, error) {
	gcSafePoint, err := safepoint.GetGC(ctx, h.node.DB)
	if err != nil {
		return nil, err
	}
	services, err := safepoint.ListServices(ctx, h.node.DB)
	body := object{"service_gc_safe_points": services, "gc_safe_point": gcSafePoint}
	if len(services) > 0 {
		minimum := uint64(math.MaxUint64)
		for _, service := range services {
			minimum = min(minimum, service.SafePoint)
		}
		body["min_service_gc_safe_point"] = minimum
	}
	return body, err
}

func (h *handler) deleteServiceSafePoint(ctx context.Context, request call) (any, error) {
	now, err := request.leadership.Allocate(ctx, 1)
	if err != nil {
		return nil, err
	}
	_, err = safepoint.UpdateService(ctx, h.node.DB, request.PathValue("id"), 0, 0, now.Physical/1000)
	return "Delete service GC safepoint successfully.", err
}
