// Package pdhttp serves PD's HTTP API, in PD's JSON shapes. A follower forwards
// what only the leader can answer.
package pdhttp

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/routing"
	"github.com/parvane/kvbridge/internal/placement/rules"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	apiPrefix = "/pd/api/v1"
	// forwardedHeader marks a forwarded request, which is never forwarded again.
	forwardedHeader = "PD-Redirector"
	maxBodyBytes    = 4 << 20
	requestTimeout  = time.Minute
	// formerLeaderTimeout lets a leader that has resigned finish its responses.
	formerLeaderTimeout = time.Second
	leaderPollInterval  = 50 * time.Millisecond
)

var errLeaderChanged = errors.New("the leader changed during the request, whose result is unknown")

// statusError is an error with its HTTP status.
type statusError struct {
	code    int
	message string
}

func (e statusError) Error() string {
	return e.message
}

func newStatusError(code int, format string, arguments ...any) error {
	return statusError{code: code, message: fmt.Sprintf(format, arguments...)}
}

func getStatusCode(err error) int {
	var withStatus statusError
	switch {
	case errors.As(err, &withStatus):
		return withStatus.code
	case errors.Is(err, election.ErrNotLeader):
		return http.StatusServiceUnavailable
	case errors.Is(err, routing.ErrRegionNotFound), errors.Is(err, routing.ErrStoreNotFound):
		return http.StatusNotFound
	case errors.Is(err, routing.ErrInvalidOperation), errors.Is(err, rules.ErrInvalid), errors.Is(err, rules.ErrInvalidSetting), kv.IsInvalid(err):
		return http.StatusBadRequest
	}
	return http.StatusInternalServerError
}

// call is one request.
type call struct {
	*http.Request
	// leadership and router are set for the endpoints of handleOnLeader.
	leadership *coordinator.Leadership
	router     *routing.Router
}

// endpoint returns the value that becomes the JSON body.
type endpoint func(ctx context.Context, request call) (any, error)

func decodeBody[T any](request call) (value T, err error) {
	if err := json.NewDecoder(request.Body).Decode(&value); err != nil {
		return value, newStatusError(http.StatusBadRequest, "invalid JSON body: %v", err)
	}
	return value, nil
}

func parseID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newStatusError(http.StatusBadRequest, "id %q is not an unsigned integer", text)
	}
	return id, nil
}

type handler struct {
	node   *coordinator.Coordinator
	client *http.Client
	mux    *http.ServeMux
}

// NewHandler returns the HTTP API of one member.
func NewHandler(node *coordinator.Coordinator, security transport.Security) http.Handler {
	h := &handler{node: node, client: security.NewHTTPClient(requestTimeout), mux: http.NewServeMux()}
	h.registerCluster()
	h.registerConfig()
	h.registerAdmin()
	h.registerStores()
	h.registerRegions()
	h.registerHotspots()
	h.registerScheduling()
	h.registerLabelRules()
	h.registerPlacementRules()
	return http.MaxBytesHandler(h.mux, maxBodyBytes)
}

func addPrefix(pattern string) string {
	return strings.Replace(pattern, " ", " "+apiPrefix, 1)
}

// handleLocally registers an endpoint that every member answers.
func (h *handler) handleLocally(pattern string, serve endpoint) {
	h.mux.HandleFunc(addPrefix(pattern), func(writer http.ResponseWriter, request *http.Request) {
		serveJSON(writer, request, serve)
	})
}

// handleOnLeader registers an endpoint that needs the leader's routing table.
func (h *handler) handleOnLeader(pattern string, serve endpoint) {
	h.mux.HandleFunc(addPrefix(pattern), func(writer http.ResponseWriter, request *http.Request) {
		leadership, err := h.node.GetLeadership()
		if err != nil {
			h.forwardToLeader(writer, request)
			return
		}
		serveJSON(writer, request, func(ctx context.Context, request call) (any, error) {
			router, err := leadership.GetRouter(ctx)
			if err != nil {
				return nil, err
			}
			if !router.IsBootstrapped() {
				return nil, errors.New("[PD:cluster:ErrNotBootstrapped]TiKV cluster not bootstrapped, please start TiKV first")
			}
			request.leadership, request.router = leadership, router
			return serve(ctx, request)
		})
	})
}

func serveJSON(writer http.ResponseWriter, request *http.Request, serve endpoint) {
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	body, err := serve(ctx, call{Request: request})
	if err != nil {
		writeJSON(writer, getStatusCode(err), err.Error())
		return
	}
	writeJSON(writer, http.StatusOK, body)
}

func writeJSON(writer http.ResponseWriter, code int, body any) {
	writer.Header().Set("Content-Type", "application/json; charset=UTF-8")
	writer.WriteHeader(code)
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client is gone.
}

func (h *handler) forwardToLeader(writer http.ResponseWriter, request *http.Request) {
	leader := h.node.GetMembers(request.Context()).Leader
	if leader == nil || request.Header.Get(forwardedHeader) != "" {
		writeJSON(writer, http.StatusServiceUnavailable, "no leader")
		return
	}
	target, err := url.Parse(leader.ClientUrls[0])
	if err != nil {
		writeJSON(writer, http.StatusInternalServerError, err.Error())
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	attemptContext, cancelAttempt := context.WithCancelCause(ctx)
	defer cancelAttempt(nil)
	go func() { cancelAttempt(h.waitForLeaderChange(attemptContext, leader.Name)) }()
	proxy := httputil.ReverseProxy{
		Transport: h.client.Transport,
		Rewrite: func(forwarded *httputil.ProxyRequest) {
			forwarded.SetURL(target)
			forwarded.Out.Header.Set(forwardedHeader, h.node.Name)
		},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
			if request.Method == http.MethodGet && errors.Is(context.Cause(attemptContext), errLeaderChanged) {
				h.mux.ServeHTTP(writer, request.WithContext(ctx))
				return
			}
			writeJSON(writer, http.StatusServiceUnavailable, "no leader: "+err.Error())
		},
	}
	proxy.ServeHTTP(writer, request.WithContext(attemptContext))
}

// waitForLeaderChange returns errLeaderChanged formerLeaderTimeout after a member
// other than leaderName has become the leader, or the error of ctx.
func (h *handler) waitForLeaderChange(ctx context.Context, leaderName string) error {
	for clock.Sleep(ctx, leaderPollInterval) == nil {
		if name := h.node.Elector.GetLeaderName(); name != "" && name != leaderName {
			return cmp.Or(clock.Sleep(ctx, formerLeaderTimeout), errLeaderChanged)
		}
	}
	return ctx.Err()
}

// replyWith returns an endpoint with a constant answer.
func replyWith(body any) endpoint {
	return func(context.Context, call) (any, error) { return body, nil }
}
