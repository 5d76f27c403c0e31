package trace

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"
	"unicode"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

// deviations holds the fields in which kvbridge differs from TiKV, by name. Each
// function reduces a message to the part in which both agree.
var deviations = map[string]func(message any){
	"key_error_text": func(message any) {
		if keyError, isMatch := message.(*kvrpcpb.KeyError); isMatch {
			keyError.Abort, keyError.Retryable = reduceErrorText(keyError.Abort), reduceErrorText(keyError.Retryable)
		}
	},

	"string_error_text": func(message any) {
		if response, isMatch := message.(interface{ GetError() string }); isMatch && response.GetError() != "" {
			reflect.ValueOf(message).Elem().FieldByName("Error").SetString("error")
		}
	},

	"region_error_text": func(message any) {
		if regionError, isMatch := message.(*errorpb.Error); isMatch {
			regionError.Message = ""
		}
	},

	"flashback_mark": func(message any) {
		if region, isMatch := message.(*metapb.Region); isMatch {
			region.IsInFlashback, region.FlashbackStartTs = false, 0
		}
	},

	"last_change": func(message any) {
		if lock, isMatch := message.(*kvrpcpb.MvccLock); isMatch {
			lock.LastChangeTs, lock.VersionsToLastChange = 0, 0
		}
	},

	"entry_size": func(message any) {
		if regionError, isMatch := message.(*errorpb.Error); isMatch && regionError.RaftEntryTooLarge != nil {
			regionError.Message, regionError.RaftEntryTooLarge.EntrySize = "", min(regionError.RaftEntryTooLarge.EntrySize, model.MaxEntryBytes+1)
		}
	},
}

// AllDeviations is the value of Options.RefusedDeviations for a replay on TiKV.
var AllDeviations = slices.Sorted(maps.Keys(deviations))

// errorNames are the words of TiKV's error texts that a client may match.
var errorNames = []string{
	"ApiVersionNotMatched", "Committed", "InvalidReqRange", "InvalidTxnTso", "KeyTooLarge", "LockForUpdateTsMismatch",
	"LockIfExistsFailed", "LockMissingAmendFail", "LockTsMismatch", "LockTypeNotMatch", "NonLockKeyConflict",
	"PessimisticLockNotFound", "PessimisticLockRolledBack", "TxnLockNotFound", "WriteConflict",
}

func reduceErrorText(text string) string {
	if text == "" {
		return ""
	}
	words := strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) })
	names := slices.DeleteFunc(slices.Clone(errorNames), func(name string) bool { return !slices.Contains(words, name) })
	return cmp.Or(strings.Join(names, " "), "error")
}
