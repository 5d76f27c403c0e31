package history

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// A round has rowCount rows, and one more key that is an index entry of the first row.
const rowCount = 5

type mode string

const (
	optimistic  mode = "optimistic"
	pessimistic mode = "pessimistic"
	fair        mode = "fair"
	pipelined   mode = "pipelined"
)

// outcome is what a transaction's client was told.
type outcome string

const (
	aborted      outcome = "aborted"
	committed    outcome = "committed"
	undetermined outcome = "undetermined"
)

// read says that key had value at timestamp. An empty value means that the key did not exist.
type read struct {
	key, value string
	timestamp  uint64
}

// transactionRecord is the record of one SQL transaction. Values are abbreviated.
type transactionRecord struct {
	startTS, commitTS uint64
	mode              mode
	protocol          string
	outcome           outcome
	errorText         string
	reads             []read
	// lockedValues holds the results of locking reads. They bind only if the transaction commits, since its locks can expire.
	lockedValues []read
	// writes maps a key to its new value, or to "" for a deletion.
	writes map[string]string
	// lockTimestamps maps a pessimistically locked key to the timestamp from which it was held.
	lockTimestamps map[string]uint64
	// absentKeys holds the keys that the transaction inserted, and so may commit only if they did not exist.
	absentKeys []string

	// delayPercent is the share of the first attempts of commands about the transaction that are delayed.
	delayPercent int
	// lockTTL replaces the TTL of the transaction's locks, in milliseconds.
	lockTTL uint64
	// remainingWriteCount is how many write commands are sent before the client
	// crashes, or negative for no crash. The round's mutex guards it and hasCrashed.
	remainingWriteCount int
	hasCrashed          bool
}

// command is one request as it was sent, and its response. Values are abbreviated.
type command struct {
	request proto.Message
	// response is nil if none arrived, and the command may take effect at any later time.
	response             proto.Message
	callTime, returnTime int64
	address              string
	// isRefused marks a region error, which promises that nothing was applied.
	isRefused bool
	// isStaleRead is only printed. The model judges a stale read as it does any other.
	isStaleRead bool
	// isDelayed marks an attempt that was delivered after client-go had given it up.
	isDelayed bool
}

// newInternalCommand returns a command that an adapter may have run at any time since cause was sent.
func newInternalCommand(cause *command, request proto.Message) *command {
	return &command{request: request, callTime: cause.callTime, address: "the adapter itself"}
}

// version is a commit record that the cluster stores.
type version struct {
	kind              kvrpcpb.Op
	startTS, commitTS uint64
}

// round is the record of all work on a few keys.
type round struct {
	prefix string
	keys   []string
	start  time.Time
	// isTiKV is Config.IsTiKV.
	isTiKV bool
	// deliveries counts the goroutines that send delayed requests.
	deliveries sync.WaitGroup

	mutex        sync.Mutex
	isClosed     bool
	transactions map[uint64]*transactionRecord
	commands     []*command
	// While delaysRequests is set, requests enter and leave delayed.
	delaysRequests bool
	delayed        []delayedRequest
	// versions holds each key's puts and deletions after sealing, oldest first.
	versions map[string][]version
	// lockCommits maps the start_ts of each commit record without a change to its commit_ts.
	lockCommits map[uint64]uint64
	// finalValues holds each key's value after sealing.
	finalValues map[string]string
}

func newRound(prefix string) *round {
	r := &round{prefix: prefix, start: time.Now(), transactions: map[uint64]*transactionRecord{}}
	for index := range rowCount + 1 {
		r.keys = append(r.keys, prefix+strconv.Itoa(index))
	}
	return r
}

func (r *round) listRows() []string { return r.keys[:rowCount] }

// getTime returns the monotonic time since the start of the round.
func (r *round) getTime() int64 { return int64(time.Since(r.start)) }

// update runs change under the mutex, unless the round is closed.
func (r *round) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isClosed {
		change()
	}
}

// close ends the recording. The round is read-only afterwards.
func (r *round) close() { r.update(func() { r.isClosed = true }) }

// getLimit returns a key above all keys of the round.
func getLimit(prefix string) []byte { return []byte(prefix + "\xff") }

// abbreviate replaces a long value by its start, its length and its checksum.
func abbreviate(value []byte) []byte {
	const maxLength, keptLength = 64, 24
	if len(value) <= maxLength {
		return value
	}
	return fmt.Appendf(nil, "%s:%d:%08x", value[:keptLength], len(value), crc32.ChecksumIEEE(value))
}

// writeRecord writes the round as text and returns the file's path.
func (r *round) writeRecord(directory string) (string, error) {
	var lines []string
	for _, t := range r.transactions {
		lines = append(lines, fmt.Sprintf("transaction %+v", *t))
	}
	slices.Sort(lines)
	for _, key := range r.keys {
		lines = append(lines, fmt.Sprintf("versions %s %+v", key, r.versions[key]))
	}
	for _, c := range r.commands {
		lines = append(lines, c.format())
	}
	path := filepath.Join(directory, strings.ReplaceAll(strings.Trim(r.prefix, "/"), "/", "-")+".txt")
	text := fmt.Sprintf("start %s\n%s\n", r.start.Format(time.RFC3339Nano), strings.ReplaceAll(strings.Join(lines, "\n"), r.prefix, "k"))
	return path, os.WriteFile(path, []byte(text), 0o600)
}

func (c *command) format() string {
	target := c.address
	if c.isStaleRead {
		target += " (stale read)"
	}
	if c.isDelayed {
		target += " (delayed)"
	}
	return fmt.Sprintf("%.3f..%.3f ms %s %T %v => %v", float64(c.callTime)/1e6, float64(c.returnTime)/1e6, target, c.request, c.request, c.response)
}
