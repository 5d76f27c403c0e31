// Package protocol defines the messages and log entries of the stand-in store.
// Messages on the data path are binary. Control messages are JSON.
package protocol

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

// Requests to a log node.
const (
	KindCommit wire.Kind = iota + 1
	KindGetReadVersion
	KindDiscover
	KindGetStatus
	KindReport
	KindSubscribe
	KindExcludeStorage
	KindReplaceMember
	KindRecover
	// KindRaft has no reply.
	KindRaft
)

// Requests to a storage node.
const (
	KindRead wire.Kind = iota + 32
	KindSample
	KindProbe
	KindStage
	// KindCopy is a KindRead by another storage node, which does not count as load.
	KindCopy
)

// Frames of a subscription. Their ID is a log index.
const (
	// KindEntry carries a committed Entry without the blocks of other nodes.
	KindEntry wire.Kind = iota + 64
	// KindCheckpoint carries the Checkpoint from which the stream continues,
	// because the requested index was truncated.
	KindCheckpoint
)

// Reply statuses. Each but StatusOK and StatusUnknownResult means "not applied".
const (
	StatusOK wire.Kind = iota + 128
	StatusConflict
	StatusTooOld
	StatusFutureVersion
	StatusThrottled
	StatusUnknownResult
	StatusNotLeader
	// StatusStaleMap means that the request was routed with an outdated ClusterMap.
	StatusStaleMap
	// StatusRefused carries an error message.
	StatusRefused
)

// Errors of the statuses that package kv does not define.
var (
	ErrNotLeader = errors.New("log node is not the leader")
	ErrStaleMap  = errors.New("request was routed with an outdated shard map")
	ErrRefused   = errors.New("store refused the request")
)

// GetReplyError returns the error that the status of reply stands for.
func GetReplyError(reply wire.Frame) error {
	switch reply.Kind {
	case StatusOK:
		return nil
	case StatusConflict:
		return kv.ErrConflict
	case StatusTooOld:
		return kv.ErrTooOld
	case StatusFutureVersion:
		return kv.ErrFutureVersion
	case StatusThrottled:
		return kv.ErrThrottled
	case StatusUnknownResult:
		return kv.ErrUnknownResult
	case StatusNotLeader:
		return ErrNotLeader
	case StatusStaleMap:
		return ErrStaleMap
	case StatusRefused:
		return fmt.Errorf("%w: %s", ErrRefused, reply.Payload)
	}
	return fmt.Errorf("%w: reply status %d", ErrMalformed, reply.Kind)
}

// EncodeJSON encodes one of this package's control messages.
func EncodeJSON(message any) []byte {
	encoded, err := json.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("control message %T is not encodable: %v", message, err))
	}
	return encoded
}

// CallJSON sends a control request and decodes its reply into response.
func CallJSON(ctx context.Context, endpoint *wire.Endpoint, kind wire.Kind, request, response any) error {
	reply, err := endpoint.Call(ctx, kind, EncodeJSON(request))
	if err != nil {
		return err
	}
	if err := GetReplyError(reply); err != nil {
		return err
	}
	return json.Unmarshal(reply.Payload, response)
}

// ServeJSON decodes a control request, runs handle and enqueues the reply.
func ServeJSON[Request, Response any](conn *wire.Conn, frame wire.Frame, handle func(Request) (Response, error)) error {
	var request Request
	if err := json.Unmarshal(frame.Payload, &request); err != nil {
		return fmt.Errorf("%w: request kind %d: %w", ErrMalformed, frame.Kind, err)
	}
	switch response, err := handle(request); {
	case err == nil:
		conn.Enqueue(StatusOK, frame.ID, EncodeJSON(response))
	case errors.Is(err, ErrNotLeader):
		conn.Enqueue(StatusNotLeader, frame.ID)
	case errors.Is(err, ErrStaleMap):
		conn.Enqueue(StatusStaleMap, frame.ID)
	default:
		conn.Enqueue(StatusRefused, frame.ID, []byte(err.Error()))
	}
	return nil
}
