package etcdmember

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSeedWithoutChecksumsThatTheOnlyOtherReplicaContradictsExits(t *testing.T) {
	c := startCluster(t)
	revision := c.corruptSupersededValue()
	c.eraseDisk(0)
	c.start(0, 1)
	// The first start gives the database checksums, which must not satisfy the second.
	for range 2 {
		c.start(2)
		err := c.waitForExit(2)
		require.ErrorIs(t, err, errUnverified)
		require.ErrorContains(t, err, `different replica: ["b"]; with none or too old a replica: ["a"]`)
		require.ErrorContains(t, err, "--accept-unverified-replica")
		require.False(t, c.nodes[0].IsServing() || c.nodes[1].IsServing())
	}
	c.eraseDisk(2)
	c.start(2)
	require.NoError(t, c.checkSupersededValue(revision))
}

func TestOnlyReplicaWithoutChecksumsSeedsOnceItIsAccepted(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(2, 5)
	c.killWithEqualDatabases()
	c.editManifest(2, removeChecksums)
	c.eraseDisk(0)
	c.eraseDisk(1)
	c.start(0, 1, 2)
	require.ErrorIs(t, c.waitForExit(2), errUnverified)
	c.acceptsUnverifiedReplica = true
	c.start(2)
	c.checkKeys()

	c.acceptsUnverifiedReplica = false
	c.stop(0, 1, 2)
	c.eraseDisk(0)
	c.eraseDisk(1)
	c.start(0, 1, 2)
	c.checkKeys()
}

func TestOutdatedReplicaConfirmsASeedOnlyIfTheLogHasTheRest(t *testing.T) {
	for name, test := range map[string]struct {
		startCluster func(*testing.T) *testCluster
		isConfirmed  bool
	}{
		"whole log":     {startClusterWithDefaultSnapshots, true},
		"truncated log": {startCluster, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := test.startCluster(t)
			c.stopWithNewestLogOnLast(c.stop)
			c.eraseDisk(1)
			for _, index := range []int{0, 2} {
				c.commitAsEarlierRelease(index)
				c.editManifest(index, removeChecksums)
			}
			c.start(0, 1, 2)
			if test.isConfirmed {
				c.checkKeys()
			} else {
				require.ErrorContains(t, c.waitForExit(2), `too old a replica: ["a" "b"]`)
			}
		})
	}
}

func TestSeedWithoutChecksumsWaitsForMembersThatHaveNotStarted(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(2, 5)
	c.killWithEqualDatabases()
	// This is the member list after a stop of a release that publishes no checksums.
	_, err := memberListCell.Update(t.Context(), c.db, func(members *memberList) error {
		for name, entry := range members.Entries {
			members.Entries[name] = memberEntry{Incarnation: entry.Incarnation, Position: logPosition{Generation: members.Generation}}
		}
		return nil
	})
	require.NoError(t, err)
	c.start(2)
	require.Eventually(t, func() bool { return c.nodes[2].server.Load() != nil }, testTimeout, time.Millisecond)
	require.Never(t, func() bool { return len(c.nodes[2].result) > 0 || c.nodes[2].server.Load().isCaughtUp() }, 3*time.Second, 10*time.Millisecond)
	c.start(0)
	c.checkKeys()
}
