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
)

// simulationStep divides every duration of a loadSimulation.
const simulationStep = time.Millisecond

// loadSimulation runs a loadModel as discrete events on one goroutine, which is far cheaper than
// loadModel.measure. It draws a new order for the events of each step, the adapters' ticks included.
type loadSimulation struct {
	loadModel
	t      *testing.T
	random *rand.Rand
	// getLatency returns the duration of a store command that starts at elapsed.
	getLatency func(elapsed time.Duration) time.Duration
	elapsed    time.Duration
	// events is indexed by step.
	events   [][]func()
	adapters [adapterCount]simulatedAdapter

	storeRunningCount int
	storeQueue        []func()

	lastTS        uint64
	commitCount   int64
	totalHoldTime time.Duration
}

type simulatedAdapter struct {
	*Controller
	control overloadControl
	// waiters has the order of gate.queue.
	waiters []*simulatedWaiter
}

type simulatedWaiter struct {
	*gateWaiter
	// onGrant is nil once the waiter has left the queue.
	onGrant func(slot)
}

// simulate returns the same figures as measure. The efficiency is relative to m.storeLatency.
func (m loadModel) simulate(t *testing.T, getLatency func(time.Duration) time.Duration) (efficiency float64, holdTime time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s := &loadSimulation{
			loadModel: m, t: t, random: rand.New(rand.NewPCG(m.seed, 0)), getLatency: getLatency,
			events: make([][]func(), (warmUpDuration+measuredDuration)/simulationStep),
		}
		for index := range s.adapters {
			adapter := &s.adapters[index]
			adapter.Controller = NewController()
			adapter.control.gate = adapter.gate
			if !m.isControlDisabled {
				s.schedule(m.drawTickPhase(s.random)+tickInterval, func() { s.runTick(adapter) })
			}
		}
		for range m.sessionCount {
			s.schedule(0, s.startTransaction)
		}
		s.runEvents()
		require.Positive(t, s.commitCount)
		efficiency, holdTime = m.computeEfficiency(s.commitCount), s.totalHoldTime/time.Duration(s.commitCount)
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
	adapter.control.tick(time.Now(), adapter.takeLoadSample())
	s.wakeWaiters(adapter)
	s.schedule(tickInterval, func() { s.runTick(adapter) })
}

func (s *loadSimulation) startTransaction() {
	s.lastTS++
	adapter := &s.adapters[s.lastTS%adapterCount]
	s.passGate(adapter, s.lastTS, func(held slot) {
		s.runCommand(adapter, Write, held, func() {
			lockTime := s.elapsed
			s.runLockHolderCommand(adapter, Write, func() {
				s.runLockHolderCommand(adapter, Finish, func() {
					if s.elapsed >= warmUpDuration {
						s.commitCount++
						s.totalHoldTime += s.elapsed - lockTime
					}
					s.startTransaction()
				})
			})
		})
	})
}

// passGate is Controller.passGate for new work, with onGrant instead of a blocked goroutine.
func (s *loadSimulation) passGate(adapter *simulatedAdapter, startTS uint64, onGrant func(slot)) {
	if held, hasEntered := adapter.gate.tryEnter(true); hasEntered {
		onGrant(held)
		return
	}
	findIndex := func() int {
		index, _ := slices.BinarySearchFunc(adapter.waiters, startTS, func(w *simulatedWaiter, ts uint64) int { return cmp.Compare(w.startTS, ts) })
		return index
	}
	waiter := &simulatedWaiter{adapter.gate.enqueue(startTS), onGrant}
	adapter.waiters = slices.Insert(adapter.waiters, findIndex(), waiter)
	s.schedule(maxGateWait, func() {
		if waiter.onGrant != nil {
			index := findIndex()
			adapter.waiters = slices.Delete(adapter.waiters, index, index+1)
			adapter.gate.cancel(waiter.gateWaiter)
			s.schedule(busyBackoff, func() { s.passGate(adapter, startTS, onGrant) })
		}
	})
}

func (s *loadSimulation) wakeWaiters(adapter *simulatedAdapter) {
	for len(adapter.waiters) > 0 && len(adapter.waiters[0].granted) > 0 {
		waiter := adapter.waiters[0]
		onGrant := waiter.onGrant
		adapter.waiters, waiter.onGrant = adapter.waiters[1:], nil
		s.schedule(0, func() { onGrant(<-waiter.granted) })
	}
}

func (s *loadSimulation) runLockHolderCommand(adapter *simulatedAdapter, class Class, onEnd func()) {
	held, _ := adapter.gate.tryEnter(false)
	s.runCommand(adapter, class, held, onEnd)
}

func (s *loadSimulation) runCommand(adapter *simulatedAdapter, class Class, held slot, onEnd func()) {
	permit, err := adapter.admitForeground(s.t.Context(), class, commandOverheadBytes, held)
	if err != nil {
		s.t.Fatal(err)
	}
	s.storeQueue = append(s.storeQueue, func() {
		s.storeRunningCount--
		s.startStoreCommand()
		permit.Release()
		s.wakeWaiters(adapter)
		s.schedule(0, onEnd)
	})
	s.startStoreCommand()
}

func (s *loadSimulation) startStoreCommand() {
	if len(s.storeQueue) > 0 && s.storeRunningCount < s.storeConcurrency {
		s.storeRunningCount++
		s.schedule(s.getLatency(s.elapsed), s.storeQueue[0])
		s.storeQueue = s.storeQueue[1:]
	}
}
