package txn

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/adapter/regionerror"
)

// This file defines the wire form of every key error. The texts of retryable and
// abort errors keep TiKV's variant names and nesting, because the SQL layer may
// match them. They contain keys, so Error never returns them.

// KeyError is an answer about the state of a key or the validity of a request.
// The command that returns it wrote nothing.
type KeyError struct {
	Wire kvrpcpb.KeyError
	// kind names the error for logs.
	kind string
	// text, unless empty, replaces kind in the responses that carry only a string.
	text string
	// commitTS is set for kindCommitted.
	commitTS uint64
}

func (e *KeyError) Error() string { return e.kind }

// GetText returns the error for a response that carries only a string. It can contain keys.
func (e *KeyError) GetText() string { return cmp.Or(e.text, e.kind) }

// GetAbortText returns an abort error as TiKV displays it, or else Wire.Abort. It can contain keys.
func (e *KeyError) GetAbortText() string { return cmp.Or(e.text, e.Wire.Abort) }

// toError converts a nil pointer to a nil error.
func (e *KeyError) toError() error {
	if e == nil {
		return nil
	}
	return e
}

// RegionError tells the client that the command was not applied and how to retry.
type RegionError = regionerror.Error

// SplitError returns err in the one of its three results that carries it. The
// last is an error that has no wire form and must fail the transport.
func SplitError(err error) (*errorpb.Error, *kvrpcpb.KeyError, error) {
	if err == nil {
		return nil, nil, nil
	}
	if keyError, ok := errors.AsType[*KeyError](err); ok {
		return nil, &keyError.Wire, nil
	}
	if regionError, ok := errors.AsType[*RegionError](err); ok {
		return regionError.Wire, nil, nil
	}
	return nil, nil, err
}

// The kinds that rules tell apart and that have no wire field of their own.
const (
	kindBelowSafePoint          = "StartTsBelowSafePoint"
	kindCommitted               = "Committed"
	kindPessimisticLockNotFound = "PessimisticLockNotFound"
)

// The reasons of PessimisticLockNotFound.
const (
	reasonLockTSMismatch          = "LockTsMismatch"
	reasonLockMissingAmendFail    = "LockMissingAmendFail"
	reasonLockForUpdateTSMismatch = "LockForUpdateTsMismatch"
	reasonNonLockKeyConflict      = "NonLockKeyConflict"
)

// NewLockedError reports the lock that blocks a request.
func NewLockedError(lock *kvrpcpb.LockInfo) *KeyError {
	return &KeyError{kind: "KeyIsLocked", Wire: kvrpcpb.KeyError{Locked: lock}}
}

// NewConflictError reports a write conflict.
func NewConflictError(conflict *kvrpcpb.WriteConflict) *KeyError {
	text := formatMvccError("WriteConflict { start_ts: TimeStamp(%d), conflict_start_ts: TimeStamp(%d), "+
		"conflict_commit_ts: TimeStamp(%d), key: %s, primary: %s, reason: %s }",
		conflict.StartTs, conflict.ConflictTs, conflict.ConflictCommitTs,
		formatBytes(conflict.Key), formatBytes(conflict.Primary), conflict.Reason)
	return &KeyError{kind: "WriteConflict", Wire: kvrpcpb.KeyError{Conflict: conflict, Retryable: text}}
}

// NewDeadlockError reports that a lock request closed a cycle.
func NewDeadlockError(deadlock *kvrpcpb.Deadlock) *KeyError {
	return &KeyError{kind: "Deadlock", Wire: kvrpcpb.KeyError{Deadlock: deadlock}}
}

func newAlreadyExistError(key []byte) *KeyError {
	return &KeyError{kind: "AlreadyExist", Wire: kvrpcpb.KeyError{AlreadyExist: &kvrpcpb.AlreadyExist{Key: key}}}
}

func newAssertionError(failure *kvrpcpb.AssertionFailed) *KeyError {
	return &KeyError{kind: "AssertionFailed", Wire: kvrpcpb.KeyError{AssertionFailed: failure}}
}

func newCommitTSExpiredError(expired *kvrpcpb.CommitTsExpired) *KeyError {
	return &KeyError{kind: "CommitTsExpired", Wire: kvrpcpb.KeyError{CommitTsExpired: expired}}
}

func newTxnNotFoundError(key []byte, startTS uint64) *KeyError {
	return &KeyError{kind: "TxnNotFound",
		Wire: kvrpcpb.KeyError{TxnNotFound: &kvrpcpb.TxnNotFound{StartTs: startTS, PrimaryKey: key}}}
}

