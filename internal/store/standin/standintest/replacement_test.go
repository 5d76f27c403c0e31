package standintest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/standin/client"
)

func TestReplacementSucceedsWithAnOutdatedMemberList(t *testing.T) {
	f := newFixture(t, newFastOptions())
	f.startWriters()
	outdated, err := client.Open(client.Config{LogAddresses: []string{"log0"}, Dial: f.Network.NewDialer("client")})
	require.NoError(t, err)
	_, err = outdated.GetStatus(f.ctx)
	require.NoError(t, err)
	// Close stops the polls that update the member list. A replacement opens its own connections.
	require.NoError(t, outdated.Close())
	f.replaceLog(1, "first")
	f.crash(f.Logs[2])
	peers, err := outdated.ReplaceLogMember(f.ctx, "log2", "second")
	require.NoError(t, err)
	require.Equal(t, []string{"log0", "first", "second"}, peers)
	_, err = outdated.ReplaceLogMember(f.ctx, "log2", "third")
	require.ErrorContains(t, err, "recorded another replacement")
}
