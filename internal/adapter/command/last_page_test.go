package command

import (
	"testing"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

func TestQueryOfOnePageRunsWhileTheReplyBudgetIsExhausted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		s := &commandScript{fixture: f, dataShape: dataShape{valueBytes: 8000, versionCount: 1}, table: table.Table{ID: 1, ColumnCount: 1}}
		for id := range int64(400) {
			s.keys = append(s.keys, s.table.EncodeKey(id))
		}
		s.writeHistory(s.keys, s.buildRowPrewrite)
		var holder replybudget.Charge
		defer holder.Release()
		require.NoError(t, holder.AddReply(replybudget.DefaultMaxReplyBytes))

		service := coprocessor.NewService(coprocessor.Config{Reader: s.Service})
		computeChecksum := func(rowCount int) *wire.Response {
			response, err := service.Coprocessor(s.ctx, &wire.Request{
				Context: s.context, Tp: checksumType, StartTs: s.allocateTS(), Ranges: []*wire.KeyRange{{Start: s.keys[0], End: s.keys[rowCount]}}})
			require.NoError(t, err)
			return response
		}
		require.NotEmpty(t, computeChecksum(200).Data)
		require.NotNil(t, computeChecksum(399).RegionError.GetReadIndexNotReady(), "query of two pages")
		scanned, err := s.KvScan(s.ctx, &kvrpcpb.ScanRequest{Context: s.context, EndKey: s.keys[200], Limit: 256, Version: s.allocateTS()})
		require.NoError(t, err)
		require.NotNil(t, scanned.RegionError.GetReadIndexNotReady(), "large reply")
	})
}
