package migrate

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// maxSampleCount bounds the ranges whose size the source measures for one estimate.
	maxSampleCount = 64
	// samplingDelay spares a short pass the samples.
	samplingDelay = 3 * time.Second
)

// rangeProgress describes one range of a pass over the source.
type rangeProgress struct {
	// readBytes counts the reads of this process.
	readBytes atomic.Int64
	// sampledBytes is nil or the size of the range.
	sampledBytes atomic.Pointer[int64]
	isDone       atomic.Bool
	// isExcluded means that the range was done before the pass started.
	isExcluded bool
}

// addRow accepts nil for both p and added.
func (p *rangeProgress) addRow(added *row) {
	if p != nil && added != nil {
		p.readBytes.Add(int64(added.getSize()))
	}
}

// progressMeter estimates the end of a pass over spans, which are in key order. ranges has the same indexes.
type progressMeter struct {
	spans        []mvcc.Span
	ranges       []rangeProgress
	startTime    time.Time
	processCount atomic.Int64
	// doneCount is the number of leading ranges that setCopied has marked.
	doneCount int
}

func newProgressMeter(spans []mvcc.Span) *progressMeter {
	return &progressMeter{spans: spans, ranges: make([]rangeProgress, len(spans)), startTime: time.Now()}
}

func (p *progressMeter) findRange(key []byte) *rangeProgress {
	return &p.ranges[findSpanIndex(p.spans, key)]
}

// setCopied marks the ranges that copied covers. Calls must not overlap.
func (p *progressMeter) setCopied(copied spanSet) {
	for _, span := range copied {
		for index := max(p.doneCount, findSpanIndex(p.spans, span.Start)); index < len(p.spans) && !span.Intersect(p.spans[index]).IsEmpty(); index++ {
			if span.Covers(p.spans[index]) {
				p.ranges[index].isDone.Store(true)
			}
		}
	}
	for p.doneCount < len(p.ranges) && p.ranges[p.doneCount].isDone.Load() {
		p.doneCount++
	}
}

func (p *progressMeter) excludeDoneRanges() {
	for index := range p.ranges {
		p.ranges[index].isExcluded = p.ranges[index].isDone.Load()
	}
}

// sampleSizes has source measure random ranges, one at a time.
func (p *progressMeter) sampleSizes(ctx context.Context, source *cluster, timestamp uint64) {
	sampleCount := 0
	for _, index := range rand.Perm(len(p.spans)) {
		if sampleCount == maxSampleCount || ctx.Err() != nil {
			return
		} else if p.ranges[index].isExcluded {
			continue
		}
		if result := source.computeChecksums(ctx, p.spans[index:index+1], timestamp)[0]; result != nil {
			p.ranges[index].sampledBytes.Store(new(int64(result.TotalBytes)))
		}
		sampleCount++
	}
}

// estimateBytes returns the bytes that all processes have done in this pass, and those that remain.
// A range without a sample has the mean size of the samples. Both are 0 before the first sample.
func (p *progressMeter) estimateBytes() (doneBytes, remainingBytes int64) {
	var sampleCount, sampleBytes int64
	for index := range p.ranges {
		if size := p.ranges[index].sampledBytes.Load(); size != nil {
			sampleCount, sampleBytes = sampleCount+1, sampleBytes+*size
		}
	}
	for index := 0; index < len(p.ranges) && sampleCount > 0; index++ {
		current, size := &p.ranges[index], sampleBytes/sampleCount
		if sampled := current.sampledBytes.Load(); sampled != nil {
			size = *sampled
		}
		switch readBytes := current.readBytes.Load(); {
		case current.isExcluded:
		case !current.isDone.Load():
			doneBytes, remainingBytes = doneBytes+readBytes, remainingBytes+max(0, size-readBytes)
		case readBytes > 0:
			doneBytes += readBytes
		default: // Another process has done it, or it is empty.
			doneBytes += size
		}
	}
	return doneBytes, remainingBytes
}

func (p *progressMeter) formatProgress(now time.Time) string {
	var doneCount, readBytes int64
	for index := range p.ranges {
		if readBytes += p.ranges[index].readBytes.Load(); p.ranges[index].isDone.Load() {
			doneCount++
		}
	}
	elapsed := now.Sub(p.startTime)
	text := fmt.Sprintf("%d of %d ranges, %d MiB, %.1f MiB/s", doneCount, len(p.ranges), readBytes/mebibyte, float64(readBytes)/mebibyte/elapsed.Seconds())
	if processCount := p.processCount.Load(); processCount > 1 {
		text += fmt.Sprintf(" in this one of %d processes", processCount)
	}
	doneBytes, remainingBytes := p.estimateBytes()
	if doneBytes == 0 {
		return text + ", time left unknown"
	}
	const maxTimeLeft = 100 * 365 * 24 * time.Hour
	timeLeft := time.Duration(min(float64(elapsed)*float64(remainingBytes)/float64(doneBytes), float64(maxTimeLeft))).Round(time.Second)
	return fmt.Sprintf("%s, about %d MiB and %v left, until %s", text, remainingBytes/mebibyte, timeLeft, now.Add(timeLeft).Format("2006-01-02 15:04:05 MST"))
}

// startProgressReports prints a line about meter each second. timestamp is that of the source's snapshot.
func (m *Migration) startProgressReports(ctx context.Context, name string, meter *progressMeter, timestamp uint64) (stop func()) {
	stopSampling := startBackgroundTask(ctx, func(ctx context.Context) {
		if clock.Sleep(ctx, samplingDelay) == nil {
			meter.sampleSizes(ctx, m.source, timestamp)
		}
	})
	stopPrinting := startPeriodicTask(ctx, progressInterval, func(context.Context) { m.printProgress("%s: %s", name, meter.formatProgress(time.Now())) })
	return func() {
		stopSampling()
		stopPrinting()
	}
}
