package election

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// A member that is replaced during a hidden pause has two live processes. So the lease names one
// instance of each member, its roster. A confirmation needs every instance of the roster, and only
// one of them may take the lease over, which ends its own reports. See journal/confirmation-rounds.md.

// instancesCell holds the last registered Config.InstanceID of each member that has not retired.
const instancesCell = record.Cell[map[string]uint64]("instances")

// getReportID returns the confirmation.Report.TermID of an instance that has read l. It identifies
// the term together with the roster, and is 0 outside the roster.
func (l lease) getReportID(instanceID uint64) uint64 {
	if !slices.Contains(l.Roster, instanceID) {
		return 0
	}
	reportID := l.Holder
	for _, id := range l.Roster {
		reportID ^= id
	}
	return reportID
}

func (e *Elector) registerInstance(ctx context.Context) error {
	if e.isRegistered || e.isRetired.Load() {
		return nil
	}
	_, err := instancesCell.Update(ctx, e.config.DB, func(instances *map[string]uint64) error {
		if *instances == nil {
			*instances = map[string]uint64{}
		}
		(*instances)[e.config.Name] = e.config.InstanceID
		return nil
	})
	e.isRegistered = err == nil
	return err
}

// unregisterInstance spares the other members the wait for this one, if all their machines restart.
func (e *Elector) unregisterInstance(ctx context.Context) error {
	_, err := instancesCell.Update(ctx, e.config.DB, func(instances *map[string]uint64) error {
		maps.DeleteFunc(*instances, func(_ string, id uint64) bool { return id == e.config.InstanceID })
		return nil
	})
	return err
}

// prepareRoster returns the roster of this member's next write of current, or an error if it may not hold the lease.
func (e *Elector) prepareRoster(ctx context.Context, transaction *kv.Transaction, current lease) ([]uint64, error) {
	instances, err := instancesCell.Get(ctx, transaction)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(current.Roster, e.config.InstanceID) {
		// A new instance of every member, as after a power loss, is taken as the end of the roster.
		for _, name := range slices.Sorted(maps.Keys(instances)) {
			if slices.Contains(current.Roster, instances[name]) {
				return nil, fmt.Errorf("this member is new on its machine, and may lead only once member %q has resumed or been started again", name)
			}
		}
	}
	if e.config.MemberCount < 2 || len(instances) != e.config.MemberCount {
		return nil, nil
	}
	// The holder is part of every confirmation, also if it has been replaced.
	instances[e.config.Name] = e.config.InstanceID
	return slices.Sorted(maps.Values(instances)), nil
}