func newPrimaryMismatchError(lock *kvrpcpb.LockInfo) *KeyError {
	return &KeyError{kind: "PrimaryMismatch",
		Wire: kvrpcpb.KeyError{PrimaryMismatch: &kvrpcpb.PrimaryMismatch{LockInfo: lock}}}
}

func newTxnLockNotFoundError(key []byte, startTS, commitTS uint64) *KeyError {
	return &KeyError{kind: "TxnLockNotFound", Wire: kvrpcpb.KeyError{Retryable: formatMvccError(
		"TxnLockNotFound { start_ts: TimeStamp(%d), commit_ts: TimeStamp(%d), key: %s }",
		startTS, commitTS, formatBytes(key))}}
}

func newAbortError(kind, text string) *KeyError {
	return &KeyError{kind: kind, Wire: kvrpcpb.KeyError{Abort: text}}
}

// newKeyAbortError builds the aborts whose text starts with start_ts and key.
func newKeyAbortError(kind string, key []byte, startTS uint64, otherFields string) *KeyError {
	return newAbortError(kind,
		formatMvccError("%s { start_ts: TimeStamp(%d), key: %s%s }", kind, startTS, formatBytes(key), otherFields))
}

func newPessimisticLockNotFoundError(key []byte, startTS uint64, reason string) *KeyError {
	return newKeyAbortError(kindPessimisticLockNotFound, key, startTS, ", reason: "+reason)
}

func newBelowSafePointError(key []byte, startTS uint64) *KeyError {
	return newKeyAbortError(kindBelowSafePoint, key, startTS, ", reason: GC life time is shorter than transaction duration")
}

func newLockTypeNotMatchError(key []byte, startTS uint64, isPessimistic bool) *KeyError {
	return newKeyAbortError("LockTypeNotMatch", key, startTS, ", pessimistic: "+strconv.FormatBool(isPessimistic))
}

func newCommittedError(key []byte, startTS, commitTS uint64) *KeyError {
	err := newAbortError(kindCommitted, formatMvccError(
		"Committed { start_ts: TimeStamp(%d), commit_ts: TimeStamp(%d), key: %s }", startTS, commitTS, formatBytes(key)))
	err.commitTS = commitTS
	return err
}

func newInvalidTxnTSOError(startTS, commitTS uint64) *KeyError {
	return newAbortError(
		fmt.Sprintf("Invalid transaction tso with start_ts:%d, commit_ts:%d", startTS, commitTS),
		fmt.Sprintf("Error(Txn(Error(InvalidTxnTso { start_ts: TimeStamp(%d), commit_ts: TimeStamp(%d) })))", startTS, commitTS))
}

// NewKeyTooLargeError refuses a key of size bytes.
func NewKeyTooLargeError(size, limit int) *KeyError {
	return newAbortError(fmt.Sprintf("max key size exceeded, size: %d, limit: %d", size, limit),
		fmt.Sprintf("Error(KeyTooLarge { size: %d, limit: %d })", size, limit))
}

// NewInvalidRequestError refuses a request that is malformed or that would
// violate an invariant. The message must not contain a key.
func NewInvalidRequestError(format string, arguments ...any) *KeyError {
	message := fmt.Sprintf(format, arguments...)
	return newAbortError(message, fmt.Sprintf("Error(Txn(Error(Other(%q))))", message))
}

// newLocatedError is NewInvalidRequestError for a check that TiKV makes at location,
// a file and line under src/storage/txn of v8.5.8, which is part of its text.
func newLocatedError(location, format string, arguments ...any) *KeyError {
	return NewInvalidRequestError(addTxnLocation(location, format), arguments...)
}

func addTxnLocation(location, message string) string {
	return "[src/storage/txn/" + location + "]: " + message
}

// newInvalidMutationError is newLocatedError for the checks that TiKV makes for each key.
func newInvalidMutationError(location, format string, arguments ...any) *KeyError {
	message := fmt.Sprintf(addTxnLocation(location, format), arguments...)
	return newAbortError(message, formatMvccError("Other(%q)", message))
}

// NewInvalidColumnFamilyError refuses a raw command on an unknown column family.
func NewInvalidColumnFamilyError(name string) *KeyError {
	return newAbortError("invalid cf name: "+name, fmt.Sprintf("Error(InvalidCf(%q))", name))
}

// NewTTLNotEnabledError refuses a raw command that needs expiry times.
func NewTTLNotEnabledError() *KeyError {
	return newAbortError("ttl is not enabled, but get put request with ttl", "Error(TtlNotEnabled)")
}

