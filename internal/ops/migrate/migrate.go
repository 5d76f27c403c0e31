// Package migrate moves the transactional keys of one cluster to another. Either
// may be TiKV or kvbridge. docs/operators/migration.md has the procedure.
//
// Every write to the target is "the source's value of this key at timestamp T",
// and T never decreases for a key. Repeating a write is therefore harmless, and
// a change feed needs to deliver only keys, in any order and any number of times.
// Progress is a SyncPoint, which the target's etcd stores. The first snapshot is
// ingested, and all later writes are transactions.
package migrate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tikv/client-go/v2/oracle"
	"golang.org/x/time/rate"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
)

const (
	// BatchBytes is the intended size of one read and of one transaction on the target.
	BatchBytes       = 512 << 10
	mebibyte         = 1 << 20
	progressInterval = time.Second
	pollInterval     = 20 * time.Millisecond
)

// Config describes a migration in one direction.
type Config struct {
	SourceAddresses, TargetAddresses []string
	Security                         transport.Security
	// HasOneCluster allows equal addresses. Only ReleaseCluster and RestoreRange may then be called.
	HasOneCluster bool
	// Concurrency bounds the ranges that this process copies or compares at a time.
	Concurrency int
	// FileBytes is the size of the keys and values at which an ingested file ends.
	FileBytes int
	// BytesPerSecond limits the keys and values read from the source; 0 is unlimited.
	BytesPerSecond int
	// Retention is how long after the last command both clusters keep the versions
	// that resuming and the way back need.
	Retention time.Duration
	// ChangedKeyBytes bounds the memory of changed keys that are not yet applied.
	// At the bound the change feed waits.
	ChangedKeyBytes int
	// LockGracePeriod is how long after a lock has expired its transaction
	// is still not rolled back. The default exceeds client-go's 40 s of prewrite retries.
	LockGracePeriod time.Duration
	// Progress receives one line a second.
	Progress io.Writer
}

// NewConfig returns the default settings.
func NewConfig() Config {
	return Config{
		Concurrency: 16, FileBytes: 96 * mebibyte, BytesPerSecond: 256 * mebibyte, Retention: 24 * time.Hour, ChangedKeyBytes: 128 * mebibyte,
		LockGracePeriod: txnclient.DefaultLockGracePeriod, Progress: io.Discard,
	}
}

// Migration holds the connections to both clusters.
type Migration struct {
	config         Config
	source, target *cluster
}

// Open connects to both clusters.
func Open(ctx context.Context, config Config) (_ *Migration, err error) {
	m := &Migration{config: config}
	if m.source, err = openCluster(ctx, "from-pd", config.SourceAddresses, config.Security); err != nil {
		return nil, err
	}
	if m.target, err = openCluster(ctx, "to-pd", config.TargetAddresses, config.Security); err != nil {
		m.source.close()
		return nil, err
	}
	if m.source.id == m.target.id && !config.HasOneCluster {
		m.Close()
		return nil, fmt.Errorf("--from-pd and --to-pd both serve cluster %d", m.source.id)
	}
	m.source.lockGrace.Period, m.target.lockGrace.Period = config.LockGracePeriod, config.LockGracePeriod
	if config.BytesPerSecond > 0 {
		m.source.readLimiter = rate.NewLimiter(rate.Limit(config.BytesPerSecond), BatchBytes)
	}
	return m, nil
}

// Close closes the connections.
func (m *Migration) Close() {
	m.source.close()
	m.target.close()
}

// Release ends the migration in both directions: it deletes the stored state,
// which stops a running copy or follow, and lets garbage collection continue.
func (m *Migration) Release(ctx context.Context) error {
	_, opposite, err := m.readStates(ctx)
	if err != nil && !errors.Is(err, ErrOtherData) {
		return err
	}
	if err := m.checkNoComparisonPending(ctx); err != nil {
		return err
	}
	// If only the newer state were deleted, the older direction would be accepted again.
	older, newer := m.source, m.target
	if opposite != nil {
		older, newer = newer, older
	}
	summary, err := describeRelease(ctx, older, newer)
	if err != nil {
		return err
	}
	if err := older.deleteState(ctx, newer.id); err != nil {
		return err
	}
	if err := newer.deleteState(ctx, older.id); err != nil {
		return err
	}
	m.printProgress("release: %s", summary)
	for _, c := range []*cluster{m.source, m.target} {
		if remaining, err := c.readState(ctx); err != nil {
			return err
		} else if remaining.SourceID != 0 {
			m.printProgress("--%s is still a copy of cluster %d; %s", c.flagName, remaining.SourceID, formatReleaseRemedy(remaining.SourceID))
		}
	}
	return errors.Join(m.removeSafePoints(ctx), m.removeDeferredSafePoints(ctx))
}

