package history

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"strings"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
)

var errLostReply = errors.New("injected loss of the reply")

// recordingClient sits below client-go's retries, and records each attempt of each command of a round.
type recordingClient struct {
	tikv.Client
	checker *Checker
	store   *tikv.KVStore
}

// SendRequest implements tikv.Client.
func (c *recordingClient) SendRequest(ctx context.Context, address string, request *tikvrpc.Request, timeout time.Duration) (*tikvrpc.Response, error) {
	r := c.checker.findRound(request.Req)
	if r == nil {
		return c.Client.SendRequest(ctx, address, request, timeout)
	}
	if response := r.applyClientFaults(request.Req); response != nil {
		return &tikvrpc.Response{Resp: response}, nil
	}
	r.deliverBefore(request.Req)
	if r.delayRequest(c, address, request) {
		return nil, errDelayed
	}
	response, err := c.sendRecorded(ctx, r, address, request, timeout, false)
	if c.splitOnePhaseCommit(ctx, request) {
		return nil, errLostReply
	}
	return response, err
}

// splitOnePhaseCommit may split the region between the keys of a one-phase commit. If the reply is
// then lost, client-go repeats a transaction that may have committed, in two parts and two phases.
func (c *recordingClient) splitOnePhaseCommit(ctx context.Context, request *tikvrpc.Request) (isSplit bool) {
	const splitInterval = 10
	prewrite, _ := request.Req.(*kvrpcpb.PrewriteRequest)
	if !c.checker.config.SplitsOnePhaseCommits || !prewrite.GetTryOnePc() || len(prewrite.Mutations) < 2 || rand.IntN(splitInterval) > 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	_, err := c.store.SplitRegions(ctx, [][]byte{prewrite.Mutations[1+rand.IntN(len(prewrite.Mutations)-1)].Key}, false, nil)
	if err == nil {
		c.checker.updateReport(func(r *Report) { r.DividedCommitCount++ })
	}
	return err == nil
}

func (c *recordingClient) sendRecorded(
	ctx context.Context, r *round, address string, request *tikvrpc.Request, timeout time.Duration, isDelayed bool,
) (*tikvrpc.Response, error) {
	recorded := &command{request: copyMessage(request.Req.(proto.Message)), address: address, isStaleRead: request.StaleRead, isDelayed: isDelayed}
	// client-go attaches the context to the message further down.
	reflect.ValueOf(recorded.request).Elem().FieldByName("Context").Set(reflect.ValueOf(&kvrpcpb.Context{
		IsRetryRequest: request.IsRetryRequest, IsolationLevel: request.IsolationLevel, RegionId: request.RegionId,
		ResolvedLocks: append([]uint64(nil), request.ResolvedLocks...), CommittedLocks: append([]uint64(nil), request.CommittedLocks...),
	}))
	r.update(func() { recorded.callTime, r.commands = r.getTime(), append(r.commands, recorded) })
	response, err := c.Client.SendRequest(ctx, address, request, timeout)
	returnTime := r.getTime()
	if err != nil || response.Resp == nil {
		return response, err
	}
	if reply, isAnswer := response.Resp.(interface {
		proto.Message
		GetRegionError() *errorpb.Error
	}); isAnswer {
		copied := copyMessage(reply)
		r.update(func() {
			recorded.response, recorded.returnTime, recorded.isRefused = copied, returnTime, reply.GetRegionError() != nil
		})
	}
	return response, nil
}

// findRound returns the running round that request belongs to, or nil.
func (c *Checker) findRound(request any) *round {
	keys, startTS, isRecorded := describeRequest(request)
	for worker := 0; isRecorded && worker < len(c.rounds); worker++ {
		r := c.rounds[worker].Load()
		if r == nil {
			continue
		}
		isMember := len(keys) > 0 && strings.HasPrefix(string(keys[0]), r.prefix)
		if len(keys) == 0 {
			r.update(func() { isMember = r.transactions[startTS] != nil })
		}
		if isMember {
			return r
		}
	}
	return nil
}

// describeRequest returns the keys that a request names, and the transaction whose
// locks it changes. For a scan, the keys are its lower bound.
func describeRequest(request any) (keys [][]byte, startTS uint64, isRecorded bool) {
	switch r := request.(type) {
	case *kvrpcpb.GetRequest:
		return [][]byte{r.Key}, 0, true
	case *kvrpcpb.BatchGetRequest:
		return r.Keys, 0, true
	case *kvrpcpb.ScanRequest:
		start, _ := getScanBounds(r)
		return [][]byte{start}, 0, true
	case *kvrpcpb.PrewriteRequest:
		return listMutationKeys(r.Mutations), r.StartVersion, true
	case *kvrpcpb.FlushRequest:
		return listMutationKeys(r.Mutations), r.StartTs, true
	case *kvrpcpb.PessimisticLockRequest:
		return listMutationKeys(r.Mutations), r.StartVersion, true
	case *kvrpcpb.PessimisticRollbackRequest:
		return r.Keys, r.StartVersion, true
	case *kvrpcpb.CommitRequest:
		return r.Keys, r.StartVersion, true
	case *kvrpcpb.BatchRollbackRequest:
		return r.Keys, r.StartVersion, true
	case *kvrpcpb.ResolveLockRequest:
		return r.Keys, r.StartVersion, true
	case *kvrpcpb.CheckSecondaryLocksRequest:
		return r.Keys, r.StartVersion, true
	case *kvrpcpb.CheckTxnStatusRequest:
		return [][]byte{r.PrimaryKey}, r.LockTs, true
	case *kvrpcpb.TxnHeartBeatRequest:
		return [][]byte{r.PrimaryLock}, r.StartVersion, true
	}
	return nil, 0, false
}

