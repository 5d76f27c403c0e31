package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

const (
	// A round that takes this long moves to other replicas. The timeout doubles
	// each time, so that a slow read completes when all replicas are slow.
	firstReadTimeout = 150 * time.Millisecond
	maxReadTimeout   = 10 * time.Second
	// maxFutureVersionCount bounds the replies that say that the version is not yet there.
	maxFutureVersionCount = 9
	// maxReadRequestBytes bounds one request. Further queries go in the next round.
	maxReadRequestBytes = 1 << 20
	// bulkQueryCount is the size from which a request would delay the short reads behind it.
	bulkQueryCount = 128
)

// openQuery is the unanswered remainder of a query.
type openQuery struct {
	kv.Query
	resultIndex int
	// failureCount is the count of replicas that failed to answer it.
	failureCount int
	// shardKeys is the shard to which it was last sent.
	shardKeys kv.Range
}

// readBatch is the request to one storage node in a round.
type readBatch struct {
	node    *storageNode
	queries []openQuery
	payload []byte
	isBulk  bool
	// connection is nil unless the request awaits a reply.
	connection *wire.Client
	requestID  uint64
}

// readCall is the reusable state of one Read. It proceeds in rounds, each with at
// most one request to each node, until no query is open.
type readCall struct {
	db             *DB
	version        kv.Version
	results        []kv.Result
	open           []openQuery
	batches        []readBatch
	replies        chan wire.Reply
	timer          *time.Timer
	timeout        time.Duration
	roundStartTime time.Time
	// pointPairs backs the results of point reads.
	pointPairs         []kv.Pair
	futureVersionCount int
	maxFailureCount    int
}

var readCalls = sync.Pool{New: func() any { return &readCall{timer: time.NewTimer(0)} }}

// Read implements kv.DB.
func (db *DB) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	if err := db.checkOpen(ctx); err != nil {
		return nil, err
	}
	call := readCalls.Get().(*readCall)
	defer call.release()
	call.db, call.version, call.timeout = db, version, firstReadTimeout
	call.results = make([]kv.Result, len(queries))
	if err := call.addQueries(queries); err != nil {
		return nil, err
	}
	for len(call.open) > 0 {
		view, err := db.waitForShards(ctx)
		if err != nil {
			return nil, err
		}
		call.maxFailureCount = 0
		call.routeQueries(db.getRoutes(view.Map))
		if err := call.runRound(ctx); err != nil {
			return nil, err
		}
		if call.maxFailureCount >= protocol.ReplicaCount {
			db.waitForRetry(ctx, view)
		}
	}
	return call.results, nil
}

func (c *readCall) release() {
	c.timer.Stop()
	*c = readCall{open: c.open[:0], batches: c.batches[:0], replies: c.replies, timer: c.timer}
	readCalls.Put(c)
}

func (c *readCall) addQueries(queries []kv.Query) error {
	pointCount := 0
	for index, query := range queries {
		if err := kv.ValidateQuery(query); err != nil {
			return err
		}
		if query.End == nil {
			if len(query.Begin) > c.db.config.Limits.KeyBytes {
				// A prefix of this length is absent too, and bounds the request.
				query.Begin = query.Begin[:c.db.config.Limits.KeyBytes+1]
			}
			pointCount++
		} else if bytes.Equal(query.Begin, query.End) {
			continue
		} else if query.ByteLimit <= 0 {
			query.ByteLimit = protocol.DefaultResultBytes
		}
		c.open = append(c.open, openQuery{Query: query, resultIndex: index})
	}
	c.pointPairs = make([]kv.Pair, pointCount)
	return nil
}

// routeQueries moves the open queries into batches, each clipped to its first shard.
func (c *readCall) routeQueries(current *routes) {
	c.batches = c.batches[:0]
	deferred := c.open[:0]
	for _, query := range c.open {
		var shardIndex int
		if query.End != nil && query.Reverse {
			shardIndex = current.clusterMap.FindShardBefore(query.End)
		} else {
			shardIndex = current.clusterMap.FindShard(query.Begin)
		}
		batch := c.getBatch(current.shards[shardIndex].chooseReplica(query.failureCount), current.clusterMap.ClusterID)
		if len(batch.payload) > maxReadRequestBytes {
			deferred = append(deferred, query)
			continue
		}
		clipped := query.Query
		if query.End != nil {
			query.shardKeys = current.clusterMap.GetShardRange(shardIndex)
			keys := protocol.IntersectRanges(kv.Range{Begin: query.Begin, End: query.End}, query.shardKeys)
			clipped.Begin, clipped.End = keys.Begin, keys.End
			batch.isBulk = batch.isBulk || protocol.IsLongScan(&clipped)
		}
		batch.queries, batch.payload = append(batch.queries, query), protocol.AppendQuery(batch.payload, &clipped)
		batch.isBulk = batch.isBulk || len(batch.queries) >= bulkQueryCount
	}
	c.open = deferred
}

func (c *readCall) getBatch(node *storageNode, clusterID uint64) *readBatch {
	for index := range c.batches {
		if c.batches[index].node == node {
			return &c.batches[index]
		}
	}
	c.batches = slices.Grow(c.batches, 1)[:len(c.batches)+1]
	batch := &c.batches[len(c.batches)-1]
	*batch = readBatch{node: node, queries: batch.queries[:0], payload: protocol.AppendReadHeader(batch.payload[:0], clusterID, c.version)}
	return batch
}

