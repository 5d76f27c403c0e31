package memkv

import (
	"bytes"
	"slices"

	"github.com/google/btree"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const treeDegree = 32

// revision is the state of a key from version on. A nil value is a tombstone.
type revision struct {
	version kv.Version
	value   []byte
}

// row holds the revisions of a key in ascending version order, at least one.
type row struct {
	key       []byte
	revisions []revision
}

// overwrite records that version made the earlier revisions of row obsolete.
type overwrite struct {
	row     *row
	version kv.Version
}

// table is a multi-version ordered map. byKey and ordered hold the same rows.
type table struct {
	byKey   map[string]*row
	ordered *btree.BTreeG[*row]
	// overwrites is in ascending version order.
	overwrites []overwrite
}

func newTable() *table {
	return &table{
		byKey:   map[string]*row{},
		ordered: btree.NewG(treeDegree, func(a, b *row) bool { return bytes.Compare(a.key, b.key) < 0 }),
	}
}

func (r *row) getValue(version kv.Version) ([]byte, bool) {
	for _, revision := range slices.Backward(r.revisions) {
		if revision.version <= version {
			return revision.value, revision.value != nil
		}
	}
	return nil, false
}

func (t *table) get(key []byte, version kv.Version) ([]byte, bool) {
	if existing := t.byKey[string(key)]; existing != nil {
		return existing.getValue(version)
	}
	return nil, false
}

// scan calls visit for the pairs of keys at version until it returns false.
func (t *table) scan(keys kv.Range, version kv.Version, reverse bool, visit func(key, value []byte) bool) {
	visitRow := func(current *row) bool {
		value, found := current.getValue(version)
		return !found || visit(current.key, value)
	}
	if !reverse {
		t.ordered.AscendRange(&row{key: keys.Begin}, &row{key: keys.End}, visitRow)
		return
	}
	t.ordered.DescendLessOrEqual(&row{key: keys.End}, func(current *row) bool {
		return bytes.Equal(current.key, keys.End) || (bytes.Compare(current.key, keys.Begin) >= 0 && visitRow(current))
	})
}

func (t *table) apply(mutation kv.Mutation, version kv.Version) {
	switch mutation.Type {
	case kv.Set:
		next := revision{version: version, value: append([]byte{}, mutation.Value...)}
		if existing := t.byKey[string(mutation.Key)]; existing != nil {
			t.appendRevision(existing, next)
			return
		}
		added := &row{key: bytes.Clone(mutation.Key), revisions: []revision{next}}
		t.byKey[string(added.key)] = added
		t.ordered.ReplaceOrInsert(added)
	case kv.Clear:
		if existing := t.byKey[string(mutation.Key)]; existing != nil {
			t.appendRevision(existing, revision{version: version})
		}
	case kv.ClearRange:
		t.ordered.AscendRange(&row{key: mutation.Key}, &row{key: mutation.Value}, func(current *row) bool {
			t.appendRevision(current, revision{version: version})
			return true
		})
	}
}

func (t *table) appendRevision(target *row, next revision) {
	if next.value == nil && target.revisions[len(target.revisions)-1].value == nil {
		return
	}
	target.revisions = append(target.revisions, next)
	t.overwrites = append(t.overwrites, overwrite{row: target, version: next.version})
}

// prune drops the revisions that no read at oldestVersion or later can return.
// Each overwrite stands for exactly one obsolete revision, its row's first.
func (t *table) prune(oldestVersion kv.Version) {
	for len(t.overwrites) > 0 && t.overwrites[0].version <= oldestVersion {
		target := t.overwrites[0].row
		t.overwrites[0] = overwrite{}
		t.overwrites = t.overwrites[1:]
		target.revisions[0] = revision{}
		target.revisions = target.revisions[1:]
		if len(target.revisions) == 1 && target.revisions[0].value == nil {
			delete(t.byKey, string(target.key))
			t.ordered.Delete(target)
		}
	}
}
