package command

import (
	"context"
	"errors"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/engine/writelog"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

// As on TiKV, an admitted write finishes even if its client cancels the call or disconnects.
// Otherwise a write that takes longer than the client's timeout would fail on every retry.
// See journal/abandoned-writes.md.
//
// The write holds its admission budget until it ends, which bounds the abandoned writes. The
// waits that hold no budget (for a lock, a deferred rollback or another resolver) end with
// the client's context. So do the overload queue of new work and the wait for a region to
// open, where TiKV would have answered with a region error.

// maxExecutionDuration is TiKV's limit for a request without max_execution_duration_ms.
const maxExecutionDuration = 24 * time.Hour

func getExecutionLimit(request *kvrpcpb.Context) time.Duration {
	if millis := request.GetMaxExecutionDurationMs(); millis != 0 && millis < uint64(maxExecutionDuration.Milliseconds()) {
		return time.Duration(millis) * time.Millisecond
	}
	return maxExecutionDuration
}

// describe returns the command as admission sees it.
func (c *writeCommand) describe() admission.Command {
	return admission.Command{
		Class: c.class, Keys: c.keys, ValueBytes: c.valueBytes, HoldsLocks: c.getStage() == writelog.HoldingLocks,
		NewWorkTS: c.newWorkTS, Priority: getPriority(c.context), StartTS: c.startTS, IsBatch: c.isBatch}
}

// admitWrite returns the command's permit. A bulk command waits for its turn until its execution limit.
func (s *Service) admitWrite(ctx context.Context, command *writeCommand) (admission.Permit, error) {
	request := command.describe()
	if !command.class.IsBulk() {
		return s.admission.Admit(ctx, request)
	}
	ctx, cancel := context.WithTimeout(scheduler.WithoutCancel(ctx), getExecutionLimit(command.context))
	defer cancel()
	permit, err := s.admission.Admit(ctx, request)
	if errors.Is(err, context.DeadlineExceeded) {
		err = regionerror.NewDeadlineExceeded()
	}
	return permit, err
}

// runDetached calls run with a context that the client cannot cancel. It is for a write on a range, which
// has no permit of its own. The write is charged as taskCount concurrent commands until run returns.
func (s *Service) runDetached(ctx context.Context, taskCount int, run func(context.Context) error) error {
	permit, err := s.admission.AdmitRangeWrite(ctx, taskCount)
	if err != nil {
		return err
	}
	defer permit.Release()
	return run(scheduler.WithoutCancel(ctx))
}
