package server

import (
	"time"

	"github.com/parvane/kvbridge/internal/base/transport"
)

const (
	// backlogSamplingPeriod is the count of messages for each reported delay.
	backlogSamplingPeriod = 4
	// maxReportedDelay keeps a minority of slow streams from dominating the mean.
	maxReportedDelay = 100 * time.Millisecond
)

// backlogMeter estimates how long a stream's messages wait in gRPC's receive buffer,
// which records no arrival times. No message has waited longer than the time since
// the buffer was last empty.
type backlogMeter struct {
	connection    *transport.Connection
	recordDelay   func(time.Duration)
	receivedBytes int64
	lastEmpty     time.Time
	messageCount  int
}

func (m *backlogMeter) beginReceive() {
	m.receivedBytes = m.connection.GetReceivedBytes()
}

// endReceive takes a receive during which bytes arrived for one that found the buffer empty.
func (m *backlogMeter) endReceive(now time.Time) {
	if m.connection.GetReceivedBytes() != m.receivedBytes || m.lastEmpty.IsZero() {
		m.lastEmpty = now
	}
}

// recordStart is called when the commands of the received message start.
func (m *backlogMeter) recordStart() {
	if m.messageCount++; m.messageCount%backlogSamplingPeriod == 0 {
		m.recordDelay(min(time.Since(m.lastEmpty), maxReportedDelay))
	}
}
