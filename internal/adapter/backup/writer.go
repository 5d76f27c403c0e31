package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"hash"
	"sync"
	"time"

	brpb "github.com/pingcap/kvproto/pkg/brpb"

	"github.com/parvane/kvbridge/internal/adapter/externalstorage"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxIndexBytes ends a file of long keys early. A restore keeps the index in memory, and refuses one above its limit on blocks.
const maxIndexBytes = 2 << 20

// nameGenerator gives TiKV's file names. No two of one process have the same time, so no file replaces another.
type nameGenerator struct {
	mutex      sync.Mutex
	lastMillis int64
}

func (g *nameGenerator) makeName(region *topology.Region, startKey []byte) string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.lastMillis = max(g.lastMillis+1, time.Now().UnixMilli())
	return fmt.Sprintf("%d/%d_%d_%x_%d", region.OwnerStoreID, region.ID, region.Version, sha256.Sum256(startKey), g.lastMillis)
}

// rangeWriter is the command.BackupSink of a span within one region.
type rangeWriter struct {
	*job
	// ctx outlasts that of Flush.
	ctx    context.Context
	region *topology.Region
	span   mvcc.Span
	// responses are those of the finished files, and open is nil until the next record.
	responses []*brpb.BackupResponse
	open      *fileSet
}

// fileSet is the files of one response. It has versions or rawRows.
type fileSet struct {
	versions        *sst.VersionWriter
	rawRows         *sst.RawWriter
	records, values output
	lastKey         []byte
	rowBytes        uint64
}

// output is the file of one column family. The SST writer adds to buffer.
type output struct {
	buffer       bytes.Buffer
	name, family string
	iv           [sst.IVBytes]byte
	// upload and digest are nil until the file has content.
	upload    externalstorage.Upload
	digest    hash.Hash
	fileBytes uint64
}

// Reset implements command.BackupSink. Finished files remain in the storage, where no response names them.
func (w *rangeWriter) Reset() {
	if w.open != nil {
		for _, file := range w.open.listOutputs() {
			if file.upload != nil {
				file.upload.Abort()
			}
		}
	}
	w.open, w.responses = nil, nil
}

func (f *fileSet) listOutputs() []*output {
	return []*output{&f.values, &f.records}
}

func (f *fileSet) getIndexBytes() int {
	if f.rawRows != nil {
		return f.rawRows.GetIndexBytes()
	}
	return f.versions.GetIndexBytes()
}

// getNextStart returns the first key that no response covers.
func (w *rangeWriter) getNextStart() []byte {
	if len(w.responses) == 0 {
		return w.span.Start
	}
	return w.responses[len(w.responses)-1].EndKey
}

func (w *rangeWriter) openFiles() (err error) {
	files := &fileSet{records: output{family: sst.WriteFamily}, values: output{family: sst.DefaultFamily}}
	name := w.names.makeName(w.region, w.getNextStart())
	for _, file := range files.listOutputs() {
		file.name = name + "_" + file.family + ".sst"
		_, _ = rand.Read(file.iv[:]) // It never fails.
	}
	if w.open = files; w.request.IsRawKv {
		files.rawRows, err = sst.NewRawWriter(&files.values.buffer, w.options)
	} else {
		files.versions, err = sst.NewVersionWriter(&files.records.buffer, &files.values.buffer, w.options)
	}
	return err
}

// AddRecord implements command.BackupSink.
func (w *rangeWriter) AddRecord(key []byte, record *mvcc.Record) error {
	if w.open == nil {
		if err := w.openFiles(); err != nil {
			return err
		}
	}
	files := w.open
	value, _ := record.Value.Bytes()
	if files.lastKey, files.rowBytes = key, files.rowBytes+uint64(len(key)+len(value)); files.rawRows != nil {
		return files.rawRows.Put(key, value)
	}
	return files.versions.AddRecord(key, record)
}

// Flush implements command.BackupSink.
func (w *rangeWriter) Flush(ctx context.Context) error {
	if w.open == nil {
		return nil
	} else if w.open.rowBytes >= w.config.MaxFileBytes || w.open.getIndexBytes() >= maxIndexBytes {
		return w.finishFiles(ctx, kv.KeyAfter(w.open.lastKey))
	}
	return w.uploadBuffers(ctx)
}

func (w *rangeWriter) uploadBuffers(ctx context.Context) (err error) {
	for _, file := range w.open.listOutputs() {
		data := file.buffer.Next(file.buffer.Len())
		if len(data) == 0 {
			continue
		} else if file.upload == nil {
			if file.upload, err = w.storage.CreateFile(w.ctx, file.name); err != nil {
				return fmt.Errorf("create %s: %w", file.name, err)
			}
			file.digest = sha256.New()
		}
		w.cipher.Apply(file.iv, data, file.fileBytes)
		file.digest.Write(data)
		file.fileBytes += uint64(len(data))
		if err = w.limiter.Wait(ctx, len(data)); err == nil {
			_, err = file.upload.Write(data)
		}
		if err != nil {
			return fmt.Errorf("write %s: %w", file.name, err)
		}
	}
	return nil
}

// finishFiles adds the response that ends at endKey.
func (w *rangeWriter) finishFiles(ctx context.Context, endKey []byte) (err error) {
	files, response := w.open, &brpb.BackupResponse{StartKey: w.getNextStart(), EndKey: endKey}
	var records, values sst.FileSummary
	if files.rawRows != nil {
		values, err = files.rawRows.Finish()
	} else {
		records, values, err = files.versions.Finish()
	}
	if err == nil {
		err = w.uploadBuffers(ctx)
	}
	if err != nil {
		return err
	}
	for index, file := range files.listOutputs() {
		if file.upload == nil {
			continue
		} else if err := file.upload.Commit(); err != nil {
			return fmt.Errorf("write %s: %w", file.name, err)
		}
		checksum, iv := []sst.FileSummary{values, records}[index].Checksum, file.iv
		response.Files = append(response.Files, &brpb.File{
			Name: file.name, Cf: file.family, Size_: file.fileBytes, Sha256: file.digest.Sum(nil), CipherIv: iv[:],
			StartKey: response.StartKey, EndKey: endKey, StartVersion: w.request.StartVersion, EndVersion: w.request.EndVersion,
			Crc64Xor: checksum.CRC64XOR, TotalKvs: checksum.RowCount, TotalBytes: checksum.RowBytes,
		})
	}
	backupBytes.Add(float64(files.rowBytes))
	w.open, w.responses = nil, append(w.responses, response)
	return nil
}

// finishRange follows a successful read, and returns responses that cover the span.
func (w *rangeWriter) finishRange() ([]*brpb.BackupResponse, error) {
	if w.open != nil {
		err := w.finishFiles(w.ctx, w.span.End)
		return w.responses, err
	} else if rest := (mvcc.Span{Start: w.getNextStart(), End: w.span.End}); !rest.IsEmpty() {
		return append(w.responses, &brpb.BackupResponse{StartKey: rest.Start, EndKey: rest.End}), nil
	}
	return w.responses, nil
}