// CheckAPIVersion refuses every API version except V1.
func CheckAPIVersion(context *kvrpcpb.Context, command string) error {
	version := context.GetApiVersion()
	if version == kvrpcpb.APIVersion_V1 {
		return nil
	}
	name := strings.Replace(version.String(), "TTL", "ttl", 1)
	return newAbortError(
		fmt.Sprintf("Api version in request does not match with TiKV storage, cmd: %s, storage: V1, request: %s", command, name),
		fmt.Sprintf("Error(ApiVersionNotMatched { cmd: %s, storage_api_version: V1, req_api_version: %s })", command, name))
}

// newKeyOutsideRegionError is the answer to a point lookup outside the region.
// Only seeks and writes give the KeyNotInRegion region error.
func (r *Region) newKeyOutsideRegionError(key []byte) *KeyError {
	err := r.newRawKeyOutsideRegionError(EncodeKey(key))
	err.Wire.Abort = "Error(Txn(Error(Mvcc(" + err.Wire.Abort + "))))"
	return err
}

func (r *Region) newRawKeyOutsideRegionError(key []byte) *KeyError {
	// TiKV wraps this message twice, and each layer quotes it.
	const locations = `[components/tikv_kv/src/raftstore_impls.rs:86]: "[components/raftstore/src/store/region_snapshot.rs:289]: `
	message := strconv.Quote(fmt.Sprintf(locations+`Key %X is out of [region %d] [%X, %X)"`, key, r.Record.ID, r.Record.StartKey, r.Record.EndKey))
	err := newAbortError(fmt.Sprintf("key is not in region %d", r.Record.ID), "Error(Kv(Error(Other("+message+"))))")
	err.text = "unknown error " + message
	return err
}

func (r *Region) newInvalidRangeError(scan ScanOptions) *KeyError {
	formatBound := func(key []byte) string { return "Some(" + formatBytes(key) + ")" }
	start, end := formatBound(EncodeKey(scan.Start)), formatBound(EncodeKey(scan.End))
	startText, endText := fmt.Sprintf("%X", EncodeKey(scan.Start)), fmt.Sprintf("%X", EncodeKey(scan.End))
	if scan.hasNoLowerBound {
		start, startText = "None", "(none)"
	} else if !scan.Reverse && len(scan.End) == 0 {
		end, endText = "None", "(none)"
	}
	err := newAbortError("request range exceeds the bounds of the region", fmt.Sprintf(
		"Error(Txn(Error(InvalidReqRange { start: %s, end: %s, lower_bound: %s, upper_bound: %s })))",
		start, end, formatBound(r.Record.StartKey), formatBound(r.Record.EndKey)))
	err.text = fmt.Sprintf("Request range exceeds bound, request range:[%s, %s), physical bound:[%X, %X)", startText, endText, r.Record.StartKey, r.Record.EndKey)
	return err
}

// NewKeyNotInRegionError reports wireKey, which is in the form of the region's
// wire bounds.
func (r *Region) NewKeyNotInRegionError(wireKey []byte) *RegionError {
	return regionerror.NewKeyNotInRegion(r.Record, wireKey)
}

// convertToAbort returns the form that a KeyNotInRegion error takes in a field that
// holds only key errors. As in TiKV's protobuf text, empty keys are omitted.
func convertToAbort(regionError *errorpb.Error) *kvrpcpb.KeyError {
	formatField := func(name string, key []byte) string {
		if len(key) == 0 {
			return ""
		}
		return fmt.Sprintf("%s: %X ", name, key)
	}
	outside := regionError.GetKeyNotInRegion()
	return &kvrpcpb.KeyError{Abort: formatMvccError("Kv(Error(Request(message: %q key_not_in_region { %sregion_id: %d %s%s})))",
		regionError.Message, formatField("key", outside.GetKey()), outside.GetRegionId(),
		formatField("start_key", outside.GetStartKey()), formatField("end_key", outside.GetEndKey()))}
}

func formatMvccError(format string, arguments ...any) string {
	return "Error(Txn(Error(Mvcc(Error(" + fmt.Sprintf(format, arguments...) + ")))))"
}

// formatBytes writes data as a list of decimal numbers.
func formatBytes(data []byte) string {
	text := append(make([]byte, 0, 2+5*len(data)), '[')
	for index, value := range data {
		if index > 0 {
			text = append(text, ", "...)
		}
		text = strconv.AppendUint(text, uint64(value), 10)
	}
	return string(append(text, ']'))
}

// EncodeKey returns the memcomparable form of a request key. Unlike a region
// bound, the empty key has a non-empty form.
func EncodeKey(key []byte) []byte {
	return codec.EncodeBytes(nil, key)
}

// encodeKeyAt returns TiKV's storage key of the record of key at ts.
func encodeKeyAt(key []byte, ts uint64) []byte {
	return binary.BigEndian.AppendUint64(EncodeKey(key), ^ts)
}
