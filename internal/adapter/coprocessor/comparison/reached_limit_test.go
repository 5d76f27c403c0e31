package comparison

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/executor"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

const (
	reachedLimitIssue = "locks and ranges after a reached Limit differ from TiKV's"
	lockedHandle      = 20
)

// newLockedTablePipeline applies executors to the handles 0 to lockedHandle.
func newLockedTablePipeline(t *testing.T, pagingSize uint64, executors ...*tipb.Executor) *executor.Pipeline {
	snapshot := &plantest.Snapshot{FailingKey: codec.EncodeRowKey(plantest.TableID, lockedHandle), Failure: errors.New("key is locked")}
	for handle := range int64(lockedHandle + 1) {
		snapshot.Pairs = append(snapshot.Pairs, scan.Pair{Key: codec.EncodeRowKey(plantest.TableID, handle), Value: []byte{0}})
	}
	source := snapshot.NewSource()
	source.Ranges = []*wire.KeyRange{{Start: snapshot.Pairs[0].Key, End: codec.EncodeRowKey(plantest.TableID, lockedHandle+1)}}
	dag := plan.NewDAG(1, append([]*tipb.Executor{plan.NewTableScan(false, tableColumns[0].Column)}, executors...)...)
	pipeline, err := executor.NewPipeline(dag, source, pagingSize)
	require.NoError(t, err)
	return pipeline
}

func newHandleKey() []*tipb.Expr {
	return []*tipb.Expr{plan.NewColumnReference(0, plantest.ParseType("int"))}
}

func newHandleStreamAggregation() *tipb.Executor {
	aggregation := plan.NewAggregation(newHandleKey())
	aggregation.Tp = tipb.ExecType_TypeStreamAgg
	return aggregation
}

func TestLockAfterLimitedAggregationIsReported(t *testing.T) {
	var violation error
	if _, err := newLockedTablePipeline(t, 0, newHandleStreamAggregation(), plan.NewLimit(5)).Run(); err == nil {
		violation = errors.New("the reply has rows, expected the lock error")
	}
	knownbug.Expect(t, reachedLimitIssue, violation)
}

func TestStreamRangeOmitsBatchWithLock(t *testing.T) {
	limit := plan.NewLimit(5)
	limit.Limit.TruncateKeyExpr = newHandleKey()
	responses, err := newLockedTablePipeline(t, 0, limit).RunStream()
	require.NoError(t, err)
	require.Len(t, responses, 1)
	var violation error
	if expectedEnd := append(codec.EncodeRowKey(plantest.TableID, 4), 0); !bytes.Equal(responses[0].Range.End, expectedEnd) {
		violation = fmt.Errorf("range.end is %x, expected %x", responses[0].Range.End, expectedEnd)
	}
	knownbug.Expect(t, reachedLimitIssue, violation)
}

func TestFullPageAfterLimitHasRange(t *testing.T) {
	response, err := newLockedTablePipeline(t, 1, plan.NewLimit(2), newHandleStreamAggregation()).Run()
	require.NoError(t, err)
	var violation error
	if response.Range == nil {
		violation = errors.New("the page has no range, expected that of handles 0 and 1")
	}
	knownbug.Expect(t, reachedLimitIssue, violation)
}
