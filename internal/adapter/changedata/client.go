package changedata

import (
	"errors"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/base/fairshare"
)

// This file divides the buffer among the connections, and the share of each among its streams.

const (
	// Initial scans, which can wait, leave 1/scanReserveDivisor of the buffer to the queues, which cannot.
	scanReserveDivisor = 8
	// A refusal evicts a stalled client if less than 1/evictionDivisor of the buffer is free. One client leaves more.
	evictionDivisor = 4
	// stallTimeout is the duration of a call of Send from which its stream counts as stalled.
	stallTimeout = 10 * time.Second
	// evictionInterval is the least time between two searches for a stalled client.
	evictionInterval = 100 * time.Millisecond
)

var errNoScanMemory = errors.New("the change-data buffer has no memory for an initial scan of the client")

// clientConnection is a *transport.Connection.
type clientConnection interface {
	Evict(limit string)
}

// client is the streams of one connection.
type client struct {
	share fairshare.Share
	// streams is guarded by clientTable.mutex.
	streams map[*stream]struct{}
}

// clientTable has each client with a stream.
type clientTable struct {
	mutex          sync.Mutex
	byConnection   map[clientConnection]*client
	lastSearchTime time.Time
}

// joinClient sets s.client. The stream must hold no memory when it calls leave.
func (s *stream) joinClient() (leave func()) {
	connection, table := s.getConnection(s.connection.Context()), &s.clients
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if s.client = table.byConnection[connection]; s.client == nil {
		s.client = &client{streams: map[*stream]struct{}{}}
		table.byConnection[connection] = s.client
	}
	s.client.streams[s] = struct{}{}
	return func() {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		if delete(s.client.streams, s); len(s.client.streams) == 0 {
			delete(table.byConnection, connection)
		}
	}
}

func (s *Service) getFreeBytes() int64 { return s.memory.GetFree(s.memory.GetUsed()) }

// tryAcquireMemory takes byteCount unless the stream or its client was at its limit before the call.
func (s *stream) tryAcquireMemory(byteCount int64) bool {
	clientFreeBytes := fairshare.GetLimit(s.getFreeBytes()) - s.client.share.GetUsed()
	if fairshare.IsAtLimit(s.share.GetUsed(), clientFreeBytes) || !s.memory.TryAcquire(&s.client.share, byteCount) {
		return false
	}
	s.share.Add(byteCount)
	return true
}

// addMemory takes byteCount regardless of any limit.
func (s *stream) addMemory(byteCount int64) {
	s.memory.Add(&s.client.share, byteCount)
	s.share.Add(byteCount)
}

func (s *stream) releaseMemory(byteCount int64) { s.addMemory(-byteCount) }

// hasScanMemory reports whether an initial scan of the stream may take memory. Otherwise it calls evictStalledClient.
func (s *stream) hasScanMemory() bool {
	if !fairshare.IsAtLimit(s.client.share.GetUsed(), s.getFreeBytes()-s.memory.Capacity/scanReserveDivisor) {
		return true
	}
	s.evictStalledClient()
	return false
}

func (s *stream) tryAcquireScanMemory(byteCount int64) bool {
	return s.hasScanMemory() && s.tryAcquireMemory(byteCount)
}

// evictStalledClient follows a refusal. If the buffer is nearly full, it closes the connection
// whose stalled streams hold the most. Nothing else frees the memory of a blocked Send.
func (s *Service) evictStalledClient() {
	if s.getFreeBytes() >= s.memory.Capacity/evictionDivisor {
		return
	}
	if connection := s.clients.findStalledConnection(); connection != nil {
		connection.Evict("unread_replies")
	}
}

// findStalledConnection returns nil if no stalled stream holds memory, or within evictionInterval of the last search.
func (t *clientTable) findStalledConnection() (found clientConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if now.Sub(t.lastSearchTime) < evictionInterval {
		return nil
	}
	t.lastSearchTime = now
	var maxBytes int64
	for connection, c := range t.byConnection {
		var byteCount int64
		for s := range c.streams {
			if startTime := s.sendStartTime.Load(); startTime != nil && now.Sub(*startTime) >= stallTimeout {
				byteCount += s.share.GetUsed()
			}
		}
		if byteCount > maxBytes {
			found, maxBytes = connection, byteCount
		}
	}
	return found
}
