package etcdmember

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/clock"
)

// etcd's Defragment stops all applies while it waits for the read transaction of a
// Snapshot, whose duration the client decides. So it waits for Member.databaseLock first.

const (
	snapshotMethod      = "/etcdserverpb.Maintenance/Snapshot"
	defragmentMethod    = "/etcdserverpb.Maintenance/Defragment"
	exclusiveLockWeight = math.MaxInt32
	// snapshotSendTimeout bounds one message of a Snapshot for which a Defragment waits.
	snapshotSendTimeout = 3 * time.Second
)

var (
	lockWeightsByMethod = map[string]int64{snapshotMethod: 1, defragmentMethod: exclusiveLockWeight}
	errSnapshotStalled  = status.Errorf(codes.Aborted, "etcd snapshot blocked a defragmentation, and its client read nothing for %v", snapshotSendTimeout)
)

// lockDatabase holds the part of m.databaseLock that method needs until ctx ends.
func (m *Member) lockDatabase(ctx context.Context, method string) error {
	weight, needsLock := lockWeightsByMethod[method]
	if !needsLock {
		return nil
	}
	if err := m.databaseLock.Acquire(ctx, weight); err != nil {
		return status.FromContextError(err).Err()
	}
	context.AfterFunc(ctx, func() { m.databaseLock.Release(weight) })
	return nil
}

// snapshotStream cancels a Snapshot that its client does not read while a Defragment waits.
type snapshotStream struct {
	grpc.ServerStream
	databaseLock *semaphore.Weighted
	cancel       context.CancelCauseFunc
}

// SendMsg implements grpc.ServerStream.
func (s *snapshotStream) SendMsg(message any) error {
	ctx, stopMonitor := context.WithCancel(s.Context())
	defer stopMonitor()
	go func() {
		for clock.Sleep(ctx, snapshotSendTimeout) == nil {
			// A weight of 0 is refused only if the lock has a waiter.
			if !s.databaseLock.TryAcquire(0) {
				s.cancel(errSnapshotStalled)
				return
			}
		}
	}()
	return s.ServerStream.SendMsg(message)
}
