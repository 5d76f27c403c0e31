// Package admin implements the operator's commands on placement's HTTP API, the
// adapters' status ports and TiKV's debugging RPC.
package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/parvane/kvbridge/internal/base/transport"
)

const (
	placementPrefix = "/pd/api/v1/"
	// probeTimeout is how long a node may take to answer a request that changes nothing.
	probeTimeout = 5 * time.Second
	// operationTimeout exceeds placement's own limit on a request.
	operationTimeout = 70 * time.Second
	maxErrorBytes    = 4 << 10
)

// Client administers one cluster.
type Client struct {
	security   transport.Security
	httpClient *http.Client
	// placementAddress is the member that answered first. It forwards to the leader.
	placementAddress string
	// memberAddresses holds the members that answered, all with one cluster ID.
	memberAddresses []string
}

// Connect finds a placement member among addresses that answers. It refuses addresses of different clusters.
func Connect(ctx context.Context, addresses []string, security transport.Security) (*Client, error) {
	if err := security.Validate(); err != nil {
		return nil, err
	}
	c := &Client{security: security, httpClient: security.NewHTTPClient(operationTimeout)}
	var err error
	if c.memberAddresses, err = c.findMembers(ctx, "pd", addresses); err != nil {
		c.Close()
		return nil, err
	}
	c.placementAddress = c.memberAddresses[0]
	return c, nil
}

// Close releases the connections.
func (c *Client) Close() {
	c.httpClient.CloseIdleConnections()
}

// callPlacement calls a path of PD's HTTP API.
func (c *Client) callPlacement(ctx context.Context, method, path string, body, result any) error {
	return c.callJSON(ctx, method, c.placementAddress, placementPrefix+path, body, result)
}

// callJSON sends body as JSON and decodes the response into result. Either may be nil.
func (c *Client) callJSON(ctx context.Context, method, address, path string, body, result any) error {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.security.URLScheme()+"://"+address+path, &encoded)
	if err != nil {
		return err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The status alone is an error.
		if bytes.Contains(message, []byte("ErrNotBootstrapped")) {
			// The message is PD's, and tells the operator to start TiKV.
			return errors.New("no adapter has registered yet")
		}
		return fmt.Errorf("%s answered %s: %s", address, response.Status, bytes.TrimSpace(message))
	}
	if result == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(result)
}
