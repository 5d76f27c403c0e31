package importsst

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/command"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const maxValueBytes = command.LargestMaxEntryBytes

var (
	errInvalidChunk = newTiKVError("InvalidChunk")
	errUnsorted     = newTiKVError(`EngineTraits(Engine(Status { code: IoError, sub_code: None, sev: NoError, state: "Invalid argument: Keys must be added in strict ascending order." }))`)
)

// chunk is a message of Write or RawWrite.
type chunk struct {
	context *kvrpcpb.Context
	meta    *import_sstpb.SSTMeta
	// isBatch means that the remaining fields are set.
	isBatch  bool
	commitTS uint64
	pairs    []*import_sstpb.Pair
}

// Write stages a file of transactional rows.
func (s *Service) Write(stream import_sstpb.ImportSST_WriteServer) error {
	metas, err := s.receiveFile(stream.Context(), mvcc.Transactional, func() (chunk, error) {
		request, err := stream.Recv()
		batch := request.GetBatch()
		return chunk{context: request.GetContext(), meta: request.GetMeta(), isBatch: batch != nil, commitTS: batch.GetCommitTs(), pairs: batch.GetPairs()}, err
	})
	if err != nil {
		return convertError(err)
	}
	return stream.SendAndClose(&import_sstpb.WriteResponse{Metas: metas})
}

// RawWrite stages a file of raw rows.
func (s *Service) RawWrite(stream import_sstpb.ImportSST_RawWriteServer) error {
	metas, err := s.receiveFile(stream.Context(), mvcc.Raw, func() (chunk, error) {
		request, err := stream.Recv()
		batch := request.GetBatch()
		if batch.GetTtl() != 0 {
			return chunk{}, newTiKVError("TtlNotEnabled")
		}
		return chunk{context: request.GetContext(), meta: request.GetMeta(), isBatch: batch != nil, commitTS: mvcc.RawTimestamp, pairs: batch.GetPairs()}, err
	})
	if err != nil {
		return convertError(err)
	}
	return stream.SendAndClose(&import_sstpb.RawWriteResponse{Metas: metas})
}

