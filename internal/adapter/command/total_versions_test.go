package command

import (
	"fmt"
	"testing"
	"time"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// checkUncountedSteps in test/reference has TiKV's answer for this history.
func TestTotalVersionsOfACoprocessorScanCountsSteps(t *testing.T) {
	f := newFixtureWithOwnership(t, ownership.Config{DB: memkv.New(), LeaseDuration: time.Hour})
	s := &commandScript{fixture: f, keys: [][]byte{[]byte("key")}}
	for _, operation := range []kvrpcpb.Op{kvrpcpb.Op_Put, kvrpcpb.Op_Lock} {
		prewrite := s.buildPrewrite(s.allocateTS(), nil, s.keys...)
		prewrite.Mutations[0].Op = operation
		requireSuccess(s, s.KvPrewrite, prewrite)
		s.commitKeys(prewrite.StartVersion, s.keys...)
	}
	details := requireSuccess(s, coprocessor.NewService(coprocessor.Config{Reader: s.Service}).Coprocessor, &wire.Request{
		Context: s.context, Tp: coprocessor.RequestTypeChecksum, StartTs: s.allocateTS(), Ranges: []*wire.KeyRange{{Start: []byte("a"), End: []byte("z")}},
	}).ExecDetailsV2.ScanDetailV2
	require.EqualValues(t, 1, details.ProcessedVersions)
	var violation error
	if details.TotalVersions != 3 {
		violation = fmt.Errorf("total_versions is %d, expected 3", details.TotalVersions)
	}
	knownbug.Expect(t, "the coprocessor's total_versions counts rows", violation)
}
