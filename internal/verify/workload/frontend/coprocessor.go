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

// The values of coprocessor.Request.Tp.
const (
	RequestTypeDAG      = 103
	RequestTypeAnalyze  = 104
	RequestTypeChecksum = 105
)

const coprocessorBackoffMilliseconds = 20000

// Query sends coprocessor requests for one key range, region by region.
type Query struct {
	snapshot     *Snapshot
	remaining    table.KeyRange
	isDescending bool
	helper       *txnsnapshot.ClientHelper
	backoffer    *tikv.Backoffer

	resolvedLocks, committedLocks util.TSSet
}

// NewQuery returns a query that starts at the first, or with isDescending the last, region of keys.
func (s *Snapshot) NewQuery(ctx context.Context, keys table.KeyRange, isDescending bool) *Query {
	q := &Query{snapshot: s, remaining: keys, isDescending: isDescending, backoffer: tikv.NewBackofferWithVars(ctx, coprocessorBackoffMilliseconds, nil)}
	q.helper = txnsnapshot.NewClientHelper(s.frontend.Store, &q.resolvedLocks, &q.committedLocks, false)
	return q
}

// IsDone reports whether all regions have answered.
func (q *Query) IsDone() bool { return bytes.Compare(q.remaining.Start, q.remaining.End) >= 0 }

// runQuery is one range read as DAG requests. It stops at its limit, as TiDB does for an ordered LIMIT.
func (s *Snapshot) runQuery(ctx context.Context, rows []table.Row, plan table.Plan, keys table.KeyRange, limit int) ([]table.Row, error) {
	q := s.NewQuery(ctx, keys, plan.IsDescending())
	for end := len(rows) + limit; len(rows) < end && !q.IsDone(); {
		data, err := plan.EncodeRequest(end - len(rows))
		if err != nil {
			return nil, err
		}
		response, err := q.ReadNextRegion(coprocessor.Request{Tp: RequestTypeDAG, Data: data})
		if err != nil {
			return nil, err
		}
		result, err := DecodeSelectResponse(response.Data)
		if err != nil {
			return nil, fmt.Errorf("coprocessor read by start_ts %d: %w", s.Timestamp, err)
		}
		if rows, err = plan.DecodeResult(rows, result); err != nil {
			return nil, measure.Violationf("coprocessor read by start_ts %d: %v", s.Timestamp, err)
		}
	}
	return rows, s.frontend.Store.CheckVisibility(s.Timestamp)
}

// DecodeSelectResponse decodes the data of a DAG request's response, and returns the error that it reports.
func DecodeSelectResponse(data []byte) (*tipb.SelectResponse, error) {
	var result tipb.SelectResponse
	if err := result.Unmarshal(data); err != nil {
		return nil, measure.Violationf("%v", err)
	}
	if result.Error != nil {
		return nil, fmt.Errorf("error %d: %s", result.Error.Code, result.Error.Msg)
	}
	return &result, nil
}

// locateNext returns the next region in scan order, the keys to read in it, and the keys after those.
func (q *Query) locateNext() (region tikv.RegionVerID, part, rest table.KeyRange, err error) {
	cache := q.snapshot.frontend.Store.GetRegionCache()
	var location *tikv.KeyLocation
	if q.isDescending {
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

// ReadNextRegion sends request, with the snapshot's timestamp and the next region's keys.
// It retries region errors and resolves locks.
func (q *Query) ReadNextRegion(request coprocessor.Request) (response *coprocessor.Response, err error) {
	for response == nil && err == nil {
		response, err = q.sendOnce(request)
	}
	return response, err
}

// sendOnce returns nil, after a backoff, when the request must be repeated.
func (q *Query) sendOnce(body coprocessor.Request) (*coprocessor.Response, error) {
	region, part, rest, err := q.locateNext()
	if err != nil {
		return nil, err
	}
	body.StartTs, body.Ranges = q.snapshot.Timestamp, []*coprocessor.KeyRange{{Start: part.Start, End: part.End}}
	request := tikvrpc.NewRequest(tikvrpc.CmdCop, &body)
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
	q.remaining = rest
	return response, nil
}

func (q *Query) resolveLock(lock *kvrpcpb.LockInfo) error {
	result, err := q.helper.ResolveLocksWithOpts(q.backoffer, txnlock.ResolveLocksOptions{
		CallerStartTS: q.snapshot.Timestamp, Locks: []*txnlock.Lock{txnlock.NewLock(lock)},
	})
	if err != nil || result.TTL <= 0 {
		return err
	}
	return q.backoffer.BackoffWithMaxSleepTxnLockFast(int(result.TTL), fmt.Errorf("key is locked by start_ts %d", lock.LockVersion))
}
