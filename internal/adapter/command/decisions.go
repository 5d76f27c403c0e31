package command

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

// maxDecisionCount bounds the running decisions.
const maxDecisionCount = 4096

var errTooManyDecisions = errors.New("too many async commits are being decided")

// decisionID identifies the decision of one async commit.
type decisionID struct {
	startTS        uint64
	primaryKeyHash [sha256.Size]byte
	// isRemote separates the request to the primary key's owner from that owner's own work. Otherwise two
	// adapters between which the key has just moved would wait for each other.
	isRemote bool
}

// decision is one run. Its other fields are set before done is closed.
type decision struct {
	done         chan struct{}
	isRolledBack bool
	err          error
}

// decisionTable runs one decision for all concurrent requests that need it. A commit, a rollback
// and a fallback to two phases are final, so a request may join a run that began before it.
type decisionTable struct {
	mutex   sync.Mutex
	running map[decisionID]*decision
}

// waitForResult returns the result of decide for id. That runs in tasks, so no caller's timeout ends it.
func (t *decisionTable) waitForResult(
	ctx context.Context, tasks *backgroundTasks, id decisionID, decide func(context.Context) (isRolledBack bool, _ error),
) (isRolledBack bool, _ error) {
	run, err := t.findOrStartRun(tasks, id, decide)
	if err != nil {
		return false, err
	}
	defer scheduler.BeginWait(ctx, scheduler.WaitPeer).End()
	select {
	case <-run.done:
		return run.isRolledBack, run.err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (t *decisionTable) findOrStartRun(tasks *backgroundTasks, id decisionID, decide func(context.Context) (bool, error)) (*decision, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if run := t.running[id]; run != nil {
		return run, nil
	}
	if len(t.running) >= maxDecisionCount {
		return nil, errTooManyDecisions
	}
	run := &decision{done: make(chan struct{})}
	if !tasks.start(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, primaryCheckTimeout)
		defer cancel()
		run.isRolledBack, run.err = decide(ctx)
		t.finishRun(id, run)
	}) {
		return nil, errServiceClosed
	}
	if t.running == nil {
		t.running = map[decisionID]*decision{}
	}
	t.running[id] = run
	return run, nil
}

func (t *decisionTable) finishRun(id decisionID, run *decision) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.running, id)
	close(run.done)
}
