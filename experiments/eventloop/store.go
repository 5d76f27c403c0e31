package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	commitSlotCount = 8
	// readerCount bounds the store reads in flight. A full queue blocks the loop.
	readerCount     = 64
	readQueueLength = 4096
	// versionInterval is the period of the read version's refresh.
	versionInterval = 250 * time.Millisecond
)

// simulatedStore answers reads from the initial heads and discards commits, each after a delay.
type simulatedStore struct {
	// DB is nil: the prototype calls no other method.
	kv.DB
	table                  *headTable
	readDelay, commitDelay time.Duration
}

func (s *simulatedStore) GetReadVersion(context.Context, kv.Priority) (kv.Version, error) {
	return 1, nil
}

func (s *simulatedStore) Commit(context.Context, *kv.Commit) (kv.Version, error) {
	time.Sleep(s.commitDelay)
	return 1, nil
}

func (s *simulatedStore) Read(_ context.Context, _ kv.Version, queries []kv.Query) ([]kv.Result, error) {
	time.Sleep(s.readDelay)
	results := make([]kv.Result, len(queries))
	for index, query := range queries {
		result := &results[index]
		if query.End != nil {
			*result = s.table.readRange(nil, &query)
		} else if head := s.table.findHead(mvcc.UserKey(query.Begin)); head != nil {
			result.Pairs = []kv.Pair{{Key: query.Begin, Value: head}}
		}
		for index, pair := range result.Pairs {
			result.Pairs[index] = kv.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value)}
		}
	}
	return results, nil
}

// storeClient runs the blocking calls of kv.DB on long-lived goroutines.
type storeClient struct {
	server *server
	db     kv.DB
	// readVersion is one versionInterval old, so that storage has applied it.
	readVersion, latestVersion atomicmax.Value[kv.Version]
	reads, commits             chan []*command
	logSequence, markerCount   atomic.Uint64

	mutex         sync.Mutex
	uncommitted   []*command
	inFlightCount int
	lastStartTime time.Time
}

func startStoreClient(s *server, db kv.DB) *storeClient {
	c := &storeClient{server: s, db: db, reads: make(chan []*command, readQueueLength), commits: make(chan []*command, commitSlotCount)}
	c.refreshVersion()
	c.refreshVersion()
	go func() {
		for range time.Tick(versionInterval) {
			c.refreshVersion()
		}
	}()
	for range readerCount {
		go c.runCalls(c.reads, c.readMisses)
	}
	for range commitSlotCount {
		go c.runCalls(c.commits, c.commitGroup)
	}
	return c
}

func (c *storeClient) refreshVersion() {
	if version, err := c.db.GetReadVersion(context.Background(), kv.PriorityDefault); err == nil {
		c.readVersion.Raise(c.latestVersion.Load())
		c.latestVersion.Raise(version)
	}
}

// retryCall repeats call until it succeeds. The tables never change, and a repeated log record is harmless.
func (c *storeClient) retryCall(call func() error) {
	for err := call(); err != nil; err = call() {
		slog.Warn("store call failed", "error", err)
		c.refreshVersion()
	}
}

// readMisses answers the open queries of commands with one store read, and dispatches them.
func (c *storeClient) readMisses(w *worker, commands []*command) {
	w.queries = w.queries[:0]
	for _, command := range commands {
		w.queries = append(w.queries, command.queries[len(command.results):]...)
	}
	var results []kv.Result
	c.retryCall(func() (err error) {
		results, err = c.db.Read(context.Background(), c.readVersion.Load(), w.queries)
		return err
	})
	counters.storeReads.Add(1)
	counters.storeQueries.Add(int64(len(w.queries)))
	for _, command := range commands {
		count := len(command.queries) - len(command.results)
		command.results, results = append(command.results, results[:count]...), results[count:]
		w.dispatch(command)
	}
}

