package writelog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const testLogBytes = 1000

// appendBytes lengthens the log as a write of byteCount bytes does.
func (l *Log) appendBytes(byteCount int, isBulk bool) {
	if isBulk {
		l.chargeBulkWrite(byteCount)
	}
	l.nextSequence += uint64(byteCount)
	l.updateBackPressure()
}

// fillLog appends writes of 10 bytes until they must wait, and returns their size.
func (l *Log) fillLog(isBulk bool) (byteCount int) {
	isFull := l.isFullForStart.Load
	if isBulk {
		isFull = func() bool { return l.truncatedForBulk.Load() != nil }
	}
	for ; !isFull(); byteCount += 10 {
		l.appendBytes(10, isBulk)
	}
	return byteCount
}

func TestSmallWritesLeaveBulkWritesHalfOfTheFreedSpace(t *testing.T) {
	l := &Log{config: Config{LogBytes: testLogBytes}}
	l.fillLog(false)
	bulkBytes, smallBytes := 0, 0
	for range 100 {
		l.raiseFloor(l.floor + 100)
		smallBytes += l.fillLog(false)
		bulkBytes += l.fillLog(true)
		require.Nil(t, l.truncatedForHolder.Load())
	}
	require.InDelta(t, 5000, bulkBytes, 100)
	require.InDelta(t, 5000, smallBytes, 100)
}

func TestBulkWritesAloneStopNoSmallWrite(t *testing.T) {
	l := &Log{config: Config{LogBytes: testLogBytes}}
	for _, freedBytes := range []uint64{0, 5, 5, 100, 1, 1000, 30} {
		l.raiseFloor(l.floor + freedBytes)
		l.fillLog(true)
		require.LessOrEqual(t, l.nextSequence-l.floor, uint64(maxBulkOverrun*testLogBytes+20))
	}
}
