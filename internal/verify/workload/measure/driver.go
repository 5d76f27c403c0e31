package measure

import (
	"math/rand/v2"
	"sync"
	"time"
)

// backlogTimeout is how long after the window's end an open loop keeps starting
// overdue arrivals. The rest are reported as unstarted.
const backlogTimeout = 2 * time.Second

// Session runs one transaction for each call, like one SQL connection.
type Session func() (Kind, error)

// Driver generates the load of several front ends.
type Driver struct {
	// Rate is the total of open-loop arrivals a second. Zero selects the closed loop.
	Rate float64
	// SessionCount is the number of sessions of each front end: exact in the
	// closed loop, an upper bound in the open loop.
	SessionCount int
	// FirstFrontend and Seed select the random streams.
	FirstFrontend int
	Seed          uint64
}

// Run drives frontendCount front ends until the recorder's window stops and
// every started transaction has ended.
func (d Driver) Run(recorder *Recorder, frontendCount int, newSession func(frontendIndex int, random *rand.Rand) Session) {
	var group sync.WaitGroup
	for index := range frontendCount {
		random := rand.New(rand.NewPCG(d.Seed, uint64(d.FirstFrontend+index)))
		openSession := func() Session {
			return newSession(index, rand.New(rand.NewPCG(random.Uint64(), random.Uint64())))
		}
		if d.Rate > 0 {
			loop := &openLoop{recorder: recorder, openSession: openSession, unopenedCount: d.SessionCount}
			group.Go(func() { loop.run(d.Rate/float64(frontendCount), random) })
			continue
		}
		for range d.SessionCount {
			session := openSession()
			group.Go(func() { runClosedLoop(recorder, session) })
		}
	}
	group.Wait()
}

func runClosedLoop(recorder *Recorder, session Session) {
	for !recorder.window.IsStopped() {
		start := time.Now()
		kind, err := session()
		recorder.RecordTransaction(kind, start, err)
	}
}

// openLoop starts one front end's transactions at Poisson arrival times. The
// schedule never depends on the answers: while all sessions are busy, arrivals
// wait, and that wait is part of their latency. The backlog takes no memory,
// since it is only the distance between the schedule and the clock.
type openLoop struct {
	recorder      *Recorder
	openSession   func() Session
	unopenedCount int
	arrivals      chan time.Time
	sessions      sync.WaitGroup
}

func (l *openLoop) run(rate float64, random *rand.Rand) {
	l.arrivals = make(chan time.Time)
	defer l.sessions.Wait()
	defer close(l.arrivals)
	window := l.recorder.window
	timer := time.NewTimer(0)
	defer timer.Stop()
	for arrival := window.Start; ; {
		arrival = arrival.Add(time.Duration(min(random.ExpFloat64()/rate, 1e9) * float64(time.Second)))
		if delay := time.Until(arrival); delay > 0 {
			timer.Reset(delay)
			select {
			case <-timer.C:
			case <-window.stopped:
			}
		}
		if end, stopped := window.GetEnd(); stopped && arrival.After(end) {
			return
		}
		if !l.dispatch(arrival) {
			l.recorder.recordUnstarted(arrival)
		}
	}
}

// dispatch hands arrival to a session, and reports false if none was free before the backlog timeout.
func (l *openLoop) dispatch(arrival time.Time) bool {
	window := l.recorder.window
	if end, stopped := window.GetEnd(); stopped && time.Since(end) > backlogTimeout {
		return false
	}
	select {
	case l.arrivals <- arrival:
		return true
	default:
	}
	if l.unopenedCount > 0 {
		l.unopenedCount--
		session := l.openSession()
		l.sessions.Go(func() {
			for start, ok := arrival, true; ok; start, ok = <-l.arrivals {
				kind, err := session()
				l.recorder.RecordTransaction(kind, start, err)
			}
		})
		return true
	}
	select {
	case l.arrivals <- arrival:
		return true
	case <-window.stopped:
	}
	select {
	case l.arrivals <- arrival:
		return true
	case <-time.After(time.Until(window.end.Add(backlogTimeout))):
		return false
	}
}
