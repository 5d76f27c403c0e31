package rules

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// revisionCell changes with every write of the settings or the label rules, so that a scheduling round reads one key.
const revisionCell = record.Cell[uint64]("restrictions-revision")

// The labels whose value "deny" restricts automatic scheduling.
const (
	// ScheduleLabel stops a region's moves and merges.
	ScheduleLabel = "schedule"
	// MergeLabel stops its merges.
	MergeLabel = "merge_option"
)

func markRestrictionsChanged(tx *kv.Transaction) error {
	return revisionCell.Set(tx, rand.Uint64())
}

// labeledRange is a label on one range of memcomparable keys.
type labeledRange struct {
	Label
	start, end []byte
	ruleIndex  int
}

// Restrictions is what the settings and the label rules forbid at one time. The zero value forbids nothing.
type Restrictions struct {
	revision uint64
	isLoaded bool
	settings Settings
	ranges   []labeledRange
}

// Refresh brings r up to date at now. After an error it keeps the restrictions that it has.
func (r *Restrictions) Refresh(ctx context.Context, db kv.DB, now time.Time) error {
	loaded := *r
	err := record.Transact(ctx, db, func(tx *kv.Transaction) (err error) {
		loaded = *r
		if loaded.revision, err = revisionCell.Get(ctx, tx); err != nil || r.isLoaded && loaded.revision == r.revision {
			return err
		}
		if loaded.settings, err = settingsCell.Get(ctx, tx); err != nil {
			return err
		}
		labelRules, err := labelTable.List(ctx, tx)
		loaded.isLoaded, loaded.ranges = true, listLabeledRanges(labelRules)
		return err
	})
	if err == nil {
		*r = loaded
	}
	r.settings.removeExpired(now)
	r.ranges = slices.DeleteFunc(r.ranges, func(labeled labeledRange) bool {
		isExpired, _ := labeled.isExpired(now) // normalize has checked the TTL.
		return isExpired
	})
	return err
}

func listLabeledRanges(labelRules []LabelRule) (ranges []labeledRange) {
	for _, rule := range labelRules {
		for _, label := range rule.Labels {
			if label.Key != ScheduleLabel && label.Key != MergeLabel {
				continue
			}
			for _, keys := range rule.Data {
				// normalize has checked the keys.
				start, _ := hex.DecodeString(keys.StartKey)
				end, _ := hex.DecodeString(keys.EndKey)
				ranges = append(ranges, labeledRange{Label: label, start: start, end: end, ruleIndex: rule.Index})
			}
		}
	}
	// A lookup of ScheduleLabel then skips the ranges of MergeLabel, of which a partitioned table has thousands.
	slices.SortStableFunc(ranges, func(a, b labeledRange) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(b.ruleIndex, a.ruleIndex))
	})
	return ranges
}

// IsStopped reports whether the setting with the given name is 0.
func (r *Restrictions) IsStopped(name string) bool {
	if setting, isOverridden := r.settings.Temporary[name]; isOverridden {
		return setting.Value == 0.0
	}
	return r.settings.Permanent[name] == 0.0
}

// IsDenied reports whether the label has the value "deny" in the rule with the highest index among those that
// overlap the memcomparable keys [start, end). PD needs only the rules that contain a region, because it splits at their bounds.
func (r *Restrictions) IsDenied(labelKey string, start, end []byte) bool {
	first, _ := slices.BinarySearchFunc(r.ranges, labelKey, func(labeled labeledRange, key string) int { return cmp.Compare(labeled.Key, key) })
	for _, labeled := range r.ranges[first:] {
		if labeled.Key != labelKey {
			break
		}
		if (len(end) == 0 || bytes.Compare(labeled.start, end) < 0) && (len(labeled.end) == 0 || bytes.Compare(start, labeled.end) < 0) {
			return strings.EqualFold(labeled.Value, "deny")
		}
	}
	return false
}
