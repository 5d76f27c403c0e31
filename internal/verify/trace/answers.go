package trace

import (
	"bytes"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// An answer is a recorded response without anything that depends on the
// cluster, the key prefix or the time of the replay.

// clusterFieldNames are the numbers that an answer omits.
var clusterFieldNames = []string{
	"id", "region_id", "store_id", "request_store_id", "actual_store_id", "request_peer_id", "store_peer_id",
	"conf_ver", "version", "key_hash", "deadlock_key_hash", "entry_size", "checksum",
}

var (
	timestampPattern     = regexp.MustCompile(`(TimeStamp\(|_ts[: ])\d+`)
	clusterNumberPattern = regexp.MustCompile(`\b(region|id|mine|entry size|store_id)(:? )\d+( != \d+)?`)
)

// toAnswer reduces a response that agreed with expected. A text keeps the
// wildcards of expected in place of the cluster's source locations.
func (m mapping) toAnswer(expected, response proto.Message) proto.Message {
	_, answer := alignResponses(expected, response)
	toDecimal := func(key []byte) string {
		return strings.ReplaceAll(strings.Trim(fmt.Sprintf("%d", key), "[]"), " ", ", ")
	}
	prefixReplacer := strings.NewReplacer(
		toDecimal(m.prefix), "PREFIX", fmt.Sprintf("%X", m.prefix), "PREFIX",
		toDecimal(m.getPrefixEnd()), "PREFIX_END", fmt.Sprintf("%X", m.getPrefixEnd()), "PREFIX_END")
	visitMessages(reflect.ValueOf(answer), func(message any) {
		switch message := message.(type) {
		case *kvrpcpb.MvccInfo:
			dropOrphanValues(message, nil)
		case *kvrpcpb.KeyError:
			if conflict := message.Conflict; conflict.GetReason() == kvrpcpb.WriteConflict_RcCheckTs && conflict.ConflictCommitTs != 0 {
				// This key ends in an absolute timestamp.
				conflict.Key, message.Retryable = conflict.Key[:max(0, len(conflict.Key)-8)], "WriteConflict"
			}
		}
	})
	answer = m.unmapResponse(answer)
	visitValues(reflect.ValueOf(answer), field{}, func(value reflect.Value, f field) {
		switch {
		case slices.Contains(clusterFieldNames, f.name):
			value.SetZero()
		case isBytes(value) && bytes.HasPrefix(value.Bytes(), m.getPrefixEnd()):
			value.SetZero()
		case value.Kind() == reflect.String:
			value.SetString(m.unmapNumbers(prefixReplacer.Replace(value.String())))
		}
	})
	return answer
}

func (m mapping) unmapNumbers(text string) string {
	return timestampPattern.ReplaceAllStringFunc(clusterNumberPattern.ReplaceAllString(text, "${1}${2}N"), func(match string) string {
		label := strings.TrimRight(match, "0123456789")
		ts, _ := strconv.ParseUint(match[len(label):], 10, 64)
		return label + strconv.FormatUint(m.unmapTimestamp(ts), 10)
	})
}

// isRecordable excludes the responses that differ between two correct clusters,
// and those of a read that fails with an absolute timestamp inside its key.
func (r *run) isRecordable(step Step, expected, response proto.Message) bool {
	isOutsideRegion := getContext(step.Request).GetIsolationLevel() == kvrpcpb.IsolationLevel_RC && strings.Contains(expected.String(), "is not in region")
	return !r.hasRaisedCommitTS && r.safePoint == 0 && !isOutsideRegion && Compare(expected, response) == nil
}

// checkAnswer compares an accepted response with the step's recorded answer,
// and passes it to Options.Record.
func (r *run) checkAnswer(index int, expected, response proto.Message) error {
	step := r.section[index]
	if (step.Answer == nil && r.options.Record == nil) || !r.options.IsExact || expected == nil || !r.isRecordable(step, expected, response) {
		return nil
	}
	answer := r.toAnswer(expected, response)
	if r.options.Record != nil {
		r.options.Record(index, answer)
	}
	if step.Answer == nil {
		return nil
	}
	r.Stats.AnswerCount++
	if difference := Compare(step.Answer, answer); difference != nil {
		return fmt.Errorf("the model and the cluster differ from the recorded answer: %w",
			&Mismatch{step, index, difference, encodeMessage(step.Answer), encodeMessage(answer), nil})
	}
	return nil
}
