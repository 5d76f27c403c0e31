package trace

import (
	"bytes"
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/deadlock"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

// Difference is the first field in which two responses differ.
type Difference struct {
	// Path names the field, such as errors[0].locked.lock_ttl.
	Path             string
	Expected, Actual string
}

func (d *Difference) String() string {
	return fmt.Sprintf("%s: expected %.300s, got %.300s", d.Path, d.Expected, d.Actual)
}

// errorNames are the words of TiKV's error texts that a client may match.
var errorNames = []string{
	"ApiVersionNotMatched", "Committed", "InvalidReqRange", "InvalidTxnTso", "KeyTooLarge", "LockForUpdateTsMismatch",
	"LockIfExistsFailed", "LockMissingAmendFail", "LockTsMismatch", "LockTypeNotMatch", "NonLockKeyConflict",
	"PessimisticLockNotFound", "PessimisticLockRolledBack", "TxnLockNotFound", "WriteConflict",
}

// Compare returns the first difference between the model's response and a
// cluster's, or nil. It ignores the fields that vary in TiKV itself; timestamps
// that follow from max_ts are compared exactly.
func Compare(expected, actual proto.Message) *Difference {
	return findDifference(reflect.ValueOf(normalize(expected)), reflect.ValueOf(normalize(actual)), field{}, "")
}

func findDifference(expected, actual reflect.Value, f field, path string) *Difference {
	isEqual := false
	switch {
	case expected.Type() != actual.Type():
	case isBytes(expected):
		isEqual = bytes.Equal(expected.Bytes(), actual.Bytes())
	case expected.Kind() == reflect.Pointer && !expected.IsNil() && !actual.IsNil():
		for _, inner := range listFields(expected.Type().Elem()) {
			first, second := expected.Elem().Field(inner.index), actual.Elem().Field(inner.index)
			if isDefault(first) && isDefault(second) {
				continue
			}
			if difference := findDifference(first, second, inner, joinPath(path, inner.name)); difference != nil {
				return difference
			}
		}
		return nil
	case expected.Kind() == reflect.Slice:
		for index := range min(expected.Len(), actual.Len()) {
			if difference := findDifference(expected.Index(index), actual.Index(index), f, fmt.Sprintf("%s[%d]", path, index)); difference != nil {
				return difference
			}
		}
		isEqual = expected.Len() == actual.Len()
	default:
		isEqual = expected.Equal(actual)
	}
	if isEqual {
		return nil
	}
	return &Difference{path, encodeValue(expected, f), encodeValue(actual, f)}
}

// normalize returns a copy in which every varying field is reduced to the part
// that must agree.
func normalize(response proto.Message) proto.Message {
	response = cloneMessage(response)
	fields := reflect.ValueOf(response).Elem()
	if details := fields.FieldByName("ExecDetailsV2"); details.IsValid() {
		details.SetZero()
	}
	if text := fields.FieldByName("Error"); text.Kind() == reflect.String && text.Len() > 0 {
		text.SetString("error")
	}
	visitMessages(reflect.ValueOf(response), normalizeMessage)
	return response
}

// visitMessages calls visit for a message, then for the messages inside it.
func visitMessages(value reflect.Value, visit func(any)) {
	switch {
	case value.Kind() == reflect.Pointer && !value.IsNil():
		visit(value.Interface())
		for _, f := range listFields(value.Type().Elem()) {
			visitMessages(value.Elem().Field(f.index), visit)
		}
	case value.Kind() == reflect.Slice && !isBytes(value):
		for index := range value.Len() {
			visitMessages(value.Index(index), visit)
		}
	}
}

func normalizeMessage(message any) {
	switch m := message.(type) {
	case *kvrpcpb.KeyError:
		m.Abort, m.Retryable = reduceErrorText(m.Abort), reduceErrorText(m.Retryable)
	case *kvrpcpb.LockInfo:
		m.DurationToLastUpdateMs = min(m.DurationToLastUpdateMs, 1)
		slices.SortFunc(m.SharedLockInfos, func(a, b *kvrpcpb.LockInfo) int { return cmp.Compare(a.LockVersion, b.LockVersion) })
	case *kvrpcpb.GetLockWaitInfoResponse:
		slices.SortFunc(m.Entries, func(a, b *deadlock.WaitForEntry) int { return cmp.Compare(a.Txn, b.Txn) })
	case *deadlock.WaitForEntry:
		m.WaitTime = 0
	case *kvrpcpb.MvccInfo:
		normalizeMvccInfo(m)
	case *kvrpcpb.SplitRegionResponse:
		normalizeSplit(m)
	case *metapb.Region:
		// The replayer follows flashback marks through FlashbackInProgress.
		m.IsInFlashback, m.FlashbackStartTs = false, 0
		slices.SortFunc(m.Peers, func(a, b *metapb.Peer) int { return cmp.Compare(a.StoreId, b.StoreId) })
	case *errorpb.Error:
		m.Message = ""
	case *errorpb.EpochNotMatch:
		m.CurrentRegions = dropLeftNeighbours(m.CurrentRegions)
	case *errorpb.RaftEntryTooLarge:
		m.EntrySize = min(m.EntrySize, model.MaxEntryBytes+1)
	}
}

func reduceErrorText(text string) string {
	if text == "" {
		return ""
	}
	words := strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) })
	names := slices.DeleteFunc(slices.Clone(errorNames), func(name string) bool { return !slices.Contains(words, name) })
	return cmp.Or(strings.Join(names, " "), "error")
}

