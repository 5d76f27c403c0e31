package coordinator

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/base/coalesce"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
)

// The leader asks the other members whom they follow before it answers a request. After ConfirmationPreface,
// each byte that it sends gets one reply of encodeConfirmation. A gRPC call takes longer than a read version.

const (
	// ConfirmationPreface starts a connection for ServeConfirmations.
	ConfirmationPreface = "KVBRIDGE-LEASE/1\r\n\r\n"

	// confirmationHedgeDelay is the most that a distant or silent member adds to the time of a read version.
	confirmationHedgeDelay = 2 * time.Millisecond
	// confirmationTimeout bounds the replies of a round. After a failed round, none starts for confirmationBackoff.
	confirmationTimeout = 20 * time.Millisecond
	confirmationBackoff = time.Second
	// confirmationDialTimeout bounds the TLS handshakes with all members together.
	confirmationDialTimeout = 200 * time.Millisecond
	// confirmationIdleTimeout ends the connection of a former leader.
	confirmationIdleTimeout = time.Minute
)

// encodeConfirmation includes memberName, so that a member at another's old address cannot confirm twice.
func encodeConfirmation(memberName string, holderID uint64) []byte {
	nameHash := sha256.Sum256([]byte(memberName))
	return binary.BigEndian.AppendUint64(nameHash[:8], holderID)
}

// ServeConfirmations answers a leader until connection fails or ctx ends, and closes it.
func (c *Coordinator) ServeConfirmations(ctx context.Context, connection net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	for request := make([]byte, len(ConfirmationPreface)+1); ; request = request[:1] {
		_ = connection.SetDeadline(time.Now().Add(confirmationIdleTimeout))
		if _, err := io.ReadFull(connection, request); err != nil || ctx.Err() != nil {
			return
		}
		if _, err := connection.Write(encodeConfirmation(c.Name, c.Elector.GetLeaderHolderID())); err != nil {
			return
		}
	}
}

// leaseConfirmer implements election.Config.ConfirmHolder.
type leaseConfirmer struct {
	*Config
	listPeers func(context.Context) []etcdmember.Peer
	rounds    coalesce.Group[struct{}]

	mutex sync.Mutex
	// connections is indexed by member name. Between rounds it is empty or complete, and no reply is unread.
	connections map[string]net.Conn
	// lastErr is the result of each round before the monotonic time retryTime.
	lastErr   error
	retryTime time.Duration
	isClosed  bool
}

func (c *leaseConfirmer) confirmHolder(ctx context.Context, holderID uint64) error {
	_, err := c.rounds.Call(ctx, 1, func() (struct{}, error) { return struct{}{}, c.runRound(holderID) })
	return err
}

func (c *leaseConfirmer) runRound(holderID uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return election.ErrNotLeader
	}
	if c.lastErr != nil && c.Clock.GetMonotonicTime() < c.retryTime {
		return c.lastErr
	}
	if c.lastErr = c.queryMembers(holderID); c.lastErr != nil {
		// A late reply must not answer the next round.
		c.closeConnections()
		c.retryTime = c.Clock.GetMonotonicTime() + confirmationBackoff
	}
	return c.lastErr
}

func (c *leaseConfirmer) queryMembers(holderID uint64) error {
	request := "?"
	if len(c.connections) == 0 {
		if err := c.dialMembers(); err != nil {
			return err
		}
		request = ConfirmationPreface + request
	}
	deadline := time.Now().Add(confirmationTimeout)
	for _, connection := range c.connections {
		_ = connection.SetDeadline(deadline)
		if _, err := io.WriteString(connection, request); err != nil {
			return err
		}
	}
	for name, connection := range c.connections {
		expected := encodeConfirmation(name, holderID)
		reply := make([]byte, len(expected))
		if _, err := io.ReadFull(connection, reply); err != nil {
			return err
		}
		if !bytes.Equal(reply, expected) {
			return fmt.Errorf("member %q does not confirm lease holder %d", name, holderID)
		}
	}
	return nil
}

func (c *leaseConfirmer) dialMembers() error {
	ctx, cancel := context.WithTimeout(context.Background(), confirmationDialTimeout)
	defer cancel()
	peers := c.listPeers(ctx)
	if len(peers) < max(c.MemberCount, 2) {
		return fmt.Errorf("%d of %d members are registered, and a confirmation needs all and at least 2", len(peers), c.MemberCount)
	}
	c.connections = map[string]net.Conn{}
	for _, peer := range peers {
		if peer.Name == c.Name {
			continue
		}
		connection, err := c.DialMember(ctx, etcdmember.TrimScheme(peer.ClientURL))
		if err != nil {
			return err
		}
		c.connections[peer.Name] = connection
	}
	return nil
}

func (c *leaseConfirmer) closeConnections() {
	for _, connection := range c.connections {
		_ = connection.Close()
	}
	c.connections = nil
}

func (c *leaseConfirmer) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.closeConnections()
}
