package changedata

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/base/retry"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// scanConcurrency bounds the initial scans of one stream.
	scanConcurrency = 4
	// One step of a scan examines up to stepRowCount heads, and returns up to stepVersionCount versions of up to stepKeyCount keys with a history.
	stepRowCount     = 4096
	stepVersionCount = 1024
	stepKeyCount     = 256
)

var scanBackoff = retry.Backoff{InitialDelay: 5 * time.Millisecond, MaxDelay: time.Second}

// scanOptions wait for the pending writes, and show every commit timestamp: one that derives from max_ts can be ahead of placement.
// A step holds a part of the bulk read window, so it leaves the wait for an ingest to repeatStep.
var scanOptions = engine.ReadOptions{Timestamp: mvcc.MaxTimestamp, KeepMaxTS: true, RequiresOpenRange: true, SkipsIngestWait: true}

var errIngestDuringScan = errors.New("an ingest overlaps the initial scan")

// cursor is a key whose versions at or below maxTS are not returned yet.
type cursor struct {
	key   []byte
	maxTS uint64
}

// scanPosition is the rest of an initial scan. The steps need not be one snapshot, because
// the observer has every later version but those of an ingest, which ends the subscription.
type scanPosition struct {
	cursors []cursor
	// next is the first key whose head is not examined yet, or nil.
	next []byte
	// rowCount is a little more than the heads of the last step. It sizes the next one's read, whose excess is wasted.
	rowCount int
}

// initialize sends the versions above the checkpoint that precede the observer, and then INITIALIZED.
func (s *subscription) initialize() {
	region, failure := s.openRegion()
	if failure != nil {
		s.stream.endSubscription(s, failure)
		return
	}
	if s.stream.scanSlots.Acquire(s.ctx, 1) != nil {
		return
	}
	defer s.stream.scanSlots.Release(1)
	s.observeRegion(region)
	step := s.scanVersions
	if s.stream.sendsChangedKeys && !s.repeatStep(func() (err error) {
		step, err = s.prepareKeyScan()
		return err
	}) {
		return
	}
	for position := (scanPosition{next: append([]byte{}, s.span.Start...)}); position.next != nil || len(position.cursors) > 0; {
		var changes []change
		var byteCount int64
		start := position
		if !s.repeatStep(func() (err error) {
			changes, byteCount, err = s.runScanStep(func(snapshot mvcc.Snapshot) (changes []change, err error) {
				changes, position, err = step(snapshot, start)
				return changes, err
			})
			return err
		}) || !s.sendScanned(changes, byteCount) {
			return
		}
	}
	s.stream.addRows(s, &cdcpb.Event_Row{Type: cdcpb.Event_INITIALIZED})
	s.isInitialized.Store(true)
}

// OnIngest implements engine.Observer. With sendsChangedKeys, the rounds report the ingest's span.
func (s *subscription) OnIngest(span mvcc.Span) {
	if !s.stream.sendsChangedKeys && !s.span.Intersect(span).IsEmpty() {
		s.hasIngest.Store(true)
	}
}

// runScanStep returns the changes of step, whose byteCount is charged to the stream. Without memory it
// discards them, so a scan that waits holds none.
func (s *subscription) runScanStep(step func(mvcc.Snapshot) ([]change, error)) (changes []change, byteCount int64, _ error) {
	if !s.stream.hasScanMemory() {
		return nil, 0, errNoScanMemory
	}
	err := s.stream.config.RunBulkRead(s.ctx, batchBytes, func() error {
		return s.region.Load().Range.Read(s.ctx, scanOptions, func(snapshot mvcc.Snapshot) (err error) {
			changes, err = step(snapshot)
			return err
		})
	})
	if s.hasIngest.Load() {
		return nil, 0, errIngestDuringScan
	} else if err != nil {
		return nil, 0, err
	}
	for index := range changes {
		byteCount += changes[index].getQueuedBytes()
	}
	if byteCount > 0 && !s.stream.tryAcquireScanMemory(byteCount) {
		return nil, 0, errNoScanMemory
	}
	return changes, byteCount, nil
}

