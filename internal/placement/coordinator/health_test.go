package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeaderResignsOnlyForAMemberThatAMajorityReaches(t *testing.T) {
	const sequence = 100
	newNomination := func(names ...string) nomination { return nomination{"a", sequence, names} }
	agreed := map[string]nomination{"b": newNomination("b", "c"), "c": newNomination("c")}
	require.Equal(t, "c", chooseNominee(agreed, "a", sequence, 3))
	require.Empty(t, chooseNominee(agreed, "a", sequence, 5), "a minority")
	require.Empty(t, chooseNominee(agreed, "b", sequence, 3), "another leader")
	require.Empty(t, chooseNominee(agreed, "a", sequence+maxNominationAge+1, 3), "outdated nominations")
	require.Empty(t, chooseNominee(map[string]nomination{"b": newNomination("b", "c")}, "a", sequence, 3), "one broken link")
	require.Empty(t, chooseNominee(map[string]nomination{"b": newNomination("b"), "c": newNomination("c")}, "a", sequence, 3), "no working link")
}
