package admin

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/docker/go-units"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// maxPrintedValueBytes truncates a value in a table. JSON has whole values.
const maxPrintedValueBytes = 48

// table aligns the tab-separated cells of adjacent lines.
type table struct {
	text strings.Builder
}

func (t *table) addLine(format string, arguments ...any) {
	fmt.Fprintf(&t.text, format+"\n", arguments...)
}

func (t *table) String() string {
	var aligned strings.Builder
	writer := tabwriter.NewWriter(&aligned, 0, 0, 2, ' ', 0)
	fmt.Fprint(writer, t.text.String())
	writer.Flush()
	return aligned.String()
}

func formatTimestamp(timestamp uint64) string {
	return fmt.Sprintf("%d (%s)", timestamp, oracle.GetTimeFromTS(timestamp).UTC().Format("2006-01-02 15:04:05.000 MST"))
}

func formatState(isLive, isLeader bool) string {
	switch {
	case isLive && isLeader:
		return "Leader"
	case isLive:
		return "Up"
	}
	return "Down"
}

// String returns the status as tables.
func (s Status) String() string {
	var t table
	s.addNodes(&t)
	t.addLine("\nRegions:\t%d", s.RegionCount)
	if s.Format != 0 && s.Format < topology.SupportedFormat {
		t.addLine("Format:\t%d of %d; run `kvbridge upgrade-format` once all nodes run this release", s.Format, topology.SupportedFormat)
	}
	if store := s.Store; store != nil {
		t.addLine("Store:\t%d shards (%d moving, %d degraded), log of %s, throttling: %s",
			store.ShardCount, store.MovingShardCount, store.DegradedShardCount, units.BytesSize(float64(store.LogBytes)), store.Throttled)
	}
	if s.FoundationDB != nil {
		t.addFoundationDB(*s.FoundationDB)
	}
	if s.GCSafePoint != nil && *s.GCSafePoint == 0 {
		t.addLine("GC safe point:\tnot set; garbage collection has not run yet")
	} else if s.GCSafePoint != nil {
		t.addLine("GC safe point:\t%s", formatTimestamp(*s.GCSafePoint))
	}
	s.addLocks(&t)
	if len(s.HotKeys) > 0 {
		t.addLine("\nREQUESTS/S\tREGION\tHOT KEY")
	}
	for _, hot := range s.HotKeys {
		t.addLine("%.0f\t%d\t%s", hot.RequestsPerSecond, hot.RegionID, hot.Key.Describe())
	}
	t.addLine("")
	for _, problem := range s.Problems {
		t.addLine("Problem: %s", problem)
	}
	if warning := s.DescribeMixedReleases(); warning != "" {
		t.addLine("Warning: %s", warning)
	}
	if len(s.Problems) == 0 {
		t.addLine("No problems.")
	}
	return t.String()
}

func (s Status) addNodes(t *table) {
	t.addLine("ROLE\tID\tADDRESS\tSTATE\tRELEASE\tDETAILS")
	for _, member := range s.Placement {
		state := formatState(member.IsRunning, member.IsLeader)
		if member.IsRunning && !member.IsReady {
			state += ", not ready"
		}
		t.addLine("placement\t%s\t%s\t%s\t%s\t-", member.Name, member.Address, state, cmp.Or(member.Release, "-"))
	}
	for _, node := range s.Adapters {
		details := fmt.Sprintf("%d regions, uptime %s", node.RegionCount, node.Uptime)
		if node.StoreLatencyMilliseconds > 0 {
			details += fmt.Sprintf(", store read in %.1f ms", node.StoreLatencyMilliseconds)
		} else if node.StatusAddress == "" {
			details += ", no status port"
		}
		t.addLine("adapter\t%d\t%s\t%s\t%s\t%s", node.ID, node.Address, node.State, cmp.Or(node.Release, "-"), details)
	}
	if s.Store == nil {
		return
	}
	for index, member := range s.Store.Members {
		t.addLine("log\t%d\t%s\t%s\t%s\t%d entries behind",
			index+1, member.Address, formatState(member.IsLive, member.Address == s.Store.Leader), cmp.Or(member.Release, "-"), member.LagEntries)
	}
	for _, node := range s.Store.StorageNodes {
		state := formatState(node.IsLive, false)
		if node.IsExcluded {
			state += ", excluded"
		}
		freeSpace := ""
		if node.Disk.ReservedBytes > 0 {
			freeSpace = ", " + units.BytesSize(float64(node.Disk.FreeBytes)) + " free"
		}
		t.addLine("storage\t%v\t%s\t%s\t%s\t%d shards, %s, %.1f s behind%s",
			node.ID, node.Address, state, cmp.Or(node.Release, "-"), node.ShardCount, units.BytesSize(float64(node.Bytes)), node.LagSeconds, freeSpace)
	}
}

func (s Status) addLocks(t *table) {
	switch {
	case s.Locks == nil:
		t.addLine("Locks:\tunknown")
		return
	case s.Locks.IsComplete:
		t.addLine("Locks:\t%d", s.Locks.Count)
	default:
		t.addLine("Locks:\tat least %d; the others were not examined", s.Locks.Count)
	}
	if lock := s.Locks.Oldest; lock != nil {
		t.addLine("Oldest lock:\t%s old, %s, start_ts %d, key %s", formatSeconds(lock.AgeSeconds), lock.State, lock.StartTS, lock.Key.Describe())
	}
}

// String returns the history as a table.
func (h History) String() string {
	var t table
	t.addLine("Key %s in region %d", h.Key.Describe(), h.RegionID)
	if h.Lock == nil && len(h.Versions) == 0 {
		t.addLine("No lock and no version.")
		return t.String()
	}
	t.addLine("COMMIT_TS\tSTART_TS\tTYPE\tVALUE")
	if h.Lock != nil {
		t.addLine("locked\t%d\t%s\t%s", h.Lock.StartTS, h.Lock.Type, formatValue(h.Lock.Value))
	}
	for _, version := range h.Versions {
		t.addLine("%s\t%d\t%s\t%s", formatTimestamp(version.CommitTS), version.StartTS, version.Type, formatValue(version.Value))
	}
	if h.Lock != nil {
		t.addLine("The lock's primary key is %s", h.Lock.Primary.Describe())
	}
	return t.String()
}

func formatValue(value Key) string {
	if len(value) > maxPrintedValueBytes {
		return fmt.Sprintf("%s ... (%d bytes)", value[:maxPrintedValueBytes], len(value))
	}
	return value.String()
}
