package server

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
)

// TiKV cannot decode a message with an enum value that the protocol does not define,
// except in a list, which only pessimistic_actions is (see txn.DropUnknownActions).
// Go's generated code accepts one, so requests are checked after decoding.

var errUnknownEnum = errors.New("request has an enum value that the protocol does not define")

func isUnknown[Enum ~int32](value Enum, names map[int32]string) bool {
	return value != 0 && names[int32(value)] == ""
}

// hasUnknownEnum checks a unary request, or one command of a batch.
func hasUnknownEnum(request any) bool {
	if request, hasContext := request.(contextRequest); hasContext && isContextUndecodable(request.GetContext()) {
		return true
	}
	switch request := request.(type) {
	case *kvrpcpb.PessimisticLockRequest:
		return isUnknown(request.WakeUpMode, kvrpcpb.PessimisticLockWakeUpMode_name) || slices.ContainsFunc(request.Mutations, isMutationUndecodable)
	case *kvrpcpb.PrewriteRequest:
		return isUnknown(request.AssertionLevel, kvrpcpb.AssertionLevel_name) || slices.ContainsFunc(request.Mutations, isMutationUndecodable)
	case *kvrpcpb.FlushRequest:
		return isUnknown(request.AssertionLevel, kvrpcpb.AssertionLevel_name) || slices.ContainsFunc(request.Mutations, isMutationUndecodable)
	case *kvrpcpb.RawChecksumRequest:
		return isUnknown(request.Algorithm, kvrpcpb.ChecksumAlgorithm_name)
	case *kvrpcpb.RawBatchPutRequest:
		return slices.ContainsFunc(request.Pairs, func(pair *kvrpcpb.KvPair) bool { return searchUnknownEnum(reflect.ValueOf(pair.GetError())) })
	case *coprocessor.Request:
		return slices.ContainsFunc(request.Tasks, func(task *coprocessor.StoreBatchTask) bool { return isPeerUndecodable(task.GetPeer()) })
	}
	return false
}

// isCommandUndecodable applies hasUnknownEnum to the request inside command.
func isCommandUndecodable(command *tikvpb.BatchCommandsRequest_Request) bool {
	// Each variant of the oneof is a struct with the request as its only field.
	return command.GetCmd() != nil && hasUnknownEnum(reflect.ValueOf(command.Cmd).Elem().Field(0).Interface())
}

func isContextUndecodable(c *kvrpcpb.Context) bool {
	return c != nil && (isUnknown(c.Priority, kvrpcpb.CommandPri_name) || isUnknown(c.IsolationLevel, kvrpcpb.IsolationLevel_name) ||
		isUnknown(c.DiskFullOpt, kvrpcpb.DiskFullOpt_name) || isUnknown(c.ApiVersion, kvrpcpb.APIVersion_name) ||
		isUnknown(c.RequestOrigin, kvrpcpb.RequestOrigin_name) || isPeerUndecodable(c.Peer))
}

func isPeerUndecodable(peer *metapb.Peer) bool {
	return isUnknown(peer.GetRole(), metapb.PeerRole_name)
}

func isMutationUndecodable(mutation *kvrpcpb.Mutation) bool {
	return isUnknown(mutation.GetOp(), kvrpcpb.Op_name) || isUnknown(mutation.GetAssertion(), kvrpcpb.Assertion_name)
}

// searchUnknownEnum is the slow check for the nested messages that no client sets.
func searchUnknownEnum(value reflect.Value) bool {
	switch value.Kind() {
	case reflect.Pointer:
		return searchUnknownEnum(value.Elem())
	case reflect.Slice:
		for index := 0; index < value.Len() && value.Type().Elem().Kind() == reflect.Pointer; index++ {
			if searchUnknownEnum(value.Index(index)) {
				return true
			}
		}
	case reflect.Struct:
		for _, field := range value.Fields() {
			if searchUnknownEnum(field) {
				return true
			}
		}
	case reflect.Int32:
		// An enum prints an unknown value as its number.
		enum, isEnum := value.Interface().(fmt.Stringer)
		return isEnum && enum.String() == strconv.FormatInt(value.Int(), 10)
	default:
	}
	return false
}
