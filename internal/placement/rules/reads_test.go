package rules

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

type readCountingDB struct {
	kv.DB
	readCount int
}

func (db *readCountingDB) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	db.readCount++
	return db.DB.Read(ctx, version, queries)
}

func TestManyLabelRulesTakeFewReads(t *testing.T) {
	db, now := &readCountingDB{DB: memkv.New()}, time.Now()
	var ids []string
	var expected []LabelRule
	newRule := func(id string) LabelRule {
		return LabelRule{ID: id, RuleType: "key-range", Labels: []Label{{Key: "k", Value: "v"}}, Data: []KeyRange{{}}}
	}
	for index := 8191; index >= 0; index-- {
		ids = append(ids, fmt.Sprint("table/p", index))
		if index%999 == 0 {
			expected = append(expected, newRule(ids[len(ids)-1]))
		}
	}
	patch := LabelPatch{Sets: append([]LabelRule{newRule("table/p5-other")}, expected...), Deletes: ids}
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
