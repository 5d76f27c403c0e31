package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	_ "net/http/pprof"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	transportLoops      = "loops"
	transportGoroutines = "goroutines"
	transportGRPC       = "grpc"
)

// serverConfig selects a variant. addFlags describes the fields.
type serverConfig struct {
	dataConfig
	index, basePort                              int
	transport, waitMode                          string
	loopCount, shardCount, processorCount        int
	ownsRegions, repliesDirectly, poolsRequests  bool
	tick, commitInterval, readDelay, commitDelay time.Duration
	pollsStore, combines                         bool
	missShare                                    float64
	fdbThreadCount                               int
}

func (c *serverConfig) addFlags(flags *pflag.FlagSet) {
	c.dataConfig.addFlags(flags)
	flags.IntVar(&c.index, "index", 0, "index of this server, from 0")
	flags.IntVar(&c.basePort, "base-port", defaultBasePort, "port of PD; each server uses two of the next ports")
	flags.StringVar(&c.transport, "transport", transportLoops, "loops, goroutines (one for each connection) or grpc")
	flags.StringVar(&c.waitMode, "wait", waitNetpoller, "how a loop waits: netpoller, gated, blocking or raw")
	flags.IntVar(&c.loopCount, "loops", 1, "epoll loops")
	flags.IntVar(&c.shardCount, "shards", 1, "groups of regions, each with one lock")
	flags.IntVar(&c.processorCount, "procs", 4, "GOMAXPROCS")
	flags.BoolVar(&c.ownsRegions, "own-regions", false, "each shard runs on one loop, to which the others send its commands")
	flags.BoolVar(&c.repliesDirectly, "direct", false, "the goroutine that finishes a store call runs the next stage and writes the replies")
	flags.BoolVar(&c.combines, "combine", false, "a goroutine that finds a shard busy leaves its commands to the one that runs it")
	flags.BoolVar(&c.pollsStore, "poll-store", false, "loops start and complete the simulated store's calls themselves, as with an asynchronous client")
	flags.BoolVar(&c.poolsRequests, "pooled-decoder", true, "decode into pooled requests, and not with kvproto's generated code")
	flags.DurationVar(&c.tick, "tick", 0, "a busy loop polls at this interval, below 1 s; 0 wakes it for each event")
	flags.DurationVar(&c.commitInterval, "commit-interval", 1500*time.Microsecond, "least time between the starts of overlapping commits")
	flags.DurationVar(&c.readDelay, "read-delay", time.Millisecond, "latency of a simulated read")
	flags.DurationVar(&c.commitDelay, "commit-delay", 3*time.Millisecond, "latency of a simulated commit")
	flags.Float64Var(&c.missShare, "miss-share", 0.29, "share of the cache lookups that go to the store")
	flags.IntVar(&c.fdbThreadCount, "fdb-client-threads", 1, "network threads of FoundationDB's client")
}

var counters struct {
	commands, requestMessages, replyMessages, iterations, waits, storeReads, storeQueries, storeCommits atomic.Int64
	// engineTime is the time for which commands held the locks of the shards.
	engineTime atomic.Int64
}

// server is one adapter with a fixed set of regions.
type server struct {
	config      *serverConfig
	incarnation uint64
	table       *headTable
	format      *mvcc.Format
	store       *storeClient
	regions     map[uint64]*region
	shards      []*shard
	loops       []*loop
}

