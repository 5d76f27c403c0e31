// Package preempt pauses goroutines where they lock or unlock a mutex. Virtual time never
// preempts a goroutine, so without it the simulation misses races of a few instructions.
// The simulation's -preempt flag substitutes these types for those of package sync.
package preempt

import (
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// One call site in 1<<selectedSiteBits is selected in a run.
	selectedSiteBits = 4
	// Every other site pauses once in backgroundPeriod calls, for up to maxBackgroundPause.
	backgroundPeriod   = 800
	maxBackgroundPause = 5 * time.Millisecond
)

// Schedule says where and how long goroutines pause. Pausing a few sites often
// opens one race wide, and leaves the cluster fast enough to reach it.
type Schedule struct {
	// SiteSalt selects the call sites.
	SiteSalt uint64
	// A selected site pauses once in Period calls, for up to MaxPause.
	Period   int
	MaxPause time.Duration
}

var (
	currentSchedule atomic.Pointer[Schedule]
	pauseCount      atomic.Int64
)

// SetSchedule starts the pauses, or ends them if schedule is nil.
func SetSchedule(schedule *Schedule) { currentSchedule.Store(schedule) }

// GetPauseCount returns the number of pauses so far.
func GetPauseCount() int64 { return pauseCount.Load() }

// pauseAtRandom must be called directly by a method of Mutex.
func pauseAtRandom() {
	schedule := currentSchedule.Load()
	if schedule == nil {
		return
	}
	var maxPause time.Duration
	if rand.IntN(backgroundPeriod) == 0 {
		maxPause = maxBackgroundPause
	} else if rand.IntN(schedule.Period) == 0 {
		const fibonacciMultiplier, skippedFrameCount = 0x9e3779b97f4a7c15, 3
		var site [1]uintptr
		runtime.Callers(skippedFrameCount, site[:])
		if (uint64(site[0])*fibonacciMultiplier^schedule.SiteSalt)*fibonacciMultiplier>>(64-selectedSiteBits) == 0 {
			maxPause = schedule.MaxPause
		}
	}
	if maxPause > 0 && !isReleasingGRPCBuffer() {
		pauseCount.Add(1)
		time.Sleep(rand.N(maxPause))
	}
}

// isReleasingGRPCBuffer reports whether gRPC has called the caller to release a buffer. gRPC can
// hold a sync.Mutex then, and a goroutine that waits for it would stop virtual time.
func isReleasingGRPCBuffer() bool {
	var callers [32]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers[:])])
	for {
		frame, hasMore := frames.Next()
		if isRelease := strings.HasPrefix(frame.Function, "google.golang.org/grpc/mem."); isRelease || !hasMore {
			return isRelease
		}
	}
}

// Mutex replaces sync.Mutex. Its waiters block on a sync.Cond, which lets virtual
// time advance while the holder is paused.
type Mutex struct {
	state    sync.Mutex
	unlocked sync.Cond
	isLocked bool
}

// Lock can pause before it locks m.
func (m *Mutex) Lock() {
	pauseAtRandom()
	m.state.Lock()
	defer m.state.Unlock()
	if m.unlocked.L == nil {
		m.unlocked.L = &m.state
	}
	for m.isLocked {
		m.unlocked.Wait()
	}
	m.isLocked = true
}

// TryLock locks m if it is unlocked, and reports whether it did.
func (m *Mutex) TryLock() bool {
	m.state.Lock()
	defer m.state.Unlock()
	wasLocked := m.isLocked
	m.isLocked = true
	return !wasLocked
}

// Unlock can pause after it has unlocked m.
func (m *Mutex) Unlock() {
	m.state.Lock()
	m.isLocked = false
	m.unlocked.Signal()
	m.state.Unlock()
	pauseAtRandom()
}

// RWMutex replaces sync.RWMutex. Its readers exclude each other.
type RWMutex struct{ Mutex }

// RLock is Lock.
func (m *RWMutex) RLock() { m.Lock() }

// RUnlock is Unlock.
func (m *RWMutex) RUnlock() { m.Unlock() }

// Once replaces sync.Once, whose waiters would stop virtual time.
type Once struct {
	mutex  Mutex
	hasRun bool
}

// Do calls run unless an earlier call has.
func (o *Once) Do(run func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.hasRun {
		o.hasRun = true
		run()
	}
}
