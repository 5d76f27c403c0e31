package sst

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// ErrWrongPrefix means that a bound of a download lacks the new prefix, or a selected key the old one.
var ErrWrongPrefix = errors.New("wrong prefix")

// Rewrite selects the entries of a file that a Download request names, and gives them their new keys.
type Rewrite struct {
	oldPrefix, newPrefix []byte
	// hasUserPrefixes means that the prefixes are those of user keys, and not of data keys after their first byte.
	hasUserPrefixes bool
	newTimestamp    uint64
	// start and end are data keys of the file. end is exclusive, and nil if unbounded.
	start, end []byte
}

// NewRewrite interprets the rule and the range of request, whose bounds are keys after the rewrite.
func NewRewrite(request *import_sstpb.DownloadRequest) (*Rewrite, error) {
	rule, keys := &request.RewriteRule, request.Sst.Range
	r := &Rewrite{oldPrefix: rule.OldKeyPrefix, newPrefix: rule.NewKeyPrefix, newTimestamp: rule.NewTimestamp,
		hasUserPrefixes: request.RequestType == import_sstpb.DownloadRequestType_Keyspace, start: []byte{dataPrefix}}
	if rule.IgnoreAfterTimestamp != 0 || rule.IgnoreBeforeTimestamp != 0 {
		return nil, fmt.Errorf("%w: ignore_after_timestamp and ignore_before_timestamp belong to log backup, which kvbridge does not serve", blocktable.ErrUnsupported)
	} else if request.IsRawKv && (r.hasUserPrefixes || r.newTimestamp != 0) {
		return nil, fmt.Errorf("%w: raw keys with request_type Keyspace or a new_timestamp", blocktable.ErrUnsupported)
	}
	// An absent bound selects everything, unless a prefix is removed. It then selects the keys that have it.
	if start := keys.GetStart(); len(start) > 0 || len(r.newPrefix) == 0 {
		suffix, hasPrefix := bytes.CutPrefix(start, r.newPrefix)
		if !hasPrefix {
			return nil, fmt.Errorf("SST start range has %w: it does not start with new_key_prefix", ErrWrongPrefix)
		}
		r.start = r.makeBound(slices.Concat(r.oldPrefix, suffix))
	}
	end, isExclusive := keys.GetEnd(), request.Sst.EndKeyExclusive
	switch suffix, hasPrefix := bytes.CutPrefix(end, r.newPrefix); {
	case len(end) == 0 && len(r.newPrefix) > 0:
	case len(end) == 0 || isExclusive && bytes.Equal(end, getSuccessor(r.newPrefix)):
		if prefixEnd := getSuccessor(r.oldPrefix); len(prefixEnd) > 0 {
			r.end = r.makeBound(prefixEnd)
		}
	case !hasPrefix:
		return nil, fmt.Errorf("SST end range has %w: it does not start with new_key_prefix", ErrWrongPrefix)
	case !isExclusive:
		r.end = kv.KeyAfter(r.makeBound(slices.Concat(r.oldPrefix, suffix)))
	case len(r.oldPrefix)+len(suffix) > 0:
		r.end = r.makeBound(slices.Concat(r.oldPrefix, suffix))
	}
	return r, nil
}

// getSuccessor returns the least key above all keys with prefix, or nil if there is none.
func getSuccessor(prefix []byte) []byte {
	if end := kv.PrefixEnd(prefix); bytes.Compare(end, prefix) > 0 && len(prefix) > 0 {
		return end
	}
	return nil
}

func (r *Rewrite) makeBound(key []byte) []byte {
	if r.hasUserPrefixes {
		return appendRowKey(nil, key)
	}
	return append([]byte{dataPrefix}, key...)
}

// HasSameRule reports whether both give every entry the same new key.
func (r *Rewrite) HasSameRule(other *Rewrite) bool {
	return bytes.Equal(r.oldPrefix, other.oldPrefix) && bytes.Equal(r.newPrefix, other.newPrefix) &&
		r.hasUserPrefixes == other.hasUserPrefixes && r.newTimestamp == other.newTimestamp
}

func (r *Rewrite) isBeforeEnd(dataKey []byte) bool {
	return r.end == nil || bytes.Compare(dataKey, r.end) < 0
}

