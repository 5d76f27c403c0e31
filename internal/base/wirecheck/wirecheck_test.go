package wirecheck

import (
	"bytes"
	"reflect"
	"runtime"
	"testing"

	"github.com/pingcap/kvproto/pkg/keyspacepb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"
)

// encodeNestedBatch returns a message of depth levels, at least 6, whose recursion is behind a oneof.
func encodeNestedBatch(t require.TestingT, depth int) []byte {
	lock := &kvrpcpb.LockInfo{}
	for range depth - 6 {
		lock = &kvrpcpb.LockInfo{SharedLockInfos: []*kvrpcpb.LockInfo{lock}}
	}
	put := &kvrpcpb.RawBatchPutRequest{Pairs: []*kvrpcpb.KvPair{{Error: &kvrpcpb.KeyError{Locked: lock}}}}
	data, err := (&tikvpb.BatchCommandsRequest{RequestIds: []uint64{300}, Requests: []*tikvpb.BatchCommandsRequest_Request{
		{Cmd: &tikvpb.BatchCommandsRequest_Request_RawBatchPut{RawBatchPut: put}},
	}}).Marshal()
	require.NoError(t, err)
	return data
}

func TestDepthLimit(t *testing.T) {
	size, err := MeasureMessage(&tikvpb.BatchCommandsRequest{}, encodeNestedBatch(t, MaxDepth))
	require.NoError(t, err)
	require.Equal(t, MaxDepth, size.MessageCount)
	require.ErrorIs(t, DecodeMessage(&tikvpb.BatchCommandsRequest{}, encodeNestedBatch(t, MaxDepth+1)), ErrTooDeep)
}

func TestFieldsThatHideTagsFromTheCheckAreRefused(t *testing.T) {
	require.ErrorIs(t, DecodeMessage(&tipb.InUnionMetadata{}, []byte{0x13, 0x14}), ErrMalformed, "group")
	require.NoError(t, DecodeMessage(&tipb.DAGRequest{}, []byte{0x2a, 2, 0x80, 1}))
	require.ErrorIs(t, DecodeMessage(&tipb.DAGRequest{}, []byte{0x2a, 1, 0x80, 0x08, 0x08, 0x08, 0x08}), ErrMalformed, "incomplete packed element")
	require.NoError(t, DecodeMessage(&keyspacepb.KeyspaceMeta{}, []byte{0x3a, 2, 0x0a, 0}))
	require.ErrorIs(t, DecodeMessage(&keyspacepb.KeyspaceMeta{}, []byte{0x3a, 2, 0x08, 0}), ErrMalformed, "wire type of a map key")
}

func TestOverheadCoversTheDecodedMessage(t *testing.T) {
	data, message := bytes.Repeat([]byte{0x12, 0}, 100_000), &kvrpcpb.PrewriteRequest{}
	size, err := MeasureMessage(message, data)
	require.NoError(t, err)
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	require.NoError(t, message.Unmarshal(data))
	runtime.GC()
	runtime.ReadMemStats(&after)
	require.InEpsilon(t, after.HeapAlloc-before.HeapAlloc, size.OverheadBytes, 0.25)
	require.Len(t, message.Mutations, size.MessageCount-1)
}

func countDecodedMessages(value reflect.Value) (count int) {
	switch value.Kind() {
	case reflect.Pointer:
		if value.Elem().Kind() == reflect.Struct {
			return 1 + countDecodedMessages(value.Elem())
		}
	case reflect.Interface: // The wrapper of a oneof is no message.
		return max(countDecodedMessages(value.Elem())-1, 0)
	case reflect.Slice:
		for index := range value.Len() {
			count += countDecodedMessages(value.Index(index))
		}
	case reflect.Struct:
		for _, field := range value.Fields() {
			count += countDecodedMessages(field)
		}
	default:
	}
	return count
}

func FuzzMeasureMessage(f *testing.F) {
	f.Add(encodeNestedBatch(f, 10))
	f.Add([]byte{0x2a, 2, 0x80, 1, 0x12, 4, 0x22, 2, 0x0a, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, message := range []Message{&tikvpb.BatchCommandsRequest{}, &tipb.DAGRequest{}, &keyspacepb.KeyspaceMeta{}} {
			if size, err := MeasureMessage(message, data); err == nil {
				_ = message.Unmarshal(data) // A required field can be missing.
				require.LessOrEqual(t, countDecodedMessages(reflect.ValueOf(message)), size.MessageCount)
			}
		}
	})
}
