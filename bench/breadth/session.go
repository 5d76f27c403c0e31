package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tikv/client-go/v2/tikv"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/ops/txnclient"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

// deletionTimeout bounds the deletion of a group's tables, which also follows an interrupt.
const deletionTimeout = 2 * time.Minute

// operation is the timed part of a case.
type operation func(context.Context) error

type benchmarkCase struct {
	name string
	// run sets session.elapsed, usually through session.measure.
	run func(context.Context, *session) error
}

// group is cases and the data that they share. Any subset of the cases can run, in their order.
type group struct {
	name string
	// load, if set, fills the session with the shared tables.
	load  func(context.Context, *session) error
	cases []benchmarkCase
}

func (g group) getCaseName(c benchmarkCase) string { return g.name + "/" + c.name }

type cluster struct {
	flagName    string
	pdAddresses []string
	pool        frontend.Pool
	frontend    *frontend.Frontend
}

func (c *cluster) connect(ctx context.Context) (err error) {
	c.pool, err = frontend.OpenPool(ctx, 1, func(ctx context.Context) (*tikv.KVStore, error) {
		return txnclient.Connect(ctx, c.flagName, c.pdAddresses)
	})
	if err == nil {
		c.frontend = c.pool[0]
		c.frontend.UseCoprocessor = true
	}
	return err
}

// session is one run of one group on one cluster.
type session struct {
	*cluster
	scale   float64
	seed    uint64
	timeout time.Duration
	// newest and old are the group's table now and at an earlier timestamp.
	newest, old view
	raw         rawTable
	// deletions remove what the session has written.
	deletions []operation
	elapsed   time.Duration
	// loadStepTimes holds the results of measureLoadStep by name.
	loadStepTimes map[string]time.Duration
}

// scaleSize returns usual at the session's scale.
func (s *session) scaleSize(usual int64) int64 { return max(2, int64(float64(usual)*s.scale)) }

// limitSize is scaleSize for a count that does not grow beyond usual.
func (s *session) limitSize(usual int64) int64 { return min(usual, s.scaleSize(usual)) }

func (s *session) measure(ctx context.Context, timed operation) error {
	startTime := time.Now()
	defer func() { s.elapsed = time.Since(startTime) }()
	return timed(ctx)
}

// measureLoadStep returns step, timed for the case that reportLoadStep returns for name.
func (s *session) measureLoadStep(name string, step operation) operation {
	return func(ctx context.Context) error {
		defer func() { s.loadStepTimes[name] = s.elapsed }()
		return s.measure(ctx, step)
	}
}

func reportLoadStep(name string) benchmarkCase {
	return benchmarkCase{name, func(_ context.Context, s *session) error { s.elapsed = s.loadStepTimes[name]; return nil }}
}

func (s *session) runWithTimeout(ctx context.Context, step func(context.Context, *session) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, s.timeout, errTimeout)
	defer cancel()
	err := step(ctx, s)
	if ctx.Err() != nil && !measure.IsViolation(err) {
		return context.Cause(ctx)
	}
	return err
}

// runGroup calls record for each case until ctx ends. It returns only the errors of deleting the data.
func (s *session) runGroup(ctx context.Context, g group, record func(caseIndex int, outcome sample)) (err error) {
	var loadError error
	s.loadStepTimes = map[string]time.Duration{}
	if g.load != nil {
		loadError = s.runWithTimeout(ctx, g.load)
	}
	for index := 0; index < len(g.cases) && ctx.Err() == nil; index++ {
		if loadError != nil {
			record(index, sample{err: fmt.Errorf("load: %w", loadError)})
			continue
		}
		s.elapsed = 0
		caseError := s.runWithTimeout(ctx, g.cases[index].run)
		record(index, sample{s.elapsed, caseError})
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), deletionTimeout)
	defer cancel()
	for _, deletion := range s.deletions {
		if deletionError := deletion(ctx); deletionError != nil {
			err = errors.Join(err, fmt.Errorf("delete a table of group %s from --%s: %w", g.name, s.flagName, deletionError))
		}
	}
	return err
}

// repeat returns the operation that calls step with each index below count, on workerCount goroutines.
func repeat(count int64, workerCount int, step func(ctx context.Context, index int64) error) operation {
	return func(ctx context.Context) error {
		workers, ctx := errgroup.WithContext(ctx)
		var startedCount atomic.Int64
		for range workerCount {
			workers.Go(func() (err error) {
				for err == nil {
					index := startedCount.Add(1) - 1
					if index >= count {
						break
					}
					if err = ctx.Err(); err == nil {
						err = step(ctx, index)
					}
				}
				return err
			})
		}
		return workers.Wait()
	}
}

// chain returns the operation that runs steps in order until one fails.
func chain(steps ...operation) operation {
	return repeat(int64(len(steps)), 1, func(ctx context.Context, index int64) error { return steps[index](ctx) })
}