// describeRelease returns the effect of deleting the states of the migration between first and second.
func describeRelease(ctx context.Context, first, second *cluster) (string, error) {
	const consequence = "This cannot be undone: another 'copy', in either direction, needs an empty target"
	summary := "no migration between --from-pd and --to-pd was stored, so only its service safe points, if any, are removed"
	for target, source := range map[*cluster]*cluster{first: second, second: first} {
		switch current, err := target.readState(ctx); {
		case err != nil:
			return "", err
		case current.SourceID != source.id:
		case current.IsCutOver || current.Generation > 1:
			return "ended the migration after its cut-over, and gave up the way back. " + consequence, nil
		default:
			summary = fmt.Sprintf("abandoned the migration, which was not cut over. --%s keeps the rows that were copied, and gets no later commit of --%s. %s",
				target.flagName, source.flagName, consequence)
		}
	}
	return summary, nil
}

// ReleaseCluster ends the migration between either cluster and the cluster that had
// clusterID, which no longer exists or has a new identity.
func (m *Migration) ReleaseCluster(ctx context.Context, clusterID uint64) error {
	if clusterID == m.source.id || clusterID == m.target.id {
		return fmt.Errorf("--cluster-id %d is the present ID of --from-pd or --to-pd; omit the flag", clusterID)
	}
	hasCopy := false
	for _, c := range []*cluster{m.source, m.target} {
		current, err := c.readState(ctx)
		if err != nil {
			return err
		}
		hasCopy = hasCopy || current.SourceID == clusterID
		if err := c.deleteState(ctx, clusterID); err != nil {
			return err
		}
		absent := &cluster{id: clusterID}
		if err := errors.Join(c.removeSafePoint(ctx, getServiceID(absent)), c.removeSafePoint(ctx, getDeferredServiceID(absent))); err != nil {
			return err
		}
	}
	if !hasCopy {
		// This is no error: a source holds only a safe point, and its removal does not report whether it existed.
		m.printProgress("release: neither --from-pd nor --to-pd held a migration state for --cluster-id %d; only its service safe points, if any, were removed", clusterID)
	}
	return nil
}

func formatReleaseRemedy(clusterID uint64) string {
	return fmt.Sprintf("if cluster %d is gone or has a new identity, run 'kvbridge migrate release --cluster-id %[1]d'", clusterID)
}

func (m *Migration) removeSafePoints(ctx context.Context) error {
	return errors.Join(m.target.removeSafePoint(ctx, getServiceID(m.source)), m.source.removeSafePoint(ctx, getServiceID(m.target)))
}

// removeSafePointsIfReleased undoes a retainVersions that a Release has overlapped.
func (m *Migration) removeSafePointsIfReleased(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*placementTimeout)
	defer cancel()
	if stored, opposite, err := m.readStates(ctx); err == nil && stored.Generation == 0 && opposite == nil {
		_ = m.removeSafePoints(ctx) // They also expire.
	}
}

// getServiceID names the service safe point that a cluster holds for a migration to or from other.
func getServiceID(other *cluster) string {
	return fmt.Sprintf("kvbridge-migrate-%d", other.id)
}

// retainVersions keeps both clusters readable at point for Config.Retention.
// point.TargetTS is 0 while a snapshot is being copied.
func (m *Migration) retainVersions(ctx context.Context, point SyncPoint) error {
	err := m.source.setSafePoint(ctx, getServiceID(m.target), point.SourceTS, m.config.Retention)
	if err != nil || point.TargetTS == 0 {
		return err
	}
	return m.target.setSafePoint(ctx, getServiceID(m.source), point.TargetTS, m.config.Retention)
}

func (m *Migration) printProgress(format string, arguments ...any) {
	fmt.Fprintf(m.config.Progress, format+"\n", arguments...)
}

// startPeriodicTask calls task after each interval until stop is called.
func startPeriodicTask(ctx context.Context, interval time.Duration, task func(context.Context)) (stop func()) {
	return startBackgroundTask(ctx, func(ctx context.Context) {
		for clock.Sleep(ctx, interval) == nil {
			task(ctx)
		}
	})
}

// startBackgroundTask runs task in a goroutine. stop cancels its context and waits for it.
func startBackgroundTask(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}

// getElapsed returns the physical time from earlierTS to laterTS.
func getElapsed(earlierTS, laterTS uint64) time.Duration {
	return time.Duration(oracle.ExtractPhysical(laterTS)-oracle.ExtractPhysical(earlierTS)) * time.Millisecond
}
