package upload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/store/kv"
)

var (
	// ErrMissing means that a file was never staged completely, or has been removed or replaced.
	ErrMissing = errors.New("file is not staged")
	// ErrPublished means that a file cannot be written because its ingest is in progress.
	ErrPublished = errors.New("file is being ingested")
)

// State is the stage of a file's life.
type State uint8

const (
	// Writing means that an adapter has claimed the file and is staging its rows.
	Writing State = iota
	// Staged means that all rows are durable.
	Staged
	// Published means that an Ingest record lists the file. Only the region's owner may change it.
	Published
	// Ingested marks a file whose rows were applied, so that a repeated request succeeds. It has no data.
	Ingested
)

// File is the record of an uploaded file.
type File struct {
	ID      FileID
	Attempt AttemptID
	State   State
	// StoreID is the adapter that claimed the file.
	StoreID uint64
	// Timestamp is the SQL timestamp of the claim or, once the file is Ingested, of its publication.
	Timestamp uint64
	Keyspace  mvcc.Keyspace
	// IsDownloaded means that the rows come from a backup, whose two column families have different IDs. It needs format 4.
	IsDownloaded bool

	// The remaining fields are set from Staged on. Span runs from the first key to just after the last.
	Span                            mvcc.Span
	RowCount, RowBytes, MaxCommitTS uint64
	// MaxFrameBytes is the largest result of Frame.GetBytes.
	FrameCount, MaxFrameBytes int
	// FrameRowCount is the part of RowCount that is not in runs.
	FrameRowCount, RunCount int
}

// keyspaceFlag is the bit of a record's keyspace byte that holds its flag. Release 0.5.0 refuses such a record.
const keyspaceFlag = 0x80

func encodeKeyspace(keyspace mvcc.Keyspace, hasFlag bool) byte {
	return byte(keyspace) | keyspaceFlag*encodeFlag(hasFlag)
}

func readKeyspace(reader *binaryreader.Reader) (_ mvcc.Keyspace, hasFlag bool) {
	encoded := reader.ReadUint8()
	return mvcc.Keyspace(encoded &^ keyspaceFlag), encoded&keyspaceFlag != 0
}

func (f *File) encode() []byte {
	buffer := appendNumbers([]byte{byte(f.State), encodeKeyspace(f.Keyspace, f.IsDownloaded)}, f.Attempt.Incarnation, f.Attempt.Sequence)
	for _, number := range []uint64{f.StoreID, f.Timestamp, f.RowCount, f.RowBytes, f.MaxCommitTS,
		uint64(f.FrameCount), uint64(f.MaxFrameBytes), uint64(f.FrameRowCount), uint64(f.RunCount)} {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return binaryreader.AppendPrefixed(binaryreader.AppendPrefixed(buffer, f.Span.Start), f.Span.End)
}

func decodeFile(pair kv.Pair) (*File, error) {
	key, value := binaryreader.Reader{Rest: pair.Key[len(filePrefix):]}, binaryreader.Reader{Rest: pair.Value}
	state := State(value.ReadUint8())
	keyspace, isDownloaded := readKeyspace(&value)
	f := &File{
		ID: readFileID(&key), State: state, Keyspace: keyspace, IsDownloaded: isDownloaded,
		Attempt: readAttemptID(&value), StoreID: value.ReadUvarint(), Timestamp: value.ReadUvarint(), RowCount: value.ReadUvarint(), RowBytes: value.ReadUvarint(),
		MaxCommitTS: value.ReadUvarint(), FrameCount: int(value.ReadUvarint()), MaxFrameBytes: int(value.ReadUvarint()),
		FrameRowCount: int(value.ReadUvarint()), RunCount: int(value.ReadUvarint()),
		Span: mvcc.Span{Start: value.ReadPrefixed(), End: value.ReadPrefixed()},
	}
	if key.IsInvalid || value.IsInvalid || len(key.Rest)+len(value.Rest) > 0 || f.State > Ingested || f.Keyspace > mvcc.Raw || f.FrameCount < 0 || f.MaxFrameBytes < 0 {
		return nil, fmt.Errorf("%w: invalid record of the uploaded file %x", mvcc.ErrCorrupt, f.ID.UUID)
	}
	return f, nil
}

// getFile returns nil if id has no record.
func getFile(ctx context.Context, transaction *kv.Transaction, id FileID) (*File, error) {
	key := id.makeKey()
	value, isFound, err := transaction.Get(ctx, key)
	if !isFound {
		return nil, err
	}
	return decodeFile(kv.Pair{Key: key, Value: value})
}

func (f *File) getFrameRange() kv.Range {
	return kv.PrefixRange(f.Attempt.makeKey(dataPrefix))
}

func (f *File) clearData(ctx context.Context, transaction *kv.Transaction) error {
	runKeys := kv.PrefixRange(f.makeRunKey(nil))
	runs, err := transaction.GetRange(ctx, runKeys, 0)
	for _, run := range runs {
		prefix := mvcc.GetStagedRunPrefix(run.Key)
		if len(prefix) == 0 || prefix[0] != segment.RunTable {
			return fmt.Errorf("%w: file %x lists an invalid run", mvcc.ErrCorrupt, f.ID.UUID)
		}
		transaction.ClearRange(kv.PrefixRange(prefix))
	}
	transaction.ClearRange(runKeys)
	transaction.ClearRange(sentinel.MakeRange(runKeys))
	transaction.ClearRange(f.getFrameRange())
	return err
}

// transact runs an idempotent transaction.
func transact(ctx context.Context, db kv.DB, priority kv.Priority, run func(*kv.Transaction) error) error {
	_, err := kv.Transact(ctx, db, kv.TransactOptions{Priority: priority, RetryUnknown: true}, run)
	return err
}

// Claim stores f, in the state Writing, and reports whether its adapter must stage the rows. It leaves
// the file to another adapter that has staged it or still can. An adapter replaces its own earlier upload.
func (f *File) Claim(ctx context.Context, db kv.DB, isRevoked func(incarnation uint64) bool) (isClaimed bool, err error) {
	err = transact(ctx, db, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		stored, err := getFile(ctx, transaction, f.ID)
		isClaimed = false
		switch {
		case err != nil:
			return err
		case stored == nil:
		case stored.State == Published:
			return ErrPublished
		case stored.StoreID == f.StoreID || stored.State == Ingested || stored.State == Writing && isRevoked(stored.Attempt.Incarnation):
			if err := stored.clearData(ctx, transaction); err != nil {
				return err
			}
		default:
			return nil
		}
		isClaimed = true
		transaction.Set(f.ID.makeKey(), f.encode())
		return nil
	})
	return isClaimed, err
}

