package pdhttp

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/placement/election"
)

// maxResetGap is PD's default max-gap-reset-ts.
const maxResetGap = 24 * time.Hour

type resetTimestampRequest struct {
	Timestamp string `json:"tso"`
	// ForceUseLarger ignores a past timestamp and lifts maxResetGap.
	ForceUseLarger bool `json:"force-use-larger"`
}

func (h *handler) registerAdmin() {
	h.handleOnLeader("POST /admin/reset-ts", resetTimestamp)
	h.handleOnLeader("GET /kvbridge/format", func(ctx context.Context, request call) (any, error) {
		err := request.router.Refresh(ctx)
		return request.router.Topology().ClusterFormat(), err
	})
}

func newResetError(reason string) error {
	return newStatusError(http.StatusForbidden, "[PD:tso:ErrResetUserTimestamp]reset user timestamp failed, %s", reason)
}

// resetTimestamp makes every later timestamp exceed the requested one.
func resetTimestamp(ctx context.Context, request call) (any, error) {
	body, err := decodeBody[resetTimestampRequest](request)
	if err != nil {
		return nil, err
	}
	requested, err := strconv.ParseUint(body.Timestamp, 10, 64)
	if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "invalid tso value")
	}
	now, err := request.leadership.Allocate(ctx, 1)
	if err != nil {
		return nil, err
	}
	switch physical := oracle.ExtractPhysical(requested); {
	case physical > election.MaxPhysical || !body.ForceUseLarger && physical-now.Physical >= maxResetGap.Milliseconds():
		err = newResetError("the specified ts is too larger than now")
	case requested > now.ToUint64():
		err = request.leadership.AdvancePast(ctx, physical)
	case !body.ForceUseLarger:
		err = newResetError("the specified ts is smaller than now")
	}
	return "Reset ts successfully.", err
}
