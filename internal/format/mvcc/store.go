package mvcc

import (
	"github.com/parvane/kvbridge/internal/store/kv"
)

// StoreReader reads the store at a version no older than any it used before.
type StoreReader interface {
	ReadStore(queries []kv.Query) ([]kv.Result, error)
}

// LiveReader is the StoreReader of a region's owner, whose reads run beside garbage collection and range deletions.
type LiveReader interface {
	StoreReader
	// GetMaxCollectedTS returns a lower bound of the stored GC safe point.
	GetMaxCollectedTS() uint64
	// CanMissDeletion reports whether a range deletion that the reader will not learn of may have preceded its last read.
	CanMissDeletion() bool
}

// ScanPageBytes bounds one range read of a scan.
const ScanPageBytes = 1 << 20

// ScanStore calls visit for each pair in keys until it returns false or an
// error. The pages may be read at different versions.
func ScanStore(store StoreReader, keys kv.Range, visit func(kv.Pair) (bool, error)) error {
	for {
		pairs, err := readPage(store, &keys)
		if err != nil {
			return err
		}
		for _, pair := range pairs {
			if shouldContinue, err := visit(pair); !shouldContinue || err != nil {
				return err
			}
		}
		if keys.IsEmpty() {
			return nil
		}
	}
}

// readPage reads the first page of unread and removes it from unread.
func readPage(store StoreReader, unread *kv.Range) ([]kv.Pair, error) {
	results, err := store.ReadStore([]kv.Query{{Begin: unread.Begin, End: unread.End, ByteLimit: ScanPageBytes}})
	if err != nil {
		return nil, err
	}
	pairs := results[0].Pairs
	if unread.Begin = unread.End; results[0].More {
		unread.Begin = kv.KeyAfter(pairs[len(pairs)-1].Key)
	}
	return pairs, nil
}
