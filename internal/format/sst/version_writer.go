package sst

import (
	"errors"
	"fmt"
	"io"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
)

// VersionWriter streams transactional records into a pair of files, for the write
// and the default column family. An error is permanent, and both files are then invalid.
type VersionWriter struct {
	records, values *familyWriter
	statistics      versionStatistics
	dataKey, buffer []byte
	err             error
}

// NewVersionWriter returns a writer of two files. defaultOutput receives the values above MaxShortValueBytes.
func NewVersionWriter(writeOutput, defaultOutput io.Writer, options blocktable.WriterOptions) (*VersionWriter, error) {
	records, err := newFamilyWriter(writeOutput, options)
	if err != nil {
		return nil, err
	}
	values, err := newFamilyWriter(defaultOutput, options)
	if err != nil {
		return nil, err
	}
	return &VersionWriter{records: records, values: values}, nil
}

// AddRecord adds a record of key, and retains neither. The value of a Put must be in
// memory. Keys must ascend, and the commit timestamps of one key must descend, as
// must the start timestamps of its long values.
func (w *VersionWriter) AddRecord(key []byte, record *mvcc.Record) error {
	if w.err == nil {
		w.err = w.writeRecord(key, record)
	}
	return w.err
}

func (w *VersionWriter) writeRecord(key []byte, record *mvcc.Record) error {
	if err := checkTimestamps(record); err != nil {
		return err
	}
	var value []byte
	if record.Type == mvcc.RecordPut {
		var isLoaded bool
		if value, isLoaded = record.Value.Bytes(); !isLoaded {
			return errors.New("the value of the Put is not loaded")
		}
	}
	w.dataKey = appendTimestamp(appendRowKey(w.dataKey[:0], key), record.CommitTS)
	w.buffer = appendRecord(w.buffer[:0], record, value)
	if err := w.records.putEntry(w.dataKey, w.buffer); err != nil {
		return fmt.Errorf("write file: %w", err)
	}
	rowKey, valueHolder := getRowKey(w.dataKey), w.records
	w.statistics.addRecord(rowKey, record)
	if len(value) > MaxShortValueBytes {
		valueHolder = w.values
		if err := w.values.putEntry(appendTimestamp(rowKey, record.StartTS), value); err != nil {
			return fmt.Errorf("default file: %w", err)
		}
	}
	// As in TiKV's incremental backups, a Delete counts as a row with an empty value.
	valueHolder.checksum.AddRow(key, value)
	return nil
}

// GetIndexBytes returns the length of the larger of both indexes so far.
func (w *VersionWriter) GetIndexBytes() int {
	return max(w.records.table.GetIndexBytes(), w.values.table.GetIndexBytes())
}

// Finish completes both files.
func (w *VersionWriter) Finish() (writeFile, defaultFile FileSummary, err error) {
	if w.err != nil {
		return FileSummary{}, FileSummary{}, w.err
	}
	if defaultFile, err = w.values.finishFile(map[string][]byte{}); err != nil {
		return FileSummary{}, FileSummary{}, fmt.Errorf("default file: %w", err)
	}
	if writeFile, err = w.records.finishFile(w.statistics.buildProperties()); err != nil {
		return FileSummary{}, FileSummary{}, fmt.Errorf("write file: %w", err)
	}
	return writeFile, defaultFile, nil
}
