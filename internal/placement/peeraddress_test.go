package placement_test

import (
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestMappedPeerAddressSurvivesAChangeOfOtherAddresses(t *testing.T) {
	t.Parallel()
	var target atomic.Pointer[url.URL]
	mapping := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target.Load()) }})
	defer mapping.Close()
	usedAddresses := map[string]bool{}
	db := memkv.New()
	cluster := placementtest.Start(t, db, placementtest.Options{Configure: func(_ int, config *placement.Config) {
		config.Listener = moveListener(t, config.Listener, usedAddresses)
		config.PeerAdvertiseAddress = mapping.Listener.Addr().String()
		target.Store(&url.URL{Scheme: "http", Host: config.PeerListener.Addr().String()})
	}})
	cluster.Stop(0)
	cluster.Restart(0)
	require.Equal(t, mapping.URL, readPeers(t, db)[0].PeerURL)
}

// A reset clears the member list, and the previous release drops fields from it.
func TestMovedMemberKeepsItsAddressWithoutTheMemberList(t *testing.T) {
	t.Parallel()
	previousMachine := httptest.NewServer(nil)
	defer previousMachine.Close()
	db := memkv.New()
	var listeningURL string
	usedAddresses := map[string]bool{}
	cluster := placementtest.Start(t, db, placementtest.Options{Configure: func(_ int, config *placement.Config) {
		config.Listener, config.PeerListener = moveListener(t, config.Listener, usedAddresses), moveListener(t, config.PeerListener, usedAddresses)
		config.PeerAdvertiseAddress = previousMachine.Listener.Addr().String()
		listeningURL = "http://" + config.PeerListener.Addr().String()
	}})
	cluster.Stop(0)
	cluster.Restart(0)
	require.Equal(t, listeningURL, readPeers(t, db)[0].PeerURL)

	cluster.Stop(0)
	_, err := placement.ResetIdentity(t.Context(), db)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(0)))
	cluster.Restart(0)
	require.Equal(t, listeningURL, readPeers(t, db)[0].PeerURL)
}

// moveListener returns a listener at an address that is not yet in usedAddresses.
func moveListener(t *testing.T, listener net.Listener, usedAddresses map[string]bool) net.Listener {
	for usedAddresses[listener.Addr().String()] {
		next, err := transport.Security{}.Listen("127.0.0.1:0")
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		listener = next
	}
	usedAddresses[listener.Addr().String()] = true
	return listener
}
