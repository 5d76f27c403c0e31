package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
	workloaddata "github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// setUpSessionCount is the concurrency of the commands that are not measured.
const setUpSessionCount = 128

type loadOptions struct {
	frontendCounts, sessionCounts []int
	commandCount, roundCount      int
}

func (o loadOptions) validate() error {
	if slices.Min(slices.Concat(o.frontendCounts, o.sessionCounts, []int{o.commandCount, o.roundCount})) < 1 {
		return errors.New("--frontends, --sessions, --commands and --rounds must be positive")
	}
	if o.commandCount > smallRowCount {
		return fmt.Errorf("--commands is %d, but a round has only %d rows to write: raise --rounds", o.commandCount, smallRowCount)
	}
	return nil
}

// command is a request for the region of key, and its response once it is sent.
type command struct {
	key      []byte
	request  *tikvrpc.Request
	response proto.Message
}

// round is the measurement of consecutive commands of one kind.
type round struct {
	elapsed   time.Duration
	latencies []time.Duration
	// usage holds the growth of the nodes' counters.
	usage map[counter]float64
}

// loadSession sends the small commands concurrently.
type loadSession struct {
	*session
	pool                       frontend.Pool
	sessionCount, commandCount int
	// transmit, if set, replaces client-go for the measured storage commands.
	transmit func([]command) error
	rounds   map[string][]round
}

func (l *loadSession) openFrontends(count int) {
	if l.err == nil {
		l.pool, l.err = frontend.OpenPool(l.ctx, count, func(ctx context.Context) (*tikv.KVStore, error) {
			return frontend.Connect(ctx, l.info.PDAddresses)
		})
	}
	l.cacheRegions()
}

func (l *loadSession) cacheRegions() {
	if l.err == nil {
		l.err = workloaddata.CacheRegions(l.ctx, l.pool, table.KeyRange{Start: makeSmallKeys(0, 1)[0], End: makeSmallKeys(smallRowCount, 1)[0]})
	}
}

// measureRound records under name the usage of run, which returns the latencies.
func (l *loadSession) measureRound(name string, run func() ([]time.Duration, error)) {
	if l.err != nil {
		return
	}
	if name == nameSetUp {
		_, l.err = run()
		return
	}
	earlier, before, startTime := l.readCounters(), l.readCounters(), time.Now()
	latencies, err := run()
	result := round{elapsed: time.Since(startTime), latencies: latencies, usage: l.readCounters()}
	for key := range result.usage {
		if result.usage[key] -= before[key]; key.metric == allocationsMetric {
			// Reading the metrics allocates too.
			result.usage[key] -= before[key] - earlier[key]
		}
	}
	l.rounds[name], l.err = append(l.rounds[name], result), cmp.Or(err, l.err)
}

// runSessions calls call with each index below count from sessions in a closed loop, and returns each call's latency.
func (l *loadSession) runSessions(name string, count int, call func(f *frontend.Frontend, index int) error) ([]time.Duration, error) {
	sessionCount := l.sessionCount
	if name == nameSetUp {
		sessionCount = setUpSessionCount
	}
	latencies, failures := make([]time.Duration, count), make([]error, sessionCount)
	var startedCount atomic.Int64
	var sessions sync.WaitGroup
	for sessionIndex := range sessionCount {
		sessions.Go(func() {
			for failures[sessionIndex] == nil {
				index, startTime := int(startedCount.Add(1))-1, time.Now()
				if index >= count {
					return
				}
				failures[sessionIndex] = call(l.pool.Get(sessionIndex), index)
				latencies[index] = time.Since(startTime)
			}
		})
	}
	sessions.Wait()
	return latencies, cmp.Or(failures...)
}

// getTimestamps returns commandCount timestamps in ascending order, and checks that they are new and distinct.
func (l *loadSession) getTimestamps(name string) []uint64 {
	timestamps := append(make([]uint64, l.commandCount), l.getTimestamp())
	previous := timestamps[l.commandCount]
	l.measureRound(name, func() ([]time.Duration, error) {
		return l.runSessions(name, l.commandCount, func(f *frontend.Frontend, index int) (err error) {
			timestamps[index], err = f.GetTimestamp(l.ctx)
			return err
		})
	})
	slices.Sort(timestamps)
	if l.err == nil && (timestamps[0] != previous || len(slices.Compact(timestamps)) <= l.commandCount) {
		l.err = fmt.Errorf("the %d timestamps after %d are not all greater and distinct", l.commandCount, previous)
	}
	return timestamps[1:]
}

func (c *command) sendThrough(ctx context.Context, store *tikv.KVStore) error {
	backoffer := txnclient.NewBackoffer(ctx)
	location, err := store.GetRegionCache().LocateKey(backoffer, c.key)
	if err != nil {
		return err
	}
	response, err := store.SendReq(backoffer, c.request, location.Region, tikv.ReadTimeoutShort)
	if err == nil {
		c.response = response.Resp.(proto.Message)
	}
	return err
}

