package ownership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/witnessclient"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// DefaultLeaseDuration is the default of Config.LeaseDuration.
	DefaultLeaseDuration = 1200 * time.Millisecond
	// minLeaseDuration keeps the heartbeat rate sane.
	minLeaseDuration      = 50 * time.Millisecond
	defaultReportInterval = 400 * time.Millisecond
	// refreshInterval bounds the staleness of the topology when notifications are lost.
	refreshInterval = time.Second
	// retryDelay separates attempts after a failure of the store or placement.
	retryDelay = 20 * time.Millisecond
	// maxRegistrationAttempts is how often a live predecessor is waited for.
	maxRegistrationAttempts = 3
)

// ErrAddressInUse means that a running adapter advertises the same address.
var ErrAddressInUse = errors.New("another running adapter advertises this address")

var errFormat1 = errors.New("the data has format 1, which this release does not write")

// Config configures a Manager.
type Config struct {
	DB kv.DB
	// Address is the advertised address. It determines the store id.
	Address       string
	StatusAddress string
	Labels        map[string]string
	// GetTimestamp returns a timestamp allocated by placement after the call began.
	GetTimestamp func(context.Context) (uint64, error)
	// HasAdvancingTimestamps is false only in tests whose timestamps do not follow time.
	HasAdvancingTimestamps bool
	// DialMember connects to a placement member's client port. With nil, only the store confirms the lease.
	DialMember func(ctx context.Context, address string) (net.Conn, error)
	// TrustsClock answers on the lease alone, as TiKV does, which saves a round trip for each read at the maximum
	// timestamp, raw read and key error. It is off because a deposed adapter then gives stale answers after a pause that
	// its clock has missed. Turn it on where no hypervisor hides pauses. See journal/reads-at-the-maximum-timestamp.md.
	TrustsClock bool
	// Engine configures the engine of every incarnation.
	Engine engine.Config
	// Witnesses, unless nil, configures the client that becomes each incarnation's Engine.Witnesses.
	Witnesses *witnessclient.Config
	// Dial connects to another adapter. If it is nil, the adapter keeps regions whose shards it cannot read.
	Dial func(address string) (*grpc.ClientConn, error)
	// LeaseDuration is roughly the time from a failure to the failover. Zero
	// selects DefaultLeaseDuration.
	LeaseDuration time.Duration
	// ReportInterval is the period of load reports. Zero selects 400 ms.
	ReportInterval time.Duration
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// ReadClock is the monotonic clock of the lease. It defaults to
	// bootclock.Now, which counts the time for which the machine is suspended.
	ReadClock func() time.Duration
	// ReadBusyTime returns a time that grows by a second in each second of saturation. If it
	// is nil, balancing assumes that the adapter has the mean capacity.
	ReadBusyTime func() time.Duration
}

