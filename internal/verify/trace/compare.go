package trace

import (
	"bytes"
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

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

// Compare returns the first difference between the model's response and
// a cluster's, or nil. It ignores the fields that vary in TiKV itself; timestamps
// that follow from max_ts are compared exactly.
func Compare(expected, actual proto.Message) *Difference {
	expected, actual = alignResponses(expected, actual)
	return findDifference(reflect.ValueOf(expected), reflect.ValueOf(actual), field{}, "")
}

type mvccResponse interface{ GetInfo() *kvrpcpb.MvccInfo }

// alignResponses returns copies that are equal if the responses agree.
func alignResponses(expected, actual proto.Message) (alignedExpected, alignedActual proto.Message) {
	expected, actual = normalize(expected), normalize(actual)
	patterns := listTexts(expected)
	for index, text := range listTexts(actual) {
		if index < len(patterns) && model.MatchText(patterns[index].String(), text.String()) {
			text.Set(patterns[index])
		}
	}
	expectedMvcc, isMvcc := expected.(mvccResponse)
	if actualMvcc, _ := actual.(mvccResponse); isMvcc && actualMvcc != nil && expectedMvcc.GetInfo() != nil {
		dropOrphanValues(expectedMvcc.GetInfo(), actualMvcc.GetInfo().GetValues())
	}
	return expected, actual
}

func listTexts(response proto.Message) []reflect.Value {
	var texts []reflect.Value
	visitValues(reflect.ValueOf(response), field{}, func(value reflect.Value, _ field) {
		if value.Kind() == reflect.String && value.Len() > 0 {
			texts = append(texts, value)
		}
	})
	return texts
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
	case *kvrpcpb.LockInfo:
		m.DurationToLastUpdateMs = min(m.DurationToLastUpdateMs, 1)
		slices.SortFunc(m.SharedLockInfos, func(a, b *kvrpcpb.LockInfo) int { return cmp.Compare(a.LockVersion, b.LockVersion) })
	case *kvrpcpb.GetLockWaitInfoResponse:
		slices.SortFunc(m.Entries, func(a, b *deadlock.WaitForEntry) int { return cmp.Compare(a.Txn, b.Txn) })
	case *deadlock.WaitForEntry:
		m.WaitTime = 0
	case *kvrpcpb.SplitRegionResponse:
		normalizeSplit(m)
	case *metapb.Region:
		slices.SortFunc(m.Peers, func(a, b *metapb.Peer) int { return cmp.Compare(a.StoreId, b.StoreId) })
	case *errorpb.EpochNotMatch:
		m.CurrentRegions = dropLeftNeighbours(m.CurrentRegions)
	}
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

// dropOrphanValues drops the long values that nothing refers to, unless kept has
// one with the same start_ts. TiKV leaks them, as when a flush replaces a value.
func dropOrphanValues(info *kvrpcpb.MvccInfo, kept []*kvrpcpb.MvccValue) {
	info.Values = slices.DeleteFunc(info.Values, func(value *kvrpcpb.MvccValue) bool {
		isOwner := func(kind kvrpcpb.Op, startTS uint64, shortValue []byte) bool {
			return kind == kvrpcpb.Op_Put && startTS == value.StartTs && len(shortValue) == 0
		}
		return !isOwner(info.Lock.GetType(), info.Lock.GetStartTs(), info.Lock.GetShortValue()) &&
			!slices.ContainsFunc(kept, func(v *kvrpcpb.MvccValue) bool { return v.StartTs == value.StartTs }) &&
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
			dropOrphanValues(m, nil)
			if m.Lock != nil && m.Lock.LastChangeTs <= safePoint {
				m.Lock.LastChangeTs, m.Lock.VersionsToLastChange = 0, 0
			}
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
// it does not list must be absent, and each word of a listed text must be contained.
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
		isMissing := func(word string) bool { return !strings.Contains(value.String(), word) }
		if value.Kind() == reflect.String && value.Len() > 0 && tree != "" && !slices.ContainsFunc(strings.Fields(tree), isMissing) {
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
