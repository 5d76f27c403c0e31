package etcdmember

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnreachableSeedIsReplaced(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(0, 5)
	c.kill(0, 1, 2)
	c.eraseDisk(2)
	// Members 0 and 1 get equal logs.
	c.eraseDisk(1)
	require.NoError(t, os.CopyFS(c.newConfig(1).DataDirectory, os.DirFS(c.newConfig(0).DataDirectory)))
	c.editManifest(1, func(stored *manifest) {
		stored.Name = memberNames[1]
		stored.Checksum = stored.computeChecksum()
	})
	c.start(1, 2)
	c.stop(1, 2)

	reconnect := c.isolateMember(0)
	c.start(0)
	require.Eventually(t, func() bool {
		seed := c.nodes[0].server.Load()
		return seed != nil && seed.isCaughtUp()
	}, testTimeout, time.Millisecond)
	c.start(1, 2)
	c.writeKeys(1, 5)
	reconnect()
	c.checkKeys()
}

func TestSeedIsReplacedOnlyByAMajorityWithAnEquallyNewLog(t *testing.T) {
	t.Parallel()
	reachable := httptest.NewServer(http.NotFoundHandler())
	defer reachable.Close()
	unreachable := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer unreachable.Close()
	for name, test := range map[string]struct {
		seed, other memberEntry
		expected    bool
	}{
		"unreachable seed": {memberEntry{IsSoleSeed: true, PeerURL: unreachable.URL}, memberEntry{PeerURL: reachable.URL}, true},
		"reachable seed":   {memberEntry{IsSoleSeed: true, PeerURL: reachable.URL}, memberEntry{PeerURL: reachable.URL}, false},
		"no majority":      {memberEntry{IsSoleSeed: true, PeerURL: unreachable.URL}, memberEntry{PeerURL: unreachable.URL}, false},
		"joined seed":      {memberEntry{PeerURL: unreachable.URL}, memberEntry{PeerURL: reachable.URL}, false},
		"newer log":        {memberEntry{IsSoleSeed: true, PeerURL: unreachable.URL, Position: logPosition{Index: 1}}, memberEntry{PeerURL: reachable.URL}, false},
	} {
		test.seed.IsRunning = true
		member := &Member{config: Config{Name: "b"}, peerClient: reachable.Client(), seedContact: seedContact{generation: 1}}
		members := &memberList{Generation: 1, Entries: map[string]memberEntry{"a": test.seed, "b": {}, "c": test.other}}
		require.Equal(t, test.expected, member.shouldReplaceSeed(t.Context(), members), name)
	}
}

func TestSeedThatAMemberHasJoinedIsNotReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var members [2]*Member
	for index := range members {
		member, err := Open(t.Context(), c.newConfig(index))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, member.Abort()) })
		members[index] = member
	}
	generation, err := members[0].markSeeding(t.Context(), 0)
	require.NoError(t, err)
	require.NoError(t, members[1].markJoining(t.Context(), generation))
	require.NoError(t, members[1].markStopped(t.Context(), logPosition{}))
	_, err = members[1].markSeeding(t.Context(), generation)
	require.ErrorIs(t, err, errNotSeed)
}
