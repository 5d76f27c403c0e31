package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const (
	// DefaultStallTimeout exceeds several of the 60 s after which FoundationDB repeats a failed or abandoned task.
	DefaultStallTimeout = 10 * time.Minute
	// startTimeout replaces it while no agent has taken the restore, or has read the backup without an error.
	// An abort then loses no work.
	startTimeout       = 75 * time.Second
	statusPollInterval = 500 * time.Millisecond

	stateQueued    = "queued"
	stateStarting  = "starting"
	stateCompleted = "completed"
	stateAborted   = "aborted"
	// stateUnsubmitted is the state of a tag that no fdbrestore has used.
	stateUnsubmitted = "uninitialized"
)

// errRestoreFailed means that the agents have not completed a restore, and that waiting longer is of no use.
var errRestoreFailed = errors.New("fdbrestore cannot finish")

var (
	// statusPattern matches the progress in the output of `fdbrestore status`, up to the backup's URL.
	statusPattern  = regexp.MustCompile(`(?ms)^Tag: (\S*)  UID: \w+  (State: (\w+)\s.*?)\s+URL: `)
	versionPattern = regexp.MustCompile(`(?s)\sURL: .*\sVersion: (\d{1,18})`)
)

// restoreStatus is the output of `fdbrestore status`, without credentials.
type restoreStatus struct {
	state string
	// progress changes only when the agents have done some work.
	progress string
	// lastError is the agents' newest one with its age, or empty.
	lastError string
	version   int64
}

func (r backupRestore) readStatus(ctx context.Context, tag string) (status restoreStatus, _ error) {
	// fdbrestore waits for an unavailable FoundationDB without a limit.
	ctx, cancel := context.WithTimeout(ctx, max(RequestTimeout, r.getStallTimeout()))
	defer cancel()
	output, err := r.runAction(ctx, "status", tag)
	if err != nil {
		return status, err
	}
	match := statusPattern.FindStringSubmatch(output)
	if match == nil || match[1] != tag && match[3] != stateUnsubmitted {
		// The output can have the credentials of an earlier call, which redact does not know.
		return status, fmt.Errorf("`fdbrestore status --tagname %s` printed no state for that tag", tag)
	}
	progress, lastError, _ := strings.Cut(r.request.Backup.redact(match[2]), "LastError:")
	status = restoreStatus{state: match[3], progress: strings.TrimSpace(progress), lastError: strings.TrimPrefix(strings.TrimSpace(lastError), "None")}
	if version := versionPattern.FindStringSubmatch(output); version != nil {
		status.version, _ = strconv.ParseInt(version[1], 10, 64) // At most 18 digits cannot overflow.
	}
	return status, nil
}

func (r backupRestore) getStallTimeout() time.Duration {
	return cmp.Or(r.request.StallTimeout, DefaultStallTimeout)
}

// waitForStatus returns the first status of tag that isExpected accepts. A restore has no failed state,
// because the agents repeat a failing task forever, so one without progress fails with errRestoreFailed.
func (r backupRestore) waitForStatus(ctx context.Context, tag string, isExpected func(restoreStatus) bool) (restoreStatus, error) {
	progressLog := rate.Sometimes{Interval: maxSilentDuration}
	// Only the intervals between answers count, because the agents cannot work while FoundationDB is unavailable.
	var stallDuration time.Duration
	for previous := (restoreStatus{}); ; stallDuration += statusPollInterval {
		status, err := r.readStatus(ctx, tag)
		if err != nil {
			return status, err
		} else if status.state == stateAborted || status.state == stateUnsubmitted {
			return status, fmt.Errorf("%w: its tag %s is %s", errRestoreFailed, tag, status.state)
		} else if isExpected(status) {
			return status, nil
		} else if status.progress != previous.progress {
			previous, stallDuration = status, 0
		}
		timeout := r.getStallTimeout()
		if status.state == stateQueued || status.state == stateStarting && status.lastError != "" {
			timeout = min(timeout, startTimeout)
		}
		if stallDuration >= timeout {
			return status, fmt.Errorf("%w: it has made no progress for %v (%s), and %s", errRestoreFailed, timeout, status.progress, status.describeStall())
		}
		progressLog.Do(func() {
			if status.lastError != "" {
				slog.Warn("restoring", "progress", status.progress, "last_error", status.lastError)
			} else {
				slog.Info("restoring", "progress", status.progress)
			}
		})
		if err := clock.Sleep(ctx, statusPollInterval); err != nil {
			return status, err
		}
	}
}

func (s restoreStatus) describeStall() string {
	if s.lastError != "" {
		return "the backup agents' last error is " + s.lastError
	} else if s.state == stateQueued {
		return "no backup_agent runs, or `fdbbackup pause` has paused them"
	}
	return "the backup agents report no error: check that they run and that FoundationDB accepts writes, or raise --stall-timeout"
}
