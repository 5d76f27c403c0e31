package etcdmember

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
)

func TestMembersWithMismatchedKeyPairsAdmitALearner(t *testing.T) {
	t.Parallel()
	authority := transporttest.NewAuthority(t)
	c := newCluster(t)
	for index := range c.securities {
		c.securities[index] = authority.Issue(t, "kvbridge")
	}
	c.start(0, 1, 2)
	c.writeKeys(0, snapshotKeyCount)
	c.checkKeys()
	for _, security := range c.securities[:2] {
		require.NoError(t, os.Rename(authority.Issue(t, "kvbridge").CertPath, security.CertPath))
	}
	c.stop(2)
	c.start(2)
	c.checkKeys()
}

func TestKeyPairCopyFollowsOnlyMatchingFiles(t *testing.T) {
	t.Parallel()
	authority := transporttest.NewAuthority(t)
	files, renewed := authority.Issue(t, "kvbridge"), authority.Issue(t, "kvbridge")
	renewedCertificate, err := os.ReadFile(renewed.CertPath)
	require.NoError(t, err)
	keyPair := keyPairCopy{security: files}
	defer keyPair.file.close()
	require.NoError(t, keyPair.refresh())
	security := keyPair.getSecurity()
	isRenewed := func() bool {
		require.NoError(t, security.Validate())
		content, err := os.ReadFile(security.CertPath)
		require.NoError(t, err)
		return bytes.Contains(content, renewedCertificate)
	}

	require.NoError(t, os.Rename(renewed.CertPath, files.CertPath))
	require.Error(t, keyPair.refresh())
	require.False(t, isRenewed())
	require.NoError(t, os.Rename(renewed.KeyPath, files.KeyPath))
	require.NoError(t, keyPair.refresh())
	require.True(t, isRenewed())
}
