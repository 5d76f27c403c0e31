package placement

import (
	"context"
	"net"
	"slices"

	"github.com/parvane/kvbridge/internal/placement/etcdmember"
	"github.com/parvane/kvbridge/internal/placement/record"
)

// addressesCell holds, by member name, the addresses with which the member's
// entry in --initial-cluster was last valid. Unlike the member list, it survives
// an identity reset.
const addressesCell = record.Cell[map[string]memberAddresses]("member-addresses")

// memberAddresses holds HOST:PORT values.
type memberAddresses struct {
	ConfiguredPeer string `json:"configured_peer"`
	ListeningPeer  string `json:"listening_peer"`
	Client         string `json:"client"`
}

// choosePeerAddress returns the address at which the other members reach this
// one, and the value for addressesCell. The address is config.PeerAdvertiseAddress,
// unless the member has moved while the setting still names its previous address,
// where it would wait for ever.
//
// A failed probe alone is no evidence of a move: a process behind NAT may be unable to reach itself.
func choosePeerAddress(ctx context.Context, config Config, port *peerPort) (string, memberAddresses, error) {
	configured, listening := config.PeerAdvertiseAddress, getListeningPeerAddress(config)
	current := memberAddresses{ConfiguredPeer: configured, ListeningPeer: listening, Client: config.AdvertiseAddress}
	previous, err := loadMemberAddresses(ctx, config)
	isKnown := previous.ConfiguredPeer == configured
	hasMoved := previous.ListeningPeer != listening && previous.Client != current.Client
	if err != nil || isKnown && !hasMoved || isSameEndpoint(configured, listening) || port.isReachableAt(ctx, config.Security, configured) {
		return configured, current, err
	}
	if !isKnown {
		config.Logger.Warn("this member cannot reach itself at its address in --initial-cluster; etcd starts only if the other members can",
			"address", configured, "peer_listen", listening)
		return configured, current, nil
	}
	config.Logger.Warn("--initial-cluster names this member's previous address; advertising --peer-listen instead",
		"previous_address", configured, "address", listening)
	return listening, previous, nil
}

// loadMemberAddresses falls back on the member list, which is all that data of c28cc45 and 4bdd5e7 has.
func loadMemberAddresses(ctx context.Context, config Config) (memberAddresses, error) {
	stored, err := addressesCell.Load(ctx, config.DB)
	if err != nil || stored[config.Name].ConfiguredPeer == config.PeerAdvertiseAddress {
		return stored[config.Name], err
	}
	peers, err := etcdmember.ReadPeers(ctx, config.DB)
	index := slices.IndexFunc(peers, func(peer etcdmember.Peer) bool { return peer.Name == config.Name })
	if err != nil || index < 0 {
		return memberAddresses{}, err
	}
	peer := peers[index]
	if peer.OutdatedPeerAddress == config.PeerAdvertiseAddress {
		return memberAddresses{ConfiguredPeer: peer.OutdatedPeerAddress}, nil
	}
	return memberAddresses{ConfiguredPeer: etcdmember.TrimScheme(peer.PeerURL), Client: etcdmember.TrimScheme(peer.ClientURL)}, nil
}

func saveMemberAddresses(ctx context.Context, config Config, addresses memberAddresses) error {
	_, err := addressesCell.Update(ctx, config.DB, func(stored *map[string]memberAddresses) error {
		if *stored == nil {
			*stored = map[string]memberAddresses{}
		}
		(*stored)[config.Name] = addresses
		return nil
	})
	return err
}

// getListeningPeerAddress replaces a wildcard host of the peer listener by the advertised one.
func getListeningPeerAddress(config Config) string {
	// Config.validate has parsed AdvertiseAddress, and a listener's address is valid.
	host, port, _ := net.SplitHostPort(config.PeerListener.Addr().String())
	if net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(config.AdvertiseAddress)
	}
	return net.JoinHostPort(host, port)
}

func isSameEndpoint(first, second string) bool {
	firstResolved, firstErr := net.ResolveTCPAddr("tcp", first)
	secondResolved, secondErr := net.ResolveTCPAddr("tcp", second)
	return first == second || firstErr == nil && secondErr == nil && firstResolved.String() == secondResolved.String()
}
