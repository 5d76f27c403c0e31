package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/confirmation"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
)

func TestConfirmationNeedsEveryOtherMemberToBeRegistered(t *testing.T) {
	config := Config{Identity: Identity{ClusterID: 7}, Name: "a", MemberCount: 3}
	peers := []etcdmember.Peer{{Name: "a", ClientURL: "http://a:1"}, {Name: "b", ClientURL: "http://b:1"}, {Name: "c", ClientURL: "https://c:1"}}
	members, err := config.selectOtherMembers(peers)
	require.NoError(t, err)
	require.Equal(t, []confirmation.Member{
		{Identity: confirmation.ComputeIdentity(7, "b"), Address: "b:1"}, {Identity: confirmation.ComputeIdentity(7, "c"), Address: "c:1"}}, members)
	_, err = config.selectOtherMembers(peers[:2])
	require.ErrorContains(t, err, "2 of 3 members are registered")
}
