package kv_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func drawKey(t *rapid.T) []byte {
	return rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b'}), 0, 2).Draw(t, "key")
}

func drawRange(t *rapid.T) kv.Range {
	begin, end := drawKey(t), drawKey(t)
	if string(begin) > string(end) {
		begin, end = end, begin
	}
	return kv.Range{Begin: begin, End: end}
}

func TestTransactionReadsItsWrites(t *testing.T) {
	ctx := t.Context()
	rapid.Check(t, func(t *rapid.T) {
		db := memkv.NewWithOptions(memkv.Options{ManualClock: true, Limits: kv.Limits{VersionWindow: 1}})
		expected := map[string]string{}
		transaction, err := kv.Begin(ctx, db, kv.PriorityDefault)
		require.NoError(t, err)
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				key, value := drawKey(t), drawKey(t)
				transaction.Set(key, value)
				expected[string(key)] = string(value)
			},
			"clear": func(t *rapid.T) {
				key := drawKey(t)
				transaction.Clear(key)
				delete(expected, string(key))
			},
			"getRanges": func(t *rapid.T) {
				ranges := []kv.Range{drawRange(t), drawRange(t)}
				results, err := transaction.GetRanges(ctx, ranges)
				require.NoError(t, err)
				for index, keys := range ranges {
					pairs, err := transaction.GetRange(ctx, keys, 0)
					require.NoError(t, err)
					require.Equal(t, fmt.Sprint(pairs), fmt.Sprint(results[index]))
				}
			},
			"clearRange": func(t *rapid.T) {
				keys := drawRange(t)
				transaction.ClearRange(keys)
				maps.DeleteFunc(expected, func(key, _ string) bool { return keys.Contains([]byte(key)) })
			},
			"get": func(t *rapid.T) {
				key := drawKey(t)
				value, found, err := transaction.Get(ctx, key)
				require.NoError(t, err)
				expectedValue, expectedFound := expected[string(key)]
				require.Equal(t, expectedFound, found)
				require.Equal(t, expectedValue, string(value))
			},
			"getRange": func(t *rapid.T) {
				keys, limit := drawRange(t), rapid.IntRange(0, 3).Draw(t, "limit")
				expectedKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)),
					func(key string) bool { return !keys.Contains([]byte(key)) })
				getRange := transaction.GetRange
				if rapid.Bool().Draw(t, "reverse") {
					getRange = transaction.GetRangeReverse
					slices.Reverse(expectedKeys)
				}
				if limit > 0 {
					expectedKeys = expectedKeys[:min(limit, len(expectedKeys))]
				}
				pairs, err := getRange(ctx, keys, limit)
				require.NoError(t, err)
				require.Len(t, pairs, len(expectedKeys))
				for index, key := range expectedKeys {
					require.Equal(t, key, string(pairs[index].Key))
					require.Equal(t, expected[key], string(pairs[index].Value))
				}
			},
			"commit": func(t *rapid.T) {
				_, err := transaction.Commit(ctx)
				require.NoError(t, err)
				transaction, err = kv.Begin(ctx, db, kv.PriorityDefault)
				require.NoError(t, err)
			},
		})
	})
}
