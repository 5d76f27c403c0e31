package rules

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	bundleTable    = record.Table[Bundle]("placement-bundle")
	defaultGroupID = "pd"
)

// Bundle is a rule group's settings and its rules, ordered by index and ID.
type Bundle struct {
	ID       string `json:"group_id"`
	Index    int    `json:"group_index"`
	Override bool   `json:"group_override"`
	Rules    []Rule `json:"rules"`
}

// IsEmpty reports whether the bundle equals that of a group that was never set.
func (b Bundle) IsEmpty() bool {
	return len(b.Rules) == 0 && b.Index == 0 && !b.Override
}

// newUnsetBundle returns what an unstored group holds: nothing, or PD's default rule.
func newUnsetBundle(id string) Bundle {
	if id == defaultGroupID {
		return Bundle{ID: id, Rules: []Rule{{GroupID: id, ID: "default", Role: "voter", Count: 3}}}
	}
	return Bundle{ID: id}
}

// Transaction reads and changes placement rules atomically.
type Transaction struct {
	tx     *kv.Transaction
	stores []*metapb.Store
}

// Transact runs an idempotent function on the placement rules. New rules must
// match one of stores.
func Transact(ctx context.Context, db kv.DB, stores []*metapb.Store, run func(Transaction) error) error {
	return record.Transact(ctx, db, func(tx *kv.Transaction) error { return run(Transaction{tx: tx, stores: stores}) })
}

// GetBundle returns a group, which is empty if it was never set.
func (t Transaction) GetBundle(ctx context.Context, id string) (Bundle, error) {
	bundle, found, err := bundleTable.Get(ctx, t.tx, id)
	if !found {
		bundle = newUnsetBundle(id)
	}
	return bundle, err
}

// ListBundles returns the groups that are not empty, ordered by index and ID.
func (t Transaction) ListBundles(ctx context.Context) ([]Bundle, error) {
	bundles, err := bundleTable.List(ctx, t.tx)
	if !slices.ContainsFunc(bundles, func(bundle Bundle) bool { return bundle.ID == defaultGroupID }) {
		bundles = append(bundles, newUnsetBundle(defaultGroupID))
	}
	slices.SortFunc(bundles, func(a, b Bundle) int { return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.ID, b.ID)) })
	return bundles, err
}

// SetBundles replaces the given groups and, unless isPartial, removes all others.
func (t Transaction) SetBundles(bundles []Bundle, isPartial bool) error {
	if !isPartial {
		bundleTable.DeleteAll(t.tx)
	}
	for _, bundle := range bundles {
		for index := range bundle.Rules {
			rule := &bundle.Rules[index]
			if rule.GroupID = cmp.Or(rule.GroupID, bundle.ID); rule.GroupID != bundle.ID {
				return newInvalidError("rule group %s does not match group ID %s", rule.GroupID, bundle.ID)
			}
			if err := rule.validate(t.stores); err != nil {
				return err
			}
		}
		if err := t.storeBundle(bundle); err != nil {
			return err
		}
	}
	return nil
}

func (t Transaction) storeBundle(bundle Bundle) error {
	if err := validateID("group_id", bundle.ID); err != nil {
		return err
	}
	if bundle.IsEmpty() {
		bundleTable.Delete(t.tx, bundle.ID)
		return nil
	}
	slices.SortFunc(bundle.Rules, func(a, b Rule) int { return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.ID, b.ID)) })
	return bundleTable.Set(t.tx, bundle.ID, bundle)
}

func (t Transaction) modifyBundle(ctx context.Context, id string, modify func(*Bundle)) error {
	bundle, err := t.GetBundle(ctx, id)
	if err != nil {
		return err
	}
	modify(&bundle)
	return t.storeBundle(bundle)
}

// SetGroup changes a group's settings and keeps its rules.
func (t Transaction) SetGroup(ctx context.Context, id string, index int, override bool) error {
	return t.modifyBundle(ctx, id, func(bundle *Bundle) { bundle.Index, bundle.Override = index, override })
}

// SetRule adds or replaces a rule.
func (t Transaction) SetRule(ctx context.Context, rule Rule) error {
	if err := rule.validate(t.stores); err != nil {
		return err
	}
	return t.modifyBundle(ctx, rule.GroupID, func(bundle *Bundle) {
		bundle.Rules = append(slices.DeleteFunc(bundle.Rules, func(old Rule) bool { return old.ID == rule.ID }), rule)
	})
}

// DeleteRules removes a group's rule id or, if isPrefix, all whose ID starts with id.
func (t Transaction) DeleteRules(ctx context.Context, groupID, id string, isPrefix bool) error {
	return t.modifyBundle(ctx, groupID, func(bundle *Bundle) {
		bundle.Rules = slices.DeleteFunc(bundle.Rules, func(rule Rule) bool {
			return rule.ID == id || isPrefix && strings.HasPrefix(rule.ID, id)
		})
	})
}
