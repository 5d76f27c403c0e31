package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"sync"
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
		go c.runReader()
	}
	for slot := range commitSlotCount {
		go c.runCommitSlot(slot)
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

func (c *storeClient) runReader() {
	w := c.server.newWorker(nil)
	var queries []kv.Query
	for commands := range c.reads {
		queries = queries[:0]
		for _, command := range commands {
			queries = append(queries, command.queries[len(command.results):]...)
		}
		var results []kv.Result
		c.retryCall(func() (err error) {
			results, err = c.db.Read(context.Background(), c.readVersion.Load(), queries)
			return err
		})
		counters.storeReads.Add(1)
		counters.storeQueries.Add(int64(len(queries)))
		for _, command := range commands {
			count := len(command.queries) - len(command.results)
			command.results, results = append(command.results, results[:count]...), results[count:]
			w.dispatch(command)
		}
		w.finishIteration()
	}
}

// appendWrites adds writes to the next group commit, and starts it if the log is idle or the
// commit interval has passed. There is no timer: each iteration and each completion calls it.
func (c *storeClient) appendWrites(writes []*command, now time.Time) {
	c.mutex.Lock()
	c.uncommitted = append(c.uncommitted, writes...)
	var group []*command
	isDue := c.inFlightCount == 0 || c.inFlightCount < commitSlotCount && now.Sub(c.lastStartTime) >= c.server.config.commitInterval
	if isDue && len(c.uncommitted) > 0 {
		group, c.uncommitted = c.uncommitted, make([]*command, 0, len(c.uncommitted))
		c.inFlightCount, c.lastStartTime = c.inFlightCount+1, now
	}
	c.mutex.Unlock()
	if group != nil {
		c.commits <- group
	}
}

func (c *storeClient) runCommitSlot(slot int) {
	w, incarnation := c.server.newWorker(nil), c.server.incarnation
	fence, marker := kv.KeyRange(commitlog.HeaderKey(incarnation)), kv.KeyRange(mvcc.MarkerKey(incarnation, slot))
	commit := kv.Commit{ReadConflicts: []kv.Range{fence, marker}, WriteConflicts: []kv.Range{marker}}
	var record commitlog.RecordBuilder
	for group := range c.commits {
		sequence := c.server.logSequence.Add(uint64(len(group))) - uint64(len(group))
		for _, command := range group {
			sequence++
			record.Add(&commitlog.Entry{Sequence: sequence, Stream: command.region.Record.ID, Mutations: command.mutations})
		}
		commit.Mutations = append(record.Finish(commit.Mutations[:0], incarnation, kv.DefaultLimits().ValueBytes),
			kv.Mutation{Key: marker.Begin, Value: binary.BigEndian.AppendUint64(nil, sequence)})
		c.retryCall(func() error {
			commit.ReadVersion = c.latestVersion.Load()
			version, err := c.db.Commit(context.Background(), &commit)
			c.latestVersion.Raise(version)
			return err
		})
		counters.storeCommits.Add(1)
		c.mutex.Lock()
		c.inFlightCount--
		c.mutex.Unlock()
		c.appendWrites(nil, time.Now())
		for _, command := range group {
			command.stage = stagePublish
			w.dispatch(command)
		}
		w.finishIteration()
	}
}
