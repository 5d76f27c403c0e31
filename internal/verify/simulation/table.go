package simulation

import (
	"errors"
	"fmt"
	"math"
	"sync"
)

const maxTimestamp = math.MaxUint64

// rowVersion is one write of a row. An empty value is a deletion.
type rowVersion struct {
	value string
	// The write is invisible below minCommitTS, and visible from maxCommitTS on.
	// maxCommitTS is maxTimestamp while its transaction runs.
	minCommitTS, maxCommitTS uint64
}

// table holds the expected contents of a key range that has one writer. Unlike
// the history checker's rounds, it has many rows and lives for the whole run, so
// garbage collection and range deletion meet its reads and writes.
type table struct {
	prefix string

	mutex sync.Mutex
	// rows holds the versions of each row index, oldest first.
	rows [][]rowVersion
	// provisionalReads were accepted while a write ran. endWrite checks them again.
	provisionalReads []tableRead
	isWriting        bool
	// deletionSequence is incremented at the start and at the end of a range deletion.
	deletionSequence int
}

func (t *table) formatKey(rowIndex int) []byte { return fmt.Appendf(nil, "%s%06d", t.prefix, rowIndex) }

func (t *table) getRowCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.rows)
}

// addRows appends rowCount absent rows and returns the index of the first.
func (t *table) addRows(rowCount int) (firstIndex int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rows = append(t.rows, make([][]rowVersion, rowCount)...)
	return len(t.rows) - rowCount
}

// beginWrite records that values, by row index, may commit at any timestamp above startTS.
func (t *table) beginWrite(values map[int]string, startTS uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isWriting = true
	for rowIndex, value := range values {
		t.rows[rowIndex] = append(t.rows[rowIndex], rowVersion{value, startTS + 1, maxTimestamp})
	}
}

// endWrite records that the write committed at commitTS, or possibly earlier unless isExact.
// It returns the violations of the reads that overlapped the write.
func (t *table) endWrite(values map[int]string, commitTS uint64, isExact bool) (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for rowIndex := range values {
		version := &t.rows[rowIndex][len(t.rows[rowIndex])-1]
		if version.maxCommitTS = commitTS; isExact {
			version.minCommitTS = commitTS
		}
	}
	for _, read := range t.provisionalReads {
		err = errors.Join(err, t.compareRows(read))
	}
	t.provisionalReads, t.isWriting = nil, false
	return err
}

// beginDeletion removes all versions of the rows in [startIndex, endIndex).
func (t *table) beginDeletion(startIndex, endIndex int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deletionSequence++
	clear(t.rows[startIndex:endIndex])
}

func (t *table) endDeletion() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deletionSequence++
}

func (t *table) getDeletionSequence() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.deletionSequence
}

// tableRead is the result of a read of the rows in [startIndex, endIndex).
type tableRead struct {
	startIndex, endIndex int
	timestamp            uint64
	// deletionSequence is the table's value from before the read.
	deletionSequence int
	// values holds the existing rows by key.
	values map[string]string
}

// checkRead compares read with the expected contents. A read that overlapped a
// range deletion, which is not atomic, is not checked.
func (t *table) checkRead(read tableRead) (isChecked bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if read.deletionSequence != t.deletionSequence || read.deletionSequence%2 == 1 {
		return false, nil
	}
	if t.isWriting {
		t.provisionalReads = append(t.provisionalReads, read)
	}
	return true, t.compareRows(read)
}

// compareRows requires t.mutex.
func (t *table) compareRows(read tableRead) error {
	foundCount := 0
	for rowIndex := read.startIndex; rowIndex < read.endIndex; rowIndex++ {
		key := t.formatKey(rowIndex)
		actual, isFound := read.values[string(key)]
		if isFound {
			foundCount++
		}
		expected, isAllowed := "", !isFound
		for _, version := range t.rows[rowIndex] {
			if version.maxCommitTS <= read.timestamp {
				expected, isAllowed = version.value, version.value == actual
			} else if version.minCommitTS <= read.timestamp && version.value == actual {
				isAllowed = true
			}
		}
		if !isAllowed {
			return fmt.Errorf("key %s at %d is %.40q (%d bytes), expected %.40q (%d bytes)", key, read.timestamp, actual, len(actual), expected, len(expected))
		}
	}
	if foundCount != len(read.values) {
		return fmt.Errorf("a read of rows %d to %d of %s returned %d keys outside that range", read.startIndex, read.endIndex-1, t.prefix, len(read.values)-foundCount)
	}
	return nil
}

// listCommitTimestamps returns the commit timestamps of a row's finished writes.
func (t *table) listCommitTimestamps(rowIndex int) (timestamps []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, version := range t.rows[rowIndex] {
		if version.maxCommitTS != maxTimestamp {
			timestamps = append(timestamps, version.maxCommitTS)
		}
	}
	return timestamps
}
