package launcher

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
)

func TestLargestLayoutFitsItsPorts(t *testing.T) {
	config := Config{DataDirectory: t.TempDir(), BasePort: 2000, AdapterCount: 150, StorageCount: 50}
	l, err := resolveLayout(config)
	require.NoError(t, err)
	free := map[string]bool{}
	for port := 2000; port < 2499; port++ {
		free[fmt.Sprint("127.0.0.1:", port)] = port < 2000+peerPortOffset || port >= 2000+peerPortOffset+replicaCount
	}
	for role := range roleSettings {
		for _, node := range l.planNodes(config, role) {
			for _, address := range []string{node.Address, node.StatusAddress} {
				require.True(t, free[address], "%s at %s", node.Name, address)
				free[address] = false
			}
		}
	}
}

func TestReopeningKeepsTheLayout(t *testing.T) {
	directory := t.TempDir()
	stored := layout{BasePort: 4000, AdapterCount: 5, StorageCount: 4, KeyPrefix: "test/"}
	require.NoError(t, stored.write(directory))
	reopened, err := resolveLayout(Config{DataDirectory: directory})
	require.NoError(t, err)
	assert.Equal(t, stored, reopened)
	_, err = resolveLayout(Config{DataDirectory: directory, StorageCount: 3})
	assert.ErrorContains(t, err, "holds the data of 4 storage nodes")
}

func TestReopeningKeepsTLSAndExtraFlags(t *testing.T) {
	directory := t.TempDir()
	planAdapter := func(config Config) []string {
		config.DataDirectory = directory
		l, err := resolveLayout(config)
		require.NoError(t, err)
		require.NoError(t, l.write(directory))
		node := l.planNodes(config, RoleAdapter)[0]
		require.True(t, node.security.TLSEnabled())
		return node.Argv
	}
	expected := planAdapter(Config{
		Security:   transport.Security{CAPath: "/ca", CertPath: "/cert", KeyPath: "/key", AllowedCommonNames: []string{"node"}},
		ExtraFlags: map[string][]string{RoleAdapter: {"--cache-mib=77"}},
	})
	require.Subset(t, expected, []string{"/ca", "--cert-allowed-cn", "--cache-mib=77"})
	require.Equal(t, expected, planAdapter(Config{}))
	require.Equal(t, expected, planAdapter(Config{ExtraFlags: map[string][]string{RoleLog: {"--max-procs=1"}}}))

	replaced := planAdapter(Config{
		Security:   transport.Security{CAPath: "/new-ca", CertPath: "/cert", KeyPath: "/key"},
		ExtraFlags: map[string][]string{RoleAdapter: {}},
	})
	require.Subset(t, replaced, []string{"/new-ca", "--cert-allowed-cn"})
	require.NotContains(t, replaced, "--cache-mib=77")
}
