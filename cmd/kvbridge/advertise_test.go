package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestDefaultAdvertiseAddressKeepsTheHostName(t *testing.T) {
	security := transporttest.NewAuthority(t).Issue(t, "node")
	require.Equal(t, "node:7", getDefaultAdvertiseAddress(transport.Security{}, "node:0", "127.0.0.1:7"))
	require.Equal(t, "localhost:7", getDefaultAdvertiseAddress(security, "localhost:7", "127.0.0.2:7"))
	require.Equal(t, "127.0.0.1:7", getDefaultAdvertiseAddress(security, "uncertified:7", "127.0.0.1:7"))
	require.ErrorContains(t, checkAdvertiseAddress(getDefaultAdvertiseAddress(transport.Security{}, ":7", "[::]:7")), "--advertise")
}

func TestAdapterThatIsRegisteredByIPAddressKeepsIt(t *testing.T) {
	db := memkv.New()
	for _, step := range []struct{ registered, expected string }{{"other:7", "node:7"}, {"127.0.0.1:7", "127.0.0.1:7"}, {"node:7", "node:7"}} {
		_, err := topology.NewCatalog(db, nil).Update(t.Context(), func(change *topology.Change) error {
			change.Register(topology.Adapter{Address: step.registered})
			return nil
		})
		require.NoError(t, err)
		address, err := selectAdapterAddress(t.Context(), db, transport.Security{}, "node:7", "127.0.0.1:7")
		require.NoError(t, err)
		require.Equal(t, step.expected, address)
	}
}

func TestAdvertisedStatusAddressFollowsItsListener(t *testing.T) {
	for statusAddress, expected := range map[string]string{
		"": "", "[::]:8": "node:8", "192.0.2.1:8": "node:8", "192.0.2.2:8": "192.0.2.2:8", "127.0.0.1:8": "",
	} {
		require.Equal(t, expected, getAdvertisedStatusAddress(transport.Security{}, "node:7", "192.0.2.1:7", statusAddress, statusAddress), statusAddress)
	}
	require.Equal(t, "127.0.0.2:8", getAdvertisedStatusAddress(transport.Security{}, "127.0.0.1:7", "127.0.0.1:7", "127.0.0.2:0", "127.0.0.2:8"))
}
