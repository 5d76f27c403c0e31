// Package history runs contended transactions through unchanged client-go,
// records what is sent and answered, and checks the record.
//
// The work is divided into rounds. A round has its own few keys, lasts about a
// second, and is then sealed, checked and forgotten, so memory does not grow with
// the length of a run. Only a digest stays, against which the round's data is read
// again later.
package history

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tikv/client-go/v2/tikv"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/cdcclient"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const (
	clientCount    = 3
	sessionCount   = 4
	maxWorkerCount = 256
	// A round starts transactions for roundDuration, and at most roundTransactionCount for each session.
	roundDuration         = time.Second
	roundTransactionCount = 20
	// outageTimeout bounds how long sealing and reading back wait for the cluster.
	outageTimeout = 5 * time.Minute
)

// Config describes a run.
type Config struct {
	PDAddresses []string
	Security    transport.Security
	// Connect, if set, opens each client in place of a connection to PDAddresses.
	Connect func(context.Context) (*tikv.KVStore, error)
	// Dial, if set, opens the change feed's connections.
	Dial func(address string) (*grpc.ClientConn, error)
	// WorkerCount is the number of rounds that run at the same time.
	WorkerCount int
	// DisruptionInterval, if positive, is the time between splits or moves of the rounds' regions.
	DisruptionInterval time.Duration
	Seed               uint64
	// OutputDirectory, if set, receives the record of each round with a violation.
	OutputDirectory string
	// LosesReplies, if set, says whether client-go should now miss some replies to writes.
	LosesReplies func() bool
	// UsesReplicaReads makes some reads follower reads or stale reads.
	UsesReplicaReads bool
	// SplitsOnePhaseCommits loses the replies to some one-phase commits, and splits their regions.
	SplitsOnePhaseCommits bool
	// IsTiKV expects TiKV's answers, among them reads that report the unwritten lock of a prewrite in
	// progress, and omits the delayed requests, existence checks and unlocked keys with which TiKV breaks the guarantees.
	// It also omits the change feed, whose resolved timestamps can fall on TiKV.
	// It is off because it hides those bugs and a lock that outlives its removal. Turn it on only to
	// check TiKV. See journal/fault-testing.md and journal/delayed-request-checks.md.
	IsTiKV bool
	// RetainedRoundCount is how many later rounds a worker runs before it reads a round's data again and deletes it.
	RetainedRoundCount int
	// SafePointMargin is how far the run's service safe point stays below its oldest running round.
	SafePointMargin time.Duration
}

// NewConfig returns the defaults, with a new seed.
func NewConfig() Config {
	return Config{
		WorkerCount: 3, DisruptionInterval: 250 * time.Millisecond, Seed: uint64(rand.Uint32()),
		SplitsOnePhaseCommits: true, RetainedRoundCount: 64, SafePointMargin: 10 * time.Second,
	}
}

// Checker is a running check.
type Checker struct {
	config     Config
	clients    frontend.Pool
	timestamps timestampChecker
	// keyPrefix is unique to this run.
	keyPrefix string
	// rounds holds the current round of each worker.
	rounds []atomic.Pointer[round]
	// subscriber fills feed. It is nil with Config.IsTiKV.
	subscriber          *cdcclient.Subscriber
	feed                feedRecord
	hasSubscriberFailed atomic.Bool

	stopWorkers, stopBackground context.CancelFunc
	workers, background         sync.WaitGroup

	mutex  sync.Mutex
	report Report
}

// Start connects and starts the transactions. ctx only bounds the start.
func Start(ctx context.Context, config Config) (*Checker, error) {
	if config.WorkerCount < 1 || config.WorkerCount > maxWorkerCount {
		return nil, fmt.Errorf("--workers is %d, expected 1 to %d", config.WorkerCount, maxWorkerCount)
	}
	if config.Connect == nil {
		config.Connect = func(ctx context.Context) (*tikv.KVStore, error) { return frontend.Connect(ctx, config.PDAddresses) }
	}
	c := &Checker{config: config, keyPrefix: fmt.Sprintf("history/%016x/", rand.Uint64()), rounds: make([]atomic.Pointer[round], config.WorkerCount)}
	c.report = Report{Seed: config.Seed, CommitsByProtocol: map[string]int64{}}
	var err error
	if c.clients, err = frontend.OpenPool(ctx, clientCount, c.connect); err != nil {
		return nil, err
	}
	var workerContext, backgroundContext context.Context
	workerContext, c.stopWorkers = context.WithCancel(context.Background())
	backgroundContext, c.stopBackground = context.WithCancel(context.Background())
	if !config.IsTiKV {
		if err := c.startSubscriber(ctx, backgroundContext); err != nil {
			c.Stop()
			return nil, err
		}
	}
	for worker := range config.WorkerCount {
		c.workers.Go(func() { c.runWorker(workerContext, worker) })
	}
	for _, client := range c.clients {
		c.background.Go(func() { c.probeTimestamps(backgroundContext, client.Store) })
	}
	c.background.Go(func() { c.holdSafePoint(backgroundContext) })
	if config.DisruptionInterval > 0 {
		c.background.Go(func() { c.disruptRegions(backgroundContext) })
	}
	return c, nil
}

