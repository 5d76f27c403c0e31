package packed

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestConcurrentColdReadsOfLongKeysReadLessThanTwiceTheRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, readerCount, keyBytes = 200, 16, 3000
		f, rows, keys := newFixture(t), rowMap{}, make([][]byte, rowCount)
		for index := range keys {
			for keys[index] = formatKey(index); len(keys[index]) < keyBytes; {
				keys[index] = fmt.Appendf(keys[index], "%016x", sortedrun.HashKey(keys[index]))
			}
			rows[string(keys[index])] = "value"
		}
		manifest, _ := f.writeSegment(allKeys, rows)
		source := Source{Layout: f.readLayout(), Cache: NewCache(64 << 20)}
		var readBytes atomic.Int64
		read := func(queries []kv.Query) ([]kv.Result, error) {
			time.Sleep(time.Millisecond)
			results, err := f.db.Read(t.Context(), f.version, queries)
			for _, result := range results {
				for _, pair := range result.Pairs {
					readBytes.Add(int64(len(pair.Value)))
				}
			}
			return results, err
		}
		var readers sync.WaitGroup
		for _, key := range keys[:readerCount] {
			readers.Go(func() {
				if results, err := source.Read(read, []kv.Query{{Begin: key}}); assert.NoError(t, err) {
					assert.Len(t, results[0].Pairs, 1)
				}
			})
		}
		readers.Wait()
		require.Positive(t, readBytes.Load())
		var violation error
		if storedBytes := manifest.Runs[0].StoredBytes; readBytes.Load() > 2*storedBytes {
			violation = fmt.Errorf("%d point reads took %d bytes from a run of %d", readerCount, readBytes.Load(), storedBytes)
		}
		knownbug.Expect(t, "concurrent cold reads of long keys each load the index", violation)
	})
}