// dropLeftNeighbours keeps the current region, and any other that is not
// entirely to its left and therefore must show as a difference.
func dropLeftNeighbours(regions []*metapb.Region) []*metapb.Region {
	if len(regions) == 0 {
		return nil
	}
	current := regions[0]
	return slices.DeleteFunc(regions, func(r *metapb.Region) bool {
		return r != current && len(r.EndKey) > 0 && bytes.Compare(r.EndKey, current.StartKey) <= 0
	})
}

// normalizeMvccInfo drops the lock's read shortcut, and long values that
// nothing refers to, which TiKV leaves behind when a flush replaces a value.
func normalizeMvccInfo(info *kvrpcpb.MvccInfo) {
	if info.Lock != nil {
		info.Lock.LastChangeTs, info.Lock.VersionsToLastChange = 0, 0
	}
	info.Values = slices.DeleteFunc(info.Values, func(value *kvrpcpb.MvccValue) bool {
		isOwner := func(kind kvrpcpb.Op, startTS uint64, shortValue []byte) bool {
			return kind == kvrpcpb.Op_Put && startTS == value.StartTs && len(shortValue) == 0
		}
		return !isOwner(info.Lock.GetType(), info.Lock.GetStartTs(), info.Lock.GetShortValue()) &&
			!slices.ContainsFunc(info.Writes, func(w *kvrpcpb.MvccWrite) bool { return isOwner(w.Type, w.StartTs, w.ShortValue) })
	})
}

// normalizeSplit drops the IDs and peers of the new regions, provided that each
// has an ID of its own and at least one peer.
func normalizeSplit(response *kvrpcpb.SplitRegionResponse) {
	if len(response.Regions) == 0 {
		return
	}
	seenIDs := map[uint64]bool{0: true, response.Regions[len(response.Regions)-1].Id: true}
	for _, region := range response.Regions[:len(response.Regions)-1] {
		if !seenIDs[region.Id] && len(region.Peers) > 0 {
			if seenIDs[region.Id] = true; response.Left.GetId() == region.Id {
				response.Left.Id, response.Left.Peers = 0, nil
			}
			region.Id, region.Peers = 0, nil
		}
	}
}

// dropGarbage removes from a response what garbage collection at safePoint may
// or may not have removed yet. The newest Put at or below it must remain.
func dropGarbage(response proto.Message, safePoint uint64) {
	visitMessages(reflect.ValueOf(response), func(message any) {
		switch m := message.(type) {
		case *kvrpcpb.AssertionFailed:
			if m.Assertion == kvrpcpb.Assertion_Exist && m.ExistingCommitTs <= safePoint {
				m.ExistingStartTs, m.ExistingCommitTs = 0, 0
			}
		case *kvrpcpb.MvccInfo:
			hasSeenChange := false
			m.Writes = slices.DeleteFunc(m.Writes, func(w *kvrpcpb.MvccWrite) bool {
				if w.CommitTs > safePoint {
					return false
				}
				isLive := !hasSeenChange && w.Type == kvrpcpb.Op_Put
				hasSeenChange = hasSeenChange || w.Type == kvrpcpb.Op_Put || w.Type == kvrpcpb.Op_Del
				return !isLive
			})
		}
	})
}

func getRegionError(response proto.Message) *errorpb.Error {
	if carrier, hasField := response.(interface{ GetRegionError() *errorpb.Error }); hasField {
		return carrier.GetRegionError()
	}
	return nil
}

var errorFieldNames = []string{"region_error", "error", "errors"}

func hasError(response proto.Message) bool {
	found := false
	visitMessages(reflect.ValueOf(response), func(message any) {
		fields := reflect.ValueOf(message).Elem()
		for _, f := range listFields(fields.Type()) {
			found = found || (slices.Contains(errorFieldNames, f.name) && !isDefault(fields.Field(f.index)))
		}
	})
	return found
}

// checkExpectation compares the fields that expect lists. An error field that
// it does not list must be absent, and a listed error text must be contained.
func checkExpectation(expect map[string]any, response proto.Message) *Difference {
	expected := reflect.New(reflect.TypeOf(response).Elem())
	if err := decodeMessage(expect, expected.Interface(), "expect"); err != nil {
		return &Difference{"expect", "a valid response", err.Error()}
	}
	actual := reflect.ValueOf(cloneMessage(response))
	maskFields(expect, actual)
	return findDifference(expected, actual, field{}, "")
}

// maskFields clears the parts of value that tree does not mention.
func maskFields(tree any, value reflect.Value) {
	switch tree := tree.(type) {
	case string:
		if value.Kind() == reflect.String && value.Len() > 0 && tree != "" && strings.Contains(value.String(), tree) {
			value.SetString(tree)
		}
	case []any:
		for index := range min(len(tree), value.Len()) {
			maskFields(tree[index], value.Index(index))
		}
	case map[string]any:
		if value.Kind() != reflect.Pointer || value.IsNil() {
			return
		}
		for _, f := range listFields(value.Type().Elem()) {
			if inner, isListed := tree[f.name]; isListed {
				maskFields(inner, value.Elem().Field(f.index))
			} else if !slices.Contains(errorFieldNames, f.name) {
				value.Elem().Field(f.index).SetZero()
			}
		}
	}
}
