package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

// EarlierRelease is the release of a node that answers, but does not report one.
// A node that does not answer has an empty release.
const EarlierRelease = "0.5.0-or-earlier"

// fetchMemberRelease leaves the report of a member that does not answer to its caller.
func (c *Client) fetchMemberRelease(ctx context.Context, address string) string {
	var body struct {
		Release string `json:"kvbridge_release"`
	}
	if c.callJSON(ctx, http.MethodGet, address, placementPrefix+"status", nil, &body) != nil {
		return ""
	}
	return cmp.Or(body.Release, EarlierRelease)
}

func (c *Client) fetchLogNodeRelease(ctx context.Context, address string) string {
	endpoint := wire.NewEndpoint(c.security.Dial, address)
	defer endpoint.Close()
	var response protocol.DiscoverResponse
	if protocol.CallJSON(ctx, endpoint, protocol.KindDiscover, protocol.DiscoverRequest{MapEpoch: math.MaxUint64}, &response) != nil {
		return ""
	}
	return cmp.Or(response.Release, EarlierRelease)
}

// completeStoreReleases sets the releases of the stand-in store's live nodes, and clears the others.
func (c *Client) completeStoreReleases(ctx context.Context, status *protocol.Status) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var group sync.WaitGroup
	for index, member := range status.Members {
		if member.IsLive {
			group.Go(func() { status.Members[index].Release = c.fetchLogNodeRelease(ctx, member.Address) })
		}
	}
	group.Wait()
	// A leader of EarlierRelease does not pass on the storage nodes' releases.
	isForwarded := slices.ContainsFunc(status.Members, func(member protocol.MemberStatus) bool {
		return member.Address == status.Leader && member.Release != "" && member.Release != EarlierRelease
	})
	for index, node := range status.StorageNodes {
		if !node.IsLive {
			status.StorageNodes[index].Release = ""
		} else if isForwarded {
			status.StorageNodes[index].Release = cmp.Or(node.Release, EarlierRelease)
		}
	}
}

// groupByRelease returns the value of Status.Releases.
func (s Status) groupByRelease() map[string][]string {
	addresses := map[string][]string{}
	for _, member := range s.Placement {
		addresses[member.Release] = append(addresses[member.Release], member.Address)
	}
	for _, node := range s.Adapters {
		addresses[node.Release] = append(addresses[node.Release], node.Address)
	}
	if s.Store != nil {
		for _, member := range s.Store.Members {
			addresses[member.Release] = append(addresses[member.Release], member.Address)
		}
		for _, node := range s.Store.StorageNodes {
			addresses[node.Release] = append(addresses[node.Release], node.Address)
		}
	}
	delete(addresses, "")
	return addresses
}

// DescribeMixedReleases returns "" unless the nodes run several releases. That is not one of the
// Problems, because a rolling upgrade waits for a status without problems after each restart.
func (s Status) DescribeMixedReleases() string {
	if len(s.Releases) < 2 {
		return ""
	}
	var counts []string
	for _, release := range slices.Sorted(maps.Keys(s.Releases)) {
		counts = append(counts, fmt.Sprintf("%d on %s", len(s.Releases[release]), release))
	}
	return "the nodes run mixed releases: " + strings.Join(counts, ", ")
}
