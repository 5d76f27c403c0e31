package frontend

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv/txnlock"
	"github.com/tikv/client-go/v2/txnkv/txnsnapshot"
	"github.com/tikv/client-go/v2/util"

	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

const (
	requestTypeDAG                 = 103
	coprocessorBackoffMilliseconds = 20000
)

// query is one range read as DAG requests. It goes region by region and stops
// at its limit, as TiDB does for an ordered LIMIT.
type query struct {
	*Snapshot
	plan      table.Plan
	remaining table.KeyRange
	helper    *txnsnapshot.ClientHelper
	backoffer *tikv.Backoffer

	resolvedLocks, committedLocks util.TSSet
}

func (s *Snapshot) runQuery(ctx context.Context, rows []table.Row, plan table.Plan, keys table.KeyRange, limit int) ([]table.Row, error) {
	q := &query{Snapshot: s, plan: plan, remaining: keys, backoffer: tikv.NewBackofferWithVars(ctx, coprocessorBackoffMilliseconds, nil)}
	q.helper = txnsnapshot.NewClientHelper(s.frontend.Store, &q.resolvedLocks, &q.committedLocks, false)
	for end := len(rows) + limit; len(rows) < end && bytes.Compare(q.remaining.Start, q.remaining.End) < 0; {
		result, err := q.readNextRegion(end - len(rows))
		if err != nil {
			return nil, err
		}
		if result == nil {
			continue
		}
		if rows, err = plan.DecodeResult(rows, result); err != nil {
			return nil, measure.Violationf("coprocessor read by start_ts %d: %v", s.Timestamp, err)
		}
	}
	return rows, s.frontend.Store.CheckVisibility(s.Timestamp)
}

// locateNext returns the next region in scan order, the keys to read in it, and the keys after those.
func (q *query) locateNext() (region tikv.RegionVerID, part, rest table.KeyRange, err error) {
	cache := q.frontend.Store.GetRegionCache()
	var location *tikv.KeyLocation
	if q.plan.IsDescending() {
		location, err = cache.LocateEndKey(q.backoffer, q.remaining.End)
	} else {
		location, err = cache.LocateKey(q.backoffer, q.remaining.Start)
	}
	if err != nil {
		return region, part, rest, err
	}
	part = q.remaining
	if bytes.Compare(location.StartKey, part.Start) > 0 {
		part.Start, rest = location.StartKey, table.KeyRange{Start: q.remaining.Start, End: location.StartKey}
	}
	if len(location.EndKey) > 0 && bytes.Compare(location.EndKey, part.End) < 0 {
		part.End, rest = location.EndKey, table.KeyRange{Start: location.EndKey, End: q.remaining.End}
	}
	return location.Region, part, rest, nil
}

// readNextRegion returns nil, after a backoff, when the request must be repeated.
func (q *query) readNextRegion(limit int) (*tipb.SelectResponse, error) {
	region, part, rest, err := q.locateNext()
	if err != nil {
		return nil, err
	}
	data, err := q.plan.EncodeRequest(limit)
	if err != nil {
		return nil, err
	}
	request := tikvrpc.NewRequest(tikvrpc.CmdCop, &coprocessor.Request{
		Tp: requestTypeDAG, StartTs: q.Timestamp, Data: data, Ranges: []*coprocessor.KeyRange{{Start: part.Start, End: part.End}},
	})
	reply, _, _, err := q.helper.SendReqCtx(q.backoffer, request, region, tikv.ReadTimeoutMedium, tikvrpc.TiKV, "")
	if err != nil {
		return nil, err
	}
	response, ok := reply.Resp.(*coprocessor.Response)
	switch {
	case !ok:
		return nil, fmt.Errorf("coprocessor reply has type %T", reply.Resp)
	case response.RegionError != nil:
		return nil, q.backoffer.Backoff(tikv.BoRegionMiss(), errors.New(response.RegionError.String()))
	case response.Locked != nil:
		return nil, q.resolveLock(response.Locked)
	case response.OtherError != "":
		return nil, fmt.Errorf("coprocessor: %s", response.OtherError)
	}
	var result tipb.SelectResponse
	if err := result.Unmarshal(response.Data); err != nil {
		return nil, measure.Violationf("coprocessor read by start_ts %d: %v", q.Timestamp, err)
	}
	if result.Error != nil {
		return nil, fmt.Errorf("coprocessor: error %d: %s", result.Error.Code, result.Error.Msg)
	}
	q.remaining = rest
	return &result, nil
}

func (q *query) resolveLock(lock *kvrpcpb.LockInfo) error {
	result, err := q.helper.ResolveLocksWithOpts(q.backoffer, txnlock.ResolveLocksOptions{
		CallerStartTS: q.Timestamp, Locks: []*txnlock.Lock{txnlock.NewLock(lock)},
	})
	if err != nil || result.TTL <= 0 {
		return err
	}
	return q.backoffer.BackoffWithMaxSleepTxnLockFast(int(result.TTL), fmt.Errorf("key is locked by start_ts %d", lock.LockVersion))
}