// send sends commands that do not depend on each other, and then checks their responses.
// Commands with the same key must be equal reads.
func (l *loadSession) send(name string, commands []command) {
	l.measureRound(name, func() ([]time.Duration, error) {
		if l.transmit != nil && name != nameSetUp {
			return nil, l.transmit(commands)
		}
		return l.runSessions(name, len(commands), func(f *frontend.Frontend, index int) error {
			return commands[index].sendThrough(l.ctx, f.Store)
		})
	})
	checkedResponses := map[string]proto.Message{}
	// The model's max_ts only rises, so it must see the prewrites in the order of their timestamps.
	for _, c := range slices.SortedStableFunc(slices.Values(commands), func(left, right command) int {
		return cmp.Compare(getChosenTimestamp(left.response), getChosenTimestamp(right.response))
	}) {
		lock, _ := c.response.(*kvrpcpb.PessimisticLockResponse)
		switch {
		case l.err != nil:
			return
		case checkedResponses[string(c.key)] != nil:
			l.compareResponses(checkedResponses[string(c.key)], c.response)
		case name != nameKeyError:
			l.checkResponse(c.request.Req.(proto.Message), c.response)
		case len(lock.GetErrors()) != 1 || lock.Errors[0].AlreadyExist == nil:
			l.err = fmt.Errorf("the response is %.300v, expected already_exist", c.response)
		default:
			l.compareWithModel(c.request.Req.(proto.Message), c.response)
		}
		checkedResponses[string(c.key)] = c.response
	}
}

// runRounds warms up with one round of c, and leaves roundCount further ones in l.rounds.
func (l *loadSession) runRounds(c scenario, roundCount int) error {
	for index := 0; index <= roundCount && l.err == nil; index++ {
		if index <= 1 {
			l.rounds = map[string][]round{}
		}
		c.run(l)
	}
	if l.err != nil {
		return fmt.Errorf("%q: %w", c.names, l.err)
	}
	return nil
}

func printLoadTable(output io.Writer, s *session, filter *regexp.Regexp, options loadOptions) error {
	scenarios := slices.DeleteFunc(listScenarios(), func(c scenario) bool { return !slices.ContainsFunc(c.names, filter.MatchString) })
	if len(scenarios) == 0 {
		return fmt.Errorf("--run %q matches no small command", filter)
	}
	l := &loadSession{session: s, commandCount: options.commandCount}
	if l.openFrontends(slices.Max(options.frontendCounts)); l.err != nil {
		return l.err
	}
	defer l.pool.Close()
	l.loadSmallRows()
	allFrontends, rows := l.pool, log.New(output, "", 0)
	rows.Print("| Command | Front ends | Sessions | Commands/s | p50, ms | p99, ms | Adapter CPU, µs | Placement CPU, µs | Stand-in CPU, µs " +
		"| Adapter allocations | Placement allocations | Store reads | Store commits |")
	rows.Print("|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|")
	for _, c := range scenarios {
		for _, frontendCount := range options.frontendCounts {
			for _, sessionCount := range options.sessionCounts {
				l.pool, l.sessionCount = allFrontends[:frontendCount], sessionCount
				if err := l.runRounds(c, options.roundCount); err != nil {
					return err
				}
				for _, name := range c.names {
					rows.Printf("| %s | %d | %d | %s |", name, frontendCount, sessionCount, formatRounds(l.rounds[name]))
				}
			}
		}
	}
	return nil
}

func formatRounds(rounds []round) string {
	var elapsed time.Duration
	var latencies []time.Duration
	for _, r := range rounds {
		elapsed, latencies = elapsed+r.elapsed, append(latencies, r.latencies...)
	}
	getMean := func(metric string, roles ...string) (mean float64) {
		for _, r := range rounds {
			for _, role := range roles {
				mean += r.usage[counter{role, metric}] / float64(len(latencies))
			}
		}
		return max(0, mean)
	}
	const microseconds = 1e6
	return fmt.Sprintf("%.0f | %s | %s | %.1f | %.1f | %.1f | %.1f | %.1f | %.3f | %.3f",
		float64(len(latencies))/elapsed.Seconds(), formatQuantile(latencies, 0.5), formatQuantile(latencies, 0.99),
		microseconds*getMean(cpuMetric, launcher.RoleAdapter), microseconds*getMean(cpuMetric, launcher.RolePlacement),
		microseconds*getMean(cpuMetric, launcher.RoleLog, launcher.RoleStorage),
		getMean(allocationsMetric, launcher.RoleAdapter), getMean(allocationsMetric, launcher.RolePlacement),
		getMean(readsMetric, launcher.RoleAdapter), getMean(commitsMetric, launcher.RoleAdapter))
}
