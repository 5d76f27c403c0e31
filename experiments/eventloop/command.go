package main

import (
	"bytes"
	"cmp"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// A kind is the field number of a command in both BatchCommands messages.
const (
	kindGet                 = 1
	kindScan                = 2
	kindPrewrite            = 3
	kindCommit              = 4
	kindBatchGet            = 7
	kindBatchRollback       = 8
	kindResolveLock         = 10
	kindPessimisticLock     = 23
	kindPessimisticRollback = 24
	kindCheckTxnStatus      = 25
	kindHeartBeat           = 26
	kindCheckSecondaryLocks = 33
)

// stage is what happens next to a command.
type stage uint8

const (
	stageRun stage = iota
	stagePublish
	stageReply
)

// message is a generated protobuf message.
type message interface {
	Size() int
	MarshalToSizedBuffer([]byte) (int, error)
	Unmarshal([]byte) error
}

// command is one request from its decoding to its reply. It is pooled, and is in exactly one
// queue at a time: those queues are the only representation of a suspended command.
type command struct {
	stream    *stream
	region    *region
	id        uint64
	kind      int
	startTime time.Time
	stage     stage
	// readTS is 0 for a write.
	readTS             uint64
	request, response  message
	context            kvrpcpb.Context
	statistics         txn.GetStatistics
	hasRun, hasLatches bool
	// hasWaitedForLock selects the rule that resumes a fair request.
	hasWaitedForLock bool
	mutations        []kv.Mutation
	// failure is an error that has no wire form.
	failure error
	commandBuffers
}

// commandBuffers is the memory that a command keeps in the pool.
type commandBuffers struct {
	keys    [][]byte
	entries []*entry
	updates []mvcc.KeyUpdate
	// results answers a prefix of queries.
	queries []kv.Query
	results []kv.Result
	decoded *decodedRequests
}

func (c *command) reset() {
	*c = command{commandBuffers: commandBuffers{
		keys: c.keys[:0], entries: c.entries[:0], updates: c.updates[:0], queries: c.queries[:0], results: c.results[:0], decoded: c.decoded}}
}

func (c *command) isWrite() bool {
	return c.kind != kindGet && c.kind != kindScan && c.kind != kindBatchGet
}

// findEntry returns the entry of a key that c has latched, or nil.
func (c *command) findEntry(key []byte) *entry {
	for _, e := range c.entries {
		if bytes.Equal(e.key, key) {
			return e
		}
	}
	return nil
}

// listKeys sets and returns the keys that a write latches.
func (c *command) listKeys() [][]byte {
	c.keys = c.keys[:0]
	switch request := c.request.(type) {
	case interface{ GetMutations() []*kvrpcpb.Mutation }:
		for _, mutation := range request.GetMutations() {
			c.keys = append(c.keys, mutation.Key)
		}
	case *kvrpcpb.CheckTxnStatusRequest:
		c.keys = append(c.keys, request.PrimaryKey)
	case *kvrpcpb.TxnHeartBeatRequest:
		c.keys = append(c.keys, request.PrimaryLock)
	case interface{ GetKeys() [][]byte }:
		c.keys = append(c.keys, request.GetKeys()...)
	}
	if request, isResolve := c.request.(*kvrpcpb.ResolveLockRequest); isResolve && len(request.Keys) == 0 {
		resolutions := txn.NewResolutions(request)
		c.region.entries.Ascend(func(e *entry) bool {
			if e.lock != nil {
				if _, isSelected := resolutions[e.lock.StartTS]; isSelected {
					c.keys = append(c.keys, e.key)
				}
			}
			return true
		})
	}
	return c.keys
}

func (c *command) runReadRule(v *keyView) (err error) {
	reader := &v.reader
	*reader = txn.NewReader(v, c.region.Region, &c.context, c.readTS)
	switch request := c.request.(type) {
	case *kvrpcpb.GetRequest:
		c.response, err = txn.Get(reader, request)
	case *kvrpcpb.BatchGetRequest:
		response := &kvrpcpb.BatchGetResponse{}
		response.Pairs, err = txn.BatchGet(reader, request)
		c.response = response
	case *kvrpcpb.ScanRequest:
		response := &kvrpcpb.ScanResponse{}
		response.Pairs, err = txn.Scan(reader, request)
		c.response = response
	}
	c.statistics = reader.GetStatistics
	return err
}

func (c *command) runWriteRule(b *txn.Batch, v *keyView, now time.Time) (err error) {
	s := v.shard
	switch request := c.request.(type) {
	case *kvrpcpb.PessimisticLockRequest:
		return c.runLockRule(b, v, request, now)
	case *kvrpcpb.PrewriteRequest:
		c.response, _, err = txn.Prewrite(b, request)
	case *kvrpcpb.CommitRequest:
		c.response, err = &kvrpcpb.CommitResponse{CommitVersion: request.CommitVersion}, txn.Commit(b, request)
	case *kvrpcpb.BatchRollbackRequest:
		c.response, err = &kvrpcpb.BatchRollbackResponse{}, txn.BatchRollback(b, request)
	case *kvrpcpb.PessimisticRollbackRequest:
		c.response = &kvrpcpb.PessimisticRollbackResponse{}
		txn.PessimisticRollback(b, request, c.keys)
	case *kvrpcpb.CheckTxnStatusRequest:
		s.maxTS = max(s.maxTS, txn.GetStatusCheckTS(request))
		c.response, err = txn.CheckTxnStatus(b, request)
	case *kvrpcpb.CheckSecondaryLocksRequest:
		s.maxTS = max(s.maxTS, request.StartVersion)
		c.response, err = txn.CheckSecondaryLocks(b, request)
	case *kvrpcpb.TxnHeartBeatRequest:
		response := &kvrpcpb.TxnHeartBeatResponse{}
		response.LockTtl, err = txn.HeartBeat(b, request)
		c.response = response
	case *kvrpcpb.ResolveLockRequest:
		if c.response = (&kvrpcpb.ResolveLockResponse{}); len(request.Keys) > 0 {
			return txn.ResolveKeys(b, request)
		}
		_, err = txn.ResolveLocks(b, txn.NewResolutions(request), c.keys)
	}
	return err
}

func (c *command) runLockRule(b *txn.Batch, v *keyView, request *kvrpcpb.PessimisticLockRequest, now time.Time) (err error) {
	var blocker *txn.Blocker
	if c.hasWaitedForLock && txn.IsFair(request) {
		var result *kvrpcpb.PessimisticLockKeyResult
		result, blocker, err = txn.ResumePessimisticLock(b, request)
		c.response = &kvrpcpb.PessimisticLockResponse{Results: []*kvrpcpb.PessimisticLockKeyResult{result}}
	} else {
		c.response, blocker, err = txn.PessimisticLock(b, request)
	}
	if blocker == nil {
		return err
	}
	const maxWaitMilliseconds = 1000
	c.hasWaitedForLock = true
	if now.Sub(c.startTime).Milliseconds() >= min(cmp.Or(request.WaitTimeout, maxWaitMilliseconds), maxWaitMilliseconds) {
		return txn.NewLockedError(blocker.Lock)
	}
	v.blocker = c.findEntry(blocker.Mutation.Key)
	return errWaitsForLock
}

// setError replaces the response with one that carries err.
func (c *command) setError(err error) {
	regionError, keyError, failure := txn.SplitError(err)
	var keyErrors []*kvrpcpb.KeyError
	if c.failure = failure; keyError != nil {
		keyErrors = append(keyErrors, keyError)
	}
	switch request := c.request.(type) {
	case *kvrpcpb.PessimisticLockRequest:
		response := &kvrpcpb.PessimisticLockResponse{RegionError: regionError, Errors: keyErrors}
		if c.response = response; c.hasWaitedForLock && txn.IsFair(request) {
			response.Results = []*kvrpcpb.PessimisticLockKeyResult{{Type: kvrpcpb.PessimisticLockKeyResultType_LockResultFailed}}
		}
	case *kvrpcpb.ScanRequest:
		c.response = &kvrpcpb.ScanResponse{RegionError: regionError, Error: keyError}
	case *kvrpcpb.BatchGetRequest:
		c.response = &kvrpcpb.BatchGetResponse{RegionError: regionError, Error: keyError}
	default:
		// All other responses have their region error in field 1 and their key errors in field 2.
		c.response = &kvrpcpb.PessimisticRollbackResponse{RegionError: regionError, Errors: keyErrors}
	}
}
