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
	// processes maps the address of each running process to its *Process.
	processes sync.Map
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

	service  *witness.Witness
	listener *transporttest.PipeListener
	lifetime context.Context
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
		p, err := g.findProcess(address)
		if err != nil {
			return nil, err
		}
		return p.listener.DialContext(ctx)
	}))
}

// DialSocket returns a connection for witnessproto.OpenSocket, whose writes do not wait for the reader.
func (g *Group) DialSocket(_ context.Context, address string) (net.Conn, error) {
	p, err := g.findProcess(address)
	if err != nil {
		return nil, err
	}
	client, server := net.Pipe()
	connection := newBufferedConnection(client)
	ctx, cancel := context.WithCancel(p.lifetime)
	context.AfterFunc(connection.lifetime, cancel) // As in gRPC, a held request is lost with its client.
	go witnessproto.ServeSocket(ctx, server, heldServer{p})
	return connection, nil
}

func (g *Group) findProcess(address string) (*Process, error) {
	p, isRunning := g.processes.Load(address)
	if !isRunning {
		return nil, fmt.Errorf("nothing listens on %s", address)
	}
	return p.(*Process), nil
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
	lifetime, cancel := context.WithCancel(context.Background())
	p, server := &Process{service: service, listener: transporttest.NewPipeListener(), lifetime: lifetime}, grpc.NewServer()
	witnessproto.RegisterServer(server, heldServer{p})
	go func() { _ = server.Serve(p.listener) }() // It returns at Stop.
	g.processes.Store(address, p)
	p.Kill = sync.OnceFunc(func() {
		g.processes.Delete(address)
		_ = service.Close() // Closing a Disk's file cannot fail.
		cancel()
		server.Stop()
	})
	m.Process = p
	return nil
}

// heldServer applies the holds of a process. It implements witnessproto.Server.
type heldServer struct{ process *Process }

func (s heldServer) Append(stream witnessproto.Stream) error {
	return s.process.service.Append(heldStream{stream, s.process})
}

func (s heldServer) Seal(stream witnessproto.Stream) error {
	return s.process.service.Seal(heldStream{stream, s.process})
}

type heldStream struct {
	witnessproto.Stream
	process *Process
}

func (s heldStream) waitWhile(isHeld *atomic.Bool) {
	for isHeld.Load() {
		if clock.Sleep(s.Context(), holdPollInterval) != nil {
			return
		}
	}
}

func (s heldStream) Receive() (witnessproto.Message, error) {
	message, err := s.Stream.Receive()
	if err != nil {
		return message, err
	}
	s.waitWhile(&s.process.HoldsRequests)
	return message, s.Context().Err()
}

func (s heldStream) Send(message witnessproto.Message) error {
	s.waitWhile(&s.process.HoldsResponses)
	return s.Stream.Send(message)
}