// runRound sends the batches and reopens every query that is not fully answered.
func (c *readCall) runRound(ctx context.Context) error {
	if cap(c.replies) < len(c.batches) {
		c.replies = make(chan wire.Reply, 2*len(c.batches))
	}
	c.roundStartTime = time.Now()
	pendingCount := 0
	for index := range c.batches {
		if c.sendBatch(ctx, index) {
			pendingCount++
		} else {
			c.failBatch(&c.batches[index], true)
		}
	}
	c.timer.Reset(c.timeout)
	for ; pendingCount > 0; pendingCount-- {
		select {
		case reply := <-c.replies:
			if err := c.receiveReply(reply); err != nil {
				c.abandonBatches(false)
				return err
			}
		case <-c.timer.C:
			c.timeout = min(2*c.timeout, maxReadTimeout)
			c.abandonBatches(true)
			return nil
		case <-ctx.Done():
			c.abandonBatches(false)
			return ctx.Err()
		}
	}
	return nil
}

func (c *readCall) sendBatch(ctx context.Context, index int) bool {
	batch := &c.batches[index]
	endpoint := batch.node.endpoint
	if batch.isBulk {
		endpoint = batch.node.bulkEndpoint
	}
	connection := endpoint.TryConnect()
	if connection == nil {
		dialContext, cancel := context.WithTimeout(ctx, c.timeout)
		defer cancel()
		if connection, _ = endpoint.Connect(dialContext); connection == nil {
			return false
		}
	}
	requestID, err := connection.Start(protocol.KindRead, batch.payload, c.replies, index)
	if err != nil {
		return false
	}
	batch.connection, batch.requestID = connection, requestID
	connection.FlushCoalesced()
	return true
}

func (c *readCall) abandonBatches(isTimeout bool) {
	// A late reply can still arrive on the channel, so it is not reused.
	c.replies = nil
	for index := range c.batches {
		if batch := &c.batches[index]; batch.connection != nil {
			batch.connection.Abandon(batch.requestID)
			c.failBatch(batch, isTimeout)
		}
	}
}

func (c *readCall) failBatch(batch *readBatch, isNodeSuspect bool) {
	if isNodeSuspect {
		c.db.markSuspect(batch.node)
	}
	for _, query := range batch.queries {
		query.failureCount++
		c.maxFailureCount = max(c.maxFailureCount, query.failureCount)
		c.open = append(c.open, query)
	}
}

func (c *readCall) receiveReply(reply wire.Reply) error {
	batch := &c.batches[reply.Tag]
	batch.connection = nil
	if reply.Err != nil {
		c.failBatch(batch, true)
		return nil
	}
	switch err := protocol.GetReplyError(reply.Frame); {
	case err == nil:
		if !batch.isBulk && len(batch.queries) <= maxTimedQueryCount {
			batch.node.observeLatency(time.Since(c.roundStartTime))
		}
		return c.decodeResults(batch, reply.Payload)
	case errors.Is(err, kv.ErrFutureVersion):
		if c.futureVersionCount++; c.futureVersionCount > maxFutureVersionCount*len(c.batches) {
			return err
		}
		c.failBatch(batch, true)
	case errors.Is(err, protocol.ErrStaleMap), errors.Is(err, kv.ErrThrottled):
		c.failBatch(batch, false)
	default:
		return err
	}
	return nil
}

func (c *readCall) decodeResults(batch *readBatch, payload []byte) (err error) {
	for index, query := range batch.queries {
		if len(payload) == 0 {
			if index == 0 {
				return protocol.ErrMalformed
			}
			c.open = append(c.open, batch.queries[index:]...)
			break
		}
		result := &c.results[query.resultIndex]
		pairs := result.Pairs
		if query.End == nil {
			pairs, c.pointPairs = c.pointPairs[:0:1], c.pointPairs[1:]
		} else if pairs == nil && query.Limit > 0 {
			pairs = make([]kv.Pair, 0, min(query.Limit, 128, len(payload)/8))
		}
		if *result, payload, err = protocol.DecodeResult(payload, pairs); err != nil {
			return err
		}
		if query.End != nil && !result.More {
			c.continueInNextShard(query, result, result.Pairs[len(pairs):])
		}
		if len(result.Pairs) == 0 {
			result.Pairs = nil
		}
	}
	return nil
}

// continueInNextShard reopens a range read that has exhausted its shard.
func (c *readCall) continueInNextShard(query openQuery, result *kv.Result, received []kv.Pair) {
	if query.Reverse {
		query.End = query.shardKeys.Begin
	} else {
		query.Begin = query.shardKeys.End
	}
	if bytes.Compare(query.Begin, query.End) >= 0 {
		return
	}
	for _, pair := range received {
		query.ByteLimit -= len(pair.Key) + len(pair.Value)
	}
	if query.ByteLimit <= 0 || query.Limit > 0 && query.Limit <= len(received) {
		result.More = true
		return
	}
	query.Limit, query.failureCount = max(query.Limit-len(received), 0), 0
	c.open = append(c.open, query)
}
