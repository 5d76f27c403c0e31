package slowlog

import (
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

// The stages of a command are its kinds of waits, and these two.
const (
	// queueStage lasts until the iteration of the event loop that starts the command.
	queueStage = int(scheduler.WaitKindCount) + iota
	// executionStage is the remainder: computation, and the wait for a processor.
	executionStage
	stageCount
)

var stageNames = [stageCount]string{
	queueStage:              "queue",
	scheduler.WaitAdmission: "admission",
	scheduler.WaitRegion:    "region",
	scheduler.WaitLatch:     "latch",
	scheduler.WaitLock:      "lock",
	scheduler.WaitStoreRead: "store_read",
	scheduler.WaitCommit:    "commit",
	scheduler.WaitPlacement: "placement",
	scheduler.WaitPeer:      "peer",
	executionStage:          "execution",
}

// resolution is that of the logged durations. A shorter stage is omitted.
const resolution = 100 * time.Microsecond

// entry is what the log says of one command.
type entry struct {
	requestSummary
	name, result string
	client       net.Addr
	startTime    time.Time
	duration     time.Duration
	stages       [stageCount]time.Duration
	longestStage int
}

func newEntry(command *Command) entry {
	e := entry{
		requestSummary: summarizeRequest(command.Request), name: command.Name, result: classifyResult(command.Response, command.Err),
		client: command.Client, startTime: command.StartTime, duration: command.Duration,
	}
	e.stages[queueStage] = max(command.QueueTime, 0)
	remainder := e.duration - e.stages[queueStage]
	for kind := range scheduler.WaitKindCount {
		e.stages[kind] = command.Waits.Get(kind)
		remainder -= e.stages[kind]
	}
	e.stages[executionStage] = max(remainder, 0)
	e.longestStage = slices.Index(e.stages[:], slices.Max(e.stages[:]))
	return e
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Round(resolution)) / float64(time.Millisecond)
}

// listAttributes returns the line of a group of count commands. It omits what the request did not have.
func (e *entry) listAttributes(count int) []slog.Attr {
	attributes := []slog.Attr{
		slog.String("command", e.name), slog.Float64("total_ms", convertToMilliseconds(e.duration)), slog.String("stage", stageNames[e.longestStage]),
		slog.Int("count", count),
	}
	addIfSet := func(optional ...slog.Attr) {
		for _, attribute := range optional {
			if !attribute.Value.Equal(slog.Uint64Value(0)) && !attribute.Value.Equal(slog.StringValue("")) {
				attributes = append(attributes, attribute)
			}
		}
	}
	addIfSet(slog.Uint64("region", e.regionID), slog.Uint64("table", e.tableID), slog.Uint64("index", e.indexID),
		slog.Uint64("key_count", uint64(e.keyCount)), slog.String("result", e.result))
	for stage, duration := range e.stages {
		if duration >= resolution {
			attributes = append(attributes, slog.Float64(stageNames[stage]+"_ms", convertToMilliseconds(duration)))
		}
	}
	addIfSet(slog.String("source", e.source), slog.String("resource_group", e.resourceGroup),
		slog.Uint64("start_ts", e.startTS), slog.Uint64("connection_id", e.connectionID))
	if e.client != nil {
		attributes = append(attributes, slog.String("client", e.client.String()))
	}
	return append(attributes, slog.Time("start_time", e.startTime))
}
