package connect

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "kvbridge_store_" + name + "_total", Help: help})
}

var (
	readVersionCount = newCounter("read_versions", "Read version requests.")
	readCount        = newCounter("reads", "Read requests, each with one or more queries.")
	queryCount       = newCounter("queries", "Point and range queries.")
	readPairCount    = newCounter("read_pairs", "Key-value pairs returned by reads.")
	readBytes        = newCounter("read_bytes", "Key and value bytes returned by reads.")
	commitCount      = newCounter("commits", "Commit attempts that are not read-only.")
	mutationCount    = newCounter("mutations", "Mutations of commit attempts.")
	writtenBytes     = newCounter("written_bytes", "Key and value bytes of commit attempts.")

	errorCount = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "kvbridge_store_errors_total", Help: "Failed store requests.",
	}, []string{"operation", "error"})
	requestDuration = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "kvbridge_store_request_duration_seconds", Help: "Duration of store requests.",
		Buckets: prometheus.ExponentialBuckets(0.0001, 2, 19),
	}, []string{"operation"})
	commitSize = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "kvbridge_store_commit_size_bytes", Help: "Size of commit attempts as the transaction limit counts it.",
		Buckets: prometheus.ExponentialBuckets(256, 2, 17),
	})

	readVersionOperation = newOperation("read_version")
	readOperation        = newOperation("read")
	commitOperation      = newOperation("commit")
)

var errorLabels = []struct {
	err   error
	label string
}{
	{kv.ErrUnknownResult, "unknown_result"},
	{kv.ErrConflict, "conflict"},
	{kv.ErrTooOld, "too_old"},
	{kv.ErrFutureVersion, "future_version"},
	{kv.ErrThrottled, "throttled"},
	{kv.ErrRefused, "refused"},
	{kv.ErrClosed, "closed"},
	{context.Canceled, "canceled"},
	{context.DeadlineExceeded, "timeout"},
}

func getErrorLabel(err error) string {
	for _, candidate := range errorLabels {
		if errors.Is(err, candidate.err) {
			return candidate.label
		}
	}
	if kv.IsInvalid(err) {
		return "invalid"
	}
	return "other"
}

type operation struct {
	name     string
	duration prometheus.Observer
}

func newOperation(name string) operation {
	return operation{name: name, duration: requestDuration.WithLabelValues(name)}
}

func (o operation) observeResult(startTime time.Time, err error) {
	o.duration.Observe(time.Since(startTime).Seconds())
	if err != nil {
		errorCount.WithLabelValues(o.name, getErrorLabel(err)).Inc()
	}
}

// instrumentedDB counts requests in the same way for every back end.
type instrumentedDB struct {
	kv.DB
}

var _ kv.AsyncDB = instrumentedDB{}

// observation is one request.
type observation struct {
	operation *operation
	startTime time.Time
}

func (o observation) observeVersion(version kv.Version, err error) (kv.Version, error) {
	o.operation.observeResult(o.startTime, err)
	return version, err
}

func (o observation) observeRead(results []kv.Result, err error) ([]kv.Result, error) {
	o.operation.observeResult(o.startTime, err)
	pairCount, byteCount := 0, 0
	for _, result := range results {
		pairCount += len(result.Pairs)
		for _, pair := range result.Pairs {
			byteCount += len(pair.Key) + len(pair.Value)
		}
	}
	readPairCount.Add(float64(pairCount))
	readBytes.Add(float64(byteCount))
	return results, err
}

func beginReadVersion() observation {
	readVersionCount.Inc()
	return observation{&readVersionOperation, time.Now()}
}

func beginRead(queries []kv.Query) observation {
	readCount.Inc()
	queryCount.Add(float64(len(queries)))
	return observation{&readOperation, time.Now()}
}

func beginCommit(commit *kv.Commit) observation {
	byteCount := 0
	for _, mutation := range commit.Mutations {
		byteCount += len(mutation.Key) + len(mutation.Value)
	}
	commitCount.Inc()
	mutationCount.Add(float64(len(commit.Mutations)))
	writtenBytes.Add(float64(byteCount))
	commitSize.Observe(float64(commit.Size()))
	return observation{&commitOperation, time.Now()}
}

func (db instrumentedDB) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	request := beginReadVersion()
	return request.observeVersion(db.DB.GetReadVersion(ctx, priority))
}

func (db instrumentedDB) StartGetReadVersion(ctx context.Context, events *eventqueue.Queue, priority kv.Priority, onDone func(kv.Version, error)) {
	request := beginReadVersion()
	kv.StartGetReadVersion(ctx, db.DB, events, priority, func(version kv.Version, err error) { onDone(request.observeVersion(version, err)) })
}

func (db instrumentedDB) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	request := beginRead(queries)
	return request.observeRead(db.DB.Read(ctx, version, queries))
}

func (db instrumentedDB) StartRead(ctx context.Context, events *eventqueue.Queue, version kv.Version, queries []kv.Query, onDone func([]kv.Result, error)) {
	request := beginRead(queries)
	kv.StartRead(ctx, db.DB, events, version, queries, func(results []kv.Result, err error) { onDone(request.observeRead(results, err)) })
}

func (db instrumentedDB) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if commit.IsReadOnly() {
		return commit.ReadVersion, nil
	}
	request := beginCommit(commit)
	return request.observeVersion(db.DB.Commit(ctx, commit))
}

func (db instrumentedDB) StartCommit(ctx context.Context, events *eventqueue.Queue, commit *kv.Commit, onDone func(kv.Version, error)) {
	if commit.IsReadOnly() {
		kv.PostResult(events, commit.ReadVersion, nil, onDone)
		return
	}
	request := beginCommit(commit)
	kv.StartCommit(ctx, db.DB, events, commit, func(version kv.Version, err error) { onDone(request.observeVersion(version, err)) })
}
