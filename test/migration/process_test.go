package migration

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// process is a child process, which gets SIGTERM when the test ends.
type process struct {
	t          *testing.T
	command    *exec.Cmd
	outputPath string
	// exited is closed after exitErr is set.
	exited  chan struct{}
	exitErr error
}

func startProcess(t *testing.T, arguments ...string) *process {
	p := &process{t: t, command: exec.Command(arguments[0], arguments[1:]...), outputPath: filepath.Join(t.TempDir(), "output"), exited: make(chan struct{})}
	output, err := os.Create(p.outputPath)
	require.NoError(t, err)
	defer output.Close()
	p.command.Stdout, p.command.Stderr = output, output
	require.NoError(t, p.command.Start())
	go func() {
		p.exitErr = p.command.Wait()
		close(p.exited)
	}()
	t.Cleanup(func() { p.stopWithSignal(syscall.SIGTERM) })
	return p
}

func (p *process) stopWithSignal(signal syscall.Signal) {
	// The calls fail only after the exit.
	_, _ = p.command.Process.Signal(signal), p.command.Process.Signal(syscall.SIGCONT)
	<-p.exited
}

// requireKill fails if the process has already ended.
func (p *process) requireKill() {
	p.t.Helper()
	p.stopWithSignal(syscall.SIGKILL)
	require.ErrorContains(p.t, p.exitErr, "killed", p.readOutput())
}

func (p *process) readOutput() string {
	content, err := os.ReadFile(p.outputPath)
	require.NoError(p.t, err)
	return string(content)
}

// waitUntil fails if the process exits first.
func (p *process) waitUntil(isDone func() bool) {
	p.t.Helper()
	for deadline := time.After(timeout); !isDone(); {
		select {
		case <-p.exited:
			require.True(p.t, isDone(), "%v exited with %v:\n%s", p.command, p.exitErr, p.readOutput())
		case <-deadline:
			p.t.Fatalf("%v made no progress in %v:\n%s", p.command, timeout, p.readOutput())
		case <-time.After(pollInterval):
		}
	}
}

// waitForOutput waits for a match of pattern in the output that follows the call.
func (p *process) waitForOutput(pattern string) {
	p.t.Helper()
	offset, expression := len(p.readOutput()), regexp.MustCompile(pattern)
	p.waitUntil(func() bool { return expression.MatchString(p.readOutput()[offset:]) })
}

func (p *process) requireSuccess() (output string) {
	p.t.Helper()
	select {
	case <-p.exited:
	case <-time.After(timeout):
		p.stopWithSignal(syscall.SIGKILL)
	}
	require.NoError(p.t, p.exitErr, "%v:\n%s", p.command, p.readOutput())
	return p.readOutput()
}
