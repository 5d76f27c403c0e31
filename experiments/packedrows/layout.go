package main

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

var headPrefix, blockPrefix = []byte{'h'}, []byte{'b'}

// layout is the immutable state that an adapter keeps for the rows of one region.
type layout interface {
	// applyUpdates returns the state after the sorted updates of one sweep, and the writes that store it.
	applyUpdates(r *reader, sweep uint32, updates []kv.Pair) (layout, []kv.Mutation)
	// getRow returns the newest record of key, or no pair.
	getRow(r *reader, key []byte) []kv.Pair
	// scanRows returns the records in keys in ascending order. With a reverseLimit, it may omit all but that many last ones.
	scanRows(r *reader, keys kv.Range, reverseLimit int) []kv.Pair
}

// layoutConfig selects a layout. main.go describes the fields.
type layoutConfig struct {
	name, lookup                       string
	blockBytes, spanBlockCount, fanout int
	mergeShare                         float64
}

func newLayout(config *layoutConfig, bounds kv.Range) (layout, error) {
	switch config.name {
	case "keys":
		return keysLayout{}, nil
	case "interleaved":
		return deltaLayout{config: config, bounds: bounds, base: blockList{prefix: headPrefix}}, nil
	case "separate":
		return deltaLayout{config: config, bounds: bounds, base: blockList{prefix: blockPrefix}}, nil
	case "runs", "resident":
		return runLayout{config: config, bounds: bounds, base: blockList{prefix: blockPrefix}}, nil
	}
	return nil, fmt.Errorf("layout is %q, expected keys, interleaved, separate, runs or resident", config.name)
}

func encodeSweepPrefix(table byte, sweep uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{table}, sweep)
}

func appendSets(mutations []kv.Mutation, prefix []byte, pairs []kv.Pair) []kv.Mutation {
	for _, pair := range pairs {
		mutations = append(mutations, kv.Mutation{Key: slices.Concat(prefix, pair.Key), Value: pair.Value})
	}
	return mutations
}

func newHeadQuery(keys kv.Range, reverseLimit int) kv.Query {
	query := newRangeQuery(headPrefix, keys)
	query.Limit, query.Reverse = reverseLimit, reverseLimit > 0
	return query
}

// keysLayout is format 2: one key for each head and each garbage mark.
type keysLayout struct {
	// deletes were written in sweep. The next checkpoint collects them.
	deletes [][]byte
	sweep   uint32
}

func (l keysLayout) applyUpdates(_ *reader, sweep uint32, updates []kv.Pair) (layout, []kv.Mutation) {
	var mutations []kv.Mutation
	for _, key := range l.deletes {
		mutations = append(mutations, kv.Mutation{Type: kv.Clear, Key: slices.Concat(headPrefix, key)},
			kv.Mutation{Type: kv.Clear, Key: slices.Concat(encodeSweepPrefix('q', l.sweep), key)})
	}
	next := keysLayout{sweep: sweep}
	for _, update := range updates {
		if update.Value[0] == deleteKind {
			next.deletes = append(next.deletes, update.Key)
			mutations = append(mutations, kv.Mutation{Key: slices.Concat(encodeSweepPrefix('q', sweep), update.Key)})
		}
	}
	return next, appendSets(mutations, headPrefix, updates)
}

func (keysLayout) getRow(r *reader, key []byte) []kv.Pair {
	return r.decodeStored(r.readQueries(kv.Query{Begin: slices.Concat(headPrefix, key)})[0], kv.KeyRange(key))
}

func (keysLayout) scanRows(r *reader, keys kv.Range, reverseLimit int) []kv.Pair {
	stored := r.readQueries(newHeadQuery(keys, reverseLimit))[0]
	if reverseLimit > 0 {
		slices.Reverse(stored)
	}
	return r.decodeStored(stored, keys)
}
