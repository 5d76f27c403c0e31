package importsst

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/upload"
)

const (
	// maxConcurrentIngests bounds the ingests that share the bulk bandwidth, and so how long each blocks its span.
	maxConcurrentIngests = 4
	// maxIngestMetas keeps an ingest's record within one store value.
	maxIngestMetas = 256
	// maxIngestAttempts bounds how often an ingest follows its region through transitions.
	maxIngestAttempts = 8
)

var (
	ingestedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_import_ingested_bytes_total", Help: "Keys and values that this adapter has ingested.",
	})
	errFileMissing = &regionerror.Error{Wire: &errorpb.Error{
		Message: "The file which would be ingested doest not exist.", StaleCommand: &errorpb.StaleCommand{},
	}}
)

// Ingest is MultiIngest for one meta.
func (s *Service) Ingest(ctx context.Context, request *import_sstpb.IngestRequest) (*import_sstpb.IngestResponse, error) {
	return s.MultiIngest(ctx, &import_sstpb.MultiIngestRequest{Context: request.Context, Ssts: []*import_sstpb.SSTMeta{request.Sst}})
}

// MultiIngest makes the rows of staged files visible, atomically. An error in the response means that this call applied nothing.
func (s *Service) MultiIngest(ctx context.Context, request *import_sstpb.MultiIngestRequest) (*import_sstpb.IngestResponse, error) {
	err := s.checkIngestRequest(ctx, request)
	if err == nil {
		err = s.ingestFiles(ctx, request)
	}
	if refusal, isRefusal := errors.AsType[*regionerror.Error](err); isRefusal {
		return &import_sstpb.IngestResponse{Error: refusal.Wire}, nil
	} else if err != nil {
		return nil, convertError(err)
	}
	return &import_sstpb.IngestResponse{}, nil
}

// checkIngestRequest makes the checks that precede TiKV's region checks.
func (s *Service) checkIngestRequest(ctx context.Context, request *import_sstpb.MultiIngestRequest) error {
	if err := s.checkFormat(ctx); err != nil {
		return err
	}
	if end := s.suspensionEnd.Load(); end != nil && time.Until(*end) > 0 {
		remaining := time.Until(*end).Truncate(time.Millisecond)
		return &regionerror.Error{Wire: &errorpb.Error{
			Message: fmt.Sprintf("imports are suspended for %v", remaining), ServerIsBusy: &errorpb.ServerIsBusy{BackoffMs: uint64(remaining.Milliseconds())},
		}}
	}
	if len(request.Ssts) > maxIngestMetas {
		return regionerror.NewMessage("ingest has %d files; the limit is %d", len(request.Ssts), maxIngestMetas)
	}
	isListed := map[fileName]bool{}
	for _, meta := range request.Ssts {
		name, isValid := parseFileName(meta)
		if !isValid || isListed[name] {
			return &regionerror.Error{Wire: &errorpb.Error{Message: "ingest file conflict"}}
		} else if meta.ApiVersion != kvrpcpb.APIVersion_V1 {
			return errAPIVersion
		}
		isListed[name] = true
	}
	return nil
}

func (s *Service) ingestFiles(ctx context.Context, request *import_sstpb.MultiIngestRequest) error {
	downloads := make([]*download, len(request.Ssts))
	for index, meta := range request.Ssts {
		downloads[index] = s.downloads.findDownload(meta)
	}
	for attempt := 1; ; attempt++ {
		region, refusal := s.config.Regions.Lookup(ctx, request.Context, ownership.LookupOptions{})
		if refusal != nil {
			return &regionerror.Error{Wire: refusal}
		}
		err := s.ingestIntoRegion(ctx, region, request.Ssts, downloads)
		if err == nil {
			s.downloads.removeDownloads(downloads...)
		}
		mayPass := errors.Is(err, engine.ErrFilesChanged) || errors.Is(err, engine.ErrRangeClosed) || errors.Is(err, engine.ErrNotOwner)
		if mayPass && attempt < maxIngestAttempts {
			continue
		} else if mayPass || errors.Is(err, engine.ErrUnavailable) {
			// It is the only error that all clients retry without another Write.
			return regionerror.NewServerIsBusy(err.Error(), "region or store is unavailable")
		}
		return err
	}
}

