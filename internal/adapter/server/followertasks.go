package server

import (
	"context"
	"sync"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/replybudget"
)

// maxConcurrentFollowerTasks bounds the tasks of one request that are in progress at once.
const maxConcurrentFollowerTasks = 8

// serveFollowerTasks answers a replica read or stale read with store-batched tasks.
// Each task becomes a request of its own, because each region can have another owner.
func (s *service) serveFollowerTasks(ctx context.Context, request *coprocessor.Request) (*coprocessor.Response, error) {
	var mutex sync.Mutex
	var charge replybudget.Charge
	defer charge.Release()
	responses := make([]*coprocessor.Response, 1+len(request.Tasks))
	var group errgroup.Group
	group.SetLimit(maxConcurrentFollowerTasks)
	for index := range responses {
		group.Go(func() (err error) {
			defer recoverPanic("Coprocessor", &err)
			single := extractTask(request, index)
			if responses[index], err = s.Coprocessor(ctx, single); err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err := charge.AddReply(len(responses[index].Data)); err != nil {
				responses[index] = &coprocessor.Response{RegionError: regionerror.NewUnavailable(single.Context.RegionId, err.Error()).Wire}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, response := range responses[1:] {
		responses[0].BatchResponses = append(responses[0].BatchResponses, &coprocessor.StoreBatchTaskResponse{
			TaskId: request.Tasks[index].TaskId, Data: response.Data, RegionError: response.RegionError,
			Locked: response.Locked, OtherError: response.OtherError, ExecDetailsV2: response.ExecDetailsV2,
		})
	}
	return responses[0], nil
}

// extractTask returns the request for the first region at index 0, and otherwise for request.Tasks[index-1].
func extractTask(request *coprocessor.Request, index int) *coprocessor.Request {
	single := *request
	single.Context, single.Tasks = new(*request.Context), nil
	if index > 0 {
		task := request.Tasks[index-1]
		single.Context.RegionId, single.Context.RegionEpoch, single.Context.Peer = task.RegionId, task.RegionEpoch, task.Peer
		// The reply of a batched task has no field for the scanned range.
		single.Ranges, single.PagingSize = task.Ranges, 0
	}
	return &single
}
