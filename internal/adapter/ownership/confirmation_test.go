package ownership_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/confirmation"
	"github.com/parvane/kvbridge/internal/format/witnessproto"
	"github.com/parvane/kvbridge/internal/placement/routing"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const placementClusterID, firstTermID, secondTermID = 7, 11, 13

// fakePlacement has the members "a", "b" and "c", whose addresses are their names. Its timestamps advance only on request.
type fakePlacement struct {
	lastTimestamp atomic.Uint64
	// reports maps a member's name to its confirmation.Report. By default "a" leads the first term.
	reports sync.Map
}

func (p *fakePlacement) getTimestamp(context.Context) (uint64, error) {
	return p.lastTimestamp.Add(1), nil
}

func (p *fakePlacement) advanceTimestamps(duration time.Duration) {
	p.lastTimestamp.Add(oracle.ComposeTS(duration.Milliseconds(), 0))
}

func (p *fakePlacement) getReport(name string) confirmation.Report {
	if report, isSet := p.reports.Load(name); isSet {
		return report.(confirmation.Report)
	} else if name == "a" {
		return confirmation.Report{TermID: firstTermID, LastTimestamp: p.lastTimestamp.Load()}
	}
	return confirmation.Report{TermID: firstTermID}
}

// runWithStoppedClocks passes test the owner of all keys, whose lease has a timestamp bound. No adapter's clock advances.
func runWithStoppedClocks(t *testing.T, test func(*testing.T, *cluster, *fakePlacement, *ownershiptest.Adapter)) {
	p, registry := &fakePlacement{}, witnessproto.Registry{ClusterID: placementClusterID}
	for index, name := range []string{"a", "b", "c"} {
		registry.Members = append(registry.Members, witnessproto.Member{Name: name, Address: name, BootID: uint64(index + 1)})
	}
	options := ownershiptest.Options{AdapterCount: 3, Routing: routing.Config{GetTimestamp: p.getTimestamp}, ConfigureAdapter: func(config *ownership.Config) {
		config.GetTimestamp, config.HasAdvancingTimestamps, config.ReadClock = p.getTimestamp, true, func() time.Duration { return 0 }
		config.DialMember = func(_ context.Context, name string) (net.Conn, error) {
			client, server := net.Pipe()
			go confirmation.Serve(context.Background(), server, confirmation.ComputeIdentity(placementClusterID, name), func() confirmation.Report { return p.getReport(name) })
			return client, nil
		}
	}}
	ownershiptest.Run(t, options, func(t *testing.T, c *cluster) {
		require.NoError(t, witnessproto.Transact(t.Context(), c.Store, func(transaction *kv.Transaction) error { return witnessproto.SetRegistry(transaction, registry) }))
		owner := c.GetOwner("a")
		owner.RecordTimestamp(p.lastTimestamp.Add(1))
		time.Sleep(2 * time.Second)
		test(t, c, p, owner)
	})
}

func isFenceHeld(c *cluster, adapter *ownershiptest.Adapter) func() bool {
	incarnation := c.ReadTopology().GetAdapter(adapter.StoreID()).Incarnation
	return func() bool { return c.ReadTopology().IsFenceHeld(adapter.StoreID(), incarnation) }
}

func TestMembersConfirmOwnershipWithoutTheStore(t *testing.T) {
	runWithStoppedClocks(t, func(t *testing.T, _ *cluster, _ *fakePlacement, owner *ownershiptest.Adapter) {
		owner.DB.CutOff()
		require.NoError(t, owner.Engine().ConfirmFence(t.Context()))
	})
}

func TestStoreConfirmsOwnershipThatTheMembersCannot(t *testing.T) {
	runWithStoppedClocks(t, func(t *testing.T, _ *cluster, p *fakePlacement, owner *ownershiptest.Adapter) {
		p.advanceTimestamps(time.Hour)
		require.NoError(t, owner.Engine().ConfirmFence(t.Context()))
	})
}

func TestMembersConfirmNoDeposedAdapterAfterHiddenPause(t *testing.T) {
	// Each case returns the reports that differ from the default, given the last timestamp before the pause.
	type reports map[string]confirmation.Report
	for name, getReports := range map[string]func(oldTS uint64) reports{
		"same leader": func(uint64) reports { return nil },
		"leader and a follower paused too": func(oldTS uint64) reports {
			return reports{"a": {TermID: firstTermID, LastTimestamp: oldTS}, "c": {TermID: secondTermID}}
		},
		"leader paused too, and its successor restarted": func(oldTS uint64) reports {
			return reports{"a": {TermID: firstTermID, LastTimestamp: oldTS}, "c": {}}
		},
		"leader is a process that was replaced": func(uint64) reports { return reports{"a": {TermID: firstTermID}} },
	} {
		t.Run(name, func(t *testing.T) {
			runWithStoppedClocks(t, func(t *testing.T, c *cluster, p *fakePlacement, owner *ownershiptest.Adapter) {
				deposed, isHeld := owner.Engine(), isFenceHeld(c, owner)
				owner.DB.CutOff()
				for name, report := range getReports(p.lastTimestamp.Load()) {
					p.reports.Store(name, report)
				}
				c.WaitUntil(2*leaseDuration, "the fence is revoked", func() bool {
					p.advanceTimestamps(10 * time.Millisecond)
					return !isHeld()
				})
				require.True(t, owner.IsReady(), "the adapter has not noticed the pause")
				require.Error(t, deposed.ConfirmFence(t.Context()))
			})
		})
	}
}

// The timestamps stand still, as after a pause that was hidden from the placement leader.
func TestFenceIsRevokedOnlyAboveTheLeasesTimestampBound(t *testing.T) {
	for _, isRestart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", isRestart), func(t *testing.T) {
			runWithStoppedClocks(t, func(t *testing.T, c *cluster, p *fakePlacement, owner *ownershiptest.Adapter) {
				isHeld := isFenceHeld(c, owner)
				owner.DB.CutOff()
				// A heartbeat in flight would make the successor start its wait again, with a later bound.
				synctest.Wait()
				if isRestart {
					c.Router().Close()
					started := runAsync(func() error { _, err := c.StartAdapter(owner.Address); return err })
					defer func() { require.NoError(t, <-started) }()
				}
				defer p.advanceTimestamps(leaseDuration)
				time.Sleep(leaseDuration)
				p.advanceTimestamps(leaseDuration - time.Millisecond)
				time.Sleep(3 * leaseDuration)
				require.True(t, owner.IsCoveredByLease(p.lastTimestamp.Load()))
				require.True(t, isHeld())
				p.advanceTimestamps(time.Millisecond)
				c.WaitUntil(time.Second, "the fence is revoked", func() bool { return !isHeld() })
				require.False(t, owner.IsCoveredByLease(p.lastTimestamp.Load()))
			})
		})
	}
}

func TestAdapterThatTrustsItsClockNeedsOnlyItsLease(t *testing.T) {
	options := ownershiptest.Options{AdapterCount: 1, ConfigureAdapter: func(config *ownership.Config) { config.TrustsClock = true }}
	ownershiptest.Run(t, options, func(t *testing.T, c *cluster) {
		c.Put("a", "1")
		owner := c.GetOwner("a")
		owner.DB.CutOff()
		require.NoError(t, owner.Engine().ConfirmFence(t.Context()))
		owner.ClockOffset.Add(int64(leaseDuration))
		require.ErrorIs(t, owner.Engine().ConfirmFence(t.Context()), engine.ErrNotOwner)
	})
}
