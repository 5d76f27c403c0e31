package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parvane/kvbridge/internal/store/standin/files"
)

const (
	segmentSuffix = ".wal"
	spareSuffix   = ".spare"
	// maxSpareCount bounds the segments kept for recycling. Further ones are deleted.
	maxSpareCount          = 16
	maxRetainedBufferBytes = 16 << 20
)

// ErrRemoved means that a record's segment was removed.
var ErrRemoved = errors.New("log segment was removed")

// Options configures a Log.
type Options struct {
	SegmentBytes int
	// PreparesSegments writes zeros ahead of time when there is no segment to recycle.
	PreparesSegments bool
}

// Log is a segmented file. One goroutine writes; any number may call Read.
type Log struct {
	directory *files.Directory
	options   Options

	current          vfs.File
	sequence         uint64
	offset           int
	group            []byte
	spareNames       []string
	firstSegment     uint64
	segmentStartTime time.Time
	// prepared is non-nil while a spare is being prepared.
	prepared chan error

	readMutex sync.RWMutex
	readers   map[uint64]vfs.File
}

func formatName(sequence uint64, suffix string) string {
	return fmt.Sprintf("%012d%s", sequence, suffix)
}

// Open passes every durable record to visit, in order, and starts a new segment.
// The payload is valid only during the call. Damage anywhere but in the last
// group is reported as files.ErrCorrupt.
func Open(directory *files.Directory, options Options, visit func(Position, []byte) error) (*Log, error) {
	log := &Log{directory: directory, options: options, readers: map[uint64]vfs.File{}}
	sequences, err := log.listSegments()
	for index := 0; err == nil && index < len(sequences); index++ {
		err = log.replaySegment(sequences[index], index == len(sequences)-1, visit)
	}
	if err == nil {
		log.startPreparing()
		log.collectPrepared(true)
		err = log.StartSegment()
	}
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

func (l *Log) listSegments() ([]uint64, error) {
	names, err := l.directory.FS.List(l.directory.Path)
	var sequences []uint64
	for _, name := range names {
		if strings.HasSuffix(name, spareSuffix) {
			l.spareNames = append(l.spareNames, name)
		} else if number, ok := strings.CutSuffix(name, segmentSuffix); ok {
			if sequence, err := strconv.ParseUint(number, 10, 64); err == nil {
				sequences = append(sequences, sequence)
			}
		}
	}
	slices.Sort(sequences)
	return sequences, err
}

func (l *Log) replaySegment(sequence uint64, isLast bool, visit func(Position, []byte) error) error {
	name := formatName(sequence, segmentSuffix)
	path := l.directory.GetPath(name)
	content, err := l.directory.ReadBytes(name)
	if err != nil {
		return err
	}
	records, end, isDamaged := decodeSegment(content, sequence)
	if isDamaged || len(records) == 0 && !isLast {
		return fmt.Errorf("%w: %s fails its checksum at offset %d", files.ErrCorrupt, path, end)
	}
	if len(records) == 0 {
		// The process stopped while it was starting this segment.
		return l.directory.FS.Remove(path)
	}
	if previousEnd, _ := binary.Uvarint(records[0].payload); l.sequence != 0 && (sequence != l.sequence+1 || previousEnd != uint64(l.offset)) {
		return fmt.Errorf("%w: the segment before %s is missing or truncated", files.ErrCorrupt, path)
	}
	for _, record := range records[1:] {
		if err := visit(record.position, record.payload); err != nil {
			return fmt.Errorf("%s at offset %d: %w", path, record.position.Offset, err)
		}
	}
	l.sequence, l.offset = sequence, end
	if isLast {
		// After a kill, the page cache can hold a group that was never synced.
		if err := l.syncFile(path); err != nil {
			return err
		}
	}
	return l.openReader()
}

func (l *Log) syncFile(path string) error {
	file, err := l.directory.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.SyncData(), file.Close())
}

func (l *Log) openReader() error {
	reader, err := l.directory.FS.Open(l.directory.GetPath(formatName(l.sequence, segmentSuffix)))
	if err != nil {
		return err
	}
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	l.readers[l.sequence] = reader
	if l.firstSegment == 0 {
		l.firstSegment = l.sequence
	}
	return nil
}

// IsSegmentFull reports whether the caller should call StartSegment.
func (l *Log) IsSegmentFull() bool { return l.offset >= l.options.SegmentBytes }