// receiveFile gives the same answer on every peer, although only one of them stages the rows.
func (s *Service) receiveFile(ctx context.Context, keyspace mvcc.Keyspace, receive func() (chunk, error)) ([]*import_sstpb.SSTMeta, error) {
	release, err := s.streams.admitStream(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	first, err := receive()
	if errors.Is(err, io.EOF) || err == nil && first.meta == nil {
		return nil, errInvalidChunk
	} else if err != nil {
		return nil, err
	}
	writer, err := s.openFile(ctx, keyspace, first)
	if err != nil {
		return nil, err
	}
	if writer.stager, err = s.claimFile(ctx, &writer.file); err != nil {
		return nil, err
	}
	err = writer.addChunks(receive)
	metas := writer.listMetas(first.meta)
	if writer.stager != nil {
		err = writer.stager.finish(err, len(metas) > 0)
	}
	return metas, err
}

// fileWriter checks everything that could fail an ingest, which cannot be refused once it is published.
type fileWriter struct {
	file upload.File
	// bounds are the region's keys.
	bounds                    mvcc.Span
	maxKeyBytes               int
	maxFileBytes              uint64
	last                      upload.Row
	hasPut, hasValueInDefault bool
	// stager is nil if another adapter stages the file.
	stager *stager
}

func (s *Service) openFile(ctx context.Context, keyspace mvcc.Keyspace, first chunk) (*fileWriter, error) {
	if err := s.checkClusterID(first.context); err != nil {
		return nil, err
	} else if err := s.checkFormat(ctx); err != nil {
		return nil, err
	} else if first.meta.ApiVersion != kvrpcpb.APIVersion_V1 {
		return nil, errAPIVersion
	}
	region, err := s.findPeer(s.config.Regions.Topology(), first.meta)
	if err != nil {
		// The client can know of a change before this adapter does.
		var view *topology.Topology
		if view, err = s.config.Regions.ReadCurrentTopology(ctx); err == nil {
			region, err = s.findPeer(view, first.meta)
		}
	}
	if err != nil {
		return nil, err
	}
	id, isValid := parseFileID(first.meta)
	if !isValid {
		return nil, errInvalidChunk
	}
	bounds, err := mvcc.NewBounds(region.StartKey, region.EndKey)
	return s.newFileWriter(id, keyspace, bounds), err
}

func (s *Service) newFileWriter(id upload.FileID, keyspace mvcc.Keyspace, bounds mvcc.Bounds) *fileWriter {
	return &fileWriter{
		file: upload.File{ID: id, Keyspace: keyspace}, bounds: bounds.GetSpan(keyspace),
		maxKeyBytes: mvcc.GetMaxRowKeyBytes(s.config.DB.Limits()), maxFileBytes: s.config.MaxFileBytes,
	}
}

func parseFileID(meta *import_sstpb.SSTMeta) (id upload.FileID, isValid bool) {
	id = upload.FileID{RegionID: meta.GetRegionId(), ConfVersion: meta.GetRegionEpoch().GetConfVer(), Version: meta.GetRegionEpoch().GetVersion()}
	copy(id.UUID[:], meta.GetUuid())
	return id, len(meta.GetUuid()) == upload.UUIDBytes
}

// fileName identifies the file of one column family.
type fileName struct {
	id     upload.FileID
	family string
}

func parseFileName(meta *import_sstpb.SSTMeta) (_ fileName, isValid bool) {
	id, isValid := parseFileID(meta)
	return fileName{id, meta.GetCfName()}, isValid
}

// findPeer returns the region of meta if it has meta's epoch and a peer on this adapter.
func (s *Service) findPeer(view *topology.Topology, meta *import_sstpb.SSTMeta) (*topology.Region, error) {
	region, epoch := view.GetRegion(meta.RegionId), meta.GetRegionEpoch()
	if region == nil || !region.HasPeer(s.config.Regions.StoreID()) {
		return nil, newTiKVError(`RequestTooOld("region %d is not found")`, meta.RegionId)
	}
	epochs := fmt.Sprintf("local epoch %s, request epoch %s", regionerror.FormatEpoch(region.Epoch()), regionerror.FormatEpoch(epoch))
	switch {
	case region.Version < epoch.GetVersion() || region.ConfVersion < epoch.GetConfVer():
		return nil, newTiKVError(`RequestTooNew("request region %d is ahead of local region, %s, please retry write later")`, region.ID, epochs)
	case region.Version > epoch.GetVersion() || region.ConfVersion > epoch.GetConfVer():
		return nil, newTiKVError(`RequestTooOld("request region %d is staler than local region, %s")`, region.ID, epochs)
	}
	return region, nil
}

func (w *fileWriter) addChunks(receive func() (chunk, error)) error {
	for {
		next, err := receive()
		switch {
		case errors.Is(err, io.EOF):
			w.endRows()
			return nil
		case err != nil:
			return err
		case !next.isBatch:
			return errInvalidChunk
		}
		for _, pair := range next.pairs {
			if err := w.addPair(pair, next.commitTS); err != nil {
				return err
			}
		}
	}
}

func (w *fileWriter) addPair(pair *import_sstpb.Pair, commitTS uint64) error {
	switch pair.Op {
	case import_sstpb.Pair_Put:
		return w.addRow(upload.Row{Key: pair.Key, Value: pair.Value, CommitTS: commitTS})
	case import_sstpb.Pair_Delete:
		return w.addRow(upload.Row{Key: pair.Key, CommitTS: commitTS, IsDelete: true})
	}
	return newRowError(&w.file, "has the undefined op %d", pair.Op)
}

func (w *fileWriter) endRows() {
	w.file.Span.End = kv.KeyAfter(w.last.Key)
}

// addRow keeps the row's key.
func (w *fileWriter) addRow(row upload.Row) error {
	file, commitTS := &w.file, row.CommitTS
	file.RowBytes += uint64(len(row.Key) + len(row.Value))
	switch order := bytes.Compare(w.last.Key, row.Key); {
	case file.RowCount > 0 && (order > 0 || order == 0 && w.last.CommitTS <= commitTS):
		return errUnsorted
	case !w.bounds.Contains(row.Key):
		// TiKV accepts it, but the key has another owner.
		return newRowError(file, "is outside region %d", file.ID.RegionID)
	case len(row.Key) > w.maxKeyBytes:
		return newRowError(file, "has a key of %d bytes; the limit is %d", len(row.Key), w.maxKeyBytes)
	case len(row.Value) > maxValueBytes:
		return newRowError(file, "has a value of %d bytes; the limit is %d", len(row.Value), maxValueBytes)
	case file.RowBytes > w.maxFileBytes:
		return newRowError(file, "takes the file past its limit of %d bytes", w.maxFileBytes)
	case file.RowCount == 0:
		file.Span.Start = row.Key
	}
	file.RowCount++
	w.last, file.MaxCommitTS = row, max(file.MaxCommitTS, commitTS)
	w.hasPut, w.hasValueInDefault = w.hasPut || !row.IsDelete, w.hasValueInDefault || len(row.Value) > sst.MaxShortValueBytes
	if w.stager == nil {
		return nil
	}
	return w.stager.AddRow(&w.last)
}

func newRowError(file *upload.File, format string, arguments ...any) error {
	return status.Errorf(codes.InvalidArgument, "pair %d of file %x %s", file.RowCount, file.ID.UUID, fmt.Sprintf(format, arguments...))
}

// listMetas returns a copy of meta for each column family in which TiKV would have a file. It has none for raw deletes alone.
func (w *fileWriter) listMetas(meta *import_sstpb.SSTMeta) (metas []*import_sstpb.SSTMeta) {
	addMeta := func(family string, hasFile bool) {
		if added := *meta; hasFile {
			added.CfName = family
			metas = append(metas, &added)
		}
	}
	isRaw := w.file.Keyspace == mvcc.Raw
	addMeta(sst.DefaultFamily, w.hasValueInDefault || isRaw && w.hasPut)
	addMeta(sst.WriteFamily, !isRaw && w.file.RowCount > 0)
	return metas
}
