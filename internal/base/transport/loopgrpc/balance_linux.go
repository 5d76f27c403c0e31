package loopgrpc

import (
	"math"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// balancer runs on the first loop.
type balancer struct {
	movePlanner
	loops       []*Loop
	windowStart time.Time
}

func (b *balancer) balanceLoops(now time.Time) {
	elapsed := now.Sub(b.windowStart)
	if elapsed < balancingWindow {
		return
	}
	b.windowStart = now
	loads := make([]loopLoad, len(b.loops))
	for index, loop := range b.loops {
		busyTime := time.Duration(loop.busyTime.Swap(0))
		busySeconds.WithLabelValues(strconv.Itoa(index)).Add(busyTime.Seconds())
		loads[index] = loopLoad{utilization: float64(busyTime) / float64(elapsed), isUsed: index == 0 || loop.connectionCount.Load() > 0}
	}
	if next := b.planWindow(loads, elapsed); next.part > 0 {
		source, target := b.loops[next.source], b.loops[next.target]
		source.Post(func() { source.moveTarget, source.movePart = target, next.part })
	}
}

// moveConnections runs between two iterations. Unless it moves all, it chooses at random among
// the connections that have Streams, and leaves one.
func (l *Loop) moveConnections(target *Loop, part float64) {
	var candidates []*connection
	for _, c := range l.connections {
		if (part == 1 || len(c.session.streams) > 0) && !slices.ContainsFunc(c.session.streams, isImmovable) {
			candidates = append(candidates, c)
		}
	}
	if part < 1 {
		candidates = candidates[:min(int(math.Round(part*float64(len(candidates)))), len(candidates)/2)]
	}
	for _, c := range candidates {
		c.moveTo(target)
	}
	l.scheduled = slices.DeleteFunc(l.scheduled, func(c *connection) bool { return c.owner.Load() != l })
}

func isImmovable(stream *Stream) bool {
	_, isMovable := stream.handler.(Movable)
	return !isMovable
}

func (c *connection) moveTo(target *Loop) {
	source := c.loop
	movedConnections.Inc()
	for _, stream := range c.session.streams {
		stream.handler.(Movable).OnLeave()
	}
	_ = source.poller.setInterest(unix.EPOLL_CTL_DEL, c.descriptor, 0) // It is registered.
	delete(source.connections, int32(c.descriptor))
	source.connectionCount.Add(-1)
	c.isInTransit.Store(true)
	if c.owner.Store(target); !target.Post(func() { c.arriveAt(target) }) {
		c.owner.Store(source)
		c.arriveAt(source)
	}
}

func (c *connection) arriveAt(loop *Loop) {
	c.loop, c.session.environment, c.isScheduled = loop, &loop.environment, false
	c.isInTransit.Store(false)
	loop.connectionCount.Add(1)
	for _, stream := range c.session.streams {
		stream.handler.(Movable).OnArrive(loop.service)
	}
	c.joinLoop()
}
