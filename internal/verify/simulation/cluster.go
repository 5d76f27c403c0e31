package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/failpoint"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/placement/routing"
	"github.com/parvane/kvbridge/internal/placement/witness/witnesstest"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/fencecheck"
)

// cluster is the system under test: adapters, a router and an in-memory store.
type cluster struct {
	settings *settings
	random   *rand.Rand
	// store is the store itself, without faults.
	store     *memkv.DB
	routerDB  *faultkv.DB
	network   network
	placement *placement
	witnesses *witnesstest.Group
	hosts     []*host
	// hasStoreFaults says whether a new connection to the store gets settings.storeFaults.
	hasStoreFaults atomic.Bool
	livenessMutex  sync.Mutex
}

// host is an address at which one adapter process runs at a time.
type host struct {
	address string
	// process is nil while the adapter is down.
	process atomic.Pointer[process]
}

// process is one run of an adapter, from its start to its crash.
type process struct {
	*adapter.Node
	host     *host
	db       *faultkv.DB
	listener *listener
	// clockOffset is added to the lease clock, in nanoseconds.
	clockOffset atomic.Int64
}

func startCluster(settings *settings, random *rand.Rand) *cluster {
	c := &cluster{settings: settings, random: random, store: memkv.NewWithOptions(memkv.Options{Limits: settings.storeLimits})}
	c.routerDB = faultkv.Wrap(c.store)
	c.placement = &placement{random: forkRandom(random), maxLatency: settings.maxNetworkLatency, serviceSafePoints: map[string]uint64{}}
	c.witnesses = witnesstest.NewGroup(c.store, clusterID, settings.witnessDiskBytes)
	for _, member := range c.witnesses.Members {
		member.Disk.SyncLatency.Store(int64(drawDuration(random, settings.maxWitnessSyncLatency)))
	}
	startWitnesses(c.witnesses.Members...)
	for index := range settings.adapterCount {
		c.hosts = append(c.hosts, &host{address: fmt.Sprintf("adapter-%d", index)})
	}
	for _, host := range c.hosts {
		c.startAdapter(host)
	}
	c.startRouter()
	return c
}

func (c *cluster) getRouter() *routing.Router { return c.placement.router.Load() }

func (c *cluster) startRouter() {
	config := c.settings.routing
	config.DB, config.Dial = c.routerDB, c.network.dialGRPC
	retryUntilSuccess("start the router", func(ctx context.Context) error {
		router, err := routing.Start(ctx, config)
		if err != nil {
			return err
		}
		if previous := c.placement.router.Swap(router); previous != nil {
			previous.Close()
		}
		return nil
	})
}

// startAdapter starts a process on a host that has none, again if it fails, as a supervisor does.
func (c *cluster) startAdapter(host *host) {
	retryUntilSuccess("start "+host.address, func(ctx context.Context) (err error) {
		p := &process{host: host, db: faultkv.Wrap(c.store), listener: c.network.listen(host.address)}
		c.applyStoreFaults(p.db)
		startTime := time.Now()
		p.Node, err = adapter.Start(ctx, adapter.Config{
			DB:       fencecheck.DB{DB: p.db, OnViolation: func(err error) { failRun("violation of an internal invariant: %v", err) }},
			Listener: p.listener, Engine: c.settings.engine, MaintenanceInterval: c.settings.maintenanceInterval,
			Placement: partitionedPlacement{c.placement, &p.listener.partition}, Dial: c.dialNode, DialWitness: c.witnesses.DialSocket,
			WitnessMode: c.settings.witnessMode, MaxStartTSLead: c.settings.maxStartTSLead,
			ReadClock: func() time.Duration { return time.Since(startTime) + time.Duration(p.clockOffset.Load()) },
		})
		if err == nil {
			host.process.Store(p)
		}
		return err
	})
	c.publishLiveness()
}

// dialNode reaches an adapter or a witness.
func (c *cluster) dialNode(address string) (*grpc.ClientConn, error) {
	if strings.HasPrefix(address, witnesstest.AddressPrefix) {
		return c.witnesses.Dial(address)
	}
	return c.network.dialGRPC(address)
}

