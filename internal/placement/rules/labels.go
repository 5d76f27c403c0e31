// Package rules validates and stores PD's schedule settings, region label rules and
// placement rules. Restrictions has those that automatic scheduling obeys. The others are
// only read back: regions hold no data, so they have no replicas to place.
package rules

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	labelTable = record.Table[LabelRule]("label-rule")
	maxIDBytes = 1024
)

// ErrInvalid means that a rule was refused for its content.
var ErrInvalid = errors.New("invalid rule content")

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w, %s", ErrInvalid, fmt.Sprintf(format, arguments...))
}

// KeyRange is a range of hexadecimal, memcomparable keys.
type KeyRange struct {
	StartKey string `json:"start_key"`
	EndKey   string `json:"end_key"`
}

func (r KeyRange) validate() error {
	startKey, startErr := hex.DecodeString(r.StartKey)
	endKey, endErr := hex.DecodeString(r.EndKey)
	if startErr != nil || endErr != nil {
		return newInvalidError("start_key and end_key should be hexadecimal")
	}
	if len(endKey) > 0 && bytes.Compare(endKey, startKey) <= 0 {
		return newInvalidError("endKey should be greater than startKey")
	}
	return nil
}

func validateID(field, id string) error {
	if id == "" || len(id) > maxIDBytes {
		return newInvalidError("%s should have 1 to %d bytes, got %d", field, maxIDBytes, len(id))
	}
	return nil
}

// Label is an attribute of the regions in a LabelRule's ranges.
type Label struct {
	Key   string `json:"key"`
	Value string `json:"value"`
	// TTL, if set, is a Go duration that runs from StartAt, in time.UnixDate format.
	TTL     string `json:"ttl,omitempty"`
	StartAt string `json:"start_at,omitempty"`
}

func (l Label) isExpired(now time.Time) (bool, error) {
	if l.TTL == "" {
		return false, nil
	}
	ttl, ttlErr := time.ParseDuration(l.TTL)
	start, startErr := time.Parse(time.UnixDate, l.StartAt)
	return now.After(start.Add(ttl)), errors.Join(ttlErr, startErr)
}

// LabelRule attaches labels to key ranges.
type LabelRule struct {
	ID       string     `json:"id"`
	Index    int        `json:"index"`
	Labels   []Label    `json:"labels"`
	RuleType string     `json:"rule_type"`
	Data     []KeyRange `json:"data"`
}

// normalize validates the rule and starts its labels' TTLs.
func (r *LabelRule) normalize(now time.Time) error {
	for index := range r.Labels {
		label := &r.Labels[index]
		if label.Key == "" || label.Value == "" {
			return newInvalidError("empty region label key or value")
		}
		if label.TTL != "" && label.StartAt == "" {
			label.StartAt = now.UTC().Format(time.UnixDate)
		}
		if _, err := label.isExpired(now); err != nil {
			return newInvalidError("region label with invalid ttl info %v", err)
		}
	}
	switch {
	case !r.removeExpiredLabels(now):
		return newInvalidError("no region labels")
	case r.RuleType != "key-range":
		return newInvalidError("invalid rule type: %s", r.RuleType)
	case len(r.Data) == 0:
		return newInvalidError("no key ranges")
	}
	for _, keys := range r.Data {
		if err := keys.validate(); err != nil {
			return err
		}
	}
	return validateID("id", r.ID)
}

// removeExpiredLabels reports whether a label remains.
func (r *LabelRule) removeExpiredLabels(now time.Time) bool {
	r.Labels = slices.DeleteFunc(r.Labels, func(label Label) bool {
		isExpired, err := label.isExpired(now)
		return isExpired && err == nil
	})
	return len(r.Labels) > 0
}

// ListLabelRules returns the rules that have a live label, in ID order, and
// removes the others.
func ListLabelRules(ctx context.Context, db kv.DB, now time.Time) (live []LabelRule, err error) {
	err = record.Transact(ctx, db, func(tx *kv.Transaction) error {
		stored, err := labelTable.List(ctx, tx)
		live = make([]LabelRule, 0, len(stored))
		for _, rule := range stored {
			if rule.removeExpiredLabels(now) {
				live = append(live, rule)
			} else {
				labelTable.Delete(tx, rule.ID)
			}
		}
		return err
	})
	return live, err
}

// GetLabelRules returns those of the rules with the given IDs that have a live label.
func GetLabelRules(ctx context.Context, db kv.DB, ids []string, now time.Time) (live []LabelRule, err error) {
	live = []LabelRule{}
	if len(ids) == 0 {
		return live, nil
	}
	var stored []LabelRule
	err = record.Transact(ctx, db, func(tx *kv.Transaction) (err error) {
		stored, err = labelTable.ListCovering(ctx, tx, ids)
		return err
	})
	liveByID := map[string]LabelRule{}
	for _, rule := range stored {
		if rule.removeExpiredLabels(now) {
			liveByID[rule.ID] = rule
		}
	}
	for _, id := range ids {
		if rule, exists := liveByID[id]; exists {
			live = append(live, rule)
		}
	}
	return live, err
}

// LabelPatch is an atomic change of label rules. Deletions apply first.
type LabelPatch struct {
	Sets    []LabelRule `json:"sets"`
	Deletes []string    `json:"deletes"`
}

// PatchLabelRules applies all of patch, or none of it if a rule is invalid.
func PatchLabelRules(ctx context.Context, db kv.DB, patch LabelPatch, now time.Time) error {
	for index := range patch.Sets {
		if err := patch.Sets[index].normalize(now); err != nil {
			return err
		}
	}
	return record.Transact(ctx, db, func(tx *kv.Transaction) error {
		for _, id := range patch.Deletes {
			labelTable.Delete(tx, id)
		}
		for _, rule := range patch.Sets {
			if err := labelTable.Set(tx, rule.ID, rule); err != nil {
				return err
			}
		}
		return markRestrictionsChanged(tx)
	})
}
