package upload

import (
	"context"
	"errors"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// AbortIngests sets IsAborted in the region's ingests, and returns them.
func AbortIngests(ctx context.Context, db kv.DB, regionID uint64) (aborted []*Ingest, _ error) {
	err := transact(ctx, db, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		pairs, err := transaction.GetRange(ctx, IngestRange(), 0)
		aborted = nil
		for _, pair := range pairs {
			ingest, err := decodeIngest(pair)
			if err != nil {
				return err
			} else if ingest.FileIDs[0].RegionID == regionID {
				ingest.IsAborted, aborted = true, append(aborted, ingest)
				transaction.Set(pair.Key, ingest.encode())
			}
		}
		return err
	})
	return aborted, err
}

// ReadIsAborted returns the stored value of IsAborted, or false if the ingest has ended.
func (i *Ingest) ReadIsAborted(ctx context.Context, db kv.DB) (bool, error) {
	results, err := freshReader{ctx, db}.ReadStore([]kv.Query{{Begin: i.attempt.makeKey(ingestPrefix)}})
	if err != nil || len(results[0].Pairs) == 0 {
		return false, err
	}
	stored, err := decodeIngest(results[0].Pairs[0])
	return err == nil && stored.IsAborted, err
}

// Discard adds the removal of the ingest and its files to transaction, which must also check the owner's fence.
// It can be repeated after an unknown result. The data of a file whose record is damaged remains.
func (i *Ingest) Discard(ctx context.Context, transaction *kv.Transaction) error {
	key := i.attempt.makeKey(ingestPrefix)
	if _, isFound, err := transaction.Get(ctx, key); !isFound {
		return err
	}
	transaction.Clear(key)
	transaction.Clear(sentinel.MakeKey(key))
	for _, id := range i.FileIDs {
		file, err := getFile(ctx, transaction, id)
		if file != nil {
			err = file.clearData(ctx, transaction)
		}
		if transaction.Clear(id.makeKey()); err != nil && !errors.Is(err, mvcc.ErrCorrupt) {
			return err
		}
	}
	return nil
}
