package kvtest

import (
	"context"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func testConflicts(c *tester) {
	var expectedPairs []string
	for index, example := range []struct {
		written, read kv.Range
		expected      error
	}{
		{newRange("b", "b\x00"), newRange("b", "b\x00"), kv.ErrConflict},
		{newRange("b", "b\x00"), newRange("a", "c"), kv.ErrConflict},
		{newRange("a", "c"), newRange("b", "b\x00"), kv.ErrConflict},
		{newRange("b", "d"), newRange("a", "b\x00"), kv.ErrConflict},
		{newRange("b", "d"), newRange("c\xff", "e"), kv.ErrConflict},
		{newRange("", "\xff"), newRange("", "\x00"), kv.ErrConflict},
		{newRange("b", "d"), newRange("a", "b"), nil},
		{newRange("b", "d"), newRange("d", "e"), nil},
		{newRange("b", "b\x00"), newRange("b\x00", "c"), nil},
		{newRange("b", "b"), newRange("a", "c"), nil},
		{newRange("a", "c"), newRange("b", "b"), nil},
	} {
		readVersion := c.getReadVersion()
		c.requireCommitError(&kv.Commit{ReadVersion: readVersion, WriteConflicts: []kv.Range{newRange("x", "y"), example.written}}, nil)
		commit := &kv.Commit{
			ReadVersion:   readVersion,
			ReadConflicts: []kv.Range{newRange("m", "m"), example.read},
			Mutations:     []kv.Mutation{newSet(fmt.Sprintf("z%02d", index), "")},
		}
		c.requireCommitError(commit, example.expected, "written %q, read %q", example.written, example.read)
		if example.expected == nil {
			expectedPairs = append(expectedPairs, fmt.Sprintf("z%02d=", index))
		}
	}
	require.Equal(c, expectedPairs, c.readAllPairs(), "only commits without a conflict are applied")
}

// testConflictOnOwnWrite covers a read conflict that a read-your-writes layer would drop.
func testConflictOnOwnWrite(c *tester) {
	commit := &kv.Commit{
		ReadVersion:    c.getReadVersion(),
		ReadConflicts:  newKeyRanges("a"),
		WriteConflicts: newKeyRanges("a"),
		Mutations:      []kv.Mutation{newSet("a", "1")},
	}
	c.commit(commit)
	c.requireCommitError(commit, kv.ErrConflict)

	// A failed commit leaves no write conflict.
	commit.WriteConflicts = newKeyRanges("b")
	version := c.getReadVersion()
	c.requireCommitError(commit, kv.ErrConflict)
	c.commit(&kv.Commit{ReadVersion: version, ReadConflicts: newKeyRanges("b"), WriteConflicts: newKeyRanges("c")})
}

func testBlindWrites(c *tester) {
	version := c.getReadVersion()
	for _, value := range []string{"1", "2"} {
		c.commit(&kv.Commit{ReadVersion: version, WriteConflicts: newKeyRanges("a"), Mutations: []kv.Mutation{newSet("a", value)}})
	}
	require.Equal(c, []string{"a=2"}, c.readAllPairs())

	// Mutations add no write conflict range.
	version = c.getReadVersion()
	c.write(newSet("b", "1"), kv.Mutation{Type: kv.Clear, Key: []byte("c")},
		kv.Mutation{Type: kv.ClearRange, Key: []byte("d"), Value: []byte("e")})
	c.commit(&kv.Commit{ReadVersion: version, ReadConflicts: []kv.Range{newRange("b", "e")}, WriteConflicts: newKeyRanges("f")})
}

func testReadOnlyCommit(c *tester) {
	readVersion := c.getReadVersion()
	c.commit(&kv.Commit{ReadVersion: readVersion, WriteConflicts: newKeyRanges("a")})
	commit := &kv.Commit{ReadVersion: readVersion, ReadConflicts: newKeyRanges("a")}
	version, err := c.db.Commit(c.ctx, commit)
	c.requireError(err, nil)
	require.Equal(c, readVersion, version)

	commit.WriteConflicts = newKeyRanges("b")
	c.requireCommitError(commit, kv.ErrConflict, "a write conflict range makes the commit a checked one")
}

// testChainedCommits uses each commit version as the next read version, under a fence key.
func testChainedCommits(c *tester) {
	commit := &kv.Commit{ReadVersion: c.getReadVersion(), ReadConflicts: newKeyRanges("fence")}
	for index := range 30 {
		commit.Priority = []kv.Priority{kv.PriorityDefault, kv.PriorityBatch, kv.PriorityImmediate}[index%3]
		commit.Mutations = []kv.Mutation{newSet("a", fmt.Sprint(index))}
		commit.ReadVersion = c.commit(commit)
		require.Equal(c, []string{fmt.Sprint("a=", index)}, c.readPairs(commit.ReadVersion, kv.Query{Begin: []byte("a")}))
		version, err := c.db.GetReadVersion(c.ctx, commit.Priority)
		c.requireError(err, nil)
		require.GreaterOrEqual(c, version, commit.ReadVersion)
	}
	c.commit(&kv.Commit{ReadVersion: c.getReadVersion(), WriteConflicts: newKeyRanges("fence")})
	c.requireCommitError(commit, kv.ErrConflict)
}

// advancePast makes the store commit at a version above target.
func (c *tester) advancePast(target kv.Version) {
	for {
		version := c.write(newSet("tick", ""))
		switch {
		case version > target:
			return
		case c.advanceVersion != nil:
			c.advanceVersion(target - version)
		default:
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func testVersionWindow(c *tester) {
	window := c.db.Limits().VersionWindow
	oldVersion := c.write(newSet("a", "1"))
	c.commit(&kv.Commit{ReadVersion: oldVersion, WriteConflicts: newKeyRanges("a"), Mutations: []kv.Mutation{newSet("a", "2")}})

	c.advancePast(oldVersion + window/2)
	require.Equal(c, []string{"a=1"}, c.readPairs(oldVersion, kv.Query{Begin: []byte("a")}))
	c.requireCommitError(&kv.Commit{ReadVersion: oldVersion, ReadConflicts: newKeyRanges("a"), WriteConflicts: newKeyRanges("b")}, kv.ErrConflict)
	c.commit(&kv.Commit{ReadVersion: oldVersion, ReadConflicts: newKeyRanges("b"), WriteConflicts: newKeyRanges("b")})

	c.advancePast(oldVersion + window + window/10)
	c.requireCommitError(&kv.Commit{ReadVersion: oldVersion, Mutations: []kv.Mutation{newSet("late", "")}}, kv.ErrTooOld)
	// Storage may keep a snapshot past the window, but never returns another one.
	for {
		results, err := c.db.Read(c.ctx, oldVersion, []kv.Query{{Begin: []byte("a")}})
		if err != nil {
			c.requireError(err, kv.ErrTooOld)
			break
		}
		require.Equal(c, []string{"a=1"}, formatPairs(results[0].Pairs))
		version := c.getReadVersion()
		require.Less(c, version, oldVersion+window+300*kv.VersionsPerSecond, "the snapshot never expires")
		c.advancePast(version + max(window/10, kv.VersionsPerSecond/2))
	}
	require.Equal(c, []string{"a=2", "tick="}, c.readAllPairs())
}

func testFutureVersion(c *tester) {
	_, err := c.db.Read(c.ctx, c.getReadVersion()+1_000_000*kv.VersionsPerSecond, []kv.Query{{Begin: []byte("a")}})
	c.requireError(err, kv.ErrFutureVersion)
}

func testClose(c *tester) {
	version := c.getReadVersion()
	require.NoError(c, c.db.Close())
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	_, err := c.db.GetReadVersion(ctx, kv.PriorityDefault)
	require.ErrorIs(c, err, kv.ErrClosed)
	_, err = c.db.Read(ctx, version, []kv.Query{{Begin: []byte("a")}})
	require.ErrorIs(c, err, kv.ErrClosed)
	_, err = c.db.Commit(ctx, &kv.Commit{ReadVersion: version, Mutations: []kv.Mutation{newSet("a", "")}})
	require.ErrorIs(c, err, kv.ErrClosed)
}
