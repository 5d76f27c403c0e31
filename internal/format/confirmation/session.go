package confirmation

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/retry"
)

const (
	// connectTimeout bounds the listing of the members and the handshakes with all of them.
	connectTimeout = 2 * time.Second
	// responseTimeout ends a session with a member that is frozen or cut off.
	responseTimeout = time.Second
	// silentAttemptCount is how often a session fails to open, over several seconds, before its error is logged.
	silentAttemptCount = 10
)

var (
	reconnectBackoff = retry.Backoff{InitialDelay: 50 * time.Millisecond, MaxDelay: time.Second}
	request          = []byte{'?'}
)

// Member is a placement member that a round asks.
type Member struct {
	Identity Identity
	// Address is the HOST:PORT of its client port.
	Address string
}

// session is one connection to each member. Each gets the same requests, and they all end together.
type session struct {
	connections []net.Conn
	readers     []*bufio.Reader
	close       context.CancelFunc
	// unanswered lists the requests without a joint report, oldest first. Client.mutex guards it.
	unanswered []sentRequest
}

type sentRequest struct {
	round    uint64
	sendTime time.Time
}

// Run keeps a session with the members until ctx ends. Without one, rounds ask the store.
func (c *Client) Run(ctx context.Context) {
	for attempt := 0; ; attempt++ {
		if s, err := c.openSession(ctx); err == nil {
			c.receiveReports(s)
			attempt = 0
		} else if attempt == silentAttemptCount {
			slog.Warn("no session with the placement members, so the store confirms each round", "error", err)
		}
		if reconnectBackoff.Sleep(ctx, attempt) != nil {
			return
		}
	}
}

func (c *Client) openSession(ctx context.Context) (*session, error) {
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	members, err := c.config.ListMembers(connectContext)
	if err != nil {
		return nil, err
	} else if len(members) == 0 {
		return nil, errors.New("no member can confirm")
	}
	s := &session{connections: make([]net.Conn, len(members)), readers: make([]*bufio.Reader, len(members))}
	ctx, s.close = context.WithCancel(ctx)
	defer context.AfterFunc(connectContext, s.close)()
	var handshakes errgroup.Group
	for index, member := range members {
		handshakes.Go(func() error {
			connection, err := c.config.Dial(connectContext, member.Address)
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, func() { _ = connection.Close() })
			s.connections[index], s.readers[index] = connection, bufio.NewReaderSize(connection, maxUnansweredCount*reportBytes)
			return verifyIdentity(connection, member)
		})
	}
	if err := handshakes.Wait(); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func verifyIdentity(connection net.Conn, member Member) error {
	if _, err := io.WriteString(connection, Preface); err != nil {
		return err
	}
	var identity Identity
	if _, err := io.ReadFull(connection, identity[:]); err != nil {
		return err
	}
	if identity != member.Identity {
		return fmt.Errorf("address %s belongs to another member, cluster or release", member.Address)
	}
	return nil
}

// receiveReports publishes s until a connection fails. Every report is needed, so one goroutine reads them in turn.
func (c *Client) receiveReports(s *session) {
	defer s.close()
	c.mutex.Lock()
	c.session = s
	c.mutex.Unlock()
	var callbacks []func(error)
	for {
		report, err := readJointReport(s.readers)
		isAccepted := err == nil && report.TermID != 0 && c.config.AcceptsReport(report)
		c.mutex.Lock()
		if err != nil || len(s.unanswered) == 0 {
			c.session = nil
			c.askStore()
			c.mutex.Unlock()
			return
		}
		round := s.unanswered[0].round
		s.unanswered = slices.Delete(s.unanswered, 0, 1)
		if isAccepted {
			callbacks = c.resolveRounds(round, callbacks)
		} else if round > c.storeRound {
			c.askStore()
		}
		c.mutex.Unlock()
		callbacks = runCallbacks(callbacks, nil)
	}
}

// sendRequest returns the age of the oldest unanswered request. It requires Client.mutex.
func (s *session) sendRequest(round uint64, now time.Time) (delay time.Duration, isSent bool) {
	if len(s.unanswered) > 0 {
		delay = now.Sub(s.unanswered[0].sendTime)
	}
	if delay >= responseTimeout {
		s.close()
	}
	if len(s.unanswered) == maxUnansweredCount {
		return delay, false
	}
	s.unanswered = append(s.unanswered, sentRequest{round: round, sendTime: now})
	for _, connection := range s.connections {
		if _, err := connection.Write(request); err != nil {
			s.close()
			return delay, false
		}
	}
	return delay, true
}
