package topology

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// decodeAsPreviousRelease returns what c28cc45 reads from the record of adapter.
func decodeAsPreviousRelease(t *testing.T, adapter *Adapter) (decoded Adapter) {
	d := newDecoder(encodeAdapter(adapter))
	require.NoError(t, json.Unmarshal(d.readBytes(), &decoded))
	return decoded
}

func registerAddresses(t *testing.T, catalog *Catalog, address, legacyAddress string) []*Adapter {
	view, err := catalog.Update(t.Context(), func(change *Change) error {
		change.Register(Adapter{Address: address, LegacyAddress: legacyAddress})
		return nil
	})
	require.NoError(t, err)
	return view.ListAdapters()
}

func TestDowngradeKeepsTheEntryOfAnAdapterWithAHostName(t *testing.T) {
	const address, legacyAddress = "node:7", "127.0.0.1:7"
	db := memkv.New()
	registerAddresses(t, NewCatalog(db, nil), address, legacyAddress)
	catalog := NewCatalog(db, nil)
	view, err := catalog.Refresh(t.Context())
	require.NoError(t, err)
	require.Same(t, view.FindAdapter(address), view.ResolveAddress(legacyAddress))
	rewritten := decodeAsPreviousRelease(t, view.FindAdapter(address))
	require.Equal(t, legacyAddress, rewritten.Address)

	_, err = catalog.Update(t.Context(), func(change *Change) error {
		change.UpdateAdapter(rewritten.StoreID, func(adapter *Adapter) { *adapter = rewritten })
		return nil
	})
	require.NoError(t, err)
	require.Len(t, registerAddresses(t, catalog, address, legacyAddress), 1)
}

func TestReusedIPAddressStaysUniqueForThePreviousRelease(t *testing.T) {
	catalog := NewCatalog(memkv.New(), nil)
	for _, step := range []struct {
		address, legacyAddress string
		expected               []string
	}{
		{"a:7", "192.0.2.1:7", []string{"192.0.2.1:7"}},
		{"b:7", "192.0.2.1:7", []string{"a:7", "192.0.2.1:7"}},
		{"192.0.2.1:7", "", []string{"a:7", "b:7", "192.0.2.1:7"}},
		{"a:7", "192.0.2.1:7", []string{"a:7", "b:7", "192.0.2.1:7"}},
		{"a:7", "192.0.2.2:7", []string{"192.0.2.2:7", "b:7", "192.0.2.1:7"}},
	} {
		var addresses []string
		for _, adapter := range registerAddresses(t, catalog, step.address, step.legacyAddress) {
			addresses = append(addresses, decodeAsPreviousRelease(t, adapter).Address)
		}
		require.Equal(t, step.expected, addresses)
	}
}

func TestHostNameThatThePreviousReleaseRegisteredAgainHasOneStoreID(t *testing.T) {
	const address, legacyAddress = "node:7", "127.0.0.1:7"
	for _, nextLegacyAddress := range []string{"", legacyAddress} {
		catalog := NewCatalog(memkv.New(), nil)
		registerAddresses(t, catalog, address, legacyAddress)
		storeID := registerAddresses(t, catalog, "other:7", "")[1].StoreID
		// c28cc45 with --advertise does not find the first entry.
		view, err := catalog.Update(t.Context(), func(change *Change) error {
			change.UpdateAdapter(storeID, func(adapter *Adapter) { adapter.Address = address })
			return nil
		})
		require.NoError(t, err)
		for range 200 {
			require.Equal(t, storeID, view.FindAdapter(address).StoreID)
			require.Equal(t, storeID, view.ResolveAddress(address).StoreID)
		}
		adapters := registerAddresses(t, catalog, address, nextLegacyAddress)
		require.Len(t, adapters, 2)
		for index, expected := range []string{legacyAddress, address} {
			require.Equal(t, expected, adapters[index].Address)
			require.Equal(t, expected, decodeAsPreviousRelease(t, adapters[index]).Address)
		}
	}
}