// Manager holds the regions of one adapter process.
type Manager struct {
	// callAdapter is nil until SetAdapterCaller.
	callAdapter AdapterCaller

	config   Config
	catalog  *topology.Catalog
	monitor  *monitor
	suspects topology.Suspects
	// collectedSafePoint is the result of topology.ReadCollectedSafePoint.
	collectedSafePoint uint64
	// current is the newest incarnation, which may have ended.
	current atomic.Pointer[incarnation]
	// isStopping prevents a new registration.
	isStopping atomic.Bool
	// stalledReads is that of stallDetector.
	stalledReads chan []kv.Query
	// hasFailingQuery is set during monitorFailingQuery. isShardUnreachable defers a new registration.
	hasFailingQuery, isShardUnreachable atomic.Bool

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Start registers the adapter and returns. If an earlier process at the same
// address holds the fence, Start waits for its lease to end. ctx bounds only
// the registration.
func Start(ctx context.Context, config Config) (*Manager, error) {
	config.LeaseDuration = cmp.Or(config.LeaseDuration, DefaultLeaseDuration)
	config.ReportInterval = cmp.Or(config.ReportInterval, defaultReportInterval)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.ReadClock == nil {
		config.ReadClock = clock.Now
	}
	if config.ReadBusyTime == nil {
		config.ReadBusyTime = func() time.Duration { return 0 }
	}
	if config.LeaseDuration < minLeaseDuration {
		return nil, fmt.Errorf("lease duration %v is below the minimum of %v", config.LeaseDuration, minLeaseDuration)
	}
	collectedSafePoint, _, err := topology.ReadCollectedSafePoint(ctx, config.DB)
	if err != nil {
		return nil, fmt.Errorf("read the collected safe point: %w", err)
	}
	m := &Manager{config: config, collectedSafePoint: collectedSafePoint, stalledReads: make(chan []kv.Query, 1)}
	m.monitor = newMonitor(m)
	m.catalog = topology.NewCatalog(config.DB, m.monitor.onRegionsChanged)
	adapter, version, err := m.register(ctx)
	if err != nil {
		return nil, fmt.Errorf("register adapter %s: %w", config.Address, err)
	}
	ctx, m.cancel = context.WithCancel(context.WithoutCancel(ctx))
	m.current.Store(newIncarnation(ctx, m, adapter, version))
	m.goroutines.Go(func() { m.runIncarnations(ctx) })
	m.goroutines.Go(func() { m.runRefreshes(ctx) })
	m.goroutines.Go(func() { m.monitor.runReports(ctx) })
	m.goroutines.Go(func() { m.monitor.runWrittenEstimates(ctx) })
	m.goroutines.Go(func() { m.monitor.runStaleEstimates(ctx) })
	m.goroutines.Go(func() { m.monitor.runSizeRechecks(ctx) })
	if config.Dial != nil {
		m.goroutines.Go(func() { m.runReachabilityChecks(ctx) })
	}
	return m, nil
}

// register commits a new incarnation. It returns the record and a store version
// at which the incarnation held the fence.
func (m *Manager) register(ctx context.Context) (*topology.Adapter, kv.Version, error) {
	for range maxRegistrationAttempts {
		predecessor, heartbeat, err := m.waitForPredecessor(ctx)
		if err != nil {
			return nil, 0, err
		}
		var adapter *topology.Adapter
		view, err := m.catalog.Update(ctx, func(change *topology.Change) error {
			if holder := change.Base().FindAdapter(m.config.Address); holder.HoldsFence() {
				if predecessor == nil || holder.Incarnation != predecessor.Incarnation {
					return topology.ErrHeartbeatChanged
				}
				change.Revoke(holder.StoreID, heartbeat)
			}
			if change.Base().ClusterFormat() == 1 {
				return errFormat1
			}
			adapter = change.Register(topology.Adapter{
				Address: m.config.Address, StatusAddress: m.config.StatusAddress, Labels: m.config.Labels,
				LeaseDuration: m.config.LeaseDuration, StartUnixSeconds: time.Now().Unix(),
			})
			return nil
		})
		if err != nil && !errors.Is(err, topology.ErrHeartbeatChanged) {
			return nil, 0, err
		}
		if err == nil && view.IsFenceHeld(adapter.StoreID, adapter.Incarnation) {
			registrations.Inc()
			m.config.Logger.Info("adapter registered", "store_id", adapter.StoreID, "incarnation", adapter.Incarnation)
			return adapter, view.StoreVersion(), nil
		}
	}
	return nil, 0, ErrAddressInUse
}

// waitForPredecessor returns the incarnation that holds this address's fence,
// if any, with a heartbeat of it that was read one revocation delay ago.
func (m *Manager) waitForPredecessor(ctx context.Context) (*topology.Adapter, []byte, error) {
	view, err := m.catalog.Refresh(ctx)
	if err != nil {
		return nil, nil, err
	}
	predecessor := view.FindAdapter(m.config.Address)
	if !predecessor.HoldsFence() {
		return nil, nil, nil
	}
	heartbeats, err := topology.ReadHeartbeats(ctx, m.config.DB)
	if err != nil {
		return nil, nil, err
	}
	return predecessor, heartbeats[predecessor.StoreID], m.waitForLeaseEnd(ctx, predecessor)
}

// runIncarnations runs the current incarnation, and replaces it when it is fenced.
func (m *Manager) runIncarnations(ctx context.Context) {
	for {
		m.current.Load().run()
		for m.isShardUnreachable.Load() && ctx.Err() == nil {
			_ = clock.Sleep(ctx, retryDelay)
		}
		if ctx.Err() != nil || m.isStopping.Load() {
			return
		}
		m.config.Logger.Warn("adapter lost its fence and registers again", "store_id", m.StoreID())
		for {
			adapter, version, err := m.register(ctx)
			if err == nil {
				m.current.Store(newIncarnation(ctx, m, adapter, version))
				break
			}
			if clock.Sleep(ctx, refreshInterval) != nil {
				return
			}
			m.config.Logger.Error("adapter registration failed", "error", err)
		}
	}
}

func (m *Manager) runRefreshes(ctx context.Context) {
	for clock.Sleep(ctx, refreshInterval) == nil {
		if _, err := m.catalog.Refresh(ctx); err == nil {
			m.current.Load().lease.recordRead()
		} else if ctx.Err() == nil {
			m.config.Logger.Error("topology refresh failed", "error", err)
		}
	}
}

// Shutdown hands all regions to other adapters, releases the fence and closes
// the manager. Regions that no adapter accepts stay with this store id. Lookup
// keeps redirecting clients afterwards. After an error the remaining regions
// fail over as after a crash.
func (m *Manager) Shutdown(ctx context.Context) error {
	m.isStopping.Store(true)
	defer m.Close()
	current := m.current.Load()
	// Transitions run until the incarnation ends, so ctx ends it.
	defer context.AfterFunc(ctx, current.lease.endLifetime)()
	if err := current.handOverAll(); err != nil && !errors.Is(err, errIncarnationEnded) {
		return fmt.Errorf("hand regions over: %w", cmp.Or(ctx.Err(), err))
	}
	// No successor then needs placement members to recover this incarnation's log.
	current.closeWitnesses()
	current.engine.WaitUntilWitnessesUnneeded()
	// The lease must end first: no successor waits for it after the release.
	current.lease.endLifetime()
	_, err := m.catalog.Update(ctx, func(change *topology.Change) error {
		if current.holdsFence(change.Base()) {
			change.ReleaseFence(current.storeID)
		}
		return nil
	})
	return err
}

// Close cancels the lease without releasing the fence or transferring regions.
func (m *Manager) Close() {
	m.cancel()
	m.goroutines.Wait()
}

// StoreID returns the adapter's store id.
func (m *Manager) StoreID() uint64 { return m.current.Load().storeID }

// Topology returns the newest topology that the adapter knows.
func (m *Manager) Topology() *topology.Topology { return m.catalog.Topology() }

// Engine returns the engine of the current incarnation, or nil between incarnations.
func (m *Manager) Engine() *engine.Engine {
	if current := m.current.Load(); current.lease.lifetime.Err() == nil {
		return current.engine
	}
	return nil
}

// IsReady reports whether the adapter holds a lease and can serve its regions.
func (m *Manager) IsReady() bool {
	current := m.current.Load()
	return current.lease.IsValid() && current.synced.Load().sequence > 0 && !m.isStopping.Load()
}

// DB returns the store. Each commit carries the fence of the incarnation that is the newest at that time.
func (m *Manager) DB() kv.DB {
	return fencedstore.FencedDB{DB: m.config.DB, GetFence: func() kv.Pair { return m.current.Load().lease.Fence() }}
}

// GetIncarnationDB is DB for a write that derives from the state of regions. Its commits
// succeed only if the incarnation that is the newest now has held its fence ever since.
func (m *Manager) GetIncarnationDB() kv.DB {
	return fencedstore.FencedDB{DB: m.config.DB, GetFence: m.current.Load().lease.Fence}
}

// GetIncarnation identifies the newest incarnation, which may have ended.
func (m *Manager) GetIncarnation() (storeID, incarnation uint64) {
	current := m.current.Load()
	return current.storeID, current.lease.Incarnation()
}

// IsIncarnationRevoked reports whether the incarnation is known never to write again.
func (m *Manager) IsIncarnationRevoked(incarnation uint64) bool {
	return m.Topology().IsIncarnationRevoked(incarnation)
}

// Owner locates a region. It can be stale by about a second.
type Owner struct {
	StoreID uint64
	Address string
	IsLocal bool
	Region  *topology.Region
}

// GetOwnerByRegionID returns the owner of the region, if the region exists.
func (m *Manager) GetOwnerByRegionID(id uint64) (Owner, bool) {
	view := m.Topology()
	return m.describeOwner(view, view.GetRegion(id))
}

// GetOwnerByKey returns the owner of the region that holds the raw key.
func (m *Manager) GetOwnerByKey(key []byte) (Owner, bool) {
	view := m.Topology()
	return m.describeOwner(view, view.FindRegion(topology.EncodeKey(key)))
}

func (m *Manager) describeOwner(view *topology.Topology, record *topology.Region) (Owner, bool) {
	if record == nil {
		return Owner{}, false
	}
	storeID := record.OwnerStoreID
	return Owner{StoreID: storeID, Address: view.GetAdapter(storeID).Address, IsLocal: storeID == m.StoreID(), Region: record}, true
}

// ListOwnedRegions returns, in key order, the owned regions that overlap the
// raw range [start, end). An empty end is unbounded.
func (m *Manager) ListOwnedRegions(start, end []byte) []*topology.Region {
	return m.Topology().ListOwnedRegions(m.StoreID(), topology.EncodeKey(start), topology.EncodeKey(end))
}

// ListOpenRegions returns, in no order, the owned regions that have been used.
func (m *Manager) ListOpenRegions() []*Region {
	return slices.Collect(m.current.Load().openRegions.all())
}

// ListLiveAddresses returns the addresses of all adapters that hold a fence.
func (m *Manager) ListLiveAddresses() []string {
	var addresses []string
	for _, adapter := range m.Topology().ListAdapters() {
		if adapter.HoldsFence() {
			addresses = append(addresses, adapter.Address)
		}
	}
	return addresses
}
