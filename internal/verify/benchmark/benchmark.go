// Package benchmark measures a filtered aggregate through client-go beside a raw
// scan of the same records in the store, and checks both results.
package benchmark

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv/txnlock"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/packed"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const (
	backoffMilliseconds = 20000
	// checkpointTimeout exceeds the time for which adapters keep a write only in their commit logs.
	checkpointTimeout      = 2 * time.Minute
	checkpointPollInterval = 2 * time.Second
)

var errRecordCount = errors.New("the store's tables do not hold the imported rows")

// Config describes one benchmark.
type Config struct {
	Pool frontend.Pool
	// Store is the cluster's store, below its key prefix.
	Store    kv.DB
	RowCount int64
	// Concurrency is the count of regions that either method reads at once.
	Concurrency int
	// RepeatCount is the count of timed pairs of runs, after one untimed pair.
	RepeatCount int
	// Output receives the results, and Progress the display of the import.
	Output, Progress io.Writer
}

type runner struct {
	Config
	client *tikv.KVStore
	keys   mvcc.Span
	dag    []byte
}

// Run imports the table unless it exists, and then alternates the two methods.
func Run(ctx context.Context, config Config) error {
	if config.RowCount < 1 || config.Concurrency < 1 || config.RepeatCount < 1 {
		return fmt.Errorf("--rows is %d, --concurrency %d and --repeats %d, expected positive numbers", config.RowCount, config.Concurrency, config.RepeatCount)
	}
	charges, err := dataset.Open(ctx, config.Pool[0], "aggregate", config.RowCount, config.RowCount)
	if err != nil {
		return err
	}
	environment := &dataset.Environment{Pool: config.Pool, Progress: config.Progress}
	if err = charges.Import(ctx, environment, []dataset.Stream{newStream(charges)}); err != nil {
		return err
	}
	r := &runner{Config: config, client: config.Pool[0].Store, keys: mvcc.Span(charges.GetRange())}
	if r.dag, err = buildDAG().Marshal(); err != nil {
		return err
	}
	if err = r.scatterRegions(ctx); err != nil {
		return fmt.Errorf("scatter regions: %w", err)
	}
	expected := computeExpectedTotals(config.RowCount)
	if err = r.waitForTables(ctx, expected); err != nil {
		return err
	}
	return r.compareMethods(ctx, expected)
}

// waitForTables runs both methods untimed, and returns once scanStore finds every row.
// It reads only the store's tables, which a row reaches after its lock has been resolved
// and its adapter has checkpointed the commit log.
func (r *runner) waitForTables(ctx context.Context, expected totals) error {
	parts, err := r.splitByRegion(ctx)
	if err != nil {
		return err
	}
	if err = r.runAggregate(ctx, parts, expected); err != nil {
		return fmt.Errorf("aggregate: %w", err)
	}
	for deadline := time.Now().Add(checkpointTimeout); ; {
		if err = r.scanStore(ctx, parts); !errors.Is(err, errRecordCount) || time.Now().After(deadline) {
			return err
		}
		_, _ = fmt.Fprintf(r.Progress, "waiting for the adapters' checkpoints: %v\n", err)
		if err = clock.Sleep(ctx, checkpointPollInterval); err != nil {
			return err
		}
	}
}

func (r *runner) compareMethods(ctx context.Context, expected totals) error {
	var rawRates, aggregateRates []float64
	for run := 1; run <= r.RepeatCount; run++ {
		parts, err := r.splitByRegion(ctx)
		if err != nil {
			return err
		}
		startTime := time.Now()
		if err = r.scanStore(ctx, parts); err != nil {
			return fmt.Errorf("raw scan: %w", err)
		}
		switchTime := time.Now()
		if err = r.runAggregate(ctx, parts, expected); err != nil {
			return fmt.Errorf("aggregate: %w", err)
		}
		rawRate, aggregateRate := float64(r.RowCount)/switchTime.Sub(startTime).Seconds(), float64(r.RowCount)/time.Since(switchTime).Seconds()
		rawRates, aggregateRates = append(rawRates, rawRate), append(aggregateRates, aggregateRate)
		_, _ = fmt.Fprintf(r.Output, "run %d, %d regions: raw scan %.2f, aggregate %.2f million rows/s\n", run, len(parts), rawRate/1e6, aggregateRate/1e6)
	}
	rawRate, aggregateRate := getMedian(rawRates), getMedian(aggregateRates)
	_, err := fmt.Fprintf(r.Output, "rows=%d raw_rows_per_second=%.0f aggregate_rows_per_second=%.0f ratio=%.2f\n",
		r.RowCount, rawRate, aggregateRate, aggregateRate/rawRate)
	return err
}

func getMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func (r *runner) loadRegions(ctx context.Context) ([]*tikv.Region, error) {
	backoffer := tikv.NewBackofferWithVars(ctx, backoffMilliseconds, nil)
	return r.client.GetRegionCache().LoadRegionsInKeyRange(backoffer, r.keys.Start, r.keys.End)
}

