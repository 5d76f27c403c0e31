package migrate

import (
	"errors"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/tikvrpc"
)

func TestOnlyRepeatedRefusalsEndARetry(t *testing.T) {
	refusal, outage := tikverr.ExtractKeyErr(&kvrpcpb.KeyError{Abort: "the cause"}), errors.New("no leader")
	results := []error{refusal, refusal, outage, refusal, refusal, refusal, nil}
	err := (&cluster{flagName: "from-pd"}).retry(t.Context(), "read rows", func() (err error) {
		err, results = results[0], results[1:]
		return err
	})
	require.EqualError(t, err, "--from-pd: cannot read rows: tikv aborts txn: the cause")
	require.Len(t, results, 1)
}

func TestRawRegionBoundOfTiKVFailsEachCommandAtOnce(t *testing.T) {
	m, source, target := openMigrationFromTiKV(t)
	requireCopy(t, m, false)
	source.sendRequest("user", tikvrpc.CmdSplitRegion, &kvrpcpb.SplitRegionRequest{SplitKeys: [][]byte{[]byte("user12345678")}, IsRawKv: true})
	require.Eventually(t, func() bool {
		_, err := source.client.GetPDClient().GetRegion(t.Context(), []byte("a"))
		return err != nil
	}, testTimeout, pollInterval)
	m = openMigration(source, target)
	_, copyErr := m.Copy(t.Context(), false)
	_, compareErr := m.Compare(t.Context(), CompareOptions{})
	_, waitForFollow := startTask(t, m.Follow)
	for _, err := range []error{copyErr, compareErr, waitForFollow()} {
		require.ErrorContains(t, err, "--from-pd has a region that was split at a raw key")
	}
}
