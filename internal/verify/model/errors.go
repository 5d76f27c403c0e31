package model

import (
	"reflect"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// failure ends a command without a write. It holds a key or a region error.
type failure struct {
	keyError    *kvrpcpb.KeyError
	regionError *errorpb.Error
	panicReason string
}

// newAbort takes the names in TiKV's error text: the variant, then any reason.
func newAbort(names string) *failure {
	return &failure{keyError: &kvrpcpb.KeyError{Abort: names}}
}

func newPanic(reason string) *failure {
	return &failure{keyError: &kvrpcpb.KeyError{Abort: reason}, panicReason: reason}
}

func newMessageError(message string) *failure {
	return &failure{regionError: &errorpb.Error{Message: message}}
}

func newLocked(info *kvrpcpb.LockInfo) *failure {
	return &failure{keyError: &kvrpcpb.KeyError{Locked: info}}
}

func newConflict(reason kvrpcpb.WriteConflict_Reason, startTS uint64, key, primary string, other record) *failure {
	return &failure{keyError: &kvrpcpb.KeyError{
		Retryable: "WriteConflict",
		Conflict: &kvrpcpb.WriteConflict{
			StartTs: startTS, ConflictTs: other.startTS, ConflictCommitTs: other.commitTS,
			Key: []byte(key), Primary: []byte(primary), Reason: reason,
		},
	}}
}

func newAlreadyExist(key string) *failure {
	return &failure{keyError: &kvrpcpb.KeyError{AlreadyExist: &kvrpcpb.AlreadyExist{Key: []byte(key)}}}
}

func newTxnNotFound(startTS uint64, key string) *failure {
	return &failure{keyError: &kvrpcpb.KeyError{TxnNotFound: &kvrpcpb.TxnNotFound{StartTs: startTS, PrimaryKey: []byte(key)}}}
}

func newPrimaryMismatch(info *kvrpcpb.LockInfo) *failure {
	return &failure{keyError: &kvrpcpb.KeyError{PrimaryMismatch: &kvrpcpb.PrimaryMismatch{LockInfo: info}}}
}

// toKeyError is for the places where TiKV has no room for a region error.
func (f *failure) toKeyError() *kvrpcpb.KeyError {
	if f.regionError != nil {
		return &kvrpcpb.KeyError{Abort: f.regionError.Message}
	}
	return f.keyError
}

// writeTo puts the failure into the fields that the response type has for it.
func (f *failure) writeTo(response proto.Message) {
	fields := reflect.ValueOf(response).Elem()
	if f.regionError != nil {
		fields.FieldByName("RegionError").Set(reflect.ValueOf(f.regionError))
		return
	}
	if field := fields.FieldByName("Error"); field.Kind() == reflect.String {
		field.SetString(f.keyError.Abort)
	} else if field.IsValid() {
		field.Set(reflect.ValueOf(f.keyError))
	}
	if field := fields.FieldByName("Errors"); field.IsValid() {
		field.Set(reflect.ValueOf([]*kvrpcpb.KeyError{f.keyError}))
	}
	pairs := []*kvrpcpb.KvPair{{Error: f.keyError}}
	switch response := response.(type) {
	case *kvrpcpb.BatchGetResponse:
		response.Pairs = pairs
	case *kvrpcpb.ScanResponse:
		response.Pairs = pairs
	case *kvrpcpb.RawBatchGetResponse:
		response.Pairs = pairs
	case *kvrpcpb.RawScanResponse:
		response.Kvs = pairs
	case *kvrpcpb.RawBatchScanResponse:
		response.Kvs = pairs
	}
}
