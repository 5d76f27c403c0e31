package executor

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

const (
	// A page ends only between batches of scanned rows. Batches double from
	// initialBatchSize to maxBatchSize, which gives TiKV's page boundaries.
	initialBatchSize = 32
	maxBatchSize     = 1024
	// maxPageBytes ends a page of wide rows before its row count is reached.
	maxPageBytes = 16 << 20
	// streamRowCount is the row count of one message of a streamed reply.
	streamRowCount = 128
)

// Run returns the unary reply. An evaluation error is part of the reply, so a
// returned error is a scan.AbortError.
func (p *Pipeline) Run() (*coprocessor.Response, error) {
	startTime := time.Now()
	response := &coprocessor.Response{}
	result := &tipb.SelectResponse{}
	isDrained, err := p.runPage()
	switch {
	case scan.IsAbort(err):
		return nil, err
	case err != nil:
		result.Error = convertError(err)
	default:
		if !isDrained {
			response.Range = p.scanner.TakeScannedRange()
		}
		result.Chunks, result.EncodeType = p.encoder.chunks, p.encoder.encodeType
		result.OutputCounts, result.IntermediateOutputs = p.scanner.TakeRangeRowCounts(), p.listIntermediateOutputs()
		result.WarningCount = new(int64)
		result.Warnings, *result.WarningCount = p.context.TakeWarnings()
		if p.request.GetCollectExecutionSummaries() {
			result.ExecutionSummaries = p.buildSummaries(time.Since(startTime))
		}
	}
	response.Data, err = result.Marshal()
	return response, err
}

// runPage processes rows until the input or the page ends, and flushes the operators.
func (p *Pipeline) runPage() (isDrained bool, err error) {
	batchSize := initialBatchSize
	for !isDrained && !p.isPageFull() {
		if isDrained, err = p.scanBatch(batchSize); err != nil {
			return false, err
		}
		batchSize = min(2*batchSize, maxBatchSize)
	}
	err = p.flushOperators()
	return (isDrained && !p.hasPageOfGroups()) || p.isLimitReached(), err
}

func (p *Pipeline) isPageFull() bool {
	return p.pagingSize > 0 && (p.getReplyRowCount() >= p.pagingSize || p.isPageOversized() || p.hasPageOfGroups())
}

func (p *Pipeline) hasPageOfGroups() bool {
	return p.pagingSize > 0 && p.aggregation != nil && p.aggregation.groupCount >= p.pagingSize
}

func (p *Pipeline) isPageOversized() bool {
	byteCount := p.encoder.byteCount
	for _, lookup := range p.lookups {
		byteCount += lookup.encoder.byteCount
	}
	return p.pagingSize > 0 && byteCount >= maxPageBytes
}

func (p *Pipeline) getReplyRowCount() uint64 {
	rowCount := p.outputs[len(p.outputs)-1].rowCount
	for _, lookup := range p.lookups {
		rowCount += lookup.rowCount
	}
	return rowCount
}

func (p *Pipeline) isLimitReached() bool {
	return slices.ContainsFunc(p.limits, func(l *limit) bool { return l.isReached })
}

// computeBatchSize returns how many rows TiKV scans when requestedCount rows are requested from the last executor.
func (p *Pipeline) computeBatchSize(requestedCount int) int {
	if p.readsAllRows {
		requestedCount = maxBatchSize
	}
	switch scanLimit, hasScanLimit := p.outputs[0].next.(*limit); {
	case !hasScanLimit:
		return requestedCount
	case scanLimit.remainingCount == 0 && !scanLimit.isReached: // Only ties can follow.
		return maxBatchSize
	default:
		return int(min(uint64(requestedCount), scanLimit.remainingCount))
	}
}

// scanBatch processes one batch. As in TiKV, its rows after a Limit still raise their
// errors and warnings, although a lock after the last needed row does not count.
func (p *Pipeline) scanBatch(requestedCount int) (isDrained bool, err error) {
	if p.batchCount++; p.batchCount > 1 {
		p.context.EndBatch()
		p.encoder.closeChunk()
		for _, lookup := range p.lookups {
			lookup.encoder.closeChunk()
		}
	}
	if p.isEmpty {
		return true, nil
	}
	for rowCount := p.computeBatchSize(requestedCount); rowCount > 0 && !p.isPageOversized(); rowCount-- {
		pair, err := p.scanner.Next()
		if pair != nil {
			err = p.decoder.Decode(p.row, pair.Key, pair.Value, pair.CommitTS)
		}
		if err != nil && !p.isLimitReachedBeforeFailure() {
			return true, err
		} else if err != nil || pair == nil {
			return true, p.failure.err
		} else if err = p.outputs[0].emit(p.row); err != nil {
			return false, err
		}
	}
	return p.isLimitReached(), p.failure.err
}

