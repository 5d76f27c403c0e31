package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/parvane/kvbridge/internal/base/transport"
)

// minorityTimeout bounds the wait for the other members once a majority has answered.
const minorityTimeout = 500 * time.Millisecond

var errDifferentClusters = errors.New("different clusters")

type memberResponse[T any] struct {
	address string
	body    T
	err     error
}

// fetchFromMembers sends a GET of path to all addresses at once. The channel receives one response for each.
func fetchFromMembers[T any](ctx context.Context, c *Client, addresses []string, path string) <-chan memberResponse[T] {
	responses := make(chan memberResponse[T], len(addresses))
	for _, address := range addresses {
		go func() {
			response := memberResponse[T]{address: address}
			response.err = c.callJSON(ctx, http.MethodGet, address, placementPrefix+path, nil, &response.body)
			responses <- response
		}()
	}
	return responses
}

// findMembers returns the addresses that answer, fastest first. It fails if there
// is none, or if their cluster IDs differ.
func (c *Client) findMembers(ctx context.Context, flagName string, addresses []string) (members []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var clusterID uint64
	var failures []error
	responses := fetchFromMembers[metapb.Cluster](ctx, c, addresses, "cluster")
	for range addresses {
		response := <-responses
		if response.err != nil {
			failures = append(failures, response.err)
			continue
		}
		if len(members) > 0 && response.body.Id != clusterID {
			return nil, fmt.Errorf("--%s names %w: %s serves cluster %d, and %s cluster %d",
				flagName, errDifferentClusters, members[0], clusterID, response.address, response.body.Id)
		}
		if clusterID, members = response.body.Id, append(members, response.address); len(members) == len(addresses)/2+1 {
			time.AfterFunc(minorityTimeout, cancel)
		}
	}
	if len(members) > 0 {
		return members, nil
	}
	hint := "a cluster with TLS needs --ca-path, --cert-path and --key-path"
	if c.security.TLSEnabled() {
		hint = "the certificate's CA and common name must be allowed"
	}
	return nil, fmt.Errorf("no placement member answered at --%s %s (%s):\n%w", flagName, strings.Join(addresses, ","), hint, errors.Join(failures...))
}

// CheckSingleCluster fails if two of the addresses in flagName answer with different cluster IDs.
// It ignores those that do not answer, which the caller's own client waits for.
func CheckSingleCluster(ctx context.Context, flagName string, addresses []string, security transport.Security) error {
	if len(addresses) < 2 {
		return nil
	}
	c := &Client{security: security, httpClient: security.NewHTTPClient(probeTimeout)}
	defer c.Close()
	if _, err := c.findMembers(ctx, flagName, addresses); errors.Is(err, errDifferentClusters) {
		return err
	}
	return nil
}

// FindEtcdEndpoints returns one ready member, because one without etcd delays each request.
// If none is ready it returns all that answered Connect: etcd also serves without a placement leader.
func (c *Client) FindEtcdEndpoints(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	responses := fetchFromMembers[string](ctx, c, c.memberAddresses, "ready")
	for range c.memberAddresses {
		if response := <-responses; response.err == nil {
			return []string{response.address}
		}
	}
	return c.memberAddresses
}
