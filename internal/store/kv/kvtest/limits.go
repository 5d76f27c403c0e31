package kvtest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func testKeyAndValueLimits(c *tester) {
	limits := c.db.Limits()
	key, value := strings.Repeat("k", limits.KeyBytes), strings.Repeat("v", limits.ValueBytes)
	version := c.write(newSet(key, ""), newSet("a", value))
	c.requireCommitError(&kv.Commit{ReadVersion: version, Mutations: []kv.Mutation{newSet("b", ""), newSet(key+"k", "")}}, kv.ErrKeyTooLarge)
	c.requireCommitError(&kv.Commit{ReadVersion: version, Mutations: []kv.Mutation{newSet("b", ""), newSet("c", value+"v")}}, kv.ErrValueTooLarge)

	// An oversized key is absent, so reading or clearing it is no error.
	version = c.write(kv.Mutation{Type: kv.Clear, Key: []byte(key + "k")}, newSet("d", ""))
	require.Empty(c, c.readPairs(version, kv.Query{Begin: []byte(key + "k")}))
	require.True(c, slices.Equal([]string{"a=" + value, "d=", key + "="}, c.readAllPairs()), "stored pairs differ")
}

func testLongRangeBounds(c *tester) {
	key := strings.Repeat("k", c.db.Limits().KeyBytes)
	version := c.write(newSet(key, ""))
	require.Len(c, c.readPairs(version, kv.Query{Begin: []byte("k"), End: []byte(key + "abc")}), 1)
	require.Len(c, c.readPairs(version, kv.Query{Begin: []byte("k"), End: []byte(key + "abc"), Reverse: true}), 1)
	require.Empty(c, c.readPairs(version, kv.Query{Begin: []byte(key + "abc"), End: []byte("l")}))

	commit := &kv.Commit{ReadVersion: version, ReadConflicts: newKeyRanges(key), WriteConflicts: newKeyRanges(key),
		Mutations: []kv.Mutation{{Type: kv.ClearRange, Key: []byte(key + "abc"), Value: []byte("l")}}}
	c.commit(commit)
	c.requireCommitError(commit, kv.ErrConflict)
	require.Len(c, c.readAllPairs(), 1)
	c.write(kv.Mutation{Type: kv.ClearRange, Key: []byte("k"), Value: []byte(key + "abc")})
	require.Empty(c, c.readAllPairs())
}

// NewCommitOfSize returns a commit under keyPrefix with every kind of mutation
// and conflict range, whose Size is size. It has no read version.
func NewCommitOfSize(keyPrefix string, size, maxValueBytes int) *kv.Commit {
	commit := &kv.Commit{
		ReadConflicts:  append(newKeyRanges(keyPrefix+"a"), newRange(keyPrefix+"b", keyPrefix+"c")),
		WriteConflicts: append(newKeyRanges(keyPrefix+"a"), newRange(keyPrefix+"d", keyPrefix+"e")),
		Mutations: []kv.Mutation{
			{Type: kv.Clear, Key: []byte(keyPrefix + "f")},
			{Type: kv.ClearRange, Key: []byte(keyPrefix + "g"), Value: []byte(keyPrefix + "h")},
		},
	}
	remainingBytes := size - commit.Size()
	emptySetBytes := newSet(keyPrefix+"s00000", "").Size()
	setCount := (remainingBytes + emptySetBytes + maxValueBytes - 1) / (emptySetBytes + maxValueBytes)
	remainingBytes -= setCount * emptySetBytes
	for index := range setCount {
		valueBytes := remainingBytes / (setCount - index)
		remainingBytes -= valueBytes
		commit.Mutations = append(commit.Mutations, newSet(fmt.Sprintf("%ss%05d", keyPrefix, index), strings.Repeat("v", valueBytes)))
	}
	return commit
}

func testTransactionLimit(c *tester) {
	limits := c.db.Limits()
	commit := NewCommitOfSize("", limits.TransactionBytes+1, limits.ValueBytes)
	commit.ReadVersion = c.getReadVersion()
	c.requireCommitError(commit, kv.ErrTransactionTooLarge)
	require.Empty(c, c.readAllPairs())

	commit = NewCommitOfSize("", limits.TransactionBytes, limits.ValueBytes)
	require.Equal(c, limits.TransactionBytes, commit.Size())
	commit.ReadVersion = c.getReadVersion()
	c.commit(commit)
	last := commit.Mutations[len(commit.Mutations)-1]
	pairs := c.read(c.getReadVersion(), kv.Query{Begin: last.Key})[0].Pairs
	require.Len(c, pairs, 1)
	require.Equal(c, len(last.Value), len(pairs[0].Value))
}

func testInvalidKeys(c *tester) {
	version := c.getReadVersion()
	requireInvalid := func(commit kv.Commit) {
		commit.ReadVersion = version
		commit.Mutations = append(commit.Mutations, newSet("a", ""))
		c.requireCommitError(&commit, kv.ErrInvalidKey, "%+v", commit)
	}
	for _, keys := range []kv.Range{newRange("b", "a"), newRange("a", "\xff\x00"), newRange("\xff\xff", "\xff\xff\xff")} {
		requireInvalid(kv.Commit{ReadConflicts: []kv.Range{keys}})
		requireInvalid(kv.Commit{WriteConflicts: []kv.Range{keys}})
		requireInvalid(kv.Commit{Mutations: []kv.Mutation{{Type: kv.ClearRange, Key: keys.Begin, Value: keys.End}}})
		_, err := c.db.Read(c.ctx, version, []kv.Query{{Begin: keys.Begin, End: keys.End}})
		c.requireError(err, kv.ErrInvalidKey)
		_, err = c.db.EstimateSize(c.ctx, keys)
		c.requireError(err, kv.ErrInvalidKey)
		_, err = c.db.GetSplitPoints(c.ctx, keys, 1_000_000)
		c.requireError(err, kv.ErrInvalidKey)
	}
	requireInvalid(kv.Commit{Mutations: []kv.Mutation{newSet("\xff", "")}})
	requireInvalid(kv.Commit{Mutations: []kv.Mutation{{Type: kv.Clear, Key: []byte("\xffa")}}})
	_, err := c.db.Read(c.ctx, version, []kv.Query{{Begin: []byte("\xff")}})
	c.requireError(err, kv.ErrInvalidKey)
	require.Empty(c, c.readAllPairs())
}
