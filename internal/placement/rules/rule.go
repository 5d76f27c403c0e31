package rules

import (
	"errors"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
)

// Rule asks for replicas of a key range.
type Rule struct {
	GroupID  string `json:"group_id"`
	ID       string `json:"id"`
	Index    int    `json:"index,omitempty"`
	Override bool   `json:"override,omitempty"`
	KeyRange
	Role             string       `json:"role"`
	IsWitness        bool         `json:"is_witness"`
	Count            int          `json:"count"`
	LabelConstraints []Constraint `json:"label_constraints,omitempty"`
	LocationLabels   []string     `json:"location_labels,omitempty"`
	IsolationLevel   string       `json:"isolation_level,omitempty"`
}

// Constraint selects stores by one of their labels.
type Constraint struct {
	Key    string   `json:"key,omitempty"`
	Op     string   `json:"op,omitempty"`
	Values []string `json:"values,omitempty"`
}

// matchesStore is false for an unknown Op.
func (c Constraint) matchesStore(store *metapb.Store) bool {
	value := ""
	for _, label := range store.Labels {
		if label.Key == c.Key {
			value = label.Value
		}
	}
	isListed := value != "" && slices.Contains(c.Values, value)
	return map[string]bool{"in": isListed, "notIn": !isListed, "exists": value != "", "notExists": value == ""}[c.Op]
}

func (r Rule) matchesStore(store *metapb.Store) bool {
	return !slices.ContainsFunc(r.LabelConstraints, func(constraint Constraint) bool { return !constraint.matchesStore(store) })
}

// validate refuses, as PD does, a rule that no store can satisfy; so a request
// for a TiFlash replica fails and does not wait forever.
func (r Rule) validate(stores []*metapb.Store) error {
	switch {
	case !slices.Contains([]string{"voter", "leader", "follower", "learner"}, r.Role):
		return newInvalidError("invalid role %s", r.Role)
	case r.Count <= 0:
		return newInvalidError("invalid count %d", r.Count)
	case r.Role == "leader" && r.Count > 1:
		return newInvalidError("define multiple leaders by count %d", r.Count)
	case !slices.ContainsFunc(stores, r.matchesStore):
		return newInvalidError("rule '%s' from rule group '%s' can not match any store", r.ID, r.GroupID)
	}
	return errors.Join(validateID("group_id", r.GroupID), validateID("id", r.ID), r.KeyRange.validate())
}