// repeatStep calls step until it succeeds. It returns false once the subscription has ended.
func (s *subscription) repeatStep(step func() error) bool {
	for attempt := 0; s.ctx.Err() == nil; attempt++ {
		err := step()
		if err == nil {
			return true
		}
		s.recoverFrom(err)
		_ = scanBackoff.Sleep(s.ctx, attempt) // The loop checks s.ctx.
	}
	return false
}

// sendScanned waits for the client, so a scan is never faster than that. It releases
// byteCount, and returns false once the subscription has ended.
func (s *subscription) sendScanned(changes []change, byteCount int64) bool {
	defer s.stream.releaseMemory(byteCount)
	for len(changes) > 0 {
		// The copy keeps the loaded values out of changes.
		batch := slices.Clone(selectBatch(changes))
		if changes = changes[len(batch):]; !s.repeatStep(func() error { return s.sendBatch(batch) }) {
			return false
		}
	}
	return true
}

// visitHeads advances position, and calls visit for the keys that have a Put or Delete, until it reports that the step is full.
func (s *subscription) visitHeads(snapshot mvcc.Snapshot, position *scanPosition, visit func(*mvcc.Row) (isFull bool)) error {
	rows := snapshot.Scan(mvcc.ScanOptions{
		Start: position.next, End: s.span.End, Timestamp: mvcc.MaxTimestamp, ExpectedRowCount: position.rowCount, KeyOnly: true, ReusesRows: true})
	position.next = nil
	for rowCount, isFull := 0, false; ; rowCount++ {
		switch row, err := rows.Next(); {
		case row == nil || err != nil:
			return err
		case isFull || rowCount == stepRowCount:
			position.next, position.rowCount = bytes.Clone(row.Key), rowCount+rowCount/16+1
			return nil
		case row.Version != nil:
			isFull = visit(row)
		}
	}
}

// scanVersions runs one step. The versions of each key are returned newest first.
func (s *subscription) scanVersions(snapshot mvcc.Snapshot, position scanPosition) (changes []change, _ scanPosition, err error) {
	if len(position.cursors) == 0 {
		err = s.visitHeads(snapshot, &position, func(row *mvcc.Row) bool {
			if row.HasOlderRecords && row.Version.CommitTS > s.checkpointTS {
				position.cursors = append(position.cursors, cursor{bytes.Clone(row.Key), row.Version.CommitTS})
			} else if s.isSelected(row.Version) {
				changes = append(changes, newChange(engine.Version{Key: row.Key, Record: row.Version}, false))
			}
			return len(changes) == stepVersionCount || len(position.cursors) == stepKeyCount
		})
		return changes, position, err
	}
	cursors, keys := slices.Clone(position.cursors), make([][]byte, len(position.cursors))
	for index := range cursors {
		keys[index] = cursors[index].key
	}
	if err := snapshot.Prefetch(keys, mvcc.PrefetchRecords); err != nil {
		return nil, position, err
	}
	keyChanges := make([][]change, len(cursors))
	err = snapshot.InterleaveTasks(len(cursors), func(index int) (err error) {
		keyChanges[index], err = s.advanceCursor(snapshot, &cursors[index], stepVersionCount/len(cursors))
		return err
	})
	position.cursors = slices.DeleteFunc(cursors, func(c cursor) bool { return c.maxTS <= s.checkpointTS })
	return slices.Concat(keyChanges...), position, err
}

// advanceCursor moves c past up to versionCount versions.
func (s *subscription) advanceCursor(snapshot mvcc.Snapshot, c *cursor, versionCount int) (changes []change, _ error) {
	record, err := snapshot.GetVersion(c.key, c.maxTS)
	for ; err == nil && record != nil && record.CommitTS > s.checkpointTS && versionCount > 0; versionCount-- {
		var previous *mvcc.Record
		if previous, err = snapshot.GetVersion(c.key, record.CommitTS-1); s.isSelected(record) {
			changes = append(changes, newChange(engine.Version{Key: c.key, Record: record, Previous: previous}, false))
		}
		record = previous
	}
	if c.maxTS = 0; record != nil {
		c.maxTS = record.CommitTS
	}
	return changes, err
}
