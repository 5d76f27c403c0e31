//go:build !race

// The simulation runs on one goroutine, so the race detector would only slow it down.

package admission

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/queuedelay"
)

// simulationStep divides every duration of a loadSimulation.
const simulationStep = time.Millisecond

// loadSimulation runs a loadModel as discrete events on one goroutine, which is far cheaper than
// loadModel.measure. It draws a new order for the events of each step, the adapters' ticks included.
type loadSimulation struct {
	loadModel
	random *rand.Rand
	// getLatency returns the duration of a store command that starts at elapsed.
	getLatency func(elapsed time.Duration) time.Duration
	elapsed    time.Duration
	// events is indexed by step.
	events   [][]func()
	adapters [adapterCount]simulatedAdapter

	// stores has one element for each adapter, or one for all.
	stores []simulatedStore

	lastTS uint64
	// The efficiency follows from commandCount. Without control the sessions commit in waves, which bias commitCount.
	commitCount, commandCount int64
	totalHoldTime             time.Duration
}

type simulatedStore struct {
	runningCount int
	queue        []storeCommand
}

type storeCommand struct {
	onStart, onEnd func()
}

type simulatedAdapter struct {
	*Controller
	storeIndex int
	control    overloadControl
	storeQueue queuedelay.Meter
	// waiters has the order of limiter.queue.
	waiters []*simulatedWaiter
}

type simulatedWaiter struct {
	*limiterWaiter
	startTS    uint64
	onAdmitted func()
}

// simulate returns the same figures as measure. The efficiency is relative to m.storeLatency.
func (m loadModel) simulate(t *testing.T, getLatency func(time.Duration) time.Duration) (efficiency float64, holdTime time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s := &loadSimulation{
			loadModel: m, random: rand.New(rand.NewPCG(m.seed, 0)), getLatency: getLatency,
			events: make([][]func(), (warmUpDuration+measuredDuration)/simulationStep), stores: make([]simulatedStore, 1),
		}
		for index := range s.adapters {
			adapter := &s.adapters[index]
			if m.adapterTimeOffset > 0 && index > 0 {
				adapter.storeIndex, s.stores = index, append(s.stores, simulatedStore{})
			}
			adapter.Controller = NewController()
			adapter.control = overloadControl{limiter: adapter.limiter, lastShortQueue: time.Now()}
			if !m.isControlDisabled {
				s.schedule(m.drawTickPhase(s.random)+tickInterval, func() { s.runTick(adapter) })
			}
		}
		for index := range m.sessionCount {
			s.schedule(m.getStartDelay(index), s.startTransaction)
		}
		s.runEvents()
		require.Positive(t, s.commitCount)
		efficiency, holdTime = m.computeEfficiency(s.commandCount/commandsPerTransaction), s.totalHoldTime/time.Duration(s.commitCount)
	})
	return efficiency, holdTime
}

// schedule drops an event after the end of the simulation.
func (s *loadSimulation) schedule(delay time.Duration, event func()) {
	if step := int((s.elapsed + delay) / simulationStep); step < len(s.events) {
		s.events[step] = append(s.events[step], event)
	}
}

func (s *loadSimulation) runEvents() {
	startTime := time.Now()
	for step := range s.events {
		if s.elapsed = time.Duration(step) * simulationStep; len(s.events[step]) > 0 {
			time.Sleep(s.elapsed - time.Since(startTime))
		}
		for pending := s.events[step]; len(pending) > 0; pending = s.events[step] {
			index, lastIndex := s.random.IntN(len(pending)), len(pending)-1
			event := pending[index]
			pending[index], s.events[step] = pending[lastIndex], pending[:lastIndex]
			event()
		}
		s.events[step] = nil
	}
}

func (s *loadSimulation) runTick(adapter *simulatedAdapter) {
	adapter.control.tick(time.Now(), adapter.storeQueue.TakeDelay())
	s.wakeWaiters(adapter)
	adapter.waiters = slices.DeleteFunc(adapter.waiters, func(waiter *simulatedWaiter) bool {
		if waiter.isDequeued.IsSet() {
			s.schedule(busyBackoff, func() { s.passLimiter(adapter, waiter.startTS, waiter.onAdmitted) })
		}
		return waiter.isDequeued.IsSet()
	})
	// As in waitForTick, a limiter without a limit is not polled.
	poll := func() { s.pollLimiter(adapter) }
	for delay := pollInterval; delay <= tickInterval && adapter.limiter.isLimited.Load(); delay += pollInterval {
		s.schedule(delay, poll)
	}
	s.schedule(tickInterval, func() { s.runTick(adapter) })
}

