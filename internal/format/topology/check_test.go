package topology

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestCheckFindsInjectedDamage(t *testing.T) {
	type damage func(middle Region) (key, value []byte)
	changeRegion := func(change func(*Region)) damage {
		return func(middle Region) ([]byte, []byte) {
			middle.Peers = slices.Clone(middle.Peers)
			change(&middle)
			return makeKey(regionPrefix, middle.ID), encodeRegion(&middle)
		}
	}
	cases := []struct {
		expectedProblem string
		damage          damage
	}{
		{"gap or overlap", func(middle Region) ([]byte, []byte) { return makeKey(regionPrefix, middle.ID), nil }},
		{"gap or overlap", changeRegion(func(r *Region) { r.EndKey = EncodeKey([]byte("z")) })},
		{"both ends", func(Region) ([]byte, []byte) { return makeKey(regionPrefix, 2), nil }},
		{"not the memcomparable form", changeRegion(func(r *Region) { r.EndKey = []byte("p") })},
		{"is empty", changeRegion(func(r *Region) { r.EndKey = r.StartKey })},
		{"zero epoch", changeRegion(func(r *Region) { r.Version = 0 })},
		{"is not a peer", changeRegion(func(r *Region) { r.Peers = r.Peers[1:] })},
		{"repeats a store", changeRegion(func(r *Region) { r.Peers[2].StoreID = r.Peers[1].StoreID })},
		{"used twice", changeRegion(func(r *Region) { r.Peers[1].ID = r.ID })},
		{"above the last allocated", changeRegion(func(r *Region) { r.Peers[1].ID = 1000 })},
		{"does not hold incarnation", func(Region) ([]byte, []byte) { return FenceKey(1), nil }},
		{"but has a fence", func(Region) ([]byte, []byte) { return FenceKey(1000), FenceValue(1) }},
		{"corrupt", func(middle Region) ([]byte, []byte) { return makeKey(regionPrefix, middle.ID), []byte{formatVersion} }},
	}
	for _, testCase := range cases {
		t.Run(testCase.expectedProblem, func(t *testing.T) {
			db := memkv.New()
			defer db.Close()
			catalog := newTestCatalog(t, db, 3)
			splitAt(t, catalog, "g", "p")
			key, value := testCase.damage(*catalog.Topology().FindRegion([]byte("h")))
			setKey(t, db, key, value)
			report, err := Check(t.Context(), db)
			require.NoError(t, err)
			require.Contains(t, strings.Join(report.Problems, "\n"), testCase.expectedProblem)
		})
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	db := memkv.New()
	defer db.Close()
	setKey(t, db, []byte(headerKey), []byte{SupportedFormat + 1})
	_, err := NewCatalog(db, nil).Refresh(t.Context())
	require.ErrorIs(t, err, ErrNewerFormat)
}
