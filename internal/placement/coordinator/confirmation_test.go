package coordinator

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// confirmationFixture has the leader "a" and the followers "b" and "c", whose addresses are their names.
type confirmationFixture struct {
	leaseConfirmer
	holderID     uint64
	peers        []etcdmember.Peer
	stopElectors map[string]context.CancelFunc
	replyDelay   atomic.Int64
	dialCount    int
}

type delayedConnection struct {
	net.Conn
	delay *atomic.Int64
}

func (c delayedConnection) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(c.delay.Load()) + time.Microsecond)
	return c.Conn.Write(data)
}

func startConfirmationFixture(t *testing.T) *confirmationFixture {
	f := &confirmationFixture{stopElectors: map[string]context.CancelFunc{}}
	db, startTime := memkv.NewWithOptions(memkv.Options{ManualClock: true}), time.Now()
	clock := election.Clock{GetMonotonicTime: func() time.Duration { return time.Since(startTime) }, GetWallTime: time.Now}
	members := map[string]*Coordinator{}
	for _, name := range []string{"a", "b", "c"} {
		elector := election.NewElector(election.Config{DB: db, Name: name, Clock: clock, Logger: slog.New(slog.DiscardHandler), OnElected: func(*election.Term) {}})
		members[name] = &Coordinator{Config: Config{Name: name}, Elector: elector}
		f.peers = append(f.peers, etcdmember.Peer{Name: name, ClientURL: "http://" + name})
		ctx, cancel := context.WithCancel(t.Context())
		f.stopElectors[name] = cancel
		go func() { _ = elector.Run(ctx) }()
		synctest.Wait()
	}
	f.holderID = members["a"].Elector.GetLeaderHolderID()
	f.listPeers = func(context.Context) []etcdmember.Peer { return f.peers }
	f.Config = &Config{Name: "a", MemberCount: 3, Clock: clock, DialMember: func(_ context.Context, address string) (net.Conn, error) {
		f.dialCount++
		client, server := net.Pipe()
		go members[address].ServeConfirmations(t.Context(), delayedConnection{server, &f.replyDelay})
		return client, nil
	}}
	t.Cleanup(f.close)
	return f
}

func TestLeaseIsConfirmedOnlyByEveryOtherMember(t *testing.T) {
	for name, injectFault := range map[string]func(*confirmationFixture){
		"another holder":              func(f *confirmationFixture) { f.holderID += 2 },
		"unregistered member":         func(f *confirmationFixture) { f.peers = f.peers[:2] },
		"only member":                 func(f *confirmationFixture) { f.peers, f.MemberCount = f.peers[:1], 1 },
		"member at another's address": func(f *confirmationFixture) { f.peers[2].ClientURL = f.peers[1].ClientURL },
		"member without the store":    func(f *confirmationFixture) { f.stopElectors["c"](); time.Sleep(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startConfirmationFixture(t)
				for range 3 {
					require.NoError(t, f.confirmHolder(t.Context(), f.holderID))
				}
				require.Equal(t, 2, f.dialCount)
				f.closeConnections()
				injectFault(f)
				require.Error(t, f.confirmHolder(t.Context(), f.holderID))
			})
		})
	}
}

func TestLateConfirmationAnswersNoLaterRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startConfirmationFixture(t)
		f.replyDelay.Store(int64(2 * confirmationTimeout))
		for round := range 2 {
			for range 3 {
				require.Error(t, f.confirmHolder(t.Context(), f.holderID))
			}
			require.Equal(t, 2*(round+1), f.dialCount)
			time.Sleep(confirmationBackoff)
		}
		f.replyDelay.Store(0)
		require.NoError(t, f.confirmHolder(t.Context(), f.holderID))
	})
}

func TestLeaseIsConfirmedAfterHandshakesThatOutlastARound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startConfirmationFixture(t)
		dialMember := f.DialMember
		f.DialMember = func(ctx context.Context, address string) (net.Conn, error) {
			if time.Sleep(confirmationTimeout); ctx.Err() != nil {
				return nil, ctx.Err()
			}
			return dialMember(ctx, address)
		}
		require.NoError(t, f.confirmHolder(t.Context(), f.holderID))
	})
}
