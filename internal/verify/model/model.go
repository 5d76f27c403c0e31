// Package model is the specification of kvbridge: a single-threaded, in-memory
// TiKV v8.5.8 (API V1, default settings). A request goes in and TiKV's response
// comes out. It shares no rule code with the adapter.
//
// The model leaves out what only concurrency or storage layout can show:
// in-memory locks of running prewrites, and reads through stale last_change
// pointers or GC fences.
// Result.Unspecified marks the requests for which that could change an answer.
package model

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// MaxTimestamp is the timestamp that reads the newest version.
const MaxTimestamp uint64 = math.MaxUint64

// Config holds the settings of an adapter that change its answers.
type Config struct {
	// UsesTiKVAsyncCommit gives TiKV's answers for async commit: an optimistic one does not fall back,
	// and CheckSecondaryLocks settles no pessimistic one. It is off because a resolver can then commit a
	// transaction that has failed, even in part. Turn it on to compare with TiKV. See journal/delayed-request-checks.md.
	UsesTiKVAsyncCommit bool
}

// Model is the state of a whole cluster. It is not safe for concurrent writes,
// but any number of goroutines may Clone or compare one that nobody modifies.
//
// The values inside its maps and slices are immutable, so Clone is shallow.
type Model struct {
	Config
	keys    map[string]keyState
	rawKeys map[rawKey]string
	// regions is empty for a model without region checks.
	regions []Region
	// flashbackMarks maps a region ID to the start_ts of its running flashback.
	flashbackMarks map[uint64]uint64
	// maxTimestamps maps a store ID to its max_ts.
	maxTimestamps map[uint64]uint64
	// cachedStatuses holds the first final status that a store has seen for a
	// transaction: true for committed.
	cachedStatuses map[storeTransaction]bool
	// waiters is ordered by start_ts, then by arrival.
	waiters []waiter
	// leakedEdges holds the waiter and holder of each edge that TiKV fails to remove from its detector.
	leakedEdges [][2]uint64
	// currentTS is PD's timestamp; 0 disables the check of max_ts updates.
	currentTS uint64
}

type storeTransaction struct{ storeID, startTS uint64 }

// New returns an empty model without regions: it accepts every key and ignores
// the routing fields of a request's context until SetRegions is called.
func New() *Model {
	return &Model{
		keys:           map[string]keyState{},
		rawKeys:        map[rawKey]string{},
		flashbackMarks: map[uint64]uint64{},
		maxTimestamps:  map[uint64]uint64{},
		cachedStatuses: map[storeTransaction]bool{},
	}
}

// Clone returns an independent copy, at the cost of one map entry a key.
func (m *Model) Clone() *Model {
	clone := *m
	clone.keys = maps.Clone(m.keys)
	clone.rawKeys = maps.Clone(m.rawKeys)
	clone.flashbackMarks = maps.Clone(m.flashbackMarks)
	clone.maxTimestamps = maps.Clone(m.maxTimestamps)
	clone.cachedStatuses = maps.Clone(m.cachedStatuses)
	clone.waiters = slices.Clone(m.waiters)
	return &clone
}

// Equal reports whether both models answer every future request alike.
func (m *Model) Equal(other *Model) bool {
	return m.HasEqualData(other) && m.Config == other.Config && m.currentTS == other.currentTS &&
		maps.Equal(m.maxTimestamps, other.maxTimestamps) &&
		maps.Equal(m.cachedStatuses, other.cachedStatuses) &&
		reflect.DeepEqual(m.regions, other.regions)
}

// HasEqualData compares locks, records, raw keys, flashback marks and waiters.
// It ignores routing and what a store may forget: max_ts and the status cache.
func (m *Model) HasEqualData(other *Model) bool {
	return maps.EqualFunc(m.keys, other.keys, keyState.equal) &&
		maps.Equal(m.rawKeys, other.rawKeys) &&
		maps.Equal(m.flashbackMarks, other.flashbackMarks) &&
		slices.EqualFunc(m.waiters, other.waiters, func(a, b waiter) bool { return reflect.DeepEqual(a, b) })
}

// RaiseMaxTS raises a store's max_ts, as other clients' reads do. A model
// without regions has the one store 0.
func (m *Model) RaiseMaxTS(storeID, ts uint64) {
	if ts != MaxTimestamp && ts > m.maxTimestamps[storeID] {
		m.maxTimestamps[storeID] = ts
	}
}

// SetCurrentTS sets PD's timestamp, against which max_ts updates are checked.
func (m *Model) SetCurrentTS(ts uint64) { m.currentTS = ts }

// Variation selects among the behaviours that TiKV itself may show. The zero
// value is a store that persists every lock and forgets nothing.
type Variation struct {
	// MissesStatusCache makes a prewrite find no entry for its transaction.
	MissesStatusCache bool
	// SharesStatusCache makes a prewrite find an entry that any store has made.
	SharesStatusCache bool
	// HasInMemoryLocks keeps exclusive pessimistic locks out of the stored locks
	// that a region-wide ResolveLock, a range deletion and a flashback work on.
	HasInMemoryLocks bool
	// IgnoresOtherKeys omits the checks of keys that a request does not name, for a model that holds only one key.
	IgnoresOtherKeys bool
	// RaiseMinCommitTS, if set, returns the min_commit_ts to which concurrent
	// readers push a key of an async-commit or 1PC prewrite, by raising max_ts
	// just before its turn.
	RaiseMinCommitTS func(key string) uint64
}

