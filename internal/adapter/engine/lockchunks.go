package engine

import (
	"errors"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// decodeLock is mvcc.DecodeLock for data that was read when the engine's latest version was version.
// Each change of a large lock replaces its chunks, so those of a busy shared lock remain only at that version.
func (s *storeAccess) decodeLock(key, data []byte, version kv.Version) (*mvcc.Lock, error) {
	lock, err := mvcc.DecodeLock(s, key, data)
	if errors.Is(err, mvcc.ErrValueMissing) && !s.isWrite {
		return mvcc.DecodeLock(versionedChunkReader{store: s, version: version}, key, data)
	}
	return lock, err
}

// versionedChunkReader reads at version. Chunks are immutable, so any version that has them gives the same content.
type versionedChunkReader struct {
	store   *storeAccess
	version kv.Version
}

// ReadStore implements mvcc.StoreReader. It reports an expired version as mvcc.ErrValueMissing.
func (r versionedChunkReader) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	e := r.store.engine
	permit := r.store.newPermit(e.measurePart(queries))
	defer permit.release()
	if !permit.tryAcquire() {
		if err := r.store.waitForPermit(&permit); err != nil {
			return nil, err
		}
	}
	results, err := e.store.DB.Read(e.store.GetReadContext(), r.version, queries)
	if kv.IsRetryable(err) {
		return nil, mvcc.ErrValueMissing
	} else if err != nil {
		return nil, e.store.TranslateReadError(err)
	}
	return results, nil
}
