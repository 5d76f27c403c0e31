package txn

import (
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const undecidedSlotBits = 8

// UndecidedLocks remembers pessimistic locks whose transactions have no record on the locked
// key. That holds until the lock is replaced, since a commit or a rollback removes it. Locks
// are compared by address, so an equal lock from a delayed request is unknown. A lock evicts
// the other one of its slot. A nil *UndecidedLocks remembers nothing.
type UndecidedLocks struct {
	slots [1 << undecidedSlotBits]atomic.Pointer[mvcc.Lock]
}

func (u *UndecidedLocks) getSlot(lock *mvcc.Lock) *atomic.Pointer[mvcc.Lock] {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	return &u.slots[lock.StartTS*fibonacciMultiplier>>(64-undecidedSlotBits)]
}

func (u *UndecidedLocks) hasLock(lock *mvcc.Lock) bool {
	return u != nil && u.getSlot(lock).Load() == lock
}

func (u *UndecidedLocks) addLock(lock *mvcc.Lock) {
	if u != nil {
		u.getSlot(lock).Store(lock)
	}
}
