package migrate

import (
	"context"
	"hash/crc64"
	"slices"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
)

const (
	// checksumRequestType is coprocessor.Request.Tp for a tipb.ChecksumRequest.
	checksumRequestType = 105
	// minChecksumRowBytes is the average size from which a row's checksum is cheaper than its value.
	minChecksumRowBytes = 8 << 10
	// checksumPageRowCount is the number of tasks in one request.
	checksumPageRowCount = 64
)

var checksumTable = crc64.MakeTable(crc64.ECMA)

// getChecksum returns the CRC-64 of the key and value, as the servers compute it.
func (r *row) getChecksum() uint64 {
	if r.checksum != nil {
		return r.checksum.Checksum
	}
	return crc64.Update(crc64.Checksum(r.key, checksumTable), checksumTable, r.value)
}

// newChecksumScanner returns a scanner that leaves long values in the servers, and fetches one checksum for each row.
//
// One checksum for many rows would miss differences: it is an XOR of CRCs, which is linear,
// so the same missed update in two rows of equal length leaves it unchanged.
func (c *cluster) newChecksumScanner(span mvcc.Span, timestamp uint64) *rowScanner {
	scanner := c.newScanner(span, timestamp)
	scanner.usesChecksums = true
	return scanner
}

// completeChecksumPage gives each row of a page of keys its checksum or else its value, and selects the next page's kind.
func (s *rowScanner) completeChecksumPage(ctx context.Context, rows []row) ([]row, error) {
	if s.isKeyOnly {
		spans := make([]mvcc.Span, len(rows))
		for index := range rows {
			spans[index] = mvcc.Span{Start: rows[index].key, End: kv.NextKey(rows[index].key)}
		}
		byteCount := 0
		for index, checksum := range s.cluster.computeChecksums(ctx, spans, s.timestamp) {
			if checksum != nil && checksum.TotalKvs == 1 {
				rows[index].value, rows[index].checksum, byteCount = nil, checksum, byteCount+int(checksum.TotalBytes)
			}
		}
		// An ordinary read resolves locks and outlasts failures.
		if err := s.cluster.loadValues(ctx, rows, s.timestamp, func(current *row) bool { return current.checksum == nil }); err != nil {
			return nil, err
		} else if err := s.cluster.limitRate(ctx, byteCount); err != nil {
			return nil, err
		}
		rows = slices.DeleteFunc(rows, func(current row) bool { return current.isDeleted })
	}
	if s.isKeyOnly = sumRowBytes(rows) > len(rows)*minChecksumRowBytes; s.isKeyOnly {
		s.rowLimit = checksumPageRowCount
	}
	return rows, nil
}

// loadValues replaces each of rows that needsValue selects with the result of a read at timestamp.
func (c *cluster) loadValues(ctx context.Context, rows []row, timestamp uint64, needsValue func(*row) bool) error {
	var keys [][]byte
	var indexes []int
	for index := range rows {
		if needsValue(&rows[index]) {
			keys, indexes = append(keys, rows[index].key), append(indexes, index)
		}
	}
	for reader := c.newPageReader(timestamp); len(keys) > 0; {
		loaded, err := reader.getRows(ctx, keys)
		if err != nil {
			return err
		}
		for offset := range loaded {
			rows[indexes[offset]] = loaded[offset]
		}
		keys, indexes = keys[len(loaded):], indexes[len(loaded):]
	}
	return nil
}

// computeChecksums makes one attempt for each of spans, which are in key order. A result
// is nil if its span has a lock or is not in one region, or if its request has failed.
func (c *cluster) computeChecksums(ctx context.Context, spans []mvcc.Span, timestamp uint64) []*tipb.ChecksumResponse {
	results, backoffer := make([]*tipb.ChecksumResponse, len(spans)), txnclient.NewBackoffer(ctx)
	for start := 0; start < len(spans); {
		location, err := c.store.GetRegionCache().LocateKey(backoffer, spans[start].Start)
		if err != nil {
			break
		}
		end := start
		for region := (mvcc.Span{Start: location.StartKey, End: location.EndKey}); end < len(spans) && region.Covers(spans[end]); {
			end++
		}
		if end > start {
			c.requestChecksums(backoffer, location.Region, spans[start:end], timestamp, results[start:end])
		}
		start = max(end, start+1)
	}
	return results
}

// requestChecksums sends one request with a task for each span, and stores the answers in results.
func (c *cluster) requestChecksums(backoffer *tikv.Backoffer, region tikv.RegionVerID, spans []mvcc.Span, timestamp uint64, results []*tipb.ChecksumResponse) {
	route, err := c.store.GetRegionCache().GetTiKVRPCContext(backoffer, region, kv.ReplicaReadLeader, 0)
	if route == nil || err != nil {
		return
	}
	// Empty Data is a ChecksumRequest with the defaults.
	request := &coprocessor.Request{Tp: checksumRequestType, StartTs: timestamp}
	for index, span := range spans {
		if ranges := []*coprocessor.KeyRange{{Start: span.Start, End: span.End}}; index == 0 {
			request.Ranges = ranges
		} else {
			request.Tasks = append(request.Tasks, &coprocessor.StoreBatchTask{
				TaskId: uint64(index), RegionId: route.Meta.Id, RegionEpoch: route.Meta.RegionEpoch, Peer: route.Peer, Ranges: ranges})
		}
	}
	reply, err := c.store.SendReq(backoffer, tikvrpc.NewRequest(tikvrpc.CmdCop, request, kvrpcpb.Context{NotFillCache: true}), region, tikv.ReadTimeoutMedium)
	if err != nil {
		return
	}
	response := reply.Resp.(*coprocessor.Response)
	first := &coprocessor.StoreBatchTaskResponse{Data: response.Data, RegionError: response.RegionError, Locked: response.Locked, OtherError: response.OtherError}
	for _, task := range append(response.BatchResponses, first) {
		result := &tipb.ChecksumResponse{}
		if task.TaskId < uint64(len(results)) && task.RegionError == nil && task.Locked == nil && task.OtherError == "" && result.Unmarshal(task.Data) == nil {
			results[task.TaskId] = result
		}
	}
}