func (s *loadSimulation) pollLimiter(adapter *simulatedAdapter) {
	adapter.limiter.poll()
	s.wakeWaiters(adapter)
}

func (s *loadSimulation) startTransaction() {
	s.lastTS++
	startTS, adapter := s.lastTS, &s.adapters[s.lastTS%adapterCount]
	onLocked := func() {
		adapter.AddLockHolder(startTS)
		adapter.limiter.leave()
		s.wakeWaiters(adapter)
		second, third := s.chooseNextAdapter(adapter), s.chooseNextAdapter(adapter)
		second.limiter.countOther()
		third.limiter.countOther()
		lockTime := s.elapsed
		s.runCommand(second, func() {
			second.AddLockHolder(startTS)
			s.runCommand(third, func() {
				second.RemoveLockHolder(startTS)
				adapter.RemoveLockHolder(startTS)
				if s.elapsed >= warmUpDuration {
					s.commitCount++
					s.totalHoldTime += s.elapsed - lockTime
				}
				s.startTransaction()
			})
		})
	}
	if s.clientLatency > 0 {
		s.runCommand(adapter, func() { s.passLimiter(adapter, startTS, onLocked) })
	} else {
		s.passLimiter(adapter, startTS, func() { s.runCommand(adapter, onLocked) })
	}
}

func (s *loadSimulation) chooseNextAdapter(first *simulatedAdapter) *simulatedAdapter {
	if s.adapterTimeOffset == 0 {
		return first
	}
	return &s.adapters[s.random.IntN(adapterCount)]
}

// passLimiter is Controller.Admit for new work, with onAdmitted instead of a blocked goroutine.
func (s *loadSimulation) passLimiter(adapter *simulatedAdapter, startTS uint64, onAdmitted func()) {
	if adapter.limiter.tryEnter() {
		s.wakeWaiters(adapter)
		onAdmitted()
		return
	}
	s.wakeWaiters(adapter)
	index, _ := slices.BinarySearchFunc(adapter.waiters, startTS, func(w *simulatedWaiter, ts uint64) int { return cmp.Compare(w.startTS, ts) })
	waiter := adapter.limiter.enqueue(computeRank(startTS, 0), time.Now().Add(maxLimiterWait), Permit{})
	adapter.waiters = slices.Insert(adapter.waiters, index, &simulatedWaiter{waiter, startTS, onAdmitted})
	s.wakeWaiters(adapter)
}

func (s *loadSimulation) wakeWaiters(adapter *simulatedAdapter) {
	for len(adapter.waiters) > 0 && adapter.waiters[0].isAdmitted {
		s.schedule(0, adapter.waiters[0].onAdmitted)
		adapter.waiters = adapter.waiters[1:]
	}
}

func (s *loadSimulation) runCommand(adapter *simulatedAdapter, onEnd func()) {
	store := &s.stores[adapter.storeIndex]
	s.schedule(s.clientLatency, func() {
		store.queue = append(store.queue, storeCommand{adapter.storeQueue.BeginWait(), func() {
			if store.runningCount--; s.elapsed >= warmUpDuration {
				s.commandCount++
			}
			s.startStoreCommand(adapter.storeIndex)
			onEnd()
		}})
		s.startStoreCommand(adapter.storeIndex)
	})
}

func (s *loadSimulation) startStoreCommand(storeIndex int) {
	if store := &s.stores[storeIndex]; len(store.queue) > 0 && store.runningCount < s.storeConcurrency {
		store.runningCount++
		store.queue[0].onStart()
		s.schedule(s.getLatency(s.elapsed+time.Duration(storeIndex)*s.adapterTimeOffset), store.queue[0].onEnd)
		store.queue = store.queue[1:]
	}
}