func getScanBounds(request *kvrpcpb.ScanRequest) (start, end []byte) {
	if request.Reverse {
		return request.EndKey, request.StartKey
	}
	return request.StartKey, request.EndKey
}

func listMutationKeys(mutations []*kvrpcpb.Mutation) (keys [][]byte) {
	for _, mutation := range mutations {
		keys = append(keys, mutation.Key)
	}
	return keys
}

// applyClientFaults shortens the TTL in request. If the transaction's client has
// crashed, it returns a response that makes client-go give up, and nothing is sent.
func (r *round) applyClientFaults(request any) (response proto.Message) {
	crashError := &kvrpcpb.KeyError{Abort: "the client has crashed"}
	var ttl *uint64
	switch m := request.(type) {
	case *kvrpcpb.PessimisticLockRequest:
		ttl = &m.LockTtl
	case *kvrpcpb.PrewriteRequest:
		ttl, response = &m.LockTtl, &kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{crashError}}
	case *kvrpcpb.FlushRequest:
		ttl = &m.LockTtl
	case *kvrpcpb.CommitRequest:
		response = &kvrpcpb.CommitResponse{Error: crashError}
	case *kvrpcpb.BatchRollbackRequest:
		response = &kvrpcpb.BatchRollbackResponse{}
	default:
		return nil
	}
	_, startTS, _ := describeRequest(request)
	isBlocked := false
	r.update(func() {
		t := r.transactions[startTS]
		if t == nil {
			return
		}
		if ttl != nil && *ttl != t.lockTTL {
			*ttl = t.lockTTL
		}
		if response != nil && t.remainingWriteCount == 0 {
			isBlocked, t.hasCrashed = true, true
		} else if response != nil {
			t.remainingWriteCount--
			// A pipelined commit that was sent may have been applied. A forged error for its
			// retry would make the client roll back with ResolveLock, which is not blocked.
			if t.mode == pipelined {
				t.remainingWriteCount = -1
			}
		}
	})
	if !isBlocked {
		return nil
	}
	return response
}

func cloneMessage(message proto.Message) proto.Message {
	copied := reflect.New(reflect.TypeOf(message).Elem()).Interface().(proto.Message)
	encoded, err := proto.Marshal(message)
	if err = errors.Join(err, proto.Unmarshal(encoded, copied)); err != nil {
		panic(err) // a generated message always survives a round trip
	}
	return copied
}

// copyMessage returns a deep copy of message with abbreviated values.
func copyMessage(message proto.Message) proto.Message {
	copied := cloneMessage(message)
	abbreviateValues(reflect.ValueOf(copied), false)
	return copied
}

// abbreviateValues abbreviates the fields named Value or Values inside value.
func abbreviateValues(value reflect.Value, isValueField bool) {
	switch {
	case value.Kind() == reflect.Pointer && !value.IsNil() && value.Elem().Kind() == reflect.Struct:
		for index := range value.Elem().NumField() {
			name := value.Type().Elem().Field(index).Name
			abbreviateValues(value.Elem().Field(index), name == "Value" || name == "Values")
		}
	case value.Kind() != reflect.Slice:
	case value.Type().Elem().Kind() != reflect.Uint8:
		for index := range value.Len() {
			abbreviateValues(value.Index(index), isValueField)
		}
	case isValueField:
		value.SetBytes(abbreviate(value.Bytes()))
	}
}

type lossyClient struct {
	tikv.Client
	isEnabled func() bool
}

// NewLossyClient returns a client that, while isEnabled returns true, replaces one
// in ten replies to prewrites and commits by a transport error.
func NewLossyClient(client tikv.Client, isEnabled func() bool) tikv.Client {
	return &lossyClient{client, isEnabled}
}

// SendRequest implements tikv.Client.
func (c *lossyClient) SendRequest(ctx context.Context, address string, request *tikvrpc.Request, timeout time.Duration) (*tikvrpc.Response, error) {
	const lossInterval = 10
	response, err := c.Client.SendRequest(ctx, address, request, timeout)
	if (request.Type == tikvrpc.CmdPrewrite || request.Type == tikvrpc.CmdCommit) && c.isEnabled() && rand.IntN(lossInterval) == 0 {
		return nil, errLostReply
	}
	return response, err
}
