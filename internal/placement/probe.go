package placement

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
)

const (
	probeTimeout       = time.Second
	maxMemberListBytes = 64 << 10
)

// findFirstAnswer calls probe on all addresses at once, and returns the first
// success within probeTimeout with its address, or zero values.
func findFirstAnswer[T any](ctx context.Context, addresses []string, probe func(context.Context, string) (T, error)) (value T, address string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	type answer struct {
		value   T
		address string
		err     error
	}
	answers := make(chan answer, len(addresses))
	for _, address := range addresses {
		go func() {
			value, err := probe(ctx, address)
			answers <- answer{value, address, err}
		}()
	}
	for range addresses {
		if received := <-answers; received.err == nil {
			return received.value, received.address
		}
	}
	return value, ""
}

func callMember[T any](security transport.Security, address string, call func(pdpb.PDClient) (T, error)) (value T, err error) {
	connection, err := security.DialGRPC(address)
	if err != nil {
		return value, err
	}
	defer func() { _ = connection.Close() }()
	return call(pdpb.NewPDClient(connection))
}

// ProbeClusterID returns the cluster ID of a member that answers at one of the
// client addresses, or 0.
func ProbeClusterID(ctx context.Context, security transport.Security, addresses []string) uint64 {
	clusterID, _ := findFirstAnswer(ctx, addresses, func(ctx context.Context, address string) (uint64, error) {
		return callMember(security, address, func(client pdpb.PDClient) (uint64, error) {
			response, err := client.GetClusterInfo(ctx, &pdpb.GetClusterInfoRequest{})
			return response.GetHeader().GetClusterId(), err
		})
	})
	return clusterID
}

// probeTimestamp returns the physical part of a new timestamp from the leader of
// clusterID, if it answers at one of the client addresses, or 0.
func probeTimestamp(ctx context.Context, security transport.Security, addresses []string, clusterID uint64) (physical int64, address string) {
	return findFirstAnswer(ctx, addresses, func(ctx context.Context, address string) (int64, error) {
		return callMember(security, address, func(client pdpb.PDClient) (int64, error) {
			response, err := client.GetMinTS(ctx, &pdpb.GetMinTSRequest{Header: &pdpb.RequestHeader{ClusterId: clusterID}})
			return response.GetTimestamp().GetPhysical(), err
		})
	})
}

// probeInitialPeers returns the cluster of another member in config.InitialPeerAddresses.
func probeInitialPeers(ctx context.Context, config Config) ExpectedCluster {
	others := maps.Clone(config.InitialPeerAddresses)
	delete(others, config.Name)
	clusterID, address := findFirstAnswer(ctx, slices.Collect(maps.Values(others)), func(ctx context.Context, address string) (uint64, error) {
		clientAddresses, err := fetchClientAddresses(ctx, config.Security, address)
		if err != nil {
			return 0, err
		}
		if clusterID := ProbeClusterID(ctx, config.Security, clientAddresses); clusterID != 0 {
			return clusterID, nil
		}
		return 0, errors.New("no member answered")
	})
	return ExpectedCluster{id: clusterID, source: fmt.Sprintf("the member at %s in --initial-cluster", address)}
}

// fetchClientAddresses asks etcd on the peer port at peerAddress, which every
// release serves, for the client addresses of that member.
func fetchClientAddresses(ctx context.Context, security transport.Security, peerAddress string) (addresses []string, err error) {
	peerURL := security.URLScheme() + "://" + peerAddress
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, peerURL+"/members", nil)
	if err != nil {
		return nil, err
	}
	client := security.NewHTTPClient(probeTimeout)
	defer client.CloseIdleConnections()
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	var members []membership.Member
	err = json.NewDecoder(io.LimitReader(response.Body, maxMemberListBytes)).Decode(&members)
	for _, member := range members {
		if slices.Contains(member.PeerURLs, peerURL) {
			for _, url := range member.ClientURLs {
				addresses = append(addresses, etcdmember.TrimScheme(url))
			}
		}
	}
	return addresses, err
}
