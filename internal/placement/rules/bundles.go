package rules

import (
	"cmp"
	"context"
	"maps"
	"regexp"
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

// changedBundle is a Bundle that its transaction has yet to write.
type changedBundle struct {
	index     int
	override  bool
	rulesByID map[string]Rule
}

func newChangedBundle(bundle Bundle) *changedBundle {
	changed := &changedBundle{index: bundle.Index, override: bundle.Override, rulesByID: map[string]Rule{}}
	for _, rule := range bundle.Rules {
		changed.rulesByID[rule.ID] = rule
	}
	return changed
}

// Transaction reads and changes placement rules atomically. It writes each changed
// bundle once, at its end, so GetBundle and ListBundles do not show its changes.
type Transaction struct {
	tx      *kv.Transaction
	stores  []*metapb.Store
	changes map[string]*changedBundle
	// deferred holds the modifications of the groups that are not yet in changes.
	deferred map[string][]func(*changedBundle)
}

// Transact runs an idempotent function on the placement rules. New rules must
// match one of stores, and one rule must remain.
func Transact(ctx context.Context, db kv.DB, stores []*metapb.Store, run func(Transaction) error) error {
	return record.Transact(ctx, db, func(tx *kv.Transaction) error {
		transaction := Transaction{tx: tx, stores: stores, changes: map[string]*changedBundle{}, deferred: map[string][]func(*changedBundle){}}
		if err := run(transaction); err != nil {
			return err
		}
		if err := transaction.applyDeferred(ctx); err != nil || len(transaction.changes) == 0 {
			return err
		}
		for id, changed := range transaction.changes {
			if err := transaction.storeBundle(id, changed); err != nil {
				return err
			}
		}
		return transaction.checkRuleRemains(ctx)
	})
}

// checkRuleRemains lists all groups only as its last step, because that conflicts with every other change.
func (t Transaction) checkRuleRemains(ctx context.Context) error {
	for _, changed := range t.changes {
		if len(changed.rulesByID) > 0 {
			return nil
		}
	}
	if bundle, err := t.GetBundle(ctx, defaultGroupID); err != nil || len(bundle.Rules) > 0 {
		return err
	}
	if bundle, err := bundleTable.GetFirst(ctx, t.tx); err != nil || len(bundle.Rules) > 0 {
		return err
	}
	bundles, err := t.ListBundles(ctx)
	if err == nil && !slices.ContainsFunc(bundles, func(bundle Bundle) bool { return len(bundle.Rules) > 0 }) {
		return newInvalidError("no rule left")
	}
	return err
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
	return slices.DeleteFunc(bundles, Bundle.IsEmpty), err
}

// SetBundles replaces the given groups and, unless isPartial, removes all others.
func (t Transaction) SetBundles(bundles []Bundle, isPartial bool) error {
	if !isPartial {
		bundleTable.DeleteAll(t.tx)
		clear(t.changes)
		clear(t.deferred)
		t.changes[defaultGroupID] = newChangedBundle(Bundle{})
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
		t.changes[bundle.ID] = newChangedBundle(bundle)
	}
	return nil
}

// DeleteBundles removes the groups whose ID matches pattern.
func (t Transaction) DeleteBundles(ctx context.Context, pattern *regexp.Regexp) error {
	bundles, err := t.ListBundles(ctx)
	for _, bundle := range bundles {
		if pattern.MatchString(bundle.ID) {
			t.changes[bundle.ID] = newChangedBundle(Bundle{})
		}
	}
	return err
}

func (t Transaction) storeBundle(id string, changed *changedBundle) error {
	if err := validateID("group_id", id); err != nil {
		return err
	}
	bundle := Bundle{ID: id, Index: changed.index, Override: changed.override, Rules: slices.Collect(maps.Values(changed.rulesByID))}
	// Without a record, the default group has the default rule.
	if bundle.IsEmpty() && id != defaultGroupID {
		bundleTable.Delete(t.tx, id)
		return nil
	}
	slices.SortFunc(bundle.Rules, func(a, b Rule) int { return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.ID, b.ID)) })
	return bundleTable.Set(t.tx, id, bundle)
}

// applyDeferred reads only the modified groups, so changes of other groups do not conflict.
func (t Transaction) applyDeferred(ctx context.Context) error {
	stored, err := bundleTable.GetMany(ctx, t.tx, slices.Collect(maps.Keys(t.deferred)))
	if err != nil {
		return err
	}
	for id, modifications := range t.deferred {
		if t.changes[id] != nil {
			continue // A later operation has replaced the group.
		}
		bundle, isStored := stored[id]
		if !isStored {
			bundle = newUnsetBundle(id)
		}
		t.changes[id] = newChangedBundle(bundle)
		for _, modify := range modifications {
			if err := t.modifyBundle(ctx, id, modify); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t Transaction) modifyBundle(ctx context.Context, id string, modify func(*changedBundle)) error {
	if changed := t.changes[id]; changed != nil {
		modify(changed)
	} else {
		t.deferred[id] = append(t.deferred[id], modify)
	}
	return ctx.Err()
}

// SetGroup changes a group's settings and keeps its rules.
func (t Transaction) SetGroup(ctx context.Context, id string, index int, override bool) error {
	return t.modifyBundle(ctx, id, func(bundle *changedBundle) { bundle.index, bundle.override = index, override })
}

// SetRule adds or replaces a rule.
func (t Transaction) SetRule(ctx context.Context, rule Rule) error {
	if err := rule.validate(t.stores); err != nil {
		return err
	}
	return t.modifyBundle(ctx, rule.GroupID, func(bundle *changedBundle) { bundle.rulesByID[rule.ID] = rule })
}

// DeleteRules removes a group's rule id or, if isPrefix, all whose ID starts with id.
func (t Transaction) DeleteRules(ctx context.Context, groupID, id string, isPrefix bool) error {
	return t.modifyBundle(ctx, groupID, func(bundle *changedBundle) {
		delete(bundle.rulesByID, id)
		if isPrefix {
			maps.DeleteFunc(bundle.rulesByID, func(ruleID string, _ Rule) bool { return strings.HasPrefix(ruleID, id) })
		}
	})
}
