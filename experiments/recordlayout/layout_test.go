package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func startDriver(t *testing.T, kind layoutKind) *driver {
	s, err := newSession(t.Context(), memkv.New(), kind, 1)
	require.NoError(t, err)
	d := newDriver(s, 200)
	require.NoError(t, d.load())
	return d
}

func TestLayoutsGiveExpectedAnswers(t *testing.T) {
	for _, kind := range layoutKinds {
		d := startDriver(t, kind)
		require.NoError(t, d.loadDeepRows())
		for _, p := range phases {
			p.operationCount = min(p.operationCount, 200)
			require.NoError(t, d.runPhase(p), "%s: %s", kind.name, p.name)
			if p.name == "GC without garbage" {
				require.Zero(t, d.cost.mutations, kind.name)
			}
		}
		require.NoError(t, d.scanTable(deepTable, 0, d.ts, deepRowCount, false))
		require.ErrorIs(t, d.scanTable(deepTable, 0, d.middleTS, deepRowCount, false), errWrongAnswer, "collected versions are still readable")
	}
}

func TestSessionDetectsLostWrite(t *testing.T) {
	for _, kind := range layoutKinds {
		d := startDriver(t, kind)
		row := d.makeRow(shipmentTable, 1)
		_, err := d.prepareWrite([]kv.Pair{row})
		require.NoError(t, err)
		_, err = d.layout.PrepareWrite([]kv.Pair{row}, d.ts-1, d.ts+1)
		require.ErrorIs(t, err, errWriteConflict)
		d.layout.DropCache()
		require.ErrorIs(t, d.checkGet(d.ts, row.Key), errWrongAnswer)
	}
}
