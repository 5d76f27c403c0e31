package pdhttp

import (
	"context"
	"net/http"
	"time"

	"github.com/parvane/kvbridge/internal/placement/rules"
)

func (h *handler) registerLabelRules() {
	h.handleLocally("GET /config/region-label/rules", func(ctx context.Context, _ call) (any, error) {
		return rules.ListLabelRules(ctx, h.node.DB, time.Now())
	})
	h.handleLocally("GET /config/region-label/rules/ids", h.getLabelRules)
	h.handleLocally("PATCH /config/region-label/rules", h.patchLabelRules)
	h.handleLocally("POST /config/region-label/rule", h.setLabelRule)
	h.handleLocally("GET /config/region-label/rule/{id...}", h.getLabelRule)
	h.handleLocally("DELETE /config/region-label/rule/{id...}", h.deleteLabelRule)
}

func (h *handler) getLabelRules(ctx context.Context, request call) (any, error) {
	ids, err := decodeBody[[]string](request)
	if err != nil {
		return nil, err
	}
	return rules.GetLabelRules(ctx, h.node.DB, ids, time.Now())
}

func (h *handler) getLabelRule(ctx context.Context, request call) (any, error) {
	found, err := rules.GetLabelRules(ctx, h.node.DB, []string{request.PathValue("id")}, time.Now())
	if err != nil {
		return nil, err
	}
	if len(found) == 0 {
		return nil, newStatusError(http.StatusNotFound, "region label rule not found for id %s", request.PathValue("id"))
	}
	return found[0], nil
}

func (h *handler) patchLabelRules(ctx context.Context, request call) (any, error) {
	patch, err := decodeBody[rules.LabelPatch](request)
	if err != nil {
		return nil, err
	}
	return "Update region label rules successfully.", rules.PatchLabelRules(ctx, h.node.DB, patch, time.Now())
}

func (h *handler) setLabelRule(ctx context.Context, request call) (any, error) {
	rule, err := decodeBody[rules.LabelRule](request)
	if err != nil {
		return nil, err
	}
	patch := rules.LabelPatch{Sets: []rules.LabelRule{rule}}
	return "Update region label rule successfully.", rules.PatchLabelRules(ctx, h.node.DB, patch, time.Now())
}

func (h *handler) deleteLabelRule(ctx context.Context, request call) (any, error) {
	if _, err := h.getLabelRule(ctx, request); err != nil {
		return nil, err
	}
	patch := rules.LabelPatch{Deletes: []string{request.PathValue("id")}}
	return "Delete rule successfully.", rules.PatchLabelRules(ctx, h.node.DB, patch, time.Now())
}
