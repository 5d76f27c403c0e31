package trace

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// TestModelGivesRecordedAnswers replays TiKV's recorded answers on a cluster that is the model itself.
func TestModelGivesRecordedAnswers(t *testing.T) {
	t.Parallel()
	file, err := os.Open("testdata/tikv-v8.5.8.jsonl.gz")
	require.NoError(t, err)
	steps, err := Parse(file)
	require.NoError(t, errors.Join(err, file.Close()))
	answerCount := 0
	for _, step := range steps {
		if step.Answer != nil {
			answerCount++
		}
	}
	// On a virtual clock no lock wait races with its timeout.
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster()
		cluster.state.UsesTiKVAsyncCommit = true
		replayer := NewReplayer(cluster, Options{IsExact: true, Model: cluster.state.Config})
		require.NoError(t, replayer.Replay(t.Context(), steps))
		require.Equal(t, answerCount, replayer.Stats.AnswerCount)
	})
	require.Greater(t, answerCount, 15_000)
}

// A misreading that the model and the cluster share is invisible to their
// comparison. This one was real.
func TestRecordedAnswersRejectSharedBug(t *testing.T) {
	t.Parallel()
	const rule = "state.records = state.records[index:]"
	path, err := filepath.Abs("../model/maintenance.go")
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(source), rule)
	mutatedPath, overlayPath := filepath.Join(t.TempDir(), "mutated.go"), filepath.Join(t.TempDir(), "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutatedPath}})
	require.NoError(t, errors.Join(err, os.WriteFile(overlayPath, overlay, 0o600),
		os.WriteFile(mutatedPath, []byte(strings.Replace(string(source), rule, "", 1)), 0o600)))
	output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-run=^TestModelGivesRecordedAnswers$", ".").CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, `differ from the recorded answer: line \d+ \(mvcc_get_by_start_ts\)`, string(output))
}
