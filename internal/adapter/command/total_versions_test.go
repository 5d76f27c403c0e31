package command

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/atomicmax"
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

func TestGetsOfCachedRowsBelowLockRecordsNeedNoStoreRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &meteredStore{DB: memkv.New()}
		store.peakQueryCount.Store(new(atomicmax.Value[int64]))
		s := &commandScript{fixture: newFixtureWithOwnership(t, ownership.Config{DB: store, LeaseDuration: time.Hour}), keys: [][]byte{[]byte("a"), []byte("b")}}
		// U is a Lock record without a distance to the last change, as in format 1. R is a Rollback.
		const history = "PLLLLLLLLLUURLR"
		for index, recordType := range history {
			prewrite := s.buildPrewrite(s.allocateTS(), nil, s.keys...)
			prewrite.SkipConstraintCheck = recordType == 'U'
			if recordType != 'P' {
				prewrite.Mutations[0].Op, prewrite.Mutations[1].Op = kvrpcpb.Op_Lock, kvrpcpb.Op_Lock
			}
			if requireSuccess(s, s.KvPrewrite, prewrite); recordType == 'R' {
				requireSuccess(s, s.KvBatchRollback, &kvrpcpb.BatchRollbackRequest{Context: s.context, StartVersion: prewrite.StartVersion, Keys: s.keys})
			} else {
				s.commitKeys(prewrite.StartVersion, s.keys...)
			}
			ts, startTime := s.allocateTS(), time.Now()
			synctest.Wait() // The key filter loads in the background.
			store.isMetering.Store(true)
			require.False(t, requireSuccess(s, s.KvGet, &kvrpcpb.GetRequest{Context: s.context, Key: s.keys[0], Version: ts}).NotFound)
			require.Len(t, requireSuccess(s, s.KvBatchGet, &kvrpcpb.BatchGetRequest{Context: s.context, Keys: s.keys, Version: ts}).Pairs, len(s.keys))
			store.isMetering.Store(false)
			require.Zero(t, int(time.Since(startTime)/roundTripTime), "round trips after %s", history[:index+1])
		}
	})
}
