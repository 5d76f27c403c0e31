// Package mutation shows that tests fail on injected bugs. It compiles each bug
// into a test binary with the go command's -overlay flag, and changes no source file.
//
// The variable KVBRIDGE_MUTATION_TEST selects how much is done:
//
//	(empty)  check that each bug's Original occurs exactly once
//	quick    also compile each bug, and run the tests of each Suite that is not IsSlow
//	1        run the tests of every Suite
//
// A table of rules that each have a test looks like this:
//
//	func TestRaceTestsCatchBugs(t *testing.T) {
//		mutation.Suite{}.Run(t, []mutation.Bug{
//			{Name: "no fence", File: "commit.go", Original: "fence, marker", Replacement: "marker", Test: "TestLateCommitIsFenced"},
//		})
//	}
package mutation

import (
	"bufio"
	"cmp"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	levelVariable = "KVBRIDGE_MUTATION_TEST"
	quickLevel    = "quick"
	// testNameSuffix is how .ci/run selects the tests that call Suite.Run.
	testNameSuffix = "Bugs"
	// anyFailure matches the output of a failed or crashed test.
	anyFailure = `--- FAIL: .*|^panic: .*|^fatal error: .*`
)

// Bug replaces the only occurrence of Original in File.
type Bug struct {
	Name string
	// File is relative to Suite.SourceDirectory.
	File                  string
	Original, Replacement string
	// Test is the name of the test that must fail. It defaults to Suite.Test.
	Test string
	// Expected is a regular expression that a line of the test's output must match.
	// It defaults to Suite.Expected, and then to any test failure.
	Expected string
}

// Suite says how to run the tests of a table of bugs. The zero value runs tests of the calling package.
type Suite struct {
	// SourceDirectory and TestDirectory are relative to the calling test's package.
	SourceDirectory, TestDirectory string
	// Test and Expected are the defaults of the fields of Bug.
	Test, Expected string
	// Arguments are passed to the test binary.
	Arguments []string
	// UsesTemporaryDirectory runs the test binary in an empty directory instead of TestDirectory.
	UsesTemporaryDirectory bool
	// IsSlow marks tests that take too long for CI, which then only compiles the bugs.
	IsSlow bool
}

// Run checks each bug in a subtest.
func (s Suite) Run(t *testing.T, bugs []Bug) {
	require.True(t, strings.HasSuffix(t.Name(), testNameSuffix), "test name %s does not end in %q, so CI would not run its bugs", t.Name(), testNameSuffix)
	level := os.Getenv(levelVariable)
	runsTests := level != "" && (level != quickLevel || !s.IsSlow)
	if runsTests && s.Test != "" {
		require.Empty(t, s.findBug(t, s.buildTestBinary(t, ""), Bug{Expected: anyFailure}), "%s fails without an injected bug", s.Test)
	}
	for _, bug := range bugs {
		t.Run(bug.Name, func(t *testing.T) {
			path, err := filepath.Abs(filepath.Join(s.SourceDirectory, bug.File))
			require.NoError(t, err)
			overlayPath := writeOverlay(t, path, bug)
			if level == "" {
				return
			}
			t.Parallel()
			if !runsTests {
				runGoCommand(t, filepath.Dir(path), "build", "-overlay="+overlayPath, ".")
				return
			}
			failure := s.findBug(t, s.buildTestBinary(t, overlayPath), bug)
			require.NotEmpty(t, failure, "the tests did not report the injected bug")
			t.Logf("%.300s", failure)
		})
	}
}

func (s Suite) buildTestBinary(t *testing.T, overlayPath string) string {
	binary := filepath.Join(t.TempDir(), "mutated.test")
	runGoCommand(t, s.TestDirectory, "test", "-overlay="+overlayPath, "-vet=off", "-ldflags=-s -w", "-c", "-o", binary, ".")
	return binary
}

func writeOverlay(t *testing.T, path string, bug Bug) (overlayPath string) {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), bug.Original), "the bug no longer applies: occurrences of %q in %s", bug.Original, bug.File)
	directory := t.TempDir()
	mutatedPath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mutatedPath, []byte(strings.Replace(string(source), bug.Original, bug.Replacement, 1)), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

func runGoCommand(t *testing.T, directory string, arguments ...string) {
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "the bug does not compile: %s", output)
}

// findBug returns the first match of the expected failure in the test's output, or "". It
// does not wait for the exit, since a test can retry for minutes on data that a bug has corrupted.
func (s Suite) findBug(t *testing.T, binary string, bug Bug) string {
	pattern := regexp.MustCompile(cmp.Or(bug.Expected, s.Expected, anyFailure))
	arguments := append([]string{"-test.v", "-test.run=^" + cmp.Or(bug.Test, s.Test) + "$"}, s.Arguments...)
	command := exec.CommandContext(t.Context(), binary, arguments...)
	if command.Dir = s.TestDirectory; s.UsesTemporaryDirectory {
		command.Dir = t.TempDir()
	}
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	defer func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}()
	return findFirstMatch(output, pattern)
}

func findFirstMatch(output io.Reader, pattern *regexp.Regexp) string {
	for reader := bufio.NewReader(output); ; {
		line, err := reader.ReadString('\n')
		if match := pattern.FindString(line); match != "" || err != nil {
			return match
		}
	}
}
