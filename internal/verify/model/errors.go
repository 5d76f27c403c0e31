package model

import (
	"cmp"
	"fmt"
	"reflect"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// failure ends a command without a write. It holds a key or a region error.
type failure struct {
	keyError    *kvrpcpb.KeyError
	regionError *errorpb.Error
	// text replaces keyError.Abort in a response whose error is a string.
	text        string
	panicReason string
}

func newAbort(l layer, format string, arguments ...any) *failure {
	return &failure{keyError: &kvrpcpb.KeyError{Abort: l.formatError(format, arguments...)}}
}

// withText sets the text for a response whose error is a string.
func (f *failure) withText(format string, arguments ...any) *failure {
	f.text = fmt.Sprintf(format, arguments...)
	return f
}

// newOtherAbort is an error without a type, which starts with its source location.
func newOtherAbort(l layer, format string, arguments ...any) *failure {
	return newAbort(l, `Other("`+Wildcard+format+`")`, arguments...)
}

// newKeyAbort is an error whose fields are start_ts, key and then furtherFields.
func newKeyAbort(name string, startTS uint64, key, furtherFields string) *failure {
	return newAbort(mvccLayer, "%s { start_ts: TimeStamp(%d), key: %s%s }", name, startTS, formatBytes(key), furtherFields)
}

func newInvalidTxnTSO(startTS, commitTS uint64) *failure {
	return newAbort(txnLayer, "InvalidTxnTso { start_ts: TimeStamp(%d), commit_ts: TimeStamp(%d) }", startTS, commitTS).
		withText("Invalid transaction tso with start_ts:%d, commit_ts:%d", startTS, commitTS)
}

func newKeyTooLarge(size int) *failure {
	return newAbort(storageLayer, "KeyTooLarge { size: %d, limit: %d }", size, maxEncodedKeyBytes).
		withText("max key size exceeded, size: %d, limit: %d", size, maxEncodedKeyBytes)
}

func formatOutcomeError(name string, startTS, commitTS uint64, key string) string {
	return mvccLayer.formatError("%s { start_ts: TimeStamp(%d), commit_ts: TimeStamp(%d), key: %s }", name, startTS, commitTS, formatBytes(key))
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
		Retryable: mvccLayer.formatError(
			"WriteConflict { start_ts: TimeStamp(%d), conflict_start_ts: TimeStamp(%d), conflict_commit_ts: TimeStamp(%d), key: %s, primary: %s, reason: %s }",
			startTS, other.startTS, other.commitTS, formatBytes(key), formatBytes(primary), reason),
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
		return &kvrpcpb.KeyError{Abort: Wildcard + f.regionError.Message + Wildcard}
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
		field.SetString(cmp.Or(f.text, f.keyError.Abort))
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
