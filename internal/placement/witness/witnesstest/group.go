package witnesstest

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/format/witnessproto"
	"github.com/parvane/kvbridge/internal/placement/witness"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// AddressPrefix begins every address of a Group.
	AddressPrefix = "witness-"
	// DefaultSyncLatency is the first Disk.SyncLatency of a member.
	DefaultSyncLatency = 200 * time.Microsecond

	holdPollInterval = 10 * time.Millisecond
)

var memberNames = []string{"a", "b", "c"}

// Group is the three witnesses of one cluster. It suits the virtual time of testing/synctest.
type Group struct {
	Members []*Member

	db         kv.DB
	clusterID  uint64
	startCount atomic.Int64
	// listeners maps the address of each running process to its *transporttest.PipeListener.
	listeners sync.Map
}

// Member is one placement member. One goroutine at a time may start or kill it.
type Member struct {
	// Process is the latest one, and may have been killed.
	*Process
	Disk *Disk

	group *Group
	name  string
}

// Process is one boot of a member, at an address of its own.
type Process struct {
	// HoldsRequests and HoldsResponses delay messages while they are set. Both together freeze the process.
	HoldsRequests, HoldsResponses atomic.Bool
	// Kill is a power loss. It may be called repeatedly.
	Kill func()
}

// NewGroup returns a group whose members have empty disks and do not run.
func NewGroup(db kv.DB, clusterID uint64, diskBytes int) *Group {
	g := &Group{db: db, clusterID: clusterID}
	for _, name := range memberNames {
		member := &Member{Disk: NewDisk(diskBytes), group: g, name: name}
		member.Disk.SyncLatency.Store(int64(DefaultSyncLatency))
		g.Members = append(g.Members, member)
	}
	return g
}

// Dial returns a client with the production options. It opens no socket.
func (g *Group) Dial(address string) (*grpc.ClientConn, error) {
	return transport.Security{}.DialGRPC(address, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		listener, isRunning := g.listeners.Load(address)
		if !isRunning {
			return nil, fmt.Errorf("nothing listens on %s", address)
		}
		return listener.(*transporttest.PipeListener).DialContext(ctx)
	}))
}

// KillAll cuts the power of every member.
func (g *Group) KillAll() {
	for _, member := range g.Members {
		member.Kill()
	}
}

// Start starts a process on Disk. It leaves the previous one as it is.
func (m *Member) Start(ctx context.Context) error {
	g := m.group
	address := fmt.Sprintf("%s%s-%d", AddressPrefix, m.name, g.startCount.Add(1))
	service, err := witness.Start(ctx, witness.Config{
		DB: g.db, ClusterID: g.clusterID, Name: m.name, MemberNames: memberNames, Address: address, File: m.Disk.OpenFile()})
	if err != nil {
		return err
	}
	p, listener := &Process{}, transporttest.NewPipeListener()
	server := grpc.NewServer(grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		return handler(server, heldStream{stream, p})
	}))
	witnessproto.RegisterServer(server, service)
	go func() { _ = server.Serve(listener) }() // It returns at Stop.
	g.listeners.Store(address, listener)
	p.Kill = sync.OnceFunc(func() {
		g.listeners.Delete(address)
		_ = service.Close() // Closing a Disk's file cannot fail.
		server.Stop()
	})
	m.Process = p
	return nil
}

type heldStream struct {
	grpc.ServerStream
	process *Process
}

func (s heldStream) waitWhile(isHeld *atomic.Bool) {
	for isHeld.Load() {
		if clock.Sleep(s.Context(), holdPollInterval) != nil {
			return
		}
	}
}

func (s heldStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	s.waitWhile(&s.process.HoldsRequests)
	return s.Context().Err()
}

func (s heldStream) SendMsg(message any) error {
	s.waitWhile(&s.process.HoldsResponses)
	return s.ServerStream.SendMsg(message)
}
