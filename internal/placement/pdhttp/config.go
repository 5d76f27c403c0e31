package pdhttp

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/rules"
)

// temporaryItem lists the values with a TTL. The items themselves keep their permanent values, which
// a tool saves and restores: a second tool would otherwise make the first one's pause permanent.
const temporaryItem = "kvbridge-temporary"

func (h *handler) registerConfig() {
	replication := object{"max-replicas": coordinator.PeerCount, "location-labels": "", "enable-placement-rules": "true"}
	h.handleLocally("GET /config", func(ctx context.Context, request call) (any, error) {
		if request.URL.Query().Has("kvbridge-name-only") {
			// `kvbridge status` must identify a member that cannot read the store.
			return object{"name": h.node.Name}, nil
		}
		schedule, err := h.getSchedule(ctx, request)
		return object{"name": h.node.Name, "cluster-version": coordinator.ProtocolVersion, "replication": replication, "schedule": schedule}, err
	})
	h.handleLocally("GET /config/cluster-version", replyWith(coordinator.ProtocolVersion))
	h.handleLocally("GET /config/replicate", replyWith(replication))
	h.handleLocally("GET /config/schedule", h.getSchedule)
	h.handleLocally("POST /config", h.setSchedule)
	h.handleLocally("POST /config/schedule", h.setSchedule)
	h.handleLocally("POST /config/replicate", func(context.Context, call) (any, error) {
		return nil, newStatusError(http.StatusBadRequest, "the replication settings cannot be changed: regions hold no data")
	})
}

func (h *handler) getSchedule(ctx context.Context, _ call) (any, error) {
	settings, err := rules.GetSettings(ctx, h.node.DB, time.Now())
	if len(settings.Temporary) > 0 {
		settings.Permanent[temporaryItem] = settings.Temporary
	}
	return settings.Permanent, err
}

// setSchedule takes the names of items with or without their section.
func (h *handler) setSchedule(ctx context.Context, request call) (any, error) {
	const reply = "The config is updated."
	body, err := decodeBody[object](request)
	if err != nil {
		return nil, err
	}
	values := object{}
	for name, value := range body {
		values[strings.TrimPrefix(name, "schedule.")] = value
	}
	delete(values, temporaryItem)
	ttl := request.URL.Query().Get("ttlSecond")
	if ttl == "" {
		return reply, rules.SetSettings(ctx, h.node.DB, values, time.Now())
	}
	seconds, err := strconv.ParseUint(ttl, 10, 32)
	if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "ttlSecond %q is not an unsigned 32-bit integer", ttl)
	}
	return reply, rules.SetTemporarySettings(ctx, h.node.DB, values, time.Now(), time.Duration(seconds)*time.Second)
}