func (s *Service) ingestIntoRegion(ctx context.Context, region *ownership.Region, metas []*import_sstpb.SSTMeta, downloads []*download) error {
	if len(metas) == 0 {
		return &regionerror.Error{Wire: &errorpb.Error{Message: fmt.Sprintf("[region %d] ingest failed: Error(Kv(Error(EmptyRequest)))", region.ID)}}
	}
	metas, err := s.stageDownloads(ctx, region, metas, downloads)
	if err != nil {
		return err
	}
	if err := s.ingests.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.ingests.Release(1)
	files, err := s.selectFiles(ctx, region, metas)
	if err != nil || len(files) == 0 {
		return err
	}
	timestamp, err := s.config.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	ingest, err := upload.NewIngest(files, timestamp)
	if err != nil {
		return regionerror.NewMessage("%v", err)
	}
	ingest.NeedsSentinel = s.config.Regions.Topology().HasFormat4()
	var rowBytes, maxCommitTS uint64
	for _, file := range files {
		rowBytes, maxCommitTS = rowBytes+file.RowBytes, max(maxCommitTS, file.MaxCommitTS)
	}
	// From here on the ingest does not depend on its client.
	ctx = context.WithoutCancel(ctx)
	apply := func(ctx context.Context) error {
		return region.Range.Ingest(ctx, ingest, files, s.config.Commands.RunBulk)
	}
	if ingest.Keyspace != mvcc.Transactional {
		err = apply(ctx)
	} else if err = s.config.Commands.CoverIngest(ctx, region.Range.Engine(), maxCommitTS); err == nil {
		ingest.ExtraPairs = s.config.Changes.MakeFutureRowsRecord(ingest.Span, timestamp, maxCommitTS)
		recordErr := s.config.Changes.RunRangeChange(ctx, ingest.Span, 0, func(ctx context.Context) error {
			if err = apply(ctx); errors.Is(err, engine.ErrUnknownOutcome) {
				return err
			}
			return nil // The record of a refused ingest need not stay pending.
		})
		err = cmp.Or(err, recordErr)
	}
	if err == nil {
		ingestedBytes.Add(float64(rowBytes))
		s.config.Regions.RecordRequest(region, ownership.LookupOptions{WriteBytes: int(rowBytes)})
	}
	return err
}

// selectFiles checks metas, and returns the files that they add to the region. A transactional
// file holds both of TiKV's column families, and is ingested with its meta for "write".
func (s *Service) selectFiles(ctx context.Context, region *ownership.Region, metas []*import_sstpb.SSTMeta) (selected []*upload.File, _ error) {
	files, err := s.readFiles(ctx, metas)
	if err != nil {
		return nil, err
	}
	for index, file := range files {
		mainFamily := sst.WriteFamily
		if file.Keyspace == mvcc.Raw {
			mainFamily = sst.DefaultFamily
		}
		if family := metas[index].CfName; family != mainFamily && family != sst.DefaultFamily {
			return nil, errFileMissing
		} else if family == mainFamily && file.State != upload.Ingested {
			selected = append(selected, file)
		}
	}
	for _, meta := range metas {
		if err := s.checkMeta(region, meta); err != nil {
			return nil, err
		}
	}
	return selected, nil
}

// readFiles returns the record of each meta.
func (s *Service) readFiles(ctx context.Context, metas []*import_sstpb.SSTMeta) ([]*upload.File, error) {
	if len(metas) == 0 {
		return nil, nil
	}
	ids := make([]upload.FileID, len(metas))
	for index, meta := range metas {
		ids[index], _ = parseFileID(meta)
	}
	files, err := upload.ReadFiles(ctx, s.config.DB, ids)
	return files, convertMissingFile(err)
}

func convertMissingFile(err error) error {
	if errors.Is(err, upload.ErrMissing) {
		return errFileMissing
	}
	return err
}

// checkMeta takes the meta of a staged or downloaded file. Its rows lie in the region at its version.
func (s *Service) checkMeta(region *ownership.Region, meta *import_sstpb.SSTMeta) error {
	record, epoch := region.Record, meta.RegionEpoch
	if current := s.config.Regions.Topology().GetRegion(region.ID); current != nil && current.Version == record.Version {
		record = current // Its peers may have changed.
	}
	switch {
	case meta.RegionId != region.ID:
		return regionerror.NewRegionNotFound(meta.RegionId)
	case epoch.GetVersion() != record.Version || epoch.GetConfVer() < record.ConfVersion:
		refusal := regionerror.NewEpochNotMatch(record, epoch, nil)
		refusal.Wire.Message = fmt.Sprintf("EpochNotMatch %s != %s", regionerror.FormatEpoch(epoch), regionerror.FormatEpoch(record.Epoch()))
		return refusal
	}
	for _, key := range [][]byte{meta.Range.GetStart(), meta.Range.GetEnd()} {
		if !record.Contains(key) {
			return regionerror.NewKeyNotInRegion(record, key)
		}
	}
	return nil
}
