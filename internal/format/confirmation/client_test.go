package confirmation

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"
	"pgregory.net/rapid"
)

const (
	clusterID, currentTermID = 7, 11
	nearDelay                = 100 * time.Microsecond
	defaultStoreDelay        = time.Millisecond
)

var errDeposed = errors.New("lease has a successor")

// fixture has a client whose lease is currentTermID, two members whose addresses are their names, and a store.
type fixture struct {
	t              *testing.T
	client         *Client
	members        map[string]*testMember
	storeDelay     atomic.Int64
	isDeposed      atomic.Bool
	storeCallCount atomic.Int64
}

type testMember struct {
	identity Identity
	termID   atomic.Uint64
	// replyDelay lies between the creation of a report and its arrival.
	replyDelay   atomic.Int64
	requestCount atomic.Int64
	dialCount    atomic.Int64
	stop         atomic.Pointer[context.CancelFunc]
}

// delayedConnection delivers each write after the member's replyDelay, and in order.
type delayedConnection struct {
	net.Conn
	member   *testMember
	ctx      context.Context
	previous chan struct{}
}

func (c *delayedConnection) Write(data []byte) (int, error) {
	copied, previous, done := bytes.Clone(data), c.previous, make(chan struct{})
	timer := time.After(time.Duration(c.member.replyDelay.Load()))
	c.previous = done
	go func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		select {
		case <-timer:
			_, _ = c.Conn.Write(copied)
		case <-c.ctx.Done():
		}
	}()
	return len(data), nil
}

func (f *fixture) dialMember(ctx context.Context, address string) (net.Conn, error) {
	member, listener := f.members[address], bufconn.Listen(4096)
	member.dialCount.Add(1)
	lifetime, stop := context.WithCancel(f.t.Context())
	member.stop.Store(&stop)
	go func() {
		if connection, err := listener.Accept(); err == nil {
			Serve(lifetime, &delayedConnection{Conn: connection, member: member, ctx: lifetime}, member.identity, func() Report {
				member.requestCount.Add(1)
				return Report{TermID: member.termID.Load()}
			})
		}
	}()
	return listener.DialContext(context.WithoutCancel(ctx))
}

func runWithFixture(t *testing.T, configure func(*fixture), run func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, members: map[string]*testMember{}}
		var members []Member
		for _, name := range []string{"b", "c"} {
			f.members[name] = &testMember{identity: ComputeIdentity(clusterID, name)}
			f.members[name].termID.Store(currentTermID)
			members = append(members, Member{Identity: f.members[name].identity, Address: name})
		}
		f.setReplyDelay(nearDelay)
		f.storeDelay.Store(int64(defaultStoreDelay))
		f.client = NewClient(Config{
			ListMembers: func(context.Context) ([]Member, error) { return members, nil }, Dial: f.dialMember,
			AcceptsReport: func(report Report) bool { return report.TermID == currentTermID }, ConfirmByStore: f.confirmByStore,
		})
		if configure != nil {
			configure(f)
		}
		go f.client.Run(t.Context())
		time.Sleep(time.Second)
		run(t, f)
		time.Sleep(time.Second)
	})
}

func (f *fixture) setReplyDelay(delay time.Duration) {
	for _, member := range f.members {
		member.replyDelay.Store(int64(delay))
	}
}

func (f *fixture) confirmByStore() (err error) {
	if f.storeCallCount.Add(1); f.isDeposed.Load() {
		err = errDeposed
	}
	time.Sleep(time.Duration(f.storeDelay.Load()))
	return err
}

// depose starts a term on one member.
func (f *fixture) depose(memberName string) {
	f.isDeposed.Store(true)
	f.members[memberName].termID.Store(currentTermID + 2)
}

func (f *fixture) startCall() <-chan error {
	result := make(chan error, 1)
	f.client.Start(func(err error) { result <- err })
	synctest.Wait()
	return result
}

// measureCall returns the virtual duration of a successful call.
func (f *fixture) measureCall() time.Duration {
	startTime := time.Now()
	require.NoError(f.t, <-f.startCall())
	return time.Since(startTime)
}

