package placement_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	pdhttp "github.com/tikv/pd/client/http"

	"github.com/parvane/kvbridge/internal/placement/placementtest"
)

func newLabelRule(id string, rangeCount int) *pdhttp.LabelRule {
	ranges := make([]any, rangeCount)
	for index := range ranges {
		ranges[index] = map[string]any{"start_key": fmt.Sprintf("%036x", index), "end_key": fmt.Sprintf("%036x", index+1)}
	}
	return &pdhttp.LabelRule{ID: id, RuleType: "key-range", Data: ranges, Labels: []pdhttp.RegionLabel{{Key: "merge_option", Value: "deny"}}}
}

func TestLabelRulesSurviveRestart(t *testing.T) {
	h := startHarness(t, placementtest.Options{})
	// A table with TiDB's maximum of partitions has a rule larger than a store value.
	small, large := newLabelRule("schema/db/t1", 1), newLabelRule("schema/db/t2", 8192)
	require.NoError(t, h.http.SetRegionLabelRule(h.ctx, newLabelRule("schema/db/old", 1)))
	patch := &pdhttp.LabelRulePatch{SetRules: []*pdhttp.LabelRule{large, small}, DeleteRules: []string{"schema/db/old"}}
	require.NoError(t, h.http.PatchRegionLabelRules(h.ctx, patch))
	invalid := &pdhttp.LabelRulePatch{SetRules: []*pdhttp.LabelRule{newLabelRule("empty", 0)}, DeleteRules: []string{small.ID}}
	require.ErrorContains(t, h.http.PatchRegionLabelRules(h.ctx, invalid), "400")
	expiring := newLabelRule("expiring", 1)
	expiring.Labels[0].TTL = "2s"
	require.NoError(t, h.http.SetRegionLabelRule(h.ctx, expiring))

	h.Kill(0)
	h.Restart(0)

	found, err := h.http.GetRegionLabelRulesByIDs(h.ctx, []string{"schema/db/old", large.ID})
	require.NoError(t, err)
	require.Equal(t, []*pdhttp.LabelRule{large}, found)
	require.Eventually(t, func() bool {
		found, err = h.http.GetAllRegionLabelRules(h.ctx)
		return err == nil && len(found) == 2
	}, testTimeout, 10*pollInterval)
	require.Equal(t, small, found[0])
}

func TestPlacementRulesSurviveFailover(t *testing.T) {
	h := startHarness(t, placementtest.Options{MemberCount: 3})
	h.startAdapters()
	newRule := func(id, zone string) *pdhttp.Rule {
		return &pdhttp.Rule{
			GroupID: "TiDB_DDL_5", ID: id, Role: pdhttp.Voter, Count: 3, StartKey: []byte("a"), EndKey: []byte("b"),
			LabelConstraints: []pdhttp.LabelConstraint{{Key: "zone", Op: pdhttp.In, Values: []string{zone}}},
		}
	}
	bundle := &pdhttp.GroupBundle{ID: "TiDB_DDL_5", Index: 40, Override: true, Rules: []*pdhttp.Rule{newRule("table_1", "a")}}
	require.NoError(t, h.http.SetPlacementRuleBundles(h.ctx, []*pdhttp.GroupBundle{bundle}, true))
	require.NoError(t, h.http.SetPlacementRule(h.ctx, newRule("partition_1", "a")))
	require.ErrorContains(t, h.http.SetPlacementRuleInBatch(h.ctx, []*pdhttp.RuleOp{
		{Action: pdhttp.RuleOpDel, Rule: newRule("table_1", "a")}, {Action: pdhttp.RuleOpAdd, Rule: newRule("bad", "nowhere")},
	}), "can not match any store")

	h.failOver()

	bundles := retry(h, func() ([]*pdhttp.GroupBundle, error) { return h.http.GetAllPlacementRuleBundles(h.ctx) })
	require.Len(t, bundles, 2)
	require.Equal(t, "default", bundles[0].Rules[0].ID)
	require.Len(t, bundles[1].Rules, 2)
	rule, err := h.http.GetPlacementRule(h.ctx, bundle.ID, "table_1")
	require.NoError(t, err)
	require.Equal(t, []byte("b"), rule.EndKey)
	group, err := h.http.GetPlacementRuleGroupByID(h.ctx, bundle.ID)
	require.NoError(t, err)
	require.Equal(t, &pdhttp.RuleGroup{ID: bundle.ID, Index: 40, Override: true}, group)

	require.NoError(t, h.http.SetPlacementRuleInBatch(h.ctx, []*pdhttp.RuleOp{
		{Action: pdhttp.RuleOpDel, Rule: newRule("part", "a"), DeleteByIDPrefix: true},
	}))
	rules, err := h.http.GetPlacementRulesByGroup(h.ctx, bundle.ID)
	require.NoError(t, err)
	require.Len(t, rules, 1)
	// TiDB drops a table's rules by sending its bundle empty.
	require.NoError(t, h.http.SetPlacementRuleBundles(h.ctx, []*pdhttp.GroupBundle{{ID: bundle.ID}}, true))
	emptied, err := h.http.GetPlacementRuleBundleByGroup(h.ctx, bundle.ID)
	require.NoError(t, err)
	require.Equal(t, &pdhttp.GroupBundle{ID: bundle.ID}, emptied)
	_, err = h.http.GetPlacementRuleGroupByID(h.ctx, bundle.ID)
	require.ErrorContains(t, err, "404")
}

func TestLargeRuleBatchAndDeletionsAreApplied(t *testing.T) {
	const ruleCount = 5000
	h := startHarness(t, placementtest.Options{})
	h.startAdapters()
	listGroupIDs := func() (ids []string) {
		bundles, err := h.http.GetAllPlacementRuleBundles(h.ctx)
		require.NoError(t, err)
		for _, bundle := range bundles {
			ids = append(ids, bundle.ID)
		}
		return ids
	}
	require.ErrorContains(t, h.http.DeletePlacementRule(h.ctx, "pd", "default"), "no rule left")

	var operations []*pdhttp.RuleOp
	for index := range ruleCount {
		rule := &pdhttp.Rule{GroupID: "tables", ID: fmt.Sprint(index), Role: pdhttp.Voter, Count: 3}
		operations = append(operations, &pdhttp.RuleOp{Action: pdhttp.RuleOpAdd, Rule: rule})
	}
	require.NoError(t, h.http.SetPlacementRuleInBatch(h.ctx, operations))
	rules, err := h.http.GetPlacementRulesByGroup(h.ctx, "tables")
	require.NoError(t, err)
	require.Len(t, rules, ruleCount)

	require.NoError(t, h.http.SetPlacementRule(h.ctx, &pdhttp.Rule{GroupID: "other", ID: "all", Role: pdhttp.Voter, Count: 3}))
	require.NoError(t, h.http.DeletePlacementRule(h.ctx, "pd", "default"))
	require.Equal(t, []string{"other", "tables"}, listGroupIDs())

	request, err := http.NewRequestWithContext(h.ctx, http.MethodDelete, "http://"+h.Addresses()[0]+"/pd/api/v1/config/placement-rule/%5Et?regexp", nil)
	require.NoError(t, err)
	response, err := h.security.NewHTTPClient(testTimeout).Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, []string{"other"}, listGroupIDs())
}
