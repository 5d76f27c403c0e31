package migrate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
)

const (
	// outageTimeout is how long a step is repeated before the command fails.
	outageTimeout = 5 * time.Minute
	retryInterval = 200 * time.Millisecond
	// maxRefusalCount is the number of consecutive refusals that fail the command. A node that shuts down can send one.
	maxRefusalCount = 3
)

var refusalCodes = []codes.Code{codes.InvalidArgument, codes.Unimplemented, codes.PermissionDenied, codes.Unauthenticated, codes.DataLoss}

// permanentError ends cluster.retry at once.
type permanentError struct{ error }

// retry repeats the idempotent step until it succeeds, returns a permanentError,
// is refused, or has failed for outageTimeout.
func (c *cluster) retry(ctx context.Context, description string, step func() error) error {
	refusalCount := 0
	for deadline := time.Now().Add(outageTimeout); ctx.Err() == nil; _ = clock.Sleep(ctx, retryInterval) {
		err := step()
		if permanent, isPermanent := errors.AsType[permanentError](err); err == nil || isPermanent {
			return permanent.error
		}
		if refusalCount++; !isRefusal(err) {
			refusalCount = 0
			c.logFailure(ctx, description, err)
		}
		if refusalCount == maxRefusalCount {
			return c.describePermanentFailure(description, err)
		} else if time.Now().After(deadline) {
			return fmt.Errorf("--%s: %s failed for %v: %w", c.flagName, description, outageTimeout, err)
		}
	}
	return context.Cause(ctx)
}

// isRefusal reports whether err is an answer that the request or the data causes, in contrast to an outage.
func isRefusal(err error) bool {
	_, isCollected := errors.AsType[*tikverr.ErrGCTooEarly](err)
	// client-go returns only the text of a KeyError's Abort.
	return isCollected || isRawBoundError(err) || slices.Contains(refusalCodes, status.Code(err)) || strings.Contains(err.Error(), "tikv aborts txn")
}

// isRawBoundError reports whether a region's bound is not an encoded key. client-go exports no type for that.
func isRawBoundError(err error) bool {
	for cause := err; cause != nil; cause = errors.Unwrap(cause) {
		if strings.HasSuffix(fmt.Sprintf("%T", cause), "apicodec.decodeError") {
			return true
		}
	}
	return strings.Contains(err.Error(), "failed to decode region range key")
}

func (c *cluster) describePermanentFailure(description string, err error) error {
	if isRawBoundError(err) {
		return fmt.Errorf("--%s has a region that was split at a raw key, which no transactional client can read; "+
			"delete the raw keys, and merge the regions at such bounds: %w", c.flagName, err)
	}
	return fmt.Errorf("--%s: cannot %s: %w", c.flagName, description, err)
}

func (c *cluster) logFailure(ctx context.Context, description string, err error) {
	if ctx.Err() == nil {
		c.retryLog.Do(func() {
			slog.Warn("step failed and will be repeated", "cluster", c.flagName, "step", description, "error", txnclient.RedactError(err))
		})
	}
}