func TestNearMembersConfirmInOneRoundTripWithoutTheStore(t *testing.T) {
	runWithFixture(t, nil, func(t *testing.T, f *fixture) {
		for range 100 {
			require.Equal(t, nearDelay, f.measureCall())
		}
		time.Sleep(time.Second)
		require.Zero(t, f.storeCallCount.Load())
		require.EqualValues(t, 100, f.members["c"].requestCount.Load())
		require.EqualValues(t, 1, f.members["c"].dialCount.Load())
	})
}

func TestCallsDuringARoundShareTheNextOne(t *testing.T) {
	runWithFixture(t, nil, func(t *testing.T, f *fixture) {
		for range 50 {
			f.startCall()
		}
		require.Equal(t, 2*nearDelay, f.measureCall())
		require.EqualValues(t, 2, f.members["c"].requestCount.Load())
	})
}

func TestEveryMemberMustReportTheTerm(t *testing.T) {
	for _, name := range []string{"b", "c"} {
		runWithFixture(t, nil, func(t *testing.T, f *fixture) {
			f.depose(name)
			require.ErrorIs(t, <-f.startCall(), errDeposed)
		})
	}
}

func TestMembersWithoutATermConfirmNothing(t *testing.T) {
	runWithFixture(t, func(f *fixture) { f.client.config.AcceptsReport = func(Report) bool { return true } }, func(t *testing.T, f *fixture) {
		f.depose("b")
		require.ErrorIs(t, <-f.startCall(), errDeposed)
		f.members["b"].termID.Store(0)
		f.members["c"].termID.Store(0)
		require.ErrorIs(t, <-f.startCall(), errDeposed)
	})
}

func TestOnlyTheListedMembersConfirm(t *testing.T) {
	for name, configure := range map[string]func(*fixture){
		"member at another's address": func(f *fixture) { f.members["c"] = f.members["b"] },
		"member of another cluster":   func(f *fixture) { f.members["c"].identity = ComputeIdentity(clusterID+1, "c") },
		"no member": func(f *fixture) {
			f.client.config.ListMembers = func(context.Context) ([]Member, error) { return nil, nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, configure, func(t *testing.T, f *fixture) {
				f.isDeposed.Store(true)
				require.ErrorIs(t, <-f.startCall(), errDeposed)
			})
		})
	}
}

func TestDelayedAnswerConfirmsNoLaterCall(t *testing.T) {
	for name, test := range map[string]struct{ replyDelay, storeDelay, gap time.Duration }{
		"call during a round":            {replyDelay: nearDelay, storeDelay: defaultStoreDelay},
		"overlapping rounds":             {replyDelay: 3 * overlapInterval, storeDelay: defaultStoreDelay, gap: overlapInterval},
		"reports after the store's":      {replyDelay: 10 * time.Millisecond, storeDelay: 4 * time.Millisecond, gap: 7 * time.Millisecond},
		"store call of an earlier round": {replyDelay: 500 * time.Millisecond, storeDelay: 10 * time.Millisecond, gap: 5 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, nil, func(t *testing.T, f *fixture) {
				f.setReplyDelay(test.replyDelay)
				f.storeDelay.Store(int64(test.storeDelay))
				earlier := f.startCall()
				time.Sleep(test.gap)
				f.depose("c")
				require.ErrorIs(t, <-f.startCall(), errDeposed)
				require.NoError(t, <-earlier)
			})
		})
	}
}

func TestRoundsOverlapAndNeedNoStoreBetweenDistantMachines(t *testing.T) {
	const roundTrip = 2700 * time.Microsecond
	runWithFixture(t, nil, func(t *testing.T, f *fixture) {
		f.setReplyDelay(roundTrip)
		f.storeDelay.Store(int64(2 * roundTrip))
		for range 10 {
			require.Equal(t, roundTrip, f.measureCall())
		}
		storeCallCount := f.storeCallCount.Load()
		for range 100 {
			f.startCall()
			time.Sleep(overlapInterval)
			require.Equal(t, roundTrip, f.measureCall())
		}
		require.Equal(t, storeCallCount, f.storeCallCount.Load())
	})
}

