package coordinator

import (
	"context"
	"fmt"
	"net"

	"github.com/parvane/kvbridge/internal/format/confirmation"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
)

// ServeConfirmations answers a leader or an adapter until connection fails or ctx ends, and closes it.
func (c *Coordinator) ServeConfirmations(ctx context.Context, connection net.Conn) {
	confirmation.Serve(ctx, connection, confirmation.ComputeIdentity(c.ClusterID, c.Name), c.Elector.GetReport)
}

// clockConfirmer leaves the proof to the lease's expiry time.
type clockConfirmer struct{}

func (clockConfirmer) Start(onDone func(error)) { onDone(nil) }

// startConfirmer implements election.Config.NewConfirmer.
func (c *Coordinator) startConfirmer(term *election.Term) election.Confirmer {
	if c.TrustsClock {
		return clockConfirmer{}
	}
	ctx, cancel := context.WithCancel(context.Background())
	client := confirmation.NewClient(confirmation.Config{
		ListMembers: func(ctx context.Context) ([]confirmation.Member, error) {
			return c.selectOtherMembers(c.Etcd.ListPeers(ctx))
		},
		Dial: c.DialMember, AcceptsReport: term.AcceptsReport, ConfirmByStore: func() error { return term.ConfirmByStore(ctx) },
	})
	c.tasks.Go(func() {
		<-term.Done()
		cancel()
	})
	c.tasks.Go(func() { client.Run(ctx) })
	return client
}

func (c *Config) selectOtherMembers(peers []etcdmember.Peer) (members []confirmation.Member, _ error) {
	if len(peers) < c.MemberCount {
		return nil, fmt.Errorf("%d of %d members are registered, and a confirmation needs all", len(peers), c.MemberCount)
	}
	for _, peer := range peers {
		if peer.Name != c.Name {
			members = append(members, confirmation.Member{
				Identity: confirmation.ComputeIdentity(c.ClusterID, peer.Name), Address: etcdmember.TrimScheme(peer.ClientURL)})
		}
	}
	return members, nil
}