// replacePrefix returns a new slice.
func (r *Rewrite) replacePrefix(key []byte) ([]byte, error) {
	if suffix, hasPrefix := bytes.CutPrefix(key, r.oldPrefix); hasPrefix {
		return slices.Concat(r.newPrefix, suffix), nil
	} else if bytes.Equal(r.oldPrefix, r.newPrefix) {
		return bytes.Clone(key), nil
	}
	return nil, fmt.Errorf("a key in SST has %w: it does not start with old_key_prefix", ErrWrongPrefix)
}

// rewriteVersionKey takes a data key and the results of decodeDataKey for it. It returns the new user key, in a new slice.
func (r *Rewrite) rewriteVersionKey(dataKey, key []byte, ts uint64) (newKey []byte, newTS uint64, err error) {
	newTS = cmp.Or(r.newTimestamp, ts)
	if r.hasUserPrefixes {
		newKey, err = r.replacePrefix(key)
		return newKey, newTS, err
	}
	encoded, err := r.replacePrefix(getRowKey(dataKey)[1:])
	if err != nil {
		return nil, 0, err
	}
	// The codec's error is dropped because it quotes the key.
	if rest, newKey, err := codec.DecodeBytes(encoded, nil); err == nil && len(rest) == 0 {
		return newKey, newTS, nil
	}
	return nil, 0, fmt.Errorf("%w: with new_key_prefix, a key is no longer memcomparable", ErrWrongPrefix)
}

// KeyRange describes the selected entries of a file, after the rewrite.
type KeyRange struct {
	// Wire is the range of a DownloadResponse, in which a transactional key is encoded and has its timestamp.
	Wire import_sstpb.Range
	// Span runs from the first user key to just after the last.
	Span mvcc.Span
}

// FindRange reads up to three blocks of file, and returns nil if no entry is selected.
func (r *Rewrite) FindRange(file *blocktable.Reader, isRaw bool) (_ *KeyRange, err error) {
	entries := file.NewIterator()
	if !entries.Seek(r.start) || !r.isBeforeEnd(entries.Key()) {
		return nil, entries.Err()
	}
	last, err := file.FindKeyBefore(r.end)
	if err != nil {
		return nil, err
	}
	keys := &KeyRange{}
	if keys.Wire.Start, keys.Span.Start, err = r.rewriteBound(entries.Key(), isRaw); err == nil {
		keys.Wire.End, last, err = r.rewriteBound(last, isRaw)
	}
	keys.Span.End = kv.KeyAfter(last)
	return keys, err
}

func (r *Rewrite) rewriteBound(dataKey []byte, isRaw bool) (wireKey, key []byte, err error) {
	if isRaw {
		if err = checkRawKey(dataKey); err == nil {
			key, err = r.replacePrefix(dataKey[1:])
		}
		return key, key, err
	}
	key, ts, err := decodeDataKey(nil, dataKey)
	if err == nil {
		key, ts, err = r.rewriteVersionKey(dataKey, key, ts)
	}
	return appendTimestamp(codec.EncodeBytes(nil, key), ts), key, err
}

// VisitVersions calls visit for each selected record of writeFile. defaultFile may be nil.
// visit may keep the key, but not the record or its value.
func (r *Rewrite) VisitVersions(writeFile, defaultFile *blocktable.Reader, visit func(key []byte, record *mvcc.Record) error) error {
	versions := NewVersionIterator(writeFile, defaultFile)
	// The bound is checked first, because defaultFile can lack the values of later records.
	entries := versions.records
	for hasEntry := entries.Seek(r.start); versions.finishMove(hasEntry && r.isBeforeEnd(entries.Key())); hasEntry = entries.Next() {
		record := versions.Record()
		key, ts, err := r.rewriteVersionKey(entries.Key(), versions.Key(), record.CommitTS)
		if record.CommitTS, record.StartTS = ts, cmp.Or(r.newTimestamp, record.StartTS); err == nil {
			err = visit(key, record)
		}
		if err != nil {
			return err
		}
	}
	return versions.Err()
}

// VisitRawRows calls visit for each selected row or tombstone of file. visit may keep the key, but not the value.
func (r *Rewrite) VisitRawRows(file *blocktable.Reader, visit func(key, value []byte, isDeletion bool) error) error {
	rows := NewRawIterator(file)
	for hasRow := rows.Seek(r.start[1:]); hasRow && r.isBeforeEnd(rows.entries.Key()); hasRow = rows.Next() {
		key, err := r.replacePrefix(rows.Key())
		if err == nil {
			err = visit(key, rows.Value(), rows.IsDeletion())
		}
		if err != nil {
			return err
		}
	}
	return rows.Err()
}