// StartSegment continues in a new segment. No unsynced record may be pending.
// It overwrites a spare segment if there is one, because syncing blocks that are
// already allocated needs no file system journal commit.
func (l *Log) StartSegment() error {
	if l.current != nil {
		err := l.current.Close()
		if l.current = nil; err != nil {
			return err
		}
	}
	path := l.directory.GetPath(formatName(l.sequence+1, segmentSuffix))
	l.collectPrepared(false)
	if count := len(l.spareNames); count > 0 {
		if err := l.directory.FS.Rename(l.directory.GetPath(l.spareNames[count-1]), path); err != nil {
			return err
		}
		l.spareNames = l.spareNames[:count-1]
	}
	file, err := l.directory.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if time.Since(l.segmentStartTime) > minSegmentLifetime {
		l.startPreparing()
	}
	l.segmentStartTime = time.Now()
	previousEnd := l.offset
	l.current, l.sequence, l.offset = file, l.sequence+1, 0
	l.Append(binary.AppendUvarint(nil, uint64(previousEnd)))
	return errors.Join(l.Sync(), l.directory.Sync(), l.openReader())
}

// Append buffers a record whose payload is the concatenation of parts.
func (l *Log) Append(parts ...[]byte) Position {
	if len(l.group) == 0 {
		l.group = append(l.group, make([]byte, headerBytes)...)
	}
	start := len(l.group)
	l.group = append(l.group, make([]byte, headerBytes)...)
	for _, part := range parts {
		l.group = append(l.group, part...)
	}
	encoded := l.group[start:]
	position := Position{Segment: l.sequence, Offset: uint32(l.offset + start), Length: uint32(len(encoded) - headerBytes)}
	binary.LittleEndian.PutUint32(encoded[4:], position.Length)
	binary.LittleEndian.PutUint32(encoded, computeChecksum(l.sequence, l.offset+start, encoded[4:]))
	return position
}

// Sync writes the buffered records as one group and makes them durable. After
// an error the Log must not be written again.
func (l *Log) Sync() error {
	if len(l.group) == 0 {
		return nil
	}
	binary.LittleEndian.PutUint32(l.group[4:], uint32(len(l.group)-headerBytes))
	binary.LittleEndian.PutUint32(l.group, computeChecksum(l.sequence, l.offset, l.group[4:headerBytes]))
	l.group = append(l.group, make([]byte, alignToPage(len(l.group))-len(l.group))...)
	_, err := l.current.WriteAt(l.group, int64(l.offset))
	if err == nil {
		err = l.current.SyncData()
	}
	if err != nil {
		return fmt.Errorf("cannot write log segment %d in %s: %w", l.sequence, l.directory.Path, err)
	}
	l.offset += len(l.group)
	if l.group = l.group[:0]; cap(l.group) > maxRetainedBufferBytes {
		l.group = nil
	}
	return nil
}

// Read returns the payload of a synced record.
func (l *Log) Read(position Position) ([]byte, error) {
	l.readMutex.RLock()
	defer l.readMutex.RUnlock()
	reader := l.readers[position.Segment]
	if reader == nil {
		return nil, ErrRemoved
	}
	data := make([]byte, headerBytes+position.Length)
	if _, err := reader.ReadAt(data, int64(position.Offset)); err != nil {
		return nil, fmt.Errorf("cannot read log segment %d in %s: %w", position.Segment, l.directory.Path, err)
	}
	payload, isValid := decodeRecord(data, position.Segment, int(position.Offset))
	if !isValid {
		return nil, fmt.Errorf("%w: log segment %d in %s fails its checksum at offset %d",
			files.ErrCorrupt, position.Segment, l.directory.Path, position.Offset)
	}
	return payload, nil
}

// RemoveBefore discards the segments below sequence, but never the current one.
func (l *Log) RemoveBefore(sequence uint64) error {
	for ; l.firstSegment < min(sequence, l.sequence); l.firstSegment++ {
		l.readMutex.Lock()
		err := l.readers[l.firstSegment].Close()
		delete(l.readers, l.firstSegment)
		l.readMutex.Unlock()
		// Syncing each removal keeps the remaining sequence numbers contiguous.
		if err := errors.Join(err, l.retireSegment(l.firstSegment), l.directory.Sync()); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) retireSegment(sequence uint64) error {
	path := l.directory.GetPath(formatName(sequence, segmentSuffix))
	if len(l.spareNames) >= maxSpareCount {
		return l.directory.FS.Remove(path)
	}
	name := formatName(sequence, spareSuffix)
	l.spareNames = append(l.spareNames, name)
	return l.directory.FS.Rename(path, l.directory.GetPath(name))
}

// Close closes the files without syncing.
func (l *Log) Close() error {
	l.collectPrepared(true)
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	var err error
	if l.current != nil {
		err = l.current.Close()
	}
	for _, reader := range l.readers {
		err = errors.Join(err, reader.Close())
	}
	l.current, l.readers = nil, nil
	return err
}
