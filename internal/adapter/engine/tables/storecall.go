package tables

import (
	"context"

	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// bytesPerRow converts the size of a result into the rows of a loop's budget.
const bytesPerRow = 512

// callStore is kv.DB.Read with the check of sentinels.
func (r *Reader) callStore(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	return sentinel.Read(func(queries []kv.Query) ([]kv.Result, error) { return r.sendQueries(ctx, version, queries) }, queries)
}

// sendQueries is kv.DB.Read. A command on a loop is suspended meanwhile. After an error it is detached, because its retry sleeps.
func (r *Reader) sendQueries(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	defer scheduler.BeginWait(r.request, scheduler.WaitStoreRead).End()
	if scheduler.GetLoop(r.request) == nil {
		return r.tables.store.DB.Read(ctx, version, queries)
	}
	var call struct {
		outcome future.Future
		results []kv.Result
	}
	r.tables.store.StartRead(ctx, version, queries, func(results []kv.Result, err error) {
		call.results = results
		call.outcome.Resolve(err)
	})
	if !call.outcome.Suspend(r.request) {
		<-call.outcome.Done()
	}
	if err := call.outcome.Err(); err != nil {
		scheduler.Detach(r.request)
		return nil, err
	}
	byteCount := 0
	for _, result := range call.results {
		for _, pair := range result.Pairs {
			byteCount += len(pair.Key) + len(pair.Value)
		}
	}
	scheduler.AddRows(r.request, len(queries)+byteCount/bytesPerRow)
	return call.results, nil
}
