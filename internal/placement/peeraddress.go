package placement

import (
	"context"
	"net"
	"slices"

	"github.com/parvane/kvbridge/internal/placement/etcdmember"
)

// choosePeerAddress returns the address at which the other members reach this
// one. That is config.PeerAdvertiseAddress, unless the member has moved while the
// setting still names its previous address, where it would wait for ever.
func choosePeerAddress(ctx context.Context, config Config) (string, error) {
	peers, err := etcdmember.ReadPeers(ctx, config.DB)
	index := slices.IndexFunc(peers, func(peer etcdmember.Peer) bool { return peer.Name == config.Name })
	if err != nil || index < 0 {
		return config.PeerAdvertiseAddress, err
	}
	configured, listening := config.PeerAdvertiseAddress, getListeningPeerAddress(config)
	recorded := etcdmember.TrimScheme(peers[index].PeerURL)
	hasMoved := recorded == configured && etcdmember.TrimScheme(peers[index].ClientURL) != config.AdvertiseAddress
	hasMovedEarlier := peers[index].OutdatedPeerAddress == configured
	if !hasMoved && !hasMovedEarlier || isSameEndpoint(configured, listening) {
		return configured, nil
	}
	config.Logger.Warn("--initial-cluster names this member's previous address; advertising --peer-listen instead",
		"previous_address", configured, "address", listening)
	return listening, nil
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
