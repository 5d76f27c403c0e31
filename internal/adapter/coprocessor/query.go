package coprocessor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/analyze"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/executor"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/base/wirecheck"
)

// Values of coprocessor.Request.Tp.
const (
	RequestTypeDAG      = 103
	RequestTypeAnalyze  = 104
	RequestTypeChecksum = 105
)

// bytesPerMessage estimates the memory of one nested message, decoded or compiled.
const bytesPerMessage = 512

type payload interface {
	wirecheck.Message
	GetStartTsFallback() uint64
}

// query is the decoded payload of a request. Its tasks share it read-only.
type query struct {
	kind    requestKind
	payload payload
	startTS uint64
	// byteCount estimates the memory of the payload and of each compilation of it.
	byteCount int
	// parseError, if set, is the answer to every task.
	parseError error
}

func parseQuery(request *coprocessor.Request, budget *memoryBudget) *query {
	q := &query{}
	switch request.Tp {
	case RequestTypeDAG:
		q.kind, q.payload = kindDAG, &tipb.DAGRequest{}
	case RequestTypeAnalyze:
		q.kind, q.payload = kindAnalyze, &tipb.AnalyzeReq{}
	case RequestTypeChecksum:
		q.kind, q.payload = kindChecksum, &tipb.ChecksumRequest{}
	default:
		q.parseError = &requestError{fmt.Errorf("unsupported tp %d", request.Tp)}
		return q
	}
	size, err := wirecheck.MeasureMessage(q.payload, request.Data)
	if err == nil {
		// A one-byte element of a repeated field decodes to as many as 8 bytes.
		q.byteCount = size.MessageCount*bytesPerMessage + 8*len(request.Data)
		if q.parseError = budget.reserve(int64(q.byteCount)); q.parseError != nil {
			return q
		}
		err = q.payload.Unmarshal(request.Data)
	}
	if err != nil {
		q.parseError = &requestError{fmt.Errorf("invalid request data: %w", err)}
	}
	q.startTS = cmp.Or(request.StartTs, q.payload.GetStartTsFallback())
	return q
}

func (q *query) readsCommitTS() bool {
	var columns []*tipb.ColumnInfo
	switch request := q.payload.(type) {
	case *tipb.DAGRequest:
		if len(request.Executors) > 0 {
			columns = request.Executors[0].TblScan.GetColumns()
		}
	case *tipb.AnalyzeReq:
		columns = request.ColReq.GetColumnsInfo()
	}
	return slices.ContainsFunc(columns, func(column *tipb.ColumnInfo) bool { return column.ColumnId == codec.ColumnIDCommitTS })
}

// task is a query on one region.
type task struct {
	query      *query
	context    *kvrpcpb.Context
	ranges     []*coprocessor.KeyRange
	pagingSize uint64
	isStreamed bool
	// usesCache means that the client keeps results, and has one of cachedVersion unless that is 0.
	usesCache     bool
	cachedVersion uint64
}

func (t task) evaluate(source *scan.Source) ([]*coprocessor.Response, error) {
	err := source.Limiter.ReserveMemory(t.query.byteCount)
	if err != nil {
		return nil, err
	}
	if t.isStreamed && t.query.kind != kindDAG {
		return nil, errors.New("streaming request is not supported for this handler")
	}
	var result analyze.Message
	switch request := t.query.payload.(type) {
	case *tipb.DAGRequest:
		return t.runPipeline(request, source)
	case *tipb.AnalyzeReq:
		result, err = analyze.CollectStatistics(request, source)
	case *tipb.ChecksumRequest:
		result, err = analyze.ComputeChecksum(request, source)
	}
	if err != nil {
		return nil, err
	}
	data, err := result.Marshal()
	return []*coprocessor.Response{{Data: data}}, err
}

func (t task) runPipeline(request *tipb.DAGRequest, source *scan.Source) ([]*coprocessor.Response, error) {
	pipeline, err := executor.NewPipeline(request, source, t.pagingSize)
	if err != nil {
		return nil, err
	}
	if t.isStreamed {
		return pipeline.RunStream()
	}
	response, err := pipeline.Run()
	return []*coprocessor.Response{response}, err
}