// killAdapter crashes p: nothing that it sends afterwards reaches a client or the
// store. It returns false if p was killed before; otherwise the caller restarts its host.
func (c *cluster) killAdapter(p *process) bool {
	if !p.host.process.CompareAndSwap(p, nil) {
		return false
	}
	c.closeProcess(p)
	return true
}

// restartGracefully calls shutDown and replaces p. It returns false if p was killed before.
func (c *cluster) restartGracefully(p *process, shutDown func()) bool {
	if !p.host.process.CompareAndSwap(p, nil) {
		return false
	}
	shutDown()
	c.closeProcess(p)
	c.startAdapter(p.host)
	return true
}

func (c *cluster) closeProcess(p *process) {
	slog.Info("simulation ends an adapter process", "address", p.host.address)
	p.db.CutOff()
	_, _ = p.listener.Close(), p.db.Close() // Neither can fail.
	c.publishLiveness()
	requireCompletion("close "+p.host.address, p.Close)
}

// publishLiveness sets the results of client-go's health checks, through the library's
// failpoint for tests. The checks cannot be given a dialer.
func (c *cluster) publishLiveness() {
	c.livenessMutex.Lock()
	defer c.livenessMutex.Unlock()
	states := " "
	for _, p := range c.listProcesses() {
		states += p.host.address + ":reachable "
	}
	requireNoError("set the liveness of stores", failpoint.Enable("tikvclient/injectLiveness", fmt.Sprintf("return(%q)", states)))
}

// listProcesses returns the running adapters.
func (c *cluster) listProcesses() (processes []*process) {
	for _, host := range c.hosts {
		if p := host.process.Load(); p != nil {
			processes = append(processes, p)
		}
	}
	return processes
}

// listStoreConnections returns the connections of the router and of the running adapters.
func (c *cluster) listStoreConnections() []*faultkv.DB {
	connections := []*faultkv.DB{c.routerDB}
	for _, p := range c.listProcesses() {
		connections = append(connections, p.db)
	}
	return connections
}

func (c *cluster) setStoreFaults(isEnabled bool) {
	c.hasStoreFaults.Store(isEnabled)
	for _, db := range c.listStoreConnections() {
		c.applyStoreFaults(db)
	}
}

// applyStoreFaults always leaves a latency, so that a retry loop cannot stop virtual time.
func (c *cluster) applyStoreFaults(db *faultkv.DB) {
	faults := faultkv.Faults{MaxReadVersionLatency: time.Millisecond, MaxReadLatency: time.Millisecond, MaxCommitLatency: time.Millisecond}
	if c.hasStoreFaults.Load() {
		faults = c.settings.storeFaults
	}
	faults.Seed = c.random.Uint64()
	db.SetFaults(faults)
}

// restartAllAdapters crashes all running adapters before it starts any.
func (c *cluster) restartAllAdapters() {
	var killed []*process
	for _, p := range c.listProcesses() {
		if c.killAdapter(p) {
			killed = append(killed, p)
		}
	}
	var starts sync.WaitGroup
	for _, p := range killed {
		starts.Go(func() { c.startAdapter(p.host) })
	}
	starts.Wait()
}

// moveRegion transfers the region of route to a random other adapter.
func (c *cluster) moveRegion(ctx context.Context, route routing.Route, random *rand.Rand) error {
	router := c.getRouter()
	others := slices.DeleteFunc(router.ListStores(), func(store routing.StoreStatus) bool { return store.Meta.Id == route.Leader.GetStoreId() })
	return router.TransferLeader(ctx, route.Region.Id, choose(random, others...).Meta.Id)
}

// stopNodes crashes the router, the adapters and the witnesses. The store stays open.
func (c *cluster) stopNodes() {
	requireCompletion("close the router", c.getRouter().Close)
	for _, p := range c.listProcesses() {
		c.killAdapter(p)
	}
	c.witnesses.KillAll()
	_ = c.routerDB.Close() // It cannot fail.
}