// isLimitReachedBeforeFailure reports whether a Limit is reached whose input has not failed.
func (p *Pipeline) isLimitReachedBeforeFailure() bool {
	return slices.ContainsFunc(p.limits, func(l *limit) bool { return l.isReached && (p.failure.err == nil || p.failure.step >= l.nextStep) })
}

func (p *Pipeline) flushOperators() error {
	for _, stage := range p.operators {
		if err := cmp.Or(stage.flushRows(), p.failure.err); err != nil {
			return err
		}
	}
	return p.encoder.flushRows()
}

// buildSummaries gives every executor the time of the whole pipeline, because
// the stages run interleaved on each row.
func (p *Pipeline) buildSummaries(elapsed time.Duration) []*tipb.ExecutorExecutionSummary {
	nanoseconds := uint64(elapsed)
	summaries := make([]*tipb.ExecutorExecutionSummary, len(p.outputs))
	for index := range summaries {
		summaries[index] = &tipb.ExecutorExecutionSummary{
			TimeProcessedNs: &nanoseconds, NumProducedRows: &p.outputs[index].rowCount, NumIterations: &p.batchCount,
		}
	}
	return summaries
}

func convertError(err error) *tipb.Error {
	if sqlError, hasCode := errors.AsType[*sqltype.Error](err); hasCode {
		return &tipb.Error{Code: sqlError.Code, Msg: sqlError.Message}
	}
	return &tipb.Error{Code: sqltype.CodeOther, Msg: err.Error()}
}

// RunStream returns the messages of a streamed reply, which always uses the
// default encoding. A returned error is a scan.AbortError, which follows the messages.
func (p *Pipeline) RunStream() ([]*coprocessor.Response, error) {
	if len(p.lookups) > 0 {
		return appendStreamError(nil, sqltype.NewPlanError("Intermediate result is not supported in streaming request"))
	}
	p.encoder.encodeType = tipb.EncodeType_TypeDefault
	var responses []*coprocessor.Response
	for isDrained := false; !isDrained; {
		previousRowCount := p.getReplyRowCount()
		var err error
		for rowCount := 0; rowCount < streamRowCount && !isDrained && err == nil; {
			isDrained, err = p.scanBatch(streamRowCount - rowCount)
			rowCount = int(p.getReplyRowCount() - previousRowCount)
		}
		if isDrained && err == nil {
			err = p.flushOperators()
		}
		switch {
		case scan.IsAbort(err):
			return responses, err
		case err != nil:
			return appendStreamError(responses, err)
		case p.getReplyRowCount() > previousRowCount:
			response, err := p.takeStreamResponse()
			if err != nil {
				return nil, err
			}
			responses = append(responses, response)
		}
	}
	return responses, nil
}

func appendStreamError(responses []*coprocessor.Response, cause error) ([]*coprocessor.Response, error) {
	data, err := (&tipb.StreamResponse{Error: convertError(cause)}).Marshal()
	return append(responses, &coprocessor.Response{Data: data}), err
}

func (p *Pipeline) takeStreamResponse() (response *coprocessor.Response, err error) {
	var merged tipb.Chunk
	for _, chunk := range p.encoder.takeChunks() {
		merged.RowsData = append(merged.RowsData, chunk.RowsData...)
	}
	result := &tipb.StreamResponse{OutputCounts: p.scanner.TakeRangeRowCounts(), WarningCount: new(int64)}
	result.Warnings, *result.WarningCount = p.context.TakeWarnings()
	if result.Data, err = merged.Marshal(); err != nil {
		return nil, err
	}
	response = &coprocessor.Response{Range: p.scanner.TakeScannedRange()}
	if response.Data, err = result.Marshal(); err != nil {
		return nil, err
	}
	return response, p.context.ReserveMemory(len(response.Data) - len(merged.RowsData))
}
