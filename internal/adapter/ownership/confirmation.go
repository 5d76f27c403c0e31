package ownership

import (
	"context"
	"errors"
	"fmt"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/confirmation"
	"github.com/parvane/kvbridge/internal/format/witnessproto"
)

// A successor serves only after placement has issued it a timestamp above the lease's bound. So
// if all placement members name one term, and its holder has issued nothing above the bound,
// no successor has served. See journal/reads-at-the-maximum-timestamp.md.

// prepareConfirmations returns engine.Config.StartConfirmation.
func (i *incarnation) prepareConfirmations() func(onDone func(error)) {
	config := &i.manager.config
	if config.TrustsClock {
		return i.lease.confirmByClock
	} else if config.DialMember == nil {
		return nil
	}
	i.confirmations = confirmation.NewClient(confirmation.Config{
		ListMembers: i.manager.listPlacementMembers, Dial: config.DialMember, AcceptsReport: i.lease.acceptsReport,
		ConfirmByStore: func() error { return i.engine.ReadFence(context.Background()) },
	})
	return i.confirmations.Start
}

func (l *lease) acceptsReport(report confirmation.Report) bool {
	// No revocation delay follows a released fence, but the lease has ended before the release.
	return report.LastTimestamp != 0 && report.LastTimestamp <= l.maxCoveredTS.Load() && l.IsValid()
}

func (l *lease) confirmByClock(onDone func(error)) {
	if l.IsValid() {
		onDone(nil)
	} else {
		onDone(engine.ErrNotOwner)
	}
}

// listPlacementMembers finds none in a cluster that is too small for witnesses.
func (m *Manager) listPlacementMembers(ctx context.Context) (members []confirmation.Member, _ error) {
	if !m.Topology().HasFormat3() {
		return nil, errors.New("before format 3, a node of 955d00c can revoke a fence below the lease's timestamp bound")
	}
	registry, err := witnessproto.LoadRegistry(ctx, m.config.DB)
	for _, member := range registry.Members {
		if member.BootID == 0 {
			return nil, fmt.Errorf("placement member %q has never started", member.Name)
		}
		members = append(members, confirmation.Member{Identity: confirmation.ComputeIdentity(registry.ClusterID, member.Name), Address: member.Address})
	}
	return members, err
}
