package placement

import (
	"context"
	"errors"
	"net/http"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// memberNamesPath is served by every member from release 955d00c on.
const memberNamesPath = "/pd/api/v1/kvbridge/member-names"

// FindUnsupportedMember returns the client address of a member of db's cluster
// that answers and runs a release before 955d00c, or "".
func FindUnsupportedMember(ctx context.Context, db kv.DB, security transport.Security) (string, error) {
	clusterID, err := coordinator.ReadClusterID(ctx, db)
	if err != nil {
		return "", err
	}
	peers, err := etcdmember.ReadPeers(ctx, db)
	if err != nil {
		return "", err
	}
	client := security.NewHTTPClient(probeTimeout)
	defer client.CloseIdleConnections()
	_, address := findFirstAnswer(ctx, listOtherClientAddresses(Config{}, peers), func(ctx context.Context, address string) (any, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, security.URLScheme()+"://"+address+memberNamesPath, nil)
		if err != nil {
			return nil, err
		}
		response, err := client.Do(request)
		if err != nil {
			return nil, err
		}
		_ = response.Body.Close()
		if response.StatusCode != http.StatusNotFound || ProbeClusterID(ctx, security, []string{address}) != clusterID {
			return nil, errors.New("no unsupported member answered")
		}
		return nil, nil
	})
	return address, nil
}
