// Package frontend is a stand-in for TiDB's SQL layer: it issues, through
// unchanged client-go, the storage commands and retries of TiDB's statements.
package frontend

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/base/retry"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

// timestampBackoffMilliseconds is client-go's budget for fetching a timestamp.
const timestampBackoffMilliseconds = 15000

// Frontend is one SQL node, with its own connections, region cache and timestamp stream.
type Frontend struct {
	Store *tikv.KVStore
	// UseCoprocessor sends range reads as DAG requests in place of scans.
	UseCoprocessor bool
	// LockWaitTimeout is how long a statement waits for locks before it fails.
	LockWaitTimeout time.Duration

	// maxCommitTS is the greatest commit timestamp acknowledged to any front end of the pool.
	maxCommitTS *atomicmax.Value[uint64]
	// activeStartTS holds the start timestamps of the running Execute calls.
	activeMutex   sync.Mutex
	activeStartTS map[uint64]struct{}
}

// Pool is the front ends of one process.
type Pool []*Frontend

// ConfigureClients sets client-go's process-wide TLS settings and request origin, and sends its log
// to standard error, from logLevel up.
func ConfigureClients(security transport.Security, logLevel zapcore.Level) {
	txnclient.Configure(security, logLevel)
	tikvrpc.SetDefaultRequestOrigin(kvrpcpb.RequestOrigin_RequestOriginTiDB)
}

// Connect opens one client to the addresses of --pd.
func Connect(ctx context.Context, pdAddresses []string) (*tikv.KVStore, error) {
	return txnclient.Connect(ctx, "pd", pdAddresses)
}

// OpenPool opens count front ends, each on its own result of connect.
func OpenPool(ctx context.Context, count int, connect func(context.Context) (*tikv.KVStore, error)) (Pool, error) {
	pool, failures := make(Pool, count), make([]error, count)
	maxCommitTS := new(atomicmax.Value[uint64])
	var group sync.WaitGroup
	for i := range pool {
		pool[i] = &Frontend{LockWaitTimeout: DefaultLockWaitTimeout, maxCommitTS: maxCommitTS, activeStartTS: map[uint64]struct{}{}}
		group.Go(func() { pool[i].Store, failures[i] = connect(ctx) })
	}
	group.Wait()
	for _, err := range failures {
		if err != nil {
			pool.Close()
			return nil, err
		}
	}
	return pool, nil
}

// Close waits for the commits of secondary keys and closes the clients.
func (p Pool) Close() {
	var group sync.WaitGroup
	for _, f := range p {
		if f.Store != nil {
			group.Go(func() { _ = f.Store.Close() })
		}
	}
	group.Wait()
}

// Get returns the front end at index modulo the pool's size.
func (p Pool) Get(index int) *Frontend { return p[index%len(p)] }

// GetMinStartTS returns the start timestamp of the oldest running Execute call,
// or the maximum value. As in TiDB, the GC safe point must stay below it.
func (p Pool) GetMinStartTS() uint64 {
	minimum := uint64(math.MaxUint64)
	for _, f := range p {
		f.activeMutex.Lock()
		for startTS := range f.activeStartTS {
			minimum = min(minimum, startTS)
		}
		f.activeMutex.Unlock()
	}
	return minimum
}

func (f *Frontend) setActive(startTS uint64, isActive bool) {
	f.activeMutex.Lock()
	defer f.activeMutex.Unlock()
	if isActive {
		f.activeStartTS[startTS] = struct{}{}
	} else {
		delete(f.activeStartTS, startTS)
	}
}

// GetTimestamp fetches a timestamp and checks real-time order: it must not be
// below the timestamp of any commit acknowledged before the call.
func (f *Frontend) GetTimestamp(ctx context.Context) (uint64, error) {
	acknowledged := f.maxCommitTS.Load()
	timestamp, err := f.Store.GetTimestampWithRetry(tikv.NewBackofferWithVars(ctx, timestampBackoffMilliseconds, nil), oracle.GlobalTxnScope)
	if err == nil && timestamp < acknowledged {
		return 0, measure.Violationf("timestamp %d was issued after a commit at %d was acknowledged", timestamp, acknowledged)
	}
	return timestamp, err
}

// retryTimeout bounds how long Retry outlasts an outage.
const retryTimeout = 2 * time.Minute

// ErrPermanent marks an error that Retry returns at once.
var ErrPermanent = errors.New("cannot continue")

// Retry repeats an idempotent step of the set-up or of a check until it
// succeeds, finds a violation, or has failed for two minutes. Measured
// transactions never use it.
func Retry(ctx context.Context, step func() error) error {
	var deadline time.Time
	backoff := retry.Backoff{InitialDelay: 10 * time.Millisecond, MaxDelay: time.Second}
	for attempt := 0; ; attempt++ {
		err := step()
		if err == nil || measure.IsViolation(err) || errors.Is(err, ErrPermanent) {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(retryTimeout)
		}
		if time.Now().After(deadline) {
			return err
		}
		if err := backoff.Sleep(ctx, attempt); err != nil {
			return err
		}
	}
}
