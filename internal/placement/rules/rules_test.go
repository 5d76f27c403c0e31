package rules

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// FuzzSetRules checks that any body is either refused whole or can be read back.
func FuzzSetRules(f *testing.F) {
	f.Add([]byte(`{"sets":[{"id":"a","rule_type":"key-range","labels":[{"key":"k","value":"v","ttl":"1h"}],"data":[{"start_key":"61"}]}]}`))
	f.Add([]byte(`{"bundles":[{"group_id":"g","rules":[{"id":"r","role":"voter","count":1,"label_constraints":[{"op":"notIn"}]}]}]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var body struct {
			LabelPatch
			Bundles []Bundle `json:"bundles"`
		}
		if json.Unmarshal(encoded, &body) != nil {
			return
		}
		ctx, db, now := context.Background(), memkv.New(), time.Now()
		patchErr := PatchLabelRules(ctx, db, body.LabelPatch, now)
		require.True(t, patchErr == nil || errors.Is(patchErr, ErrInvalid) || kv.IsInvalid(patchErr), patchErr)
		stored, err := ListLabelRules(ctx, db, now)
		require.NoError(t, err)
		require.Equal(t, patchErr == nil && len(body.Sets) > 0, len(stored) > 0)

		err = Transact(ctx, db, []*metapb.Store{{}}, func(tx Transaction) error {
			return tx.SetBundles(body.Bundles, false)
		})
		require.True(t, err == nil || errors.Is(err, ErrInvalid), err)
		require.NoError(t, Transact(ctx, db, nil, func(tx Transaction) error {
			bundles, err := tx.ListBundles(ctx)
			require.NotEmpty(t, bundles)
			return err
		}))
	})
}