// scatterRegions spreads the table over the adapters. After a restart, the
// balancer evens out region counts but can leave one table on few adapters.
func (r *runner) scatterRegions(ctx context.Context) error {
	regions, err := r.loadRegions(ctx)
	if err != nil {
		return err
	}
	regionIDs := make([]uint64, len(regions))
	for index, region := range regions {
		regionIDs[index] = region.GetID()
	}
	_, err = r.client.GetPDClient().ScatterRegions(ctx, regionIDs)
	return err
}

func (r *runner) splitByRegion(ctx context.Context) (parts []mvcc.Span, err error) {
	regions, err := r.loadRegions(ctx)
	for _, region := range regions {
		parts = append(parts, r.keys.Intersect(mvcc.Span{Start: region.StartKey(), End: region.EndKey()}))
	}
	return parts, err
}

func (r *runner) forEachPart(ctx context.Context, parts []mvcc.Span, read func(context.Context, mvcc.Span) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.Concurrency)
	for _, part := range parts {
		group.Go(func() error { return read(ctx, part) })
	}
	return group.Wait()
}

// scanStore fetches the rows' store records in pages of the size that the
// adapters use. It unpacks them, and decodes no record.
func (r *runner) scanStore(ctx context.Context, parts []mvcc.Span) error {
	const cacheBytes = 64 << 20
	var rowCount atomic.Int64
	cache := packed.NewCache(cacheBytes)
	err := r.forEachPart(ctx, parts, func(ctx context.Context, part mvcc.Span) error {
		keys := mvcc.HeadRange(mvcc.Transactional, part)
		query := kv.Query{Begin: keys.Begin, End: keys.End, ByteLimit: mvcc.ScanPageBytes}
		version, err := r.Store.GetReadVersion(ctx, kv.PriorityDefault)
		for hasMore := true; hasMore && err == nil; {
			var results []kv.Result
			read := func(queries []kv.Query) ([]kv.Result, error) { return r.Store.Read(ctx, version, queries) }
			if results, err = (packed.Source{Cache: cache}).Read(read, []kv.Query{query}); err == nil {
				rowCount.Add(int64(len(results[0].Pairs)))
				query, hasMore = query.Resume(results[0])
			} else if kv.IsRetryable(err) {
				version, err = r.Store.GetReadVersion(ctx, kv.PriorityDefault)
			}
		}
		return err
	})
	if err == nil && rowCount.Load() != r.RowCount {
		err = fmt.Errorf("%w: they have %d records, expected %d; do the store flags name the cluster of --pd?", errRecordCount, rowCount.Load(), r.RowCount)
	}
	return err
}

func (r *runner) runAggregate(ctx context.Context, parts []mvcc.Span, expected totals) error {
	ts, err := r.Pool[0].GetTimestamp(ctx)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	var chunks []tipb.Chunk
	err = r.forEachPart(ctx, parts, func(ctx context.Context, rest mvcc.Span) error {
		backoffer := tikv.NewBackofferWithVars(ctx, backoffMilliseconds, nil)
		for len(rest.Start) > 0 && bytes.Compare(rest.Start, rest.End) < 0 {
			regionChunks, err := r.queryFirstRegion(backoffer, ts, &rest)
			if err != nil {
				return err
			}
			mutex.Lock()
			chunks = append(chunks, regionChunks...)
			mutex.Unlock()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return expected.verifyChunks(chunks)
}

// queryFirstRegion advances rest past the region that it has read. After a
// region error or a lock it backs off and leaves rest unchanged.
func (r *runner) queryFirstRegion(backoffer *tikv.Backoffer, ts uint64, rest *mvcc.Span) ([]tipb.Chunk, error) {
	location, err := r.client.GetRegionCache().LocateKey(backoffer, rest.Start)
	if err != nil {
		return nil, err
	}
	part := rest.Intersect(mvcc.Span{End: location.EndKey})
	reply, err := r.client.SendReq(backoffer, tikvrpc.NewRequest(tikvrpc.CmdCop, &wire.Request{
		Tp: coprocessor.RequestTypeDAG, StartTs: ts, Data: r.dag, Ranges: []*wire.KeyRange{{Start: part.Start, End: part.End}},
	}), location.Region, tikv.ReadTimeoutMedium)
	if err != nil {
		return nil, err
	}
	response, isResponse := reply.Resp.(*wire.Response)
	var result tipb.SelectResponse
	switch {
	case !isResponse:
		return nil, fmt.Errorf("reply has type %T", reply.Resp)
	case response.RegionError != nil:
		return nil, backoffer.Backoff(tikv.BoRegionMiss(), errors.New(response.RegionError.String()))
	case response.Locked != nil:
		if _, err = r.client.GetLockResolver().ResolveLocks(backoffer, ts, []*txnlock.Lock{txnlock.NewLock(response.Locked)}); err != nil {
			return nil, err
		}
		return nil, backoffer.Backoff(tikv.BoTxnLock(), errors.New("import has left a lock"))
	case response.OtherError != "":
		return nil, errors.New(response.OtherError)
	}
	if err = result.Unmarshal(response.Data); err == nil && result.Error != nil {
		err = errors.New(result.Error.Msg)
	}
	rest.Start = part.End
	return result.Chunks, err
}
