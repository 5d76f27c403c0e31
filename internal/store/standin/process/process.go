// Package process holds what the log and storage nodes of the stand-in store
// share: their common settings and the way in which they stop.
package process

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

// Environment is the disk and the network of one node.
type Environment struct {
	DataDirectory string
	// FS is the file system of DataDirectory; nil is the disk.
	FS vfs.FS
	// Listener is closed when the node stops.
	Listener net.Listener
	Dial     wire.DialFunc
	// Address is where other processes reach Listener.
	Address string
}

// failureStopTimeout bounds the cleanup after an error, because a task can be
// blocked on the disk that failed.
const failureStopTimeout = 2 * time.Second

// errStopped is the cause of a requested shutdown.
var errStopped = errors.New("node was stopped")

// Lifecycle stops a node on request or at its first error.
type Lifecycle struct {
	// Context ends when the node begins to stop.
	Context context.Context
	// Tasks holds the goroutines that use the node's resources.
	Tasks sync.WaitGroup

	role, address string
	cancel        context.CancelCauseFunc
	done          chan struct{}
	closeError    error
}

// NewLifecycle returns a running Lifecycle. role and address label its log messages.
func NewLifecycle(role, address string) *Lifecycle {
	lifecycle := &Lifecycle{role: role, address: address, done: make(chan struct{})}
	lifecycle.Context, lifecycle.cancel = context.WithCancelCause(context.Background())
	return lifecycle
}

// CloseAfterStop arranges that closeResources runs once Context has ended and
// Tasks have returned. It must be called once, after the first tasks have started.
func (l *Lifecycle) CloseAfterStop(closeResources func() error) {
	context.AfterFunc(l.Context, func() {
		closeDone := sync.OnceFunc(func() { close(l.done) })
		defer closeDone()
		if l.getFailure() != nil {
			defer time.AfterFunc(failureStopTimeout, closeDone).Stop()
		}
		l.Tasks.Wait()
		l.closeError = closeResources()
	})
}

// Fail stops the node. It does not block and takes no lock of the node.
func (l *Lifecycle) Fail(err error) {
	if l.Context.Err() == nil {
		slog.Error(l.role+" node stops", "address", l.address, "error", err)
	}
	l.cancel(err)
}

func (l *Lifecycle) getFailure() error {
	if cause := context.Cause(l.Context); !errors.Is(cause, errStopped) {
		return cause
	}
	return nil
}

// Done is closed once the node has stopped, on request or after an error.
func (l *Lifecycle) Done() <-chan struct{} { return l.done }

// Close stops the node and returns the error that stopped it earlier, if any.
func (l *Lifecycle) Close() error {
	l.cancel(errStopped)
	<-l.done
	if err := l.getFailure(); err != nil {
		return err
	}
	return l.closeError
}
