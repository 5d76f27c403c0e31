package simulation

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	// replacedFilePattern must cover every mutex that is held during a call into the adapter.
	// A goroutine that waits for a sync.Mutex with a paused holder stops virtual time.
	replacedFilePattern  = regexp.MustCompile(`^/(adapter|base/eventqueue|format/topology)/.*\.go$`)
	replacedTypePattern  = regexp.MustCompile(`\bsync\.(Mutex|RWMutex|Once)\b`)
	packageClausePattern = regexp.MustCompile(`(?m)^package \w+$`)
)

// buildPreemptingBinary compiles this package's tests with the adapter's mutexes replaced
// by those of package preempt. It changes no source file and no line number.
func buildPreemptingBinary(t *testing.T) (binary string) {
	const preemptImport = `; import "github.com/parvane/kvbridge/internal/verify/simulation/preempt"`
	internalDirectory, err := filepath.Abs("../..")
	require.NoError(t, err)
	directory, replacements := t.TempDir(), map[string]string{}
	require.NoError(t, filepath.WalkDir(internalDirectory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !replacedFilePattern.MatchString(path[len(internalDirectory):]) {
			return err
		}
		source, err := os.ReadFile(path)
		if err != nil || !replacedTypePattern.Match(source) {
			return err
		}
		source = packageClausePattern.ReplaceAll(replacedTypePattern.ReplaceAll(source, []byte("preempt.$1")), []byte("$0"+preemptImport))
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		// The declaration keeps both imports in use, also if only a comment names a mutex.
		return os.WriteFile(replacements[path], append(source, "var _ sync.Locker = new(preempt.Mutex)\n"...), 0o600)
	}))
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "preempting.test")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay="+overlayPath, "-vet=off", "-c", "-o", binary, ".").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}