// Call is a request with the circumstances of its delivery.
type Call struct {
	// Request is a pointer to a kvrpcpb request. The model does not modify it.
	Request proto.Message
	// StoreID is the receiving store; 0 means the store of the context's peer.
	StoreID uint64
	// WaiterID, unless 0, lets a blocked PessimisticLock stay queued; its
	// response then comes in Result.Replies. With 0 it times out at once.
	WaiterID  int
	Variation Variation
}

// Reply is the response to a request that was queued.
type Reply struct {
	WaiterID int
	Response *kvrpcpb.PessimisticLockResponse
}

// Result is everything that one call causes.
type Result struct {
	// Response is nil if the request was queued.
	Response proto.Message
	// Replies answers the waiters that the call woke, directly or through
	// TiKV's wake-up delay.
	Replies []Reply
	// PanicReason is set if the request would crash TiKV. The model then changes
	// no lock or record and answers with an error.
	PanicReason string
	// UnsafeReason is set if TiKV would crash, hang or give a provably wrong result
	// for a request that the rules can answer. The model gives that answer.
	UnsafeReason string
	// HasRepeatedWrite is set if one Raft entry puts a key's lock or a record of it
	// twice. TiKV applies and answers it, and then panics unless resolved-ts.enable is false.
	HasRepeatedWrite bool
	// Unspecified is set if TiKV's answer to this or a later request depends on
	// details that the model omits. No client that follows the protocol sends one.
	Unspecified string
}

// Execute answers request, a pointer to a kvrpcpb request, with a pointer to
// the matching response. It panics on a type that Commands does not list.
func (m *Model) Execute(request proto.Message) proto.Message {
	return m.Apply(Call{Request: request}).Response
}

// Apply is Execute with control over delivery, and with every effect reported.
func (m *Model) Apply(call Call) Result {
	command, isKnown := FindCommand(call.Request)
	if !isKnown {
		panic(fmt.Sprintf("model: unsupported request type %T", call.Request))
	}
	e := m.newExecution(call)
	response := command.NewResponse()
	if err := command.run(e, call.Request, response); err != nil {
		response.Reset()
		err.writeTo(response)
		e.result.PanicReason = err.panicReason
	}
	if !e.isQueued {
		e.result.Response = response
	}
	return *e.result
}

// execution is one running command. Rules read the model, which is their
// snapshot, and write to changes; apply then publishes those atomically.
type execution struct {
	*Model
	call    Call
	context *kvrpcpb.Context
	region  Region
	result  *Result
	batch
	isQueued bool
}

func (m *Model) newExecution(call Call) *execution {
	context := call.Request.(interface{ GetContext() *kvrpcpb.Context }).GetContext()
	if context == nil {
		context = &kvrpcpb.Context{}
	}
	if len(m.regions) == 0 {
		call.StoreID = 0
	} else if call.StoreID == 0 {
		call.StoreID = context.GetPeer().GetStoreId()
	}
	return &execution{Model: m, call: call, context: context, result: &Result{}}
}

func (e *execution) cacheStatus(startTS uint64, isCommitted bool) {
	id := storeTransaction{e.call.StoreID, startTS}
	if _, isCached := e.cachedStatuses[id]; !isCached {
		e.cachedStatuses[id] = isCommitted
	}
}

func (e *execution) broadcastTxnStatus(request *kvrpcpb.BroadcastTxnStatusRequest, _ *kvrpcpb.BroadcastTxnStatusResponse) *failure {
	for _, status := range request.TxnStatus {
		switch {
		case status.RolledBack || status.CommitTs != 0:
			e.cacheStatus(status.StartTs, !status.RolledBack)
		case status.IsCompleted:
			return newPanic("a completed transaction is neither committed nor rolled back")
		}
	}
	return nil
}

const (
	logicalBits       = 18
	maxTSDriftAllowed = 60_000 << logicalBits
)

// checkMaxTS refuses a timestamp too far ahead of PD. Commands that an outside
// tool may send (isExact) get no allowance unless they come from TiDB.
func (e *execution) checkMaxTS(ts uint64, isExact bool) *failure {
	limit := e.currentTS + maxTSDriftAllowed
	if isExact && e.context.RequestOrigin != kvrpcpb.RequestOrigin_RequestOriginTiDB {
		limit = e.currentTS
	}
	if e.currentTS != 0 && ts != MaxTimestamp && ts > limit {
		return newMessageError(fmt.Sprintf("invalid max_ts update: %d exceeds the limit %s", ts, Wildcard))
	}
	return nil
}

func (e *execution) updateMaxTS(ts uint64, isExact bool) *failure {
	if err := e.checkMaxTS(ts, isExact); err != nil {
		return err
	}
	e.RaiseMaxTS(e.region.Leader.GetStoreId(), ts)
	return nil
}

func (e *execution) checkAPIVersion() *failure {
	if e.context.ApiVersion != kvrpcpb.APIVersion_V1 {
		// The wildcard is TiKV's internal name of the command, which depends on how it was batched.
		return newAbort(storageLayer, "ApiVersionNotMatched { cmd: %s, storage_api_version: V1, req_api_version: %s }", Wildcard, e.context.ApiVersion).
			withText("Api version in request does not match with TiKV storage, cmd: %s, storage: V1, request: %s", Wildcard, e.context.ApiVersion)
	}
	return nil
}
