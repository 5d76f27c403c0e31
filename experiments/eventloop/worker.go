package main

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
)

var commandPool = sync.Pool{New: func() any { return new(command) }}

func newCommand() *command { return commandPool.Get().(*command) }

// stream is the reply side of a BatchCommands call.
type stream struct {
	// loop owns the connection. It is nil if a goroutine does.
	loop *loop
	// send must not retain message, which is a BatchCommandsResponse.
	send func(message []byte)
	fail func()

	mutex   sync.Mutex
	replies []byte
}

// worker is the state of one iteration of one goroutine: a loop, a connection's reader or a store call.
// An iteration dispatches any number of commands, and then calls finishIteration.
type worker struct {
	server *server
	// loop is nil for any other goroutine.
	loop *loop
	now  time.Time

	// runnable has a list for each shard, and outboxes one for each loop.
	runnable, outboxes       [][]*command
	finished, misses, writes []*command
	unflushed                []*stream
	details                  executionDetails
	// commandCount counts the decoded commands and those from other loops, for pacing.
	commandCount int

	queries []kv.Query
	slot    commitSlot

	decoded     []*command
	ids         []uint64
	isMalformed bool
}

func (s *server) newWorker(l *loop) *worker {
	return &worker{server: s, loop: l, runnable: make([][]*command, len(s.shards)), outboxes: make([][]*command, len(s.loops))}
}

// receiveMessage dispatches the commands of a BatchCommandsRequest. The caller has set w.now.
func (w *worker) receiveMessage(origin *stream, data []byte) error {
	if err := w.decodeMessage(data); err != nil {
		return err
	} else if len(w.ids) != len(w.decoded) {
		return fmt.Errorf("%w: %d requests have %d IDs", errMalformed, len(w.decoded), len(w.ids))
	}
	for index, c := range w.decoded {
		c.stream, c.id, c.startTime = origin, w.ids[index], w.now
		if c.region = w.server.regions[c.context.RegionId]; c.region == nil {
			return fmt.Errorf("region %d belongs to another server", c.context.RegionId)
		}
		w.dispatch(c)
	}
	w.commandCount += len(w.decoded)
	counters.requestMessages.Add(1)
	counters.commands.Add(int64(len(w.decoded)))
	return nil
}

// selectLoop returns the loop that must run the next stage of c, or nil if any goroutine may.
// It is the only difference between the threading models.
func (w *worker) selectLoop(c *command) *loop {
	switch config := w.server.config; {
	case config.ownsRegions && c.stage != stageReply:
		return w.server.loops[c.region.shard.index%len(w.server.loops)]
	case config.repliesDirectly:
		return nil
	case c.stage == stageReply || w.loop == nil:
		return c.stream.loop
	}
	return nil
}

func (w *worker) dispatch(c *command) {
	if l := w.selectLoop(c); l != nil && l != w.loop {
		w.outboxes[l.index] = append(w.outboxes[l.index], c)
	} else if c.stage == stageReply {
		w.encodeReply(c)
	} else {
		w.runnable[c.region.shard.index] = append(w.runnable[c.region.shard.index], c)
	}
}

func (w *worker) encodeReply(c *command) {
	s, err := c.stream, c.failure
	if err == nil {
		w.details.attachTo(c, w.now.Sub(c.startTime))
		s.mutex.Lock()
		if len(s.replies) == 0 {
			w.unflushed = append(w.unflushed, s)
		}
		s.replies, err = appendResponse(s.replies, c)
		s.mutex.Unlock()
	}
	if err != nil {
		slog.Error("command failed", "kind", c.kind, "error", err)
		s.fail()
	}
	c.reset()
	commandPool.Put(c)
}

// finishIteration runs the dispatched commands. It then issues at most one store read, one
// commit, one wake-up for each other loop and one reply message for each connection.
func (w *worker) finishIteration() {
	s := w.server
	w.now = time.Now()
	for index, commands := range w.runnable {
		if len(commands) == 0 {
			continue
		} else if s.config.combines {
			s.shards[index].combineCommands(w, commands)
		} else {
			s.shards[index].runCommands(w, commands)
		}
		w.runnable[index] = commands[:0]
	}
	s.store.startRead(w)
	s.store.startCommit(w)
	for _, c := range w.finished {
		w.dispatch(c)
	}
	for index, commands := range w.outboxes {
		if len(commands) > 0 {
			s.loops[index].postCommands(commands)
			w.outboxes[index] = commands[:0]
		}
	}
	for _, stream := range w.unflushed {
		stream.mutex.Lock()
		stream.send(stream.replies)
		stream.replies = stream.replies[:0]
		stream.mutex.Unlock()
	}
	counters.replyMessages.Add(int64(len(w.unflushed)))
	w.finished, w.misses, w.writes, w.unflushed = w.finished[:0], w.misses[:0], w.writes[:0], w.unflushed[:0]
}
