package differential

import (
	"bytes"
	"compress/gzip"
	"errors"
	"flag"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/gogo/protobuf/proto"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/trace"
)

const (
	recordedPath      = "../../internal/verify/trace/testdata/tikv-v8.5.8.jsonl.gz"
	recordedSeedCount = 60
	maxRecordAttempts = 5
)

var recordsAnswers = flag.Bool("record", false, "let TestRecordTiKVAnswers replace "+recordedPath)

// TestRecordedAnswers compares the model and the adapters with what real TiKV answered.
func TestRecordedAnswers(t *testing.T) {
	t.Parallel()
	steps := readTrace(t, recordedPath)
	v := variant{usesTiKVAsyncCommit: true}
	_, remote := v.startCluster(t, *firstSeed)
	replayer := trace.NewReplayer(remote, trace.Options{IsExact: true, Model: v.getModelConfig()})
	require.NoError(t, replayer.Replay(t.Context(), steps))
	t.Logf("%v answers=%d", replayer.Stats, replayer.Stats.AnswerCount)
	require.Greater(t, replayer.Stats.AnswerCount, steps.CountCommands()*3/4)
}

// TestRecordTiKVAnswers records the scenarios and generated sections, every third of them with lock waits.
func TestRecordTiKVAnswers(t *testing.T) {
	if !*recordsAnswers {
		t.Skip("-record is not set")
	}
	var section, recorded trace.Trace
	v := tikvVariants[0]
	replayer := trace.NewReplayer(v.startTiKV(t), trace.Options{
		IsExact: true, Model: v.getModelConfig(), Record: func(index int, answer proto.Message) { section[index].Answer = answer },
	})
	sections := readScenarios(t)
	for seed, count := uint64(1), 0; count < recordedSeedCount; seed++ {
		generated := trace.Generate(seed, trace.GeneratorOptions{HasLockWaits: true, Model: v.getModelConfig()})
		if count%3 != 0 || slices.ContainsFunc(generated, func(step trace.Step) bool { return step.IsBackground }) {
			sections, count = append(sections, generated), count+1
		}
	}
	for _, section = range sections {
		if slices.ContainsFunc(section, func(step trace.Step) bool { return step.Op == trace.OpSafePoint }) {
			continue
		}
		// A stale read may or may not raise max_ts, and with it every later commit timestamp.
		section = slices.DeleteFunc(section, func(step trace.Step) bool { return strings.Contains(step.String(), `"stale_read"`) })
		recordSection(t, replayer, section)
		recorded = append(recorded, section...)
	}
	var file bytes.Buffer
	writer := gzip.NewWriter(&file)
	_, err := io.WriteString(writer, recorded.String())
	require.NoError(t, errors.Join(err, writer.Close(), os.WriteFile(recordedPath, file.Bytes(), 0o600)))
	t.Log(replayer.Stats)
}

// recordSection repeats an incomplete recording, and logs the commands that remain without an answer:
// those that harm TiKV or whose answer varies, and all after a commit timestamp that the trace does not determine.
func recordSection(t *testing.T, replayer *trace.Replayer, section trace.Trace) {
	err := trace.ErrIncompleteRecording
	for attempt := 0; attempt < maxRecordAttempts && errors.Is(err, trace.ErrIncompleteRecording); attempt++ {
		for index := range section {
			section[index].Expect, section[index].Answer = nil, nil
		}
		err = replayer.Replay(t.Context(), section)
	}
	require.NoError(t, err, section[0].Note)
	unanswered := slices.DeleteFunc(slices.Clone(section), func(step trace.Step) bool { return step.Answer != nil })
	if count := unanswered.CountCommands(); count > 0 {
		t.Logf("%s: %d of %d commands have no answer", section[0].Note, count, section.CountCommands())
	}
}
