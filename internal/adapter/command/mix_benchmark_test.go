package command

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/base/hugepages"
)

const (
	mixRegionCount   = 32
	mixRowsPerRegion = 12_000
	mixSessionCount  = 256
	mixStepCount     = 8
	mixValueBytes    = 200
	mixTimeoutMillis = 20_000
)

// mixSession runs one transaction after another with about freight's commands. It builds each request outside the loop.
type mixSession struct {
	mix       *mix
	index     int
	stepIndex int
	// run sends the present request, and reports whether the answer is as expected.
	run               func(ctx context.Context) bool
	startTS, commitTS uint64
	updated, inserted *kvrpcpb.PrewriteRequest
}

type mix struct {
	*fixture
	random   *rand.Rand
	contexts [mixRegionCount]*kvrpcpb.Context
	idle     []*mixSession
}

// buildMixKey has the length of TiDB's row keys. Only rows with the suffix 0 exist at the start.
func buildMixKey(regionIndex, row int, suffix uint64) []byte {
	return fmt.Appendf(nil, "t%02d_r%06d%08x", regionIndex, row, suffix)
}

func (m *mix) buildContext(regionIndex int) *kvrpcpb.Context { return new(*m.contexts[regionIndex]) }

func (s *mixSession) Run(ctx context.Context) {
	if !s.run(ctx) {
		s.mix.t.Errorf("step %d of a transaction has an unexpected answer", s.stepIndex)
	}
}

func (s *mixSession) Finish() { s.mix.idle = append(s.mix.idle, s) }

func (s *mixSession) buildPrewrite(regionIndex int, keys ...[]byte) *kvrpcpb.PrewriteRequest {
	request := s.mix.buildPrewrite(s.startTS, make([]byte, mixValueBytes), keys...)
	request.Context, request.ForUpdateTs, request.UseAsyncCommit = s.mix.buildContext(regionIndex), s.startTS, true
	request.PessimisticActions = make([]kvrpcpb.PrewriteRequest_PessimisticAction, len(keys))
	return request
}

func (s *mixSession) preparePrewrite(request *kvrpcpb.PrewriteRequest) {
	s.run = func(ctx context.Context) bool {
		response, err := s.mix.Service.KvPrewrite(ctx, request)
		s.commitTS = max(s.commitTS, response.GetMinCommitTs())
		return err == nil && response.MinCommitTs != 0
	}
}

func (s *mixSession) prepareCommit(prewrite *kvrpcpb.PrewriteRequest) {
	request := &kvrpcpb.CommitRequest{Context: new(*prewrite.Context), StartVersion: s.startTS, CommitVersion: s.commitTS}
	for _, mutation := range prewrite.Mutations {
		request.Keys = append(request.Keys, append([]byte(nil), mutation.Key...))
	}
	s.run = func(ctx context.Context) bool {
		response, err := s.mix.Service.KvCommit(ctx, request)
		return err == nil && response.CommitVersion != 0
	}
}

