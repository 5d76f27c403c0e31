package mvcc

import "github.com/parvane/kvbridge/internal/kv"

// ScanPageBytes bounds one range read of a scan.
const ScanPageBytes = 1 << 20

// ScanStore calls visit for each pair in keys until it returns false or an
// error. The pages may be read at different versions.
func ScanStore(store StoreReader, keys kv.Range, visit func(kv.Pair) (bool, error)) error {
	for {
		results, err := store.ReadStore([]kv.Query{{Begin: keys.Begin, End: keys.End, ByteLimit: ScanPageBytes}})
		if err != nil {
			return err
		}
		pairs := results[0].Pairs
		for _, pair := range pairs {
			if shouldContinue, err := visit(pair); !shouldContinue || err != nil {
				return err
			}
		}
		if !results[0].More {
			return nil
		}
		keys.Begin = kv.KeyAfter(pairs[len(pairs)-1].Key)
	}
}
