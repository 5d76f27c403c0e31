package admin

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// startAdapterReport returns an entry of PD's stores whose status port answers with report.
func startAdapterReport(t *testing.T, address, report string) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(writer, report) }))
	t.Cleanup(server.Close)
	return fmt.Sprintf(`{"store":{"address":%q,"status_address":%q,"state_name":"Up"}}`, address, server.Listener.Addr())
}

func TestNodeThatReportsNoReleaseMakesTheClusterMixed(t *testing.T) {
	current := startMember(t, map[string]string{"config": `{"name":"p1"}`, "status": `{"kvbridge_release":"0.6.0"}`})
	earlier := startMember(t, map[string]string{"config": `{"name":"p2"}`, "status": `{"version":"v8.5.8"}`})
	status := connectToMembers(t, startMember(t, map[string]string{
		"cluster": `{"id":1}`,
		"members": fmt.Sprintf(`{"members":[{"name":"p1","client_urls":["http://%s"]},{"name":"p2","client_urls":["http://%s"]}]}`, current, earlier),
		"stores": fmt.Sprintf(`{"stores":[%s,%s,%s,{"store":{"address":"down","state_name":"Disconnected"}}]}`,
			startAdapterReport(t, "a1", `{"store_latency":1,"release":"0.6.0"}`), startAdapterReport(t, "a2", `{"store_latency":1}`),
			startAdapterReport(t, "a3", `{"store_latency":1}`)),
	})).GetStatus(t.Context())
	require.Equal(t, map[string][]string{"0.6.0": {current, "a1"}, EarlierRelease: {earlier, "a2", "a3"}}, status.Releases)
	require.Empty(t, status.Adapters[3].Release)
	require.Equal(t, "the nodes run mixed releases: 3 on 0.5.0-or-earlier, 2 on 0.6.0", status.DescribeMixedReleases())
	require.Regexp(t, `\nadapter +0 +a2 +Up +0.5.0-or-earlier (?s:.*)\nWarning: the nodes run mixed releases`, status.String())

	delete(status.Releases, EarlierRelease)
	require.Empty(t, status.DescribeMixedReleases())
}
