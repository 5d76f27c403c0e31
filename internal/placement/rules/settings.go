package rules

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const settingsCell = record.Cell[Settings]("schedule-settings")

// The settings whose value 0 stops a part of automatic scheduling.
const (
	LeaderScheduleLimit    = "leader-schedule-limit"
	HotRegionScheduleLimit = "hot-region-schedule-limit"
	RegionScheduleLimit    = "region-schedule-limit"
	ReplicaScheduleLimit   = "replica-schedule-limit"
	MergeScheduleLimit     = "merge-schedule-limit"
	MaxMergeRegionSize     = "max-merge-region-size"
)

// defaultSettings has the items of PD's section "schedule" that its tools change, as PD encodes them.
// The tools pause only the items that they find, and restore them afterwards.
var defaultSettings = map[string]any{
	LeaderScheduleLimit: 4.0, HotRegionScheduleLimit: 4.0, RegionScheduleLimit: 2048.0, ReplicaScheduleLimit: 64.0,
	MergeScheduleLimit: 8.0, MaxMergeRegionSize: 54.0, "max-merge-region-keys": 540000.0,
	"max-snapshot-count": 64.0, "max-pending-peer-count": 64.0, "scheduler-max-waiting-operator": 5.0,
	"enable-location-replacement": "true", "enable-cross-table-merge": "true", "enable-tikv-split-region": "true",
}

// Settings holds the schedule settings that clients have posted.
type Settings struct {
	Permanent map[string]any `json:"permanent"`
	// Temporary overrides Permanent until an entry expires.
	Temporary map[string]TemporarySetting `json:"temporary"`
}

// TemporarySetting is a value with a TTL.
type TemporarySetting struct {
	Value     any       `json:"value"`
	ExpiresAt time.Time `json:"expires_at"`
}

func (s *Settings) removeExpired(now time.Time) {
	maps.DeleteFunc(s.Temporary, func(_ string, setting TemporarySetting) bool { return !now.Before(setting.ExpiresAt) })
}

// GetSettings returns all permanent values, with the defaults, and the live temporary ones.
func GetSettings(ctx context.Context, db kv.DB, now time.Time) (Settings, error) {
	stored, err := settingsCell.Load(ctx, db)
	stored.removeExpired(now)
	settings := Settings{Permanent: maps.Clone(defaultSettings), Temporary: stored.Temporary}
	maps.Copy(settings.Permanent, stored.Permanent)
	return settings, err
}

// ErrInvalidSetting means that a setting was refused for its name or value.
var ErrInvalidSetting = errors.New("invalid schedule setting")

func validateSettings(values map[string]any) error {
	for name, value := range values {
		switch defaultSettings[name].(type) {
		case nil:
			return fmt.Errorf("%w: config item %.100q not found", ErrInvalidSetting, name)
		case float64:
			if number, isNumber := value.(float64); !isNumber || number < 0 || number != math.Trunc(number) {
				return fmt.Errorf("%w: %s must be an integer of at least 0", ErrInvalidSetting, name)
			}
		default:
			if value != "true" && value != "false" {
				return fmt.Errorf(`%w: %s must be the string "true" or "false"`, ErrInvalidSetting, name)
			}
		}
	}
	return nil
}

// SetSettings stores all of values, which are decoded JSON, or none. Like PD, it refuses an item that has a temporary value.
func SetSettings(ctx context.Context, db kv.DB, values map[string]any, now time.Time) error {
	return updateSettings(ctx, db, values, now, func(settings *Settings, name string) error {
		if _, isOverridden := settings.Temporary[name]; isOverridden {
			return fmt.Errorf("%w: need to clean up TTL first for schedule.%s", ErrInvalidSetting, name)
		}
		settings.Permanent[name] = values[name]
		return nil
	})
}

// SetTemporarySettings is SetSettings for values that last for ttl. A ttl of 0 removes the items' temporary values.
func SetTemporarySettings(ctx context.Context, db kv.DB, values map[string]any, now time.Time, ttl time.Duration) error {
	return updateSettings(ctx, db, values, now, func(settings *Settings, name string) error {
		settings.Temporary[name] = TemporarySetting{Value: values[name], ExpiresAt: now.Add(ttl).UTC()}
		return nil
	})
}

func updateSettings(ctx context.Context, db kv.DB, values map[string]any, now time.Time, update func(*Settings, string) error) error {
	if err := validateSettings(values); err != nil {
		return err
	}
	return record.Transact(ctx, db, func(tx *kv.Transaction) error {
		stored, err := settingsCell.Get(ctx, tx)
		if err != nil {
			return err
		}
		stored.removeExpired(now)
		settings := Settings{Permanent: map[string]any{}, Temporary: map[string]TemporarySetting{}}
		maps.Copy(settings.Permanent, stored.Permanent)
		maps.Copy(settings.Temporary, stored.Temporary)
		for name := range values {
			if err := update(&settings, name); err != nil {
				return err
			}
		}
		settings.removeExpired(now)
		return errors.Join(settingsCell.Set(tx, settings), markRestrictionsChanged(tx))
	})
}