func (c *Checker) connect(ctx context.Context) (*tikv.KVStore, error) {
	store, err := c.config.Connect(ctx)
	if err != nil {
		return nil, err
	}
	var client tikv.Client = &recordingClient{Client: store.GetTiKVClient(), checker: c, store: store}
	if c.config.LosesReplies != nil {
		client = NewLossyClient(client, c.config.LosesReplies)
	}
	store.SetTiKVClient(client)
	return store, nil
}

// Stop finishes the running rounds, reads back the retained ones and returns the result.
func (c *Checker) Stop() Report {
	c.stopWorkers()
	c.workers.Wait()
	c.stopBackground()
	c.background.Wait()
	c.clients.Close()
	return c.GetReport()
}

// GetReport returns the result so far.
func (c *Checker) GetReport() Report {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.report.clone()
}

// ListActiveKeys returns the keys of the running rounds.
func (c *Checker) ListActiveKeys() (keys []string) {
	for worker := range c.rounds {
		if r := c.rounds[worker].Load(); r != nil {
			keys = append(keys, r.keys...)
		}
	}
	return keys
}

func (c *Checker) updateReport(update func(*Report)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.report)
}

// recordFailure counts err as a violation or as a check that could not be made. It ignores nil.
func (c *Checker) recordFailure(err error) {
	if err == nil {
		return
	}
	c.updateReport(func(r *Report) {
		var v *Violation
		if errors.As(err, &v) {
			r.ViolationCount++
		} else {
			r.ErrorCount++
		}
		if len(r.Messages) < maxMessageCount {
			r.Messages = append(r.Messages, err.Error())
			slog.Error("history check failed", "detail", err.Error())
		}
	})
}

// runWorker runs one round after another until ctx ends.
func (c *Checker) runWorker(ctx context.Context, worker int) {
	random := rand.New(rand.NewPCG(c.config.Seed, uint64(worker)))
	store := c.clients.Get(worker).Store
	var digests []digest
	for index := 0; ctx.Err() == nil; index++ {
		r := newRound(fmt.Sprintf("%s%03d/%08d/", c.keyPrefix, worker, index))
		// A round with delays runs a third of the transactions, since client-go backs off after each.
		r.isTiKV, r.delaysRequests = c.config.IsTiKV, !c.config.IsTiKV && index%2 == 0
		c.rounds[worker].Store(r)
		c.feed.setKeys(r.prefix, r.keys)
		c.runSessions(ctx, r, random)
		lateRequests := r.endDelays()
		if err := retry(func() error { return c.seal(store, r) }); err != nil {
			c.recordFailure(fmt.Errorf("seal round %s: %w", r.prefix, err))
			return
		}
		r.close()
		if c.checkRound(r) {
			digests = append(digests, digest{r.prefix, r.finalValues, r.listChanges(), c.timestamps.getFloor().issued, lateRequests})
		} else {
			c.feed.setKeys(r.prefix, nil)
		}
		if len(digests) > c.config.RetainedRoundCount {
			c.recordFailure(c.verifyAndDelete(store, digests[0]))
			digests = slices.Delete(digests, 0, 1)
		}
	}
	for _, d := range digests {
		err := c.verifyAndDelete(store, d)
		if c.recordFailure(err); errors.Is(err, errOutage) {
			return
		}
	}
}

func (c *Checker) runSessions(ctx context.Context, r *round, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, roundDuration)
	defer cancel()
	var sessions sync.WaitGroup
	delaysRequests := r.delaysRequests
	for index := range sessionCount {
		s := &session{checker: c, round: r, store: c.clients.Get(index).Store, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
		s.usesReplicaReads, s.delaysRequests = c.config.UsesReplicaReads, delaysRequests
		sessions.Go(func() {
			for range roundTransactionCount {
				s.runTransaction()
				if clock.Sleep(ctx, time.Duration(s.random.Int64N(int64(roundDuration/roundTransactionCount)))) != nil {
					return
				}
			}
		})
	}
	sessions.Wait()
}

// checkRound checks a closed round and reports whether it passed.
func (c *Checker) checkRound(r *round) bool {
	failures := slices.Concat(checkTransactions(r), checkFinalStates(r), checkLinearizability(r))
	var location string
	if len(failures) > 0 && c.config.OutputDirectory != "" && len(c.GetReport().Messages) < maxMessageCount {
		path, err := r.writeRecord(c.config.OutputDirectory)
		c.recordFailure(err)
		location = " (record in " + path + ")"
	}
	for _, err := range failures {
		c.recordFailure(fmt.Errorf("%w%s", err, location))
	}
	c.updateReport(func(report *Report) { report.addRound(r) })
	return len(failures) == 0
}

var errOutage = fmt.Errorf("no success within %v", outageTimeout)

// retry repeats step until it succeeds, finds a violation, or has failed for outageTimeout.
func retry(step func() error) error {
	const delay = 20 * time.Millisecond
	for deadline := time.Now().Add(outageTimeout); ; time.Sleep(delay) {
		err := step()
		var v *Violation
		if err == nil || errors.As(err, &v) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: %w", errOutage, err)
		}
	}
}
