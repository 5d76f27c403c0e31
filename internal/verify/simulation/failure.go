package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"runtime/pprof"
	"time"

	"github.com/parvane/kvbridge/internal/base/retry"
)

const (
	// FailurePrefix starts the line with which a run reports its failure.
	FailurePrefix = "simulation failed: "
	// livenessTimeout is the virtual time within which every operation must end.
	// It exceeds the duration of the faults plus client-go's longest backoff.
	livenessTimeout = 3 * time.Minute
	retryDelay      = 50 * time.Millisecond
)

// failRun prints the failure and exits. A cluster with a deadlock cannot be shut down.
func failRun(format string, arguments ...any) {
	fmt.Printf(FailurePrefix+format+"\n", arguments...)
	os.Exit(1)
}

// failLiveness is failRun with the stacks of all goroutines.
func failLiveness(format string, arguments ...any) {
	_ = pprof.Lookup("goroutine").WriteTo(os.Stdout, 1)
	failRun("violation of liveness: "+format, arguments...)
}

func requireNoError(description string, err error) {
	if err != nil {
		failRun("%s: %v", description, err)
	}
}

// logMonitor writes the nodes' log to standard output. It fails the run on a recovered
// panic or on corruption, which a client sees only as a transport error and retries.
type logMonitor struct{}

var defectPattern = regexp.MustCompile(`panicked|corrupt`)

func (logMonitor) Write(line []byte) (int, error) {
	if defectPattern.Match(line) {
		failRun("violation of an internal invariant: %s", line)
	}
	return os.Stdout.Write(line)
}

// requireCompletion fails the run unless operation returns within livenessTimeout.
func requireCompletion(description string, operation func()) {
	defer time.AfterFunc(livenessTimeout, func() { failLiveness("%s: not done after %v of virtual time", description, livenessTimeout) }).Stop()
	operation()
}

// retryUntilSuccess fails the run unless an attempt returns nil within livenessTimeout.
// The attempt's context never ends, since a cancellation could hide a deadlock.
func retryUntilSuccess(description string, attempt func(context.Context) error) {
	requireCompletion(description, func() {
		backoff := retry.Backoff{InitialDelay: retryDelay, MaxDelay: time.Second}
		for failureCount := 0; ; failureCount++ {
			err := attempt(context.Background())
			if err == nil {
				return
			}
			slog.Info("simulation retries", "operation", description, "error", err)
			time.Sleep(backoff.GetDelay(failureCount))
		}
	})
}