// Stage commits mutations, which add data to the claimed file, as bulk work. It fails with ErrMissing if the claim is lost.
func (f *File) Stage(ctx context.Context, db kv.DB, mutations []kv.Mutation) error {
	return transact(ctx, db, kv.PriorityBatch, func(transaction *kv.Transaction) error {
		if stored, err := getFile(ctx, transaction, f.ID); err != nil {
			return err
		} else if stored == nil || stored.Attempt != f.Attempt {
			return ErrMissing
		}
		for _, mutation := range mutations {
			transaction.Set(mutation.Key, mutation.Value)
		}
		return nil
	})
}

// Complete follows the last Stage, and stores f in the state Staged.
func (f *File) Complete(ctx context.Context, db kv.DB) error {
	staged := *f
	staged.State = Staged
	return transact(ctx, db, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		switch stored, err := getFile(ctx, transaction, f.ID); {
		case err != nil:
			return err
		case stored == nil || stored.Attempt != f.Attempt:
			return ErrMissing
		case stored.State == Writing:
			transaction.Set(f.ID.makeKey(), staged.encode())
		}
		return nil
	})
}

// Remove deletes the file and its data, unless it is Published or its attempt or its state has changed.
func (f *File) Remove(ctx context.Context, db kv.DB) error {
	return transact(ctx, db, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		stored, err := getFile(ctx, transaction, f.ID)
		if stored == nil || stored.Attempt != f.Attempt || stored.State != f.State || stored.State == Published {
			return err
		}
		transaction.Clear(f.ID.makeKey())
		return stored.clearData(ctx, transaction)
	})
}

// ScanFiles calls visit for each page of file records. The pages have different store versions.
func ScanFiles(ctx context.Context, db kv.DB, visit func([]*File) error) error {
	const pageFileCount = 256
	for keys, hasMore := kv.PrefixRange([]byte(filePrefix)), true; hasMore; {
		var pairs []kv.Pair
		err := transact(ctx, db, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
			pairs, err = transaction.GetRange(ctx, keys, pageFileCount)
			return err
		})
		if err != nil || len(pairs) == 0 {
			return err
		}
		files := make([]*File, len(pairs))
		for index, pair := range pairs {
			if files[index], err = decodeFile(pair); err != nil {
				return err
			}
		}
		if err := visit(files); err != nil {
			return err
		}
		keys.Begin, hasMore = kv.KeyAfter(pairs[len(pairs)-1].Key), len(pairs) == pageFileCount
	}
	return nil
}
