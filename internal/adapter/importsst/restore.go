package importsst

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/externalstorage"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
	"github.com/parvane/kvbridge/internal/format/upload"
)

var (
	errValuesAlone      = regionerror.NewMessage("a downloaded file of the column family default must be ingested with its file of write, in one MultiIngest")
	errStagedElsewhere  = regionerror.NewServerIsBusy("another adapter is staging the file", "the region has moved during an ingest")
	errChangedAfterward = fmt.Errorf("%w: its keys have changed since its download", blocktable.ErrCorrupt)
)

// stageDownloads stages the rows of the downloads of an ingest. downloads has an element for each meta, which can be nil.
// It returns metas without the files of long values, which are then part of the others.
func (s *Service) stageDownloads(ctx context.Context, region *ownership.Region, metas []*import_sstpb.SSTMeta, downloads []*download) ([]*import_sstpb.SSTMeta, error) {
	var remaining []*import_sstpb.SSTMeta
	var valueFiles []*download
	// unknownIDs can name files of long values that this adapter has lost.
	var unknownIDs []upload.FileID
	for index, meta := range metas {
		d := downloads[index]
		if d != nil {
			if err := s.checkMeta(region, meta); err != nil {
				return nil, err
			} else if d.hasOnlyValues() {
				valueFiles = append(valueFiles, d)
				continue
			}
		} else if id, _ := parseFileID(meta); meta.CfName != sst.WriteFamily {
			unknownIDs = append(unknownIDs, id)
		}
		remaining = append(remaining, meta)
	}
	if len(remaining) == 0 {
		return nil, errValuesAlone
	}
	for _, d := range downloads {
		if d != nil && !d.hasOnlyValues() {
			if err := s.stageDownload(ctx, region, d, findValueFile(d, valueFiles), unknownIDs); err != nil {
				return nil, err
			}
		}
	}
	if len(unknownIDs) == 0 {
		return remaining, nil
	}
	// After a restart, a repeated ingest finds its rows in the store.
	records := slices.DeleteFunc(slices.Clone(remaining), func(meta *import_sstpb.SSTMeta) bool { return meta.CfName != sst.WriteFamily })
	files, err := s.readFiles(ctx, records)
	if len(files) > 0 && !slices.ContainsFunc(files, func(file *upload.File) bool { return !file.IsDownloaded }) {
		return records, nil
	}
	return remaining, err
}

// findValueFile returns the file with the long values of records, or nil. Of several, it prefers the one that a backup has written with it.
func findValueFile(records *download, valueFiles []*download) (found *download) {
	for _, d := range valueFiles {
		isSibling := strings.TrimSuffix(d.request.Name, "_default.sst") == strings.TrimSuffix(records.request.Name, "_write.sst")
		if d.rewrite.HasSameRule(records.rewrite) && !d.keys.Span.Intersect(records.keys.Span).IsEmpty() && (found == nil || isSibling) {
			found = d
		}
	}
	return found
}

// stageDownload does nothing if the store has the file. values can be nil. It stages nothing unless the store has all of requiredIDs.
func (s *Service) stageDownload(ctx context.Context, region *ownership.Region, d, values *download, requiredIDs []upload.FileID) error {
	if err := d.staging.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.staging.Release(1)
	if _, err := upload.ReadFiles(ctx, s.config.DB, []upload.FileID{d.name.id}); !errors.Is(err, upload.ErrMissing) {
		return err
	}
	if len(requiredIDs) > 0 {
		if _, err := upload.ReadFiles(ctx, s.config.DB, requiredIDs); err != nil {
			return convertMissingFile(err)
		}
	}
	if err := s.readingBytes.Acquire(ctx, 3*openFileBytes); err != nil {
		return err
	}
	defer s.readingBytes.Release(nil, 3*openFileBytes)
	writer := s.newFileWriter(d.name.id, d.getKeyspace(), region.Range.Bounds())
	writer.file.IsDownloaded = true
	if d.request.IsRawKv && writer.maxKeyBytes == mvcc.OrderedKeyBytes {
		writer.maxKeyBytes = blocktable.MaxKeyBytes // An atomic raw write has no limit on keys.
	}
	var err error
	if writer.stager, err = s.claimFile(ctx, &writer.file); err != nil {
		return err
	} else if writer.stager == nil {
		return errStagedElsewhere
	}
	var stagingErr error
	err = s.readRows(ctx, d, values, func(row upload.Row) error {
		stagingErr = writer.addRow(row)
		return stagingErr
	})
	if writer.endRows(); err == nil && (writer.file.RowCount == 0 || !slices.Equal(writer.file.Span.Start, d.keys.Span.Start) || !slices.Equal(writer.file.Span.End, d.keys.Span.End)) {
		err = fmt.Errorf("file %.256q: %w", d.request.Name, errChangedAfterward)
	}
	writer.file.Span = coverStoredKeys(writer.file.Span)
	// A failure of the store stays a transport error, after which the client repeats the call.
	if errors.Is(err, externalstorage.ErrUnavailable) {
		err = regionerror.NewServerIsBusy(err.Error(), externalstorage.ErrUnavailable.Error())
	} else if refusal, isRefusal := status.FromError(stagingErr); err != nil && isRefusal {
		err = regionerror.NewMessage("%s", cmp.Or(refusal.Message(), externalstorage.FormatError(err)))
	}
	return writer.stager.finish(err, true)
}

// coverStoredKeys widens span to the stored forms of its keys, in which a digest can replace the tail. No region ends within a digest.
func coverStoredKeys(span mvcc.Span) mvcc.Span {
	span.Start = span.Start[:min(len(span.Start), mvcc.MinDigestOffset)]
	if len(span.End) > mvcc.MinDigestOffset+1 {
		span.End = slices.Concat(span.End[:mvcc.MinDigestOffset], bytes.Repeat([]byte{0xff}, mvcc.ShortenedKeyBytes+1-mvcc.MinDigestOffset))
	}
	return span
}

// readRows calls visit for each selected row of d, which can keep the key but not the value.
func (s *Service) readRows(ctx context.Context, d, values *download, visit func(upload.Row) error) error {
	return s.readFile(ctx, d, func(table *blocktable.Reader) error {
		if d.request.IsRawKv {
			return d.rewrite.VisitRawRows(table, func(key, value []byte, isDeletion bool) error {
				return visit(upload.Row{Key: key, Value: value, CommitTS: mvcc.RawTimestamp, IsDelete: isDeletion})
			})
		}
		visitVersions := func(valueTable *blocktable.Reader) error {
			return d.rewrite.VisitVersions(table, valueTable, func(key []byte, record *mvcc.Record) error {
				row, isValid := upload.NewRow(key, record)
				if !isValid {
					return fmt.Errorf("%w: a Lock or Rollback record at commit_ts %d, which no backup has", blocktable.ErrUnsupported, record.CommitTS)
				}
				return visit(row)
			})
		}
		if values == nil {
			return visitVersions(nil)
		}
		return s.readFile(ctx, values, visitVersions)
	})
}
