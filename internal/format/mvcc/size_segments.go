package mvcc

import (
	"bytes"
	"context"
	"fmt"

	"github.com/parvane/kvbridge/internal/format/packed"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// packedRows is the segments of a region at one store version. Their size is that of
// the decoded rows, so that packing changes neither a region's size nor its split keys.
type packedRows struct {
	read      packed.ReadFunc
	manifests []*segment.Manifest
}

func readPackedRows(ctx context.Context, db kv.DB, bounds Bounds) (rows packedRows, err error) {
	version, err := db.GetReadVersion(ctx, kv.PriorityDefault)
	if err == nil {
		rows.read = func(queries []kv.Query) ([]kv.Result, error) { return db.Read(ctx, version, queries) }
		rows.manifests, err = packed.ReadRegionManifests(rows.read, bounds.ListPackableRanges(), nil)
	}
	if err != nil {
		return rows, fmt.Errorf("read manifests: %w", err)
	}
	return rows, nil
}

// countDecodedBytes includes the rows that a newer run overrides.
func countDecodedBytes(manifests ...*segment.Manifest) (byteCount int64) {
	for _, manifest := range manifests {
		for _, run := range manifest.Runs {
			byteCount += run.DecodedBytes
		}
	}
	return byteCount
}

// sampleKeys returns one user key for about every spacingBytes. A segment of up to maxWholeBytes gives only its
// first key, as often as its size requires, because a split anywhere else would have to rewrite it.
func (p packedRows) sampleKeys(spacingBytes, maxWholeBytes int64) (keys [][]byte, _ error) {
	var unsampledBytes int64
	var keyspace Keyspace
	addBytes := func(storeKey []byte, byteCount int64) {
		for unsampledBytes += byteCount; unsampledBytes > spacingBytes; unsampledBytes -= spacingBytes {
			keys = append(keys, append([]byte{}, makeSplitKey(keyspace, storeKey)...))
		}
	}
	for _, manifest := range p.manifests {
		keyspace = Keyspace(max(bytes.IndexByte(headTables[:], manifest.Keys.Begin[0]), int(Transactional)))
		if byteCount := countDecodedBytes(manifest); byteCount <= maxWholeBytes {
			addBytes(manifest.Keys.Begin, byteCount)
			continue
		}
		err := packed.ScanRuns(p.read, nil, manifest.Runs, manifest.Keys, func(key, value []byte) error {
			addBytes(key, int64(len(key)+len(value)))
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("sample packed rows: %w", err)
		}
	}
	return keys, nil
}