func newServer(config *serverConfig) (_ *server, err error) {
	if !slices.Contains([]string{transportLoops, transportGoroutines, transportGRPC}, config.transport) ||
		!slices.Contains([]string{waitNetpoller, waitGated, waitBlocking, waitRaw}, config.waitMode) || min(config.loopCount, config.shardCount) < 1 {
		return nil, fmt.Errorf("invalid variant: --transport %q --wait %q --loops %d --shards %d", config.transport, config.waitMode, config.loopCount, config.shardCount)
	}
	s := &server{config: config, incarnation: uint64(time.Now().UnixMilli()<<8) + uint64(config.index), regions: map[uint64]*region{}}
	s.format = newFormat(s.incarnation)
	if s.table, err = openHeadTable(config.tablePath); err != nil {
		return nil, err
	}
	for index := range config.shardCount {
		s.shards = append(s.shards, &shard{server: s, index: index, entries: map[string]*entry{}, contended: map[*entry]struct{}{}})
	}
	bounds := listRegionBounds(config.rowCount)
	for index := config.index; index < len(bounds)-1; index += config.serverCount {
		record := &topology.Region{ID: uint64(index + 1), Term: 1}
		s.regions[record.ID] = newRegion(txn.Region{Record: record, Start: bounds[index], End: bounds[index+1]}, s.shards[index/config.serverCount%len(s.shards)])
	}
	for index := 0; index < config.loopCount && config.transport == transportLoops; index++ {
		l, err := newLoop(s, index)
		if err != nil {
			return nil, err
		}
		s.loops = append(s.loops, l)
	}
	var db kv.DB = &simulatedStore{table: s.table, readDelay: config.readDelay, commitDelay: config.commitDelay}
	if config.pollsStore {
		db = &simulatedStore{table: s.table}
	}
	if config.pollsStore && (config.fdbClusterFile != "" || config.transport != transportLoops) {
		return nil, errors.New("--poll-store needs the simulated store and --transport loops")
	} else if config.fdbClusterFile != "" {
		if db, err = openFoundationDB(config.fdbClusterFile, config.fdbThreadCount); err != nil {
			return nil, err
		}
	}
	s.store = startStoreClient(s, db)
	return s, nil
}

// runServer returns only after an error.
func runServer(config *serverConfig) error {
	runtime.GOMAXPROCS(config.processorCount)
	touchHeap()
	s, err := newServer(config)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", formatServerAddress(config.basePort, config.index))
	if err != nil {
		return err
	}
	failures := make(chan error)
	for _, l := range s.loops {
		go func() { failures <- l.run() }()
	}
	go s.runPeriodicWork()
	go func() { failures <- s.acceptConnections(listener) }()
	http.HandleFunc("/counters", writeCounters)
	go func() { failures <- http.ListenAndServe(formatStatusAddress(config.basePort, config.index), nil) }()
	return <-failures
}

func (s *server) acceptConnections(listener net.Listener) error {
	if s.config.transport == transportGRPC {
		return s.serveWithGRPC(listener)
	}
	for index := 0; ; index++ {
		socket, err := listener.Accept()
		if err != nil {
			return err
		} else if s.config.transport == transportGoroutines {
			go s.serveOnGoroutine(socket)
		} else if err := s.loops[index%len(s.loops)].adoptConnection(socket.(*net.TCPConn)); err != nil {
			return err
		}
	}
}

func (s *server) runPeriodicWork() {
	w := s.newWorker(nil)
	for ; ; time.Sleep(lockWaitInterval) {
		// The adapter lets its heap grow by as much between two garbage collections.
		const headroomBytes = 256 << 20
		debug.SetGCPercent(int(min(max(100*headroomBytes/max(readMetric("/gc/heap/live:bytes"), 1), 100), 2000)))
		for _, shard := range s.shards {
			shard.wakeLockWaiters(w)
		}
		w.finishIteration()
	}
}

// touchHeap takes the page faults that a server in a steady state no longer has.
func touchHeap() {
	const heapBytes, pageBytes = 512 << 20, 4096
	heap := make([]byte, heapBytes)
	for offset := 0; offset < len(heap); offset += pageBytes {
		heap[offset] = 1
	}
	runtime.GC()
}

func readMetric(name string) int64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

func writeCounters(output http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(output).Encode(map[string]int64{
		"commands": counters.commands.Load(), "requests": counters.requestMessages.Load(), "replies": counters.replyMessages.Load(),
		"iterations": counters.iterations.Load(), "waits": counters.waits.Load(), "reads": counters.storeReads.Load(),
		"queries": counters.storeQueries.Load(), "commits": counters.storeCommits.Load(),
		"engine": time.Duration(counters.engineTime.Load()).Microseconds(), "allocations": readMetric("/gc/heap/allocs:objects"), "bytes": readMetric("/gc/heap/allocs:bytes"),
	})
}
