package trace

import (
	"fmt"
	"maps"
	"os/exec"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/model"
)

func TestGenerateIsDeterministic(t *testing.T) {
	require.Equal(t, Generate(7, allFeatures).String(), Generate(7, allFeatures).String())
	require.NotEqual(t, Generate(7, allFeatures).String(), Generate(8, allFeatures).String())
}

// errorNames are the words of TiKV's error texts that a client may match.
var errorNames = []string{
	"ApiVersionNotMatched", "Committed", "InvalidReqRange", "InvalidTxnTso", "KeyTooLarge", "LockForUpdateTsMismatch",
	"LockIfExistsFailed", "LockMissingAmendFail", "LockTsMismatch", "LockTypeNotMatch", "NonLockKeyConflict",
	"PessimisticLockNotFound", "PessimisticLockRolledBack", "TxnLockNotFound", "WriteConflict",
}

// listResponseKinds names the response fields, enum values and error names that
// a response holds.
func listResponseKinds(step Step, response proto.Message) []string {
	var kinds []string
	fields := reflect.ValueOf(response).Elem()
	for _, f := range listFields(fields.Type()) {
		if !isDefault(fields.Field(f.index)) {
			kinds = append(kinds, step.Op+"."+f.name)
		}
	}
	visitMessages(reflect.ValueOf(normalize(response)), func(message any) {
		fields := reflect.ValueOf(message).Elem()
		for _, f := range listFields(fields.Type()) {
			name, value := fields.Type().Name()+"."+f.name, fields.Field(f.index)
			switch {
			case f.enumValues != nil:
				kinds = append(kinds, fmt.Sprint(name, "=", value.Interface()))
			case value.Kind() == reflect.String:
				kinds = append(kinds, strings.FieldsFunc(value.String(), func(r rune) bool { return !unicode.IsLetter(r) })...)
			}
			if !isDefault(value) {
				kinds = append(kinds, name)
			}
		}
		if regionError, isError := message.(*errorpb.Error); isError && regionError.Size() == (&errorpb.Error{Message: regionError.Message}).Size() {
			kinds = append(kinds, "message-only region error")
		}
	})
	return kinds
}

// listExpectedKinds derives its list from the protocol's messages, less what a
// healthy TiKV never sends in a sequential trace.
func listExpectedKinds() []string {
	kinds := append(slices.Clone(errorNames), "message-only region error")
	for _, command := range model.Commands {
		for _, f := range listFields(reflect.TypeOf(command.NewResponse()).Elem()) {
			kinds = append(kinds, command.Name+"."+f.name)
		}
	}
	for _, message := range []any{
		kvrpcpb.KeyError{}, errorpb.Error{}, kvrpcpb.LockInfo{}, kvrpcpb.WriteConflict{}, kvrpcpb.KvPair{}, kvrpcpb.AssertionFailed{},
		kvrpcpb.PessimisticLockKeyResult{}, kvrpcpb.CheckTxnStatusResponse{}, kvrpcpb.MvccInfo{}, kvrpcpb.Deadlock{},
	} {
		messageType := reflect.TypeOf(message)
		for _, f := range listFields(messageType) {
			kinds = append(kinds, messageType.Name()+"."+f.name)
			for value := range f.enumValues {
				kinds = append(kinds, messageType.Name()+"."+f.name+"="+value)
			}
		}
	}
	neverSent := regexp.MustCompile(`exec_details|is_txn_file|skip_resolving_lock|deadlock_key$|commit_ts_too_large|=(Unknown|None)$|` +
		`lock_type=(Rollback|Insert|CheckNotExists|SharedPessimisticLock)|^pessimistic_lock\.(commit_ts|value)$|^split_region\.errors|` +
		`^raw_get_key_ttl\.(ttl|not_found)|^(prepare_flashback|scan_lock|mvcc_get_by_start_ts|get_lock_wait_info)\.error|` +
		`^(get_lock_wait_info|unsafe_destroy_range)\.region_error|` +
		// These region errors come from load, faults and Raft, which the model lacks.
		`^Error\.(message|server_is_busy|stale_command|max_timestamp_not_synced|read_index_not_ready|proposal_in_merging_mode|` +
		`data_is_not_ready|region_not_initialized|disk_full|RecoveryInProgress|is_witness|bucket_version_not_match)`)
	return slices.DeleteFunc(kinds, neverSent.MatchString)
}

func TestGeneratorReachesEveryResponseKind(t *testing.T) {
	t.Parallel()
	missing := map[string]bool{}
	for _, kind := range listExpectedKinds() {
		missing[kind] = true
	}
	// The differential test in CI runs more seeds than these.
	for seed := range uint64(700) {
		require.NoError(t, Simulate(Generate(seed, allFeatures), model.Config{}, func(step Step, response proto.Message) {
			for _, kind := range listResponseKinds(step, response) {
				delete(missing, kind)
			}
		}))
	}
	require.Empty(t, slices.Sorted(maps.Keys(missing)))
}

// TestGenerateForCoverage is the workload of the test below.
func TestGenerateForCoverage(t *testing.T) {
	t.Parallel()
	if testing.CoverMode() == "" {
		t.Skip("TestGeneratorCoversModel runs it with coverage")
	}
	for seed := range uint64(300) {
		require.NoError(t, Simulate(Generate(seed, allFeatures), model.Config{}, nil))
	}
}

func TestGeneratorCoversModel(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), "go", "test", "-run=^TestGenerateForCoverage$", "-coverpkg=../model", ".").CombinedOutput()
	require.NoError(t, err, string(output))
	match := regexp.MustCompile(`coverage: ([0-9.]+)%`).FindSubmatch(output)
	require.NotNil(t, match, string(output))
	percent, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	t.Logf("generated traces cover %.1f%% of the model's statements", percent)
	require.GreaterOrEqual(t, percent, 95.0)
}
