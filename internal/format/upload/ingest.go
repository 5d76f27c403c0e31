package upload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// ErrMixedKeyspaces refuses an ingest of raw and transactional files.
var ErrMixedKeyspaces = errors.New("one ingest cannot have both raw and transactional files")

// Ingest is a set of files that become visible together. While its record exists, it counts as
// applied, and the owner of Span lets no command use those keys.
type Ingest struct {
	Keyspace mvcc.Keyspace
	// Span covers all files, and lies in one region.
	Span mvcc.Span
	// Timestamp is a SQL timestamp from shortly before the publication.
	Timestamp uint64
	// FileIDs are in the order in which the files apply.
	FileIDs []FileID
	// IsAborted means that an operator prefers a part of the rows to an unavailable span, if staged data is damaged. It needs format 4.
	IsAborted bool
	// NeedsSentinel is for Publish, and is not stored. It needs format 4.
	NeedsSentinel bool
	// ExtraPairs are stored by the transaction of Publish, and are not part of the record.
	ExtraPairs []kv.Pair
	// attempt belongs to the first file.
	attempt AttemptID
}

// NewIngest returns the ingest of one or more distinct files.
func NewIngest(files []*File, timestamp uint64) (*Ingest, error) {
	ingest := &Ingest{Keyspace: files[0].Keyspace, Span: files[0].Span, Timestamp: timestamp, attempt: files[0].Attempt}
	for _, file := range files {
		if file.Keyspace != ingest.Keyspace {
			return nil, ErrMixedKeyspaces
		}
		if bytes.Compare(file.Span.Start, ingest.Span.Start) < 0 {
			ingest.Span.Start = file.Span.Start
		}
		if bytes.Compare(file.Span.End, ingest.Span.End) > 0 {
			ingest.Span.End = file.Span.End
		}
		ingest.FileIDs = append(ingest.FileIDs, file.ID)
	}
	return ingest, nil
}

// ReadFiles returns the records of ids, or ErrMissing unless all were staged completely.
func ReadFiles(ctx context.Context, db kv.DB, ids []FileID) (files []*File, err error) {
	err = transact(ctx, db, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
		files, err = getFiles(ctx, transaction, ids)
		return err
	})
	return files, err
}

func getFiles(ctx context.Context, transaction *kv.Transaction, ids []FileID) ([]*File, error) {
	ranges := make([]kv.Range, len(ids))
	for index, id := range ids {
		ranges[index] = kv.KeyRange(id.makeKey())
	}
	results, err := transaction.GetRanges(ctx, ranges)
	if err != nil {
		return nil, err
	}
	files := make([]*File, len(ids))
	for index, pairs := range results {
		if len(pairs) == 0 {
			return nil, ErrMissing
		}
		if files[index], err = decodeFile(pairs[0]); err != nil {
			return nil, err
		} else if files[index].State == Writing {
			return nil, ErrMissing
		}
	}
	return files, nil
}

// Publish adds the ingest's record to transaction, which must also check the owner's fence. files are the
// arguments of NewIngest, and no other ingest of the span may be in progress. It reports false,
// and adds nothing, if a file has changed since. It can be repeated after an unknown result.
func (i *Ingest) Publish(ctx context.Context, transaction *kv.Transaction, files []*File) (isPublished bool, _ error) {
	stored, err := getFiles(ctx, transaction, i.FileIDs)
	if errors.Is(err, ErrMissing) {
		return false, nil
	} else if err != nil || !slices.EqualFunc(stored, files, func(a, b *File) bool { return a.Attempt == b.Attempt && a.State != Ingested }) {
		return false, err
	}
	for _, file := range stored {
		file.State = Published
		transaction.Set(file.ID.makeKey(), file.encode())
	}
	for _, pair := range i.ExtraPairs {
		transaction.Set(pair.Key, pair.Value)
	}
	key := i.attempt.makeKey(ingestPrefix)
	if transaction.Set(key, i.encode()); i.NeedsSentinel {
		transaction.Set(sentinel.MakeKey(key), []byte{})
	}
	return true, nil
}

// MakeFrameRemoval returns the mutations that remove the frames of a Published file, once they are applied.
func (f *File) MakeFrameRemoval() mvcc.Step {
	frames, applied := f.getFrameRange(), *f
	applied.FrameCount, applied.FrameRowCount = 0, 0
	return mvcc.Step{{Type: kv.ClearRange, Key: frames.Begin, Value: frames.End}, {Type: kv.Set, Key: f.ID.makeKey(), Value: applied.encode()}}
}

// MakeFinalStep returns the mutations that end the ingest, once their frames are applied and their runs unlisted.
func (i *Ingest) MakeFinalStep(files []*File) mvcc.Step {
	step := mvcc.Step{{Type: kv.Clear, Key: i.attempt.makeKey(ingestPrefix)}}
	for _, file := range files {
		frames := file.getFrameRange()
		step = append(step, kv.Mutation{Type: kv.ClearRange, Key: frames.Begin, Value: frames.End})
		marker := File{Attempt: file.Attempt, State: Ingested, StoreID: file.StoreID, Timestamp: i.Timestamp, Keyspace: file.Keyspace, IsDownloaded: file.IsDownloaded}
		step = append(step, kv.Mutation{Type: kv.Set, Key: file.ID.makeKey(), Value: marker.encode()})
	}
	return step
}

func (i *Ingest) encode() []byte {
	buffer := appendNumbers([]byte{encodeKeyspace(i.Keyspace, i.IsAborted)}, i.Timestamp)
	buffer = binaryreader.AppendPrefixed(binaryreader.AppendPrefixed(buffer, i.Span.Start), i.Span.End)
	for _, id := range i.FileIDs {
		buffer = id.append(buffer)
	}
	return buffer
}

func decodeIngest(pair kv.Pair) (*Ingest, error) {
	key, value := binaryreader.Reader{Rest: pair.Key[len(ingestPrefix):]}, binaryreader.Reader{Rest: pair.Value}
	keyspace, isAborted := readKeyspace(&value)
	i := &Ingest{attempt: readAttemptID(&key), Keyspace: keyspace, IsAborted: isAborted,
		Timestamp: value.ReadBigEndian(), Span: mvcc.Span{Start: value.ReadPrefixed(), End: value.ReadPrefixed()}}
	for len(value.Rest) > 0 {
		i.FileIDs = append(i.FileIDs, readFileID(&value))
	}
	if key.IsInvalid || value.IsInvalid || len(key.Rest) > 0 || i.Keyspace > mvcc.Raw || len(i.FileIDs) == 0 {
		return nil, fmt.Errorf("%w: ingest record %x is missing or invalid", mvcc.ErrCorrupt, pair.Key)
	}
	return i, nil
}

// ReadIngests returns all ingests in progress. firstPage is the result of a query of IngestRange.
func ReadIngests(store mvcc.StoreReader, firstPage kv.Result) (ingests []*Ingest, err error) {
	addIngest := func(pair kv.Pair) (bool, error) {
		ingest, err := decodeIngest(pair)
		ingests = append(ingests, ingest)
		return true, err
	}
	if firstPage.More {
		err = mvcc.ScanStore(store, IngestRange(), addIngest)
		return ingests, err
	}
	for _, pair := range firstPage.Pairs {
		if _, err := addIngest(pair); err != nil {
			return nil, err
		}
	}
	return ingests, nil
}