// prepareStep builds the next request. Sessions write distinct rows, so no lock request waits.
func (s *mixSession) prepareStep() {
	m := s.mix
	regionIndex, row := m.random.IntN(mixRegionCount), m.random.IntN(mixRowsPerRegion)
	switch s.stepIndex = s.stepIndex%mixStepCount + 1; s.stepIndex {
	case 1:
		s.startTS, s.commitTS = m.allocateTS(), 0
		request := &kvrpcpb.GetRequest{Context: m.buildContext(regionIndex), Version: s.startTS, Key: buildMixKey(regionIndex, row, 0)}
		s.run = func(ctx context.Context) bool {
			response, err := m.Service.KvGet(ctx, request)
			return err == nil && (len(response.Value) == mixValueBytes || response.Error.GetLocked() != nil)
		}
	case 2:
		request := &kvrpcpb.BatchGetRequest{Context: m.buildContext(regionIndex), Version: s.startTS}
		for range 3 {
			request.Keys = append(request.Keys, buildMixKey(regionIndex, m.random.IntN(mixRowsPerRegion), 0))
		}
		s.run = func(ctx context.Context) bool {
			response, err := m.Service.KvBatchGet(ctx, request)
			return err == nil && len(response.Pairs) == 3
		}
	case 3:
		request := &kvrpcpb.ScanRequest{Context: m.buildContext(regionIndex), Version: s.startTS, Limit: 10,
			StartKey: buildMixKey(regionIndex, row/100*100, 0), EndKey: buildMixKey(regionIndex, row/100*100+50, 0)}
		s.run = func(ctx context.Context) bool {
			response, err := m.Service.KvScan(ctx, request)
			return err == nil && len(response.Pairs) == 10
		}
	case 4:
		key := buildMixKey(regionIndex, row%(mixRowsPerRegion-mixSessionCount)/mixSessionCount*mixSessionCount+s.index, 0)
		request := m.buildLockRequest(key, fairMode)
		s.startTS, request.Context = request.StartVersion, m.buildContext(regionIndex)
		s.updated = s.buildPrewrite(regionIndex, key)
		s.updated.PessimisticActions[0] = kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK
		s.run = func(ctx context.Context) bool {
			response, err := m.Service.KvPessimisticLock(ctx, request)
			return err == nil && len(response.Errors) == 0 && response.RegionError == nil
		}
	case 5:
		s.preparePrewrite(s.updated)
	case 6:
		s.inserted = s.buildPrewrite(regionIndex, buildMixKey(regionIndex, row, s.startTS&0xffff_fff0|1), buildMixKey(regionIndex, row, s.startTS&0xffff_fff0|2))
		s.inserted.PrimaryLock = s.updated.PrimaryLock
		s.preparePrewrite(s.inserted)
	case 7:
		s.prepareCommit(s.updated)
	case 8:
		s.prepareCommit(s.inserted)
	}
}

func newMix(b *testing.B) *mix {
	m := &mix{fixture: newFixture(b), random: rand.New(rand.NewPCG(1, 2))}
	for regionIndex := 1; regionIndex < mixRegionCount; regionIndex++ {
		m.splitAt(buildMixKey(regionIndex, 0, 0))
	}
	for regionIndex := range mixRegionCount {
		keys := make([][]byte, mixRowsPerRegion)
		for row := range keys {
			keys[row] = buildMixKey(regionIndex, row, 0)
		}
		m.context = m.fixture.buildContext(keys[0])
		m.putKeys(string(make([]byte, mixValueBytes)), keys...)
		if _, err := m.KvBatchGet(m.ctx, &kvrpcpb.BatchGetRequest{Context: m.context, Version: m.allocateTS(), Keys: keys}); err != nil {
			b.Fatal(err)
		}
		m.context.MaxExecutionDurationMs, m.contexts[regionIndex] = mixTimeoutMillis, m.context
	}
	for index := range mixSessionCount {
		m.idle = append(m.idle, &mixSession{mix: m, index: index})
	}
	return m
}

// runTransactions drives the loop until admitTransaction has returned false, and returns the time of its iterations.
func (m *mix) runTransactions(queue *scheduler.Queue, admitTransaction func() bool) (busyTime time.Duration) {
	for isAdmitting := true; isAdmitting || len(m.idle) < mixSessionCount; runtime.Gosched() {
		m.idle = slices.DeleteFunc(m.idle, func(s *mixSession) bool {
			if s.stepIndex%mixStepCount == 0 {
				if isAdmitting = isAdmitting && admitTransaction(); !isAdmitting {
					return false
				}
			}
			s.prepareStep()
			queue.Submit(s)
			return true
		})
		startTime := time.Now()
		m.loop.Events.Poll(startTime)
		m.loop.Events.Flush(startTime)
		if duration := time.Since(startTime); duration > 2*time.Microsecond {
			busyTime += duration
		}
	}
	return busyTime
}

// BenchmarkTransactionMix measures the loop's time for a transaction of 8 commands, on rows that exceed the processor's caches.
func BenchmarkTransactionMix(b *testing.B) {
	hugepages.Enable(4 << 30)
	m := newMix(b)
	m.loop.Events.Attach(func() {})
	defer m.loop.Events.Detach()
	queue := m.loop.NewQueue(m.ctx)
	warmUpCount := 20_000
	m.runTransactions(queue, func() bool { warmUpCount--; return warmUpCount > 0 })
	b.ReportAllocs()
	busyTime := m.runTransactions(queue, b.Loop)
	b.ReportMetric(float64(busyTime.Nanoseconds())/float64(b.N), "loop-ns/op")
}