// startRead starts the store read for w.misses.
func (c *storeClient) startRead(w *worker) {
	if len(w.misses) == 0 {
		return
	} else if config := c.server.config; config.pollsStore && w.loop != nil {
		w.loop.calls.add(w.now.Add(config.readDelay), slices.Clone(w.misses), c.readMisses)
	} else {
		c.reads <- slices.Clone(w.misses)
	}
}

// startCommit adds w.writes to the next group commit, and starts it if the log is idle or the
// commit interval has passed. There is no timer: each iteration calls it, also that of a completion.
func (c *storeClient) startCommit(w *worker) {
	config := c.server.config
	c.mutex.Lock()
	c.uncommitted = append(c.uncommitted, w.writes...)
	var group []*command
	isDue := c.inFlightCount == 0 || c.inFlightCount < commitSlotCount && w.now.Sub(c.lastStartTime) >= config.commitInterval
	if isDue && len(c.uncommitted) > 0 {
		group, c.uncommitted = c.uncommitted, make([]*command, 0, len(c.uncommitted))
		c.inFlightCount, c.lastStartTime = c.inFlightCount+1, w.now
	}
	c.mutex.Unlock()
	if group == nil {
		return
	} else if config.pollsStore && w.loop != nil {
		w.loop.calls.add(w.now.Add(config.commitDelay), group, c.commitGroup)
	} else {
		c.commits <- group
	}
}

// commitSlot is the reused state of one worker's commits.
type commitSlot struct {
	commit kv.Commit
	record commitlog.RecordBuilder
}

// commitGroup writes the entries of group as one log record, and dispatches its commands.
func (c *storeClient) commitGroup(w *worker, group []*command) {
	incarnation, commit, record := c.server.incarnation, &w.slot.commit, &w.slot.record
	if commit.WriteConflicts == nil {
		fence, marker := kv.KeyRange(commitlog.HeaderKey(incarnation)), kv.KeyRange(mvcc.MarkerKey(incarnation, int(c.markerCount.Add(1))))
		commit.ReadConflicts, commit.WriteConflicts = []kv.Range{fence, marker}, []kv.Range{marker}
	}
	sequence := c.logSequence.Add(uint64(len(group))) - uint64(len(group))
	for _, command := range group {
		sequence++
		record.Add(&commitlog.Entry{Sequence: sequence, Stream: command.region.Record.ID, Mutations: command.mutations})
	}
	commit.Mutations = append(record.Finish(commit.Mutations[:0], incarnation, kv.DefaultLimits().ValueBytes),
		kv.Mutation{Key: commit.WriteConflicts[0].Begin, Value: binary.BigEndian.AppendUint64(nil, sequence)})
	c.retryCall(func() error {
		commit.ReadVersion = c.latestVersion.Load()
		version, err := c.db.Commit(context.Background(), commit)
		c.latestVersion.Raise(version)
		return err
	})
	counters.storeCommits.Add(1)
	c.mutex.Lock()
	c.inFlightCount--
	c.mutex.Unlock()
	for _, command := range group {
		command.stage = stagePublish
		w.dispatch(command)
	}
}

func (c *storeClient) runCalls(calls <-chan []*command, call func(*worker, []*command)) {
	w := c.server.newWorker(nil)
	for commands := range calls {
		call(w, commands)
		w.finishIteration()
	}
}

// polledCall stands for a future of an asynchronous store client, which becomes ready at dueTime.
type polledCall struct {
	dueTime  time.Time
	commands []*command
	complete func(*worker, []*command)
}

// polledCalls is the store calls of one loop under --poll-store, in the order of their due times.
type polledCalls []polledCall

func (p *polledCalls) add(dueTime time.Time, commands []*command, complete func(*worker, []*command)) {
	index := sort.Search(len(*p), func(index int) bool { return (*p)[index].dueTime.After(dueTime) })
	*p = slices.Insert(*p, index, polledCall{dueTime, commands, complete})
}

func (p *polledCalls) completeDueCalls(w *worker) {
	for len(*p) > 0 && !(*p)[0].dueTime.After(w.now) {
		(*p)[0].complete(w, (*p)[0].commands)
		*p = slices.Delete(*p, 0, 1)
	}
}
