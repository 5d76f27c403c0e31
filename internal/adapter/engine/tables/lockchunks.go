package tables

import (
	"errors"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// decodeLock is mvcc.DecodeLock for data that was read when the latest version was version.
// Each change of a large lock replaces its chunks, so those of a busy shared lock remain only at that version.
func (r *Reader) decodeLock(key, data []byte, version kv.Version) (*mvcc.Lock, error) {
	lock, err := mvcc.DecodeLock(r, key, data)
	if errors.Is(err, mvcc.ErrValueMissing) && r.Purpose != ForWrite {
		return mvcc.DecodeLock(versionedChunkReader{reader: r, version: version}, key, data)
	}
	return lock, err
}

// versionedChunkReader reads at version. Chunks are immutable, so any version that has them gives the same content.
type versionedChunkReader struct {
	reader  *Reader
	version kv.Version
}

// ReadStore implements mvcc.StoreReader. It reports an expired version as mvcc.ErrValueMissing.
func (c versionedChunkReader) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	t := c.reader.tables
	permit := c.reader.newPermit(t.measurePart(queries))
	defer permit.release()
	if !permit.tryAcquire() {
		if err := c.reader.waitForPermit(&permit); err != nil {
			return nil, err
		}
	}
	results, err := c.reader.callStore(t.store.GetReadContext(), c.version, queries)
	if kv.IsRetryable(err) {
		return nil, mvcc.ErrValueMissing
	} else if err != nil {
		return nil, t.store.TranslateReadError(err)
	}
	return results, nil
}
