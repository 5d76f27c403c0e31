package election

import "time"

// slewDivisor limits the correction towards the wall clock to 1/20 of elapsed
// time, so a lock's TTL is off by at most 5% whatever the wall clock does.
const slewDivisor = 20

// Clock supplies the two clocks of a member.
type Clock struct {
	// GetMonotonicTime never goes back and counts time spent suspended.
	GetMonotonicTime func() time.Duration
	// GetWallTime may step in either direction.
	GetWallTime func() time.Time
}

// timeline maps the monotonic clock to the physical part of timestamps.
//
// Clients measure lock TTLs and the GC lifetime in physical time. Following a
// forward step of the wall clock would expire every live lock; waiting out a
// backward step would keep crashed clients' locks alive for its whole length.
// The timeline therefore advances with the monotonic clock and only slews.
type timeline struct {
	anchorTime time.Duration
	// anchorPhysical is the time since the Unix epoch at anchorTime.
	anchorPhysical time.Duration
	// wallOffset is the wall clock minus anchorPhysical at anchorTime.
	wallOffset time.Duration
}

// getPhysical returns the time since the Unix epoch at monotonic time now.
func (t timeline) getPhysical(now time.Duration) time.Duration {
	elapsed := now - t.anchorTime
	maxCorrection := elapsed / slewDivisor
	return t.anchorPhysical + elapsed + min(max(t.wallOffset, -maxCorrection), maxCorrection)
}

// slewClock returns a timeline that continues t at now and slews towards wallTime.
func (t timeline) slewClock(now time.Duration, wallTime time.Time) timeline {
	physical := t.getPhysical(now)
	return timeline{
		anchorTime:     now,
		anchorPhysical: physical,
		wallOffset:     time.Duration(wallTime.UnixNano()) - physical,
	}
}
