package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestToolsRefuseAddressesOfTwoClusters(t *testing.T) {
	var addresses []string
	for clusterID := 1; clusterID <= 2; clusterID++ {
		member := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(writer, `{"id":%d}`, clusterID)
		}))
		defer member.Close()
		addresses = append(addresses, member.Listener.Addr().String())
	}
	mixed := strings.Join(addresses, ",")
	_, err := executeReplay(t, "", "--generate=1", "--pd", mixed)
	require.ErrorContains(t, err, "--pd names different clusters")
	for mixedFlag, otherFlag := range map[string]string{"--from-pd": "--to-pd", "--to-pd": "--from-pd"} {
		command := newCopyCommand()
		command.SilenceUsage, command.SilenceErrors = true, true
		command.SetArgs([]string{mixedFlag, mixed, otherFlag, addresses[0]})
		require.ErrorContains(t, command.ExecuteContext(t.Context()), mixedFlag+" names different clusters")
	}
}
