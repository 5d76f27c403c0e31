package kvtest

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func testPointReads(c *tester) {
	version := c.write(newSet("", "empty key"), newSet("a", "1"), newSet("a\x00", "2"), newSet("\xfe\xff", "3"),
		kv.Mutation{Type: kv.Set, Key: []byte("nil value")})
	var queries []kv.Query
	for _, key := range []string{"a", "absent", "", "nil value", "\xfe\xff", "a\x00", "a"} {
		queries = append(queries, kv.Query{Begin: []byte(key)})
	}
	var actual [][]string
	for _, result := range c.read(version, queries...) {
		actual = append(actual, formatPairs(result.Pairs))
	}
	require.Equal(c, [][]string{{"a=1"}, nil, {"=empty key"}, {"nil value="}, {"\xfe\xff=3"}, {"a\x00=2"}, {"a=1"}}, actual)
	c.read(version)
}

func testRangeReads(c *tester) {
	version := c.write(newSet("\x80", "5"), newSet("b", "3"), newSet("a\x00", "2"), newSet("a", "1"), newSet("\x7f", "4"))
	for _, example := range []struct {
		begin, end string
		expected   []string
	}{
		{"", "\xff", []string{"a=1", "a\x00=2", "b=3", "\x7f=4", "\x80=5"}},
		{"a", "b", []string{"a=1", "a\x00=2"}},
		{"a\x00", "b\x00", []string{"a\x00=2", "b=3"}},
		{"a", "a", nil},
		{"", "", nil},
		{"c", "d", nil},
		{"\xff", "\xff", nil},
	} {
		query := kv.Query{Begin: []byte(example.begin), End: []byte(example.end)}
		require.Equal(c, example.expected, c.readPairs(version, query), "range [%q, %q)", example.begin, example.end)
		query.Reverse = true
		slices.Reverse(example.expected)
		require.Equal(c, example.expected, c.readPairs(version, query), "reverse [%q, %q)", example.begin, example.end)
	}
}

// writeRows writes about totalBytes in ascending keys and returns the pairs.
func (c *tester) writeRows(totalBytes int) []string {
	limits := c.db.Limits()
	valueBytes := min(limits.ValueBytes, 1000)
	var pairs []string
	var mutations []kv.Mutation
	random := rand.NewChaCha8([32]byte{})
	for index := range totalBytes / valueBytes {
		mutation := kv.Mutation{Type: kv.Set, Key: fmt.Appendf(nil, "r%06d", index), Value: make([]byte, valueBytes)}
		_, _ = random.Read(mutation.Value) // ChaCha8.Read never fails
		mutations = append(mutations, mutation)
		pairs = append(pairs, string(mutation.Key)+"="+string(mutation.Value))
	}
	for chunk := range slices.Chunk(mutations, min(500, limits.TransactionBytes/mutations[0].Size())) {
		c.write(chunk...)
	}
	return pairs
}

func testLargeRangeRead(c *tester) {
	expected := c.writeRows(1_500_000)
	query := kv.Query{End: []byte{0xff}}
	require.True(c, slices.Equal(expected, c.readPairs(c.getReadVersion(), query)), "forward scan differs")
	query.Limit = 700
	require.True(c, slices.Equal(expected[:700], c.readPairs(c.getReadVersion(), query)), "limited scan differs")
	query.Reverse = true
	slices.Reverse(expected)
	require.True(c, slices.Equal(expected[:700], c.readPairs(c.getReadVersion(), query)), "reverse scan differs")

	result := c.read(c.getReadVersion(), kv.Query{End: []byte{0xff}, ByteLimit: 5000})[0]
	require.True(c, result.More)
	require.Less(c, len(strings.Join(formatPairs(result.Pairs), "")), 200_000, "ByteLimit is ignored")
}

// testRandomSnapshots compares reads at recent versions with a map.
func testRandomSnapshots(c *tester) {
	random := rand.New(rand.NewPCG(1, 1))
	type snapshot struct {
		version kv.Version
		values  map[string]string
	}
	var snapshots []snapshot
	values := map[string]string{}
	for step := range 100 {
		values = maps.Clone(values)
		mutations := make([]kv.Mutation, 1+random.IntN(5))
		for index := range mutations {
			mutations[index] = applyRandomMutation(random, values, fmt.Sprint(step, index))
		}
		snapshots = append(snapshots, snapshot{c.write(mutations...), values})
		for range 3 {
			chosen := snapshots[max(0, step-random.IntN(4))]
			keys := newRandomRange(random)
			query := kv.Query{Begin: keys.Begin, End: keys.End,
				Limit: random.IntN(4), ByteLimit: 10 * random.IntN(2), Reverse: random.IntN(2) == 0}
			if random.IntN(3) == 0 {
				query, keys = kv.Query{Begin: keys.Begin}, kv.KeyRange(keys.Begin)
			}
			require.Equal(c, getExpectedPairs(chosen.values, keys, query), c.readPairs(chosen.version, query),
				"step %d, query %+v", step, query)
		}
	}
}