func TestLateMemberDelaysOnlyTheFirstRound(t *testing.T) {
	runWithFixture(t, nil, func(t *testing.T, f *fixture) {
		f.members["c"].replyDelay.Store(int64(time.Hour))
		require.Equal(t, minHedgeDelay+defaultStoreDelay, f.measureCall())
		for startTime := time.Now(); time.Since(startTime) < 2*responseTimeout; {
			require.Equal(t, defaultStoreDelay, f.measureCall())
		}
		require.LessOrEqual(t, f.members["b"].requestCount.Load(), int64(maxUnansweredCount))

		f.setReplyDelay(nearDelay)
		time.Sleep(2 * connectTimeout)
		require.Equal(t, nearDelay, f.measureCall())
	})
}

func TestClosedConnectionLeavesItsRoundToTheStore(t *testing.T) {
	runWithFixture(t, nil, func(t *testing.T, f *fixture) {
		result, startTime := f.startCall(), time.Now()
		(*f.members["b"].stop.Load())()
		require.NoError(t, <-result)
		require.Equal(t, defaultStoreDelay, time.Since(startTime))
	})
}

func TestStoreCallsInFlightAreBounded(t *testing.T) {
	runWithFixture(t, nil, func(t *testing.T, f *fixture) {
		f.setReplyDelay(time.Hour)
		f.storeDelay.Store(int64(500 * time.Millisecond))
		for range 100 {
			f.startCall()
			time.Sleep(time.Millisecond)
		}
		require.LessOrEqual(t, f.storeCallCount.Load(), int64(maxRoundCount))
		require.NoError(t, <-f.startCall())
	})
}

func TestEveryCallEndsOnceAndNoneSucceedsAfterADeposition(t *testing.T) {
	delays := rapid.SampledFrom([]time.Duration{0, nearDelay, overlapInterval, minHedgeDelay, maxHedgeDelay, responseTimeout})
	rapid.Check(t, func(generator *rapid.T) {
		type step struct {
			action int
			name   string
			delay  time.Duration
		}
		steps := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) step {
			return step{rapid.IntRange(0, 9).Draw(t, "action"), rapid.SampledFrom([]string{"b", "c"}).Draw(t, "name"), delays.Draw(t, "delay")}
		}), 10, 60).Draw(generator, "steps")
		var staleCount atomic.Int64
		runWithFixture(t, nil, func(_ *testing.T, f *fixture) {
			var calls sync.WaitGroup
			for index, next := range steps {
				switch next.action {
				case 0:
					f.members[next.name].replyDelay.Store(int64(next.delay))
				case 1:
					f.storeDelay.Store(int64(min(next.delay, maxHedgeDelay)))
				case 2:
					(*f.members[next.name].stop.Load())()
				case 3, 4:
					time.Sleep(next.delay)
				default:
					wasDeposed := f.isDeposed.Load()
					calls.Add(1)
					f.client.Start(func(err error) {
						if wasDeposed && err == nil {
							staleCount.Add(1)
						}
						calls.Done()
					})
				}
				if synctest.Wait(); index == len(steps)/2 {
					f.depose(next.name)
				}
			}
			calls.Wait()
		})
		require.Zero(generator, staleCount.Load())
	})
}

func FuzzReadJointReport(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1}, reportBytes), bytes.Repeat([]byte{1}, reportBytes+3))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		report, err := readJointReport([]*bufio.Reader{bufio.NewReader(bytes.NewReader(first)), bufio.NewReader(bytes.NewReader(second))})
		if min(len(first), len(second)) < reportBytes {
			require.ErrorIs(t, err, io.EOF)
		} else if require.NoError(t, err); report.TermID != 0 {
			require.Equal(t, first[:8], second[:8])
		}
	})
}

func TestMembersConfirmAfterHandshakesThatOutlastARound(t *testing.T) {
	runWithFixture(t, func(f *fixture) { f.setReplyDelay(10 * maxHedgeDelay) }, func(t *testing.T, f *fixture) {
		f.setReplyDelay(nearDelay)
		require.Equal(t, nearDelay, f.measureCall())
	})
}
