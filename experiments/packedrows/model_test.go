package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func newTestModel(t *testing.T, layout layoutConfig) *model {
	db := memkv.New()
	t.Cleanup(func() { db.Close() })
	version, err := db.GetReadVersion(t.Context(), kv.PriorityDefault)
	require.NoError(t, err)
	layout.blockBytes, layout.spanBlockCount, layout.mergeShare = 1500, 2, 0.5
	config := &modelConfig{narrow: layout, wide: layout, rowCount: 2000, regionBytes: 20_000, sweepTransactions: 100,
		transactionRate: 100_000, commitShare: 0.22, readShare: 3, readerCount: 1, readDuration: time.Millisecond}
	m := &model{modelConfig: config, generator: newGenerator(2000, 1), store: &store{db: db}}
	m.store.agedVersion.Store(int64(version))
	return m
}

func runTestCases(t *testing.T, m *model, names ...string) {
	for _, name := range names {
		count, err := benchmarkCases[name].run(m)
		require.NoError(t, err, name)
		require.Positive(t, count, name)
	}
}

func TestLayoutsReturnTheExpectedRows(t *testing.T) {
	for _, layout := range []layoutConfig{{name: "keys"}, {name: "interleaved"}, {name: "interleaved", lookup: "index"},
		{name: "separate"}, {name: "separate", lookup: "filter"}, {name: "separate", lookup: "filter-seek"},
		{name: "runs"}, {name: "runs", fanout: 2}, {name: "resident", fanout: 3}} {
		t.Run(layout.name+"/"+layout.lookup, func(t *testing.T) {
			m := newTestModel(t, layout)
			runTestCases(t, m, "import")
			for range 12 {
				runTestCases(t, m, "freight", "verify")
			}
			runTestCases(t, m, "scattered-wide", "scattered-narrow", "tails", "update-range", "old-scan", "scan", "verify")
		})
	}
}

func TestVerifyReportsALostBlock(t *testing.T) {
	m := newTestModel(t, layoutConfig{name: "separate"})
	runTestCases(t, m, "import")
	base := m.regions[lines][0].view.Load().layout.(deltaLayout).base
	version, err := m.store.commitSteps([]kv.Mutation{{Type: kv.Clear, Key: base.encodeStoreKey(base.blocks[0].lastKey)}})
	require.NoError(t, err)
	m.store.agedVersion.Store(int64(version))
	_, err = m.verifyAll()
	require.ErrorContains(t, err, "rows, expected")
}
