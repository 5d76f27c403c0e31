package importsst

import (
	"context"
	"errors"
	"fmt"

	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/adapter/externalstorage"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
	"github.com/parvane/kvbridge/internal/format/upload"
)

const (
	// openFileBytes is about the memory of an open backup file: its index, a block and the read-ahead.
	openFileBytes = 6 << 20
	// maxReadingBytes bounds that of all downloads and restores.
	maxReadingBytes = 16 * openFileBytes
)

// download is a backup file that this adapter has accepted for a region. Its rows are read at the ingest,
// because a row needs the files of two column families, which arrive in any order and one after the other.
// A download is only in memory, so the store never has its credentials. See journal/backup.md.
type download struct {
	name    fileName
	request *import_sstpb.DownloadRequest
	storage externalstorage.Storage
	cipher  sst.Cipher
	rewrite *sst.Rewrite
	// keys is nil if the request selects nothing.
	keys *sst.KeyRange
	// staging is held while the rows are staged.
	staging *semaphore.Weighted
}

// hasOnlyValues reports whether the file holds the long values of another file's records.
func (d *download) hasOnlyValues() bool {
	return !d.request.IsRawKv && d.name.family == sst.DefaultFamily
}

func (d *download) getKeyspace() mvcc.Keyspace {
	if d.request.IsRawKv {
		return mvcc.Raw
	}
	return mvcc.Transactional
}

// Download checks a backup file, returns the range of its selected keys, and keeps the request for an ingest.
func (s *Service) Download(ctx context.Context, request *import_sstpb.DownloadRequest) (*import_sstpb.DownloadResponse, error) {
	if err := s.requireFormat(ctx, mvcc.FormatVersion4); err != nil {
		return nil, convertError(err)
	} else if request.Sst.ApiVersion != kvrpcpb.APIVersion_V1 {
		return nil, errAPIVersion
	}
	d, err := s.newDownload(request)
	if err == nil {
		err = s.inspectFile(ctx, d)
	}
	if errors.Is(err, externalstorage.ErrUnavailable) {
		return nil, convertError(err)
	} else if err != nil {
		return &import_sstpb.DownloadResponse{Error: &import_sstpb.Error{Message: externalstorage.FormatError(err)}}, nil
	} else if d.keys == nil {
		return &import_sstpb.DownloadResponse{IsEmpty: true}, nil
	} else if err := s.removeEarlierFile(ctx, d); err != nil {
		return nil, convertError(err)
	}
	s.downloads.addDownload(d)
	return &import_sstpb.DownloadResponse{Range: d.keys.Wire}, nil
}

func (s *Service) newDownload(request *import_sstpb.DownloadRequest) (_ *download, err error) {
	d := &download{request: request, staging: semaphore.NewWeighted(1)}
	var isValid bool
	d.name, isValid = parseFileName(&request.Sst)
	switch family := d.name.family; {
	case len(request.Ssts) > 0:
		return nil, errors.New("download method only accepts single-file requests, use batch_download for multi-file requests")
	case !isValid:
		return nil, fmt.Errorf("uuid has %d bytes, expected %d", len(request.Sst.Uuid), upload.UUIDBytes)
	case family != sst.DefaultFamily && (family != sst.WriteFamily || request.IsRawKv):
		return nil, fmt.Errorf("cf_name is %.64q, expected default or, for transactional keys, write", family)
	case request.Size() > maxDownloadRequestBytes:
		return nil, fmt.Errorf("the request has %d bytes; the limit is %d", request.Size(), maxDownloadRequestBytes)
	}
	if d.cipher, err = sst.NewCipher(request.CipherInfo); err != nil {
		return nil, err
	} else if d.cipher.IsEnabled() && len(request.Sst.CipherIv) != sst.IVBytes {
		return nil, fmt.Errorf("cipher_iv has %d bytes, expected %d", len(request.Sst.CipherIv), sst.IVBytes)
	}
	if d.rewrite, err = sst.NewRewrite(request); err == nil {
		d.storage, err = s.config.Storage.Open(request.StorageBackend)
	}
	return d, err
}

// inspectFile sets d.keys. Only the region's owner reads the whole file, since a client needs the success of every peer.
func (s *Service) inspectFile(ctx context.Context, d *download) error {
	if err := s.readingBytes.Acquire(ctx, openFileBytes); err != nil {
		return err
	}
	defer s.readingBytes.Release(nil, openFileBytes)
	return s.readFile(ctx, d, func(table *blocktable.Reader) (err error) {
		if owner, isKnown := s.config.Regions.GetOwnerByRegionID(d.name.id.RegionID); owner.IsLocal || !isKnown {
			err = table.VerifyBlocks()
		}
		if err == nil {
			d.keys, err = d.rewrite.FindRange(table, d.request.IsRawKv)
		}
		return err
	})
}

// removeEarlierFile lets a download replace a file with its ID. Otherwise the ingest would pass for a repetition.
func (s *Service) removeEarlierFile(ctx context.Context, d *download) error {
	if d.hasOnlyValues() {
		return nil
	}
	files, err := upload.ReadFiles(ctx, s.config.DB, []upload.FileID{d.name.id})
	if errors.Is(err, upload.ErrMissing) {
		return nil
	} else if err != nil {
		return err
	}
	return files[0].Remove(ctx, s.config.DB)
}

// readFile calls read with the file of d, and adds its name to an error.
func (s *Service) readFile(ctx context.Context, d *download, read func(*blocktable.Reader) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("file %.256q: %w", d.request.Name, err)
		}
	}()
	file, err := d.storage.OpenFile(ctx, d.request.Name)
	if err != nil {
		return err
	}
	defer file.Close()
	if expected := d.request.Sst.Length; expected != 0 && expected != uint64(file.GetSize()) {
		return fmt.Errorf("%w: downloaded size %d, expected %d", blocktable.ErrCorrupt, file.GetSize(), expected)
	}
	content := &decryptingReader{ctx: ctx, file: file, cipher: d.cipher, limiter: s.speedLimits}
	copy(content.iv[:], d.request.Sst.CipherIv)
	table, err := blocktable.Open(externalstorage.NewReadAhead(content, file.GetSize()), file.GetSize(),
		blocktable.ReaderOptions{MaxBlockBytes: sst.ComputeMaxBlockBytes(s.config.MaxEntryBytes)})
	if err != nil {
		return err
	}
	return read(table)
}

// decryptingReader reads a backup file within the speed limit.
type decryptingReader struct {
	ctx     context.Context
	file    externalstorage.File
	cipher  sst.Cipher
	iv      [sst.IVBytes]byte
	limiter *speedLimitTable
}

func (r *decryptingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.limiter.waitForBytes(r.ctx, len(buffer)); err != nil {
		return 0, err
	}
	byteCount, err := r.file.ReadAt(buffer, offset)
	r.cipher.Apply(r.iv, buffer[:byteCount], uint64(offset))
	return byteCount, err
}