func newRandomKey(random *rand.Rand) []byte {
	key := []byte{"\x00a\xfe"[random.IntN(3)], "\x00a\xff"[random.IntN(3)]}
	return key[:min(random.IntN(6), 2)]
}

func newRandomRange(random *rand.Rand) kv.Range {
	begin, end := newRandomKey(random), newRandomKey(random)
	if bytes.Compare(begin, end) > 0 {
		begin, end = end, begin
	}
	return kv.Range{Begin: begin, End: end}
}

func applyRandomMutation(random *rand.Rand, values map[string]string, value string) kv.Mutation {
	key := newRandomKey(random)
	switch random.IntN(8) {
	case 0:
		keys := newRandomRange(random)
		maps.DeleteFunc(values, func(key, _ string) bool { return keys.Contains([]byte(key)) })
		return kv.Mutation{Type: kv.ClearRange, Key: keys.Begin, Value: keys.End}
	case 1:
		delete(values, string(key))
		return kv.Mutation{Type: kv.Clear, Key: key}
	}
	values[string(key)] = value
	return newSet(string(key), value)
}

func getExpectedPairs(values map[string]string, keys kv.Range, query kv.Query) []string {
	sortedKeys := slices.Sorted(maps.Keys(values))
	if query.Reverse {
		slices.Reverse(sortedKeys)
	}
	var pairs []string
	for _, key := range sortedKeys {
		if keys.Contains([]byte(key)) && (query.Limit == 0 || len(pairs) < query.Limit) {
			pairs = append(pairs, key+"="+values[key])
		}
	}
	return pairs
}

func testBufferOwnership(c *tester) {
	mutations := []kv.Mutation{newSet("a", "1"), newSet("b", "2")}
	version := c.write(mutations...)
	require.Equal(c, []kv.Mutation{newSet("a", "1"), newSet("b", "2")}, mutations, "Commit modified its argument")
	clear(mutations[0].Key)
	clear(mutations[0].Value)

	pointKey := []byte("a")
	results := c.read(version, kv.Query{Begin: pointKey}, kv.Query{End: []byte{0xff}})
	clear(pointKey)
	require.Equal(c, []string{"a=1"}, formatPairs(results[0].Pairs), "the result aliases the query")
	for _, result := range results {
		for _, pair := range result.Pairs {
			clear(pair.Key)
			clear(pair.Value)
		}
	}
	require.Equal(c, []string{"a=1", "b=2"}, c.readAllPairs())
}

func testSizeEstimates(c *tester) {
	const totalBytes, partBytes = 4_000_000, 500_000
	c.writeRows(totalBytes)
	keys := kv.PrefixRange([]byte("r"))
	var estimate int64
	var points [][]byte
	// The estimates may lag behind the commits.
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		var err error
		estimate, err = c.db.EstimateSize(c.ctx, keys)
		c.requireError(err, nil)
		points, err = c.db.GetSplitPoints(c.ctx, keys, partBytes)
		c.requireError(err, nil)
		if estimate >= totalBytes/3 && estimate <= 3*totalBytes && len(points) >= 2 {
			break
		}
	}
	require.True(c, estimate >= totalBytes/3 && estimate <= 3*totalBytes, "estimate %d of %d bytes", estimate, totalBytes)
	require.True(c, len(points) >= 2 && len(points) <= 3*totalBytes/partBytes, "%d split points", len(points))
	previous := keys.Begin
	for _, point := range append(points, keys.End) {
		require.Negative(c, bytes.Compare(previous, point), "split point %q follows %q", point, previous)
		previous = point
	}

	estimate, err := c.db.EstimateSize(c.ctx, newRange("x", "y"))
	c.requireError(err, nil)
	require.Less(c, estimate, int64(totalBytes/3), "estimate of a range without data")
	points, err = c.db.GetSplitPoints(c.ctx, newRange("r", "r"), partBytes)
	c.requireError(err, nil)
	require.Empty(c, points)
}
