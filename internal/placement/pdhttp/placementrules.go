package pdhttp

import (
	"cmp"
	"context"
	"net/http"
	"regexp"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/parvane/kvbridge/internal/placement/rules"
)

type ruleGroup struct {
	ID       string `json:"id,omitempty"`
	Index    int    `json:"index,omitempty"`
	Override bool   `json:"override,omitempty"`
}

type ruleOperation struct {
	rules.Rule
	Action           string `json:"action"`
	DeleteByIDPrefix bool   `json:"delete_by_id_prefix"`
}

// ruleEndpoint runs in one store transaction, possibly several times.
type ruleEndpoint[Body any] func(ctx context.Context, request call, tx rules.Transaction, body Body) (any, error)

// noBody is the Body of a request that is not a POST.
type noBody struct{}

func handleRules[Body any](h *handler, pattern string, serve ruleEndpoint[Body]) {
	h.handleOnLeader(pattern, func(ctx context.Context, request call) (result any, err error) {
		var body Body
		if request.Method == http.MethodPost {
			if body, err = decodeBody[Body](request); err != nil {
				return nil, err
			}
		}
		var stores []*metapb.Store
		for _, store := range request.router.ListStores() {
			stores = append(stores, store.Meta)
		}
		err = rules.Transact(ctx, h.node.DB, stores, func(tx rules.Transaction) error {
			result, err = serve(ctx, request, tx, body)
			return err
		})
		return result, err
	})
}

func (h *handler) registerPlacementRules() {
	handleRules(h, "GET /config/placement-rule", listBundles)
	handleRules(h, "POST /config/placement-rule", setBundles)
	handleRules(h, "GET /config/placement-rule/{group}", getBundle)
	handleRules(h, "POST /config/placement-rule/{group}", setBundle)
	handleRules(h, "DELETE /config/placement-rule/{group}", deleteBundle)
	handleRules(h, "GET /config/rules", listRules)
	handleRules(h, "GET /config/rules/group/{group}", listGroupRules)
	handleRules(h, "POST /config/rules/batch", applyRuleOperations)
	handleRules(h, "POST /config/rule", setRule)
	handleRules(h, "GET /config/rule/{group}/{id}", getRule)
	handleRules(h, "DELETE /config/rule/{group}/{id}", deleteRule)
	handleRules(h, "GET /config/rule_groups", listGroups)
	handleRules(h, "POST /config/rule_group", setGroup)
	handleRules(h, "GET /config/rule_group/{group}", getGroup)
	handleRules(h, "DELETE /config/rule_group/{group}", deleteGroup)
}

func listBundles(ctx context.Context, _ call, tx rules.Transaction, _ noBody) (any, error) {
	return tx.ListBundles(ctx)
}

func setBundles(_ context.Context, request call, tx rules.Transaction, bundles []rules.Bundle) (any, error) {
	// As in PD, the parameter's presence decides, whatever its value.
	return "Update rules and groups successfully.", tx.SetBundles(bundles, request.URL.Query().Has("partial"))
}

func getBundle(ctx context.Context, request call, tx rules.Transaction, _ noBody) (any, error) {
	return tx.GetBundle(ctx, request.PathValue("group"))
}

func setBundle(_ context.Context, request call, tx rules.Transaction, bundle rules.Bundle) (any, error) {
	id := request.PathValue("group")
	if bundle.ID = cmp.Or(bundle.ID, id); bundle.ID != id {
		return nil, newStatusError(http.StatusBadRequest, "group id %s does not match request URI %s", bundle.ID, id)
	}
	return "Update group and rules successfully.", tx.SetBundles([]rules.Bundle{bundle}, true)
}

func deleteBundle(ctx context.Context, request call, tx rules.Transaction, _ noBody) (any, error) {
	const message = "Delete group and rules successfully."
	if !request.URL.Query().Has("regexp") {
		return message, tx.SetBundles([]rules.Bundle{{ID: request.PathValue("group")}}, true)
	}
	pattern, err := regexp.Compile(request.PathValue("group"))
	if err != nil {
		return nil, err
	}
	return message, tx.DeleteBundles(ctx, pattern)
}

func listRules(ctx context.Context, _ call, tx rules.Transaction, _ noBody) (any, error) {
	bundles, err := tx.ListBundles(ctx)
	var all []rules.Rule
	for _, bundle := range bundles {
		all = append(all, bundle.Rules...)
	}
	return all, err
}

func listGroupRules(ctx context.Context, request call, tx rules.Transaction, _ noBody) (any, error) {
	bundle, err := tx.GetBundle(ctx, request.PathValue("group"))
	return bundle.Rules, err
}

func applyRuleOperations(ctx context.Context, _ call, tx rules.Transaction, operations []ruleOperation) (any, error) {
	for _, operation := range operations {
		var err error
		switch operation.Action {
		case "add":
			err = tx.SetRule(ctx, operation.Rule)
		case "del":
			err = tx.DeleteRules(ctx, operation.GroupID, operation.ID, operation.DeleteByIDPrefix)
		default:
			err = newStatusError(http.StatusBadRequest, "action %q is neither add nor del", operation.Action)
		}
		if err != nil {
			return nil, err
		}
	}
	return "Batch operations successfully.", nil
}

func setRule(ctx context.Context, _ call, tx rules.Transaction, rule rules.Rule) (any, error) {
	return "Update rule successfully.", tx.SetRule(ctx, rule)
}

func getRule(ctx context.Context, request call, tx rules.Transaction, _ noBody) (any, error) {
	bundle, err := tx.GetBundle(ctx, request.PathValue("group"))
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(bundle.Rules, func(rule rules.Rule) bool { return rule.ID == request.PathValue("id") })
	if index < 0 {
		return nil, newStatusError(http.StatusNotFound, "[PD:placement:ErrRuleNotFound]rule not found")
	}
	return bundle.Rules[index], nil
}

func deleteRule(ctx context.Context, request call, tx rules.Transaction, _ noBody) (any, error) {
	return "Delete rule successfully.", tx.DeleteRules(ctx, request.PathValue("group"), request.PathValue("id"), false)
}

func describeGroup(bundle rules.Bundle) ruleGroup {
	return ruleGroup{ID: bundle.ID, Index: bundle.Index, Override: bundle.Override}
}

func listGroups(ctx context.Context, _ call, tx rules.Transaction, _ noBody) (any, error) {
	bundles, err := tx.ListBundles(ctx)
	groups := make([]ruleGroup, len(bundles))
	for index, bundle := range bundles {
		groups[index] = describeGroup(bundle)
	}
	return groups, err
}

func getGroup(ctx context.Context, request call, tx rules.Transaction, _ noBody) (any, error) {
	bundle, err := tx.GetBundle(ctx, request.PathValue("group"))
	if err == nil && bundle.IsEmpty() {
		err = newStatusError(http.StatusNotFound, "rule group %s not found", bundle.ID)
	}
	return describeGroup(bundle), err
}

func setGroup(ctx context.Context, _ call, tx rules.Transaction, group ruleGroup) (any, error) {
	return "Update rule group successfully.", tx.SetGroup(ctx, group.ID, group.Index, group.Override)
}

func deleteGroup(ctx context.Context, request call, tx rules.Transaction, _ noBody) (any, error) {
	return "Delete rule group successfully.", tx.SetGroup(ctx, request.PathValue("group"), 0, false)
}
