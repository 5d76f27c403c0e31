package faults

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFDBFilterDropsConnectionsOfBothInitiators(t *testing.T) {
	const listeners = `LISTEN 0 4096 198.18.0.2:4500 0.0.0.0:* uid:10 ino:1
LISTEN 0 4096 198.18.0.2:4501 0.0.0.0:* uid:11 ino:2
LISTEN 0 4096 198.18.0.2:4502 0.0.0.0:* ino:3
`
	script, err := formatFDBFilter([]string{"4500", "4501"}, []string{"4500"}, listeners)
	require.NoError(t, err)
	require.Contains(t, script, "priority 0; meta skuid 11 tcp dport 4500 drop; meta skuid 10 tcp dport 4501 drop; }")
	_, err = formatFDBFilter([]string{"4500"}, []string{"4500"}, listeners)
	require.ErrorIs(t, err, errInseparableRoles)
	_, err = formatFDBFilter([]string{"4500"}, []string{"4502"}, listeners)
	require.ErrorContains(t, err, "port 4502 needs a user ID of its own")
}
