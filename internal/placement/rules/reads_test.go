package rules

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

type readCountingDB struct {
	kv.DB
	readCount, pairCount int
}

func (db *readCountingDB) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	db.readCount++
	results, err := db.DB.Read(ctx, version, queries)
	for _, result := range results {
		db.pairCount += len(result.Pairs)
	}
	return results, err
}

func TestGetLabelRulesSkipsTheRulesBetweenDistantIDs(t *testing.T) {
	db, now := &readCountingDB{DB: memkv.New()}, time.Now()
	var patch LabelPatch
	for index := range 1000 {
		patch.Sets = append(patch.Sets, newLabelRule(fmt.Sprintf("%03d", index)))
	}
	require.NoError(t, PatchLabelRules(t.Context(), db, patch, now))
	actual, err := GetLabelRules(t.Context(), db, []string{"999", "absent", "000", "999"}, now)
	require.NoError(t, err)
	require.Equal(t, []LabelRule{patch.Sets[999], patch.Sets[0], patch.Sets[999]}, actual)
	require.Less(t, db.pairCount, 50)
}

func newLabelRule(id string) LabelRule {
	return LabelRule{ID: id, RuleType: "key-range", Labels: []Label{{Key: "k", Value: "v"}}, Data: []KeyRange{{}}}
}

func TestManyLabelRulesTakeFewReads(t *testing.T) {
	db, now := &readCountingDB{DB: memkv.New()}, time.Now()
	var ids []string
	var expected []LabelRule
	for index := 8191; index >= 0; index-- {
		ids = append(ids, fmt.Sprint("table/p", index))
		if index%999 == 0 {
			expected = append(expected, newLabelRule(ids[len(ids)-1]))
		}
	}
	patch := LabelPatch{Sets: append([]LabelRule{newLabelRule("table/p5-other")}, expected...), Deletes: ids}
	require.NoError(t, PatchLabelRules(t.Context(), db, patch, now))
	actual, err := GetLabelRules(t.Context(), db, ids, now)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Less(t, db.readCount, 5)
}

func TestRulesOfManyGroupsTakeFewReads(t *testing.T) {
	const groupCount = 500
	db := &readCountingDB{DB: memkv.New()}
	for _, id := range []string{"first", "second"} {
		require.NoError(t, Transact(t.Context(), db, []*metapb.Store{{}}, func(tx Transaction) (err error) {
			for index := 0; index < groupCount && err == nil; index++ {
				err = tx.SetRule(t.Context(), Rule{GroupID: fmt.Sprint(index), ID: id, Role: "voter", Count: 1})
			}
			return err
		}))
	}
	require.Less(t, db.readCount, 30)
	require.NoError(t, Transact(t.Context(), db, nil, func(tx Transaction) error {
		bundles, err := tx.ListBundles(t.Context())
		require.Len(t, bundles, groupCount+1)
		for _, bundle := range bundles[:groupCount] {
			require.Len(t, bundle.Rules, 2)
		}
		return err
	}))
}

func TestChangesOfDisjointGroupsDoNotConflict(t *testing.T) {
	setRules := func(tx Transaction, prefix string) error {
		return errors.Join(tx.SetRule(t.Context(), Rule{GroupID: prefix + "1", ID: "rule", Role: "voter", Count: 1}),
			tx.SetRule(t.Context(), Rule{GroupID: prefix + "2", ID: "rule", Role: "voter", Count: 1}))
	}
	deleteRule := func(tx Transaction, prefix string) error {
		return tx.DeleteRules(t.Context(), prefix+"1", "rule", false)
	}
	for _, deletedID := range []string{"absent", "default"} {
		db, stores := memkv.New(), []*metapb.Store{{}}
		require.NoError(t, Transact(t.Context(), db, stores, func(tx Transaction) error {
			return errors.Join(setRules(tx, "a"), tx.DeleteRules(t.Context(), defaultGroupID, deletedID, false))
		}))
		for index, change := range []func(Transaction, string) error{setRules, deleteRule} {
			attemptCount := 0
			require.NoError(t, Transact(t.Context(), db, stores, func(tx Transaction) error {
				if attemptCount++; attemptCount == 1 {
					require.NoError(t, Transact(t.Context(), db, stores, func(other Transaction) error { return change(other, "b") }))
				}
				return change(tx, "c")
			}))
			assert.Equal(t, 1, attemptCount, "change %d after the deletion of pd/%s", index, deletedID)
		}
	}
}

func TestConcurrentChangesOfOneGroupAreBothKept(t *testing.T) {
	db, stores, attemptCount := memkv.New(), []*metapb.Store{{}}, 0
	setRule := func(tx Transaction, id string) error {
		return tx.SetRule(t.Context(), Rule{GroupID: "group", ID: id, Role: "voter", Count: 1})
	}
	require.NoError(t, Transact(t.Context(), db, stores, func(tx Transaction) error {
		if attemptCount++; attemptCount == 1 {
			require.NoError(t, Transact(t.Context(), db, stores, func(other Transaction) error { return setRule(other, "first") }))
		}
		return setRule(tx, "second")
	}))
	require.NoError(t, Transact(t.Context(), db, stores, func(tx Transaction) error {
		bundle, err := tx.GetBundle(t.Context(), "group")
		require.Len(t, bundle.Rules, 2)
		return err
	}))
}

func TestDeletionOfAllGroupsIsRefusedAfterFewReads(t *testing.T) {
	db := &readCountingDB{DB: memkv.New()}
	bundles := make([]Bundle, 500)
	for index := range bundles {
		bundles[index] = Bundle{ID: fmt.Sprint(index), Rules: []Rule{{ID: "rule", Role: "voter", Count: 1}}}
	}
	require.NoError(t, Transact(t.Context(), db, []*metapb.Store{{}}, func(tx Transaction) error { return tx.SetBundles(bundles, true) }))
	err := Transact(t.Context(), db, nil, func(tx Transaction) error { return tx.DeleteBundles(t.Context(), regexp.MustCompile(".*")) })
	require.ErrorContains(t, err, "no rule left")
	require.Less(t, db.readCount, 30)
}
