// Package executor runs a DAG request as a pipeline: the scan pushes one row at
// a time through the operators into the reply encoder. No operator buffers its
// input, so a scan with a filter and an aggregate allocates nothing per row.
package executor

import (
	"fmt"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// maxExecutorCount bounds the depth of the pipeline's call chain.
const maxExecutorCount = 256

// operator is a stage after the scan.
type operator interface {
	// consume processes a row, which is valid only during the call.
	consume(row codec.Row) error
	// flushRows emits the retained rows after the last input.
	flushRows() error
}

// output connects a stage to the next one.
type output struct {
	context *sqltype.Context
	failure *failure
	next    operator
	// nextStep is the first step of next.
	nextStep sqltype.Step
	rowCount uint64
}

// emit passes row on. It records an evaluation error, and returns only a scan.AbortError.
func (o *output) emit(row codec.Row) error {
	o.rowCount++
	step := o.context.Step
	o.context.Step = o.nextStep
	err := o.next.consume(row)
	if err != nil {
		err = o.failure.record(err, o.context.Step)
	}
	o.context.Step = step
	return err
}

// failure is the evaluation error of a batch that TiKV meets first: that of the
// earliest step, and within it of the earliest row.
type failure struct {
	err  error
	step sqltype.Step
}

// record returns err if it is a scan.AbortError, and otherwise nil.
func (f *failure) record(err error, step sqltype.Step) error {
	if err == nil || scan.IsAbort(err) {
		return err
	}
	if f.err == nil || step < f.step {
		f.err, f.step = err, step
	}
	return nil
}

type rowDecoder interface {
	Decode(row codec.Row, key, value []byte, commitTS uint64) error
}

// Pipeline is a compiled DAG request. It runs once.
type Pipeline struct {
	request *tipb.DAGRequest
	context *sqltype.Context
	// pagingSize is the row count after which the reply can end early; 0 disables paging.
	pagingSize uint64

	scanner *scan.Scanner
	decoder rowDecoder
	row     codec.Row
	// outputs has one element per executor, and operators one per ancestor of the scan.
	outputs   []output
	operators []operator
	encoder   *replyEncoder
	// lookups has one element per intermediate output.
	lookups []*indexLookup
	// schema describes the rows of the last stage built so far.
	schema []sqltype.FieldType

	// aggregation is the last aggregation, whose group count paging bounds.
	aggregation *aggregation
	// readsAllRows is set once a stage needs its whole input.
	readsAllRows bool
	limits       []*limit
	// isEmpty is set if a TopN, or a Limit with ties, has the limit 0.
	isEmpty    bool
	batchCount uint64
	failure    failure
}

// NewPipeline compiles request. TiKV reports errors of this step as other_error.
func NewPipeline(request *tipb.DAGRequest, source *scan.Source, pagingSize uint64) (*Pipeline, error) {
	if count := len(request.Executors); count == 0 {
		return nil, sqltype.NewPlanError("No executors")
	} else if count > maxExecutorCount {
		return nil, fmt.Errorf("request has %d executors, expected 1 to %d", count, maxExecutorCount)
	}
	context, err := sqltype.NewRequestContext(request)
	if err != nil {
		return nil, fmt.Errorf("evaluation failed: %w", err)
	}
	context.CheckInterrupt, context.ReserveMemory = source.Limiter.CheckInterrupt, source.Limiter.ReserveMemory
	p := &Pipeline{request: request, context: context, pagingSize: pagingSize, outputs: make([]output, len(request.Executors))}
	if err = p.buildScan(request.Executors[0], source); err != nil {
		return nil, err
	}
	for index := range p.outputs {
		p.outputs[index] = output{context: context, failure: &p.failure, nextStep: sqltype.GetFirstStep(index + 1)}
	}
	if err = p.buildOperators(); err != nil {
		return nil, err
	}
	if p.encoder, err = newReplyEncoder(context, p.schema, request.OutputOffsets, request.EncodeType); err != nil {
		return nil, err
	}
	p.outputs[len(p.outputs)-1].next = p.encoder
	return p, p.buildIntermediateOutputs()
}

// buildOperators follows the parents from the scan to the last executor. Only an index lookup has a second child, which precedes it.
func (p *Pipeline) buildOperators() (err error) {
	executors := p.request.Executors
	p.lookups = make([]*indexLookup, len(p.request.IntermediateOutputChannels))
	for input := 0; ; {
		index := int(executors[input].GetParentIdx())
		if index == 0 || input == 0 && index >= len(executors) { // TiKV does not check the scan's parent.
			index = input + 1
		} else if index <= input || index >= len(executors) {
			return sqltype.NewPlanError("Invalid parent index: %d for executor at index %d", index, input)
		}
		if index == len(executors) {
			return nil
		}
		var stage operator
		message, children := executors[index], executors[input+1:index]
		buildStage := func() { stage, err = p.buildOperator(message, &p.outputs[index]) }
		switch p.context.Step = p.outputs[input].nextStep; message.Tp {
		case tipb.ExecType_TypeIndexLookUp:
			stage, err = p.buildIndexLookup(index, children)
			children = nil
		case tipb.ExecType_TypeSelection, tipb.ExecType_TypeProjection:
			buildStage()
		default:
			p.context.RunWithoutWarnings(buildStage) // TiKV's other executors drop the warnings of decoding their constants.
		}
		if err != nil {
			return err
		} else if len(children) > 0 {
			return sqltype.NewPlanError("Children not handled for executor: %s, index: %d", message.Tp, index)
		}
		p.outputs[input].next, p.operators, input = stage, append(p.operators, stage), index
	}
}

func (p *Pipeline) buildScan(message *tipb.Executor, source *scan.Source) error {
	var options scan.Options
	var allowsPoints bool
	switch message.Tp {
	case tipb.ExecType_TypeTableScan:
		table := message.TblScan
		decoder, err := newTableDecoder(table)
		if err != nil {
			return err
		}
		p.decoder, p.schema = decoder, decoder.Schema
		options.Reverse, options.KeyOnly = table.GetDesc(), decoder.IsKeyOnly
		source.Snapshot.UseExcerpts((&excerptFilter{request: p.request, scanColumnIDs: decoder.SortedColumnIDs}).acceptExcerpt)
		// A prefix of a clustered handle can match several rows.
		allowsPoints = len(table.GetPrimaryColumnIds()) == 0
	case tipb.ExecType_TypeIndexScan:
		index := message.IdxScan
		decoder, err := codec.NewIndexDecoder(index.GetColumns(), len(index.GetPrimaryColumnIds()))
		if err != nil {
			return err
		}
		p.decoder, p.schema = decoder, decoder.Schema
		options.Reverse, allowsPoints = index.GetDesc(), index.GetUnique()
	default:
		return sqltype.NewPlanError("Unexpected first executor %s", message.Tp)
	}
	if p.pagingSize > 0 {
		options.ExpectedRowCount = int(min(p.pagingSize+initialBatchSize, maxBatchSize))
	}
	p.scanner = source.NewScanner(options, allowsPoints)
	p.row = make(codec.Row, len(p.schema))
	return source.ValidateTableRanges()
}

func (p *Pipeline) buildOperator(message *tipb.Executor, out *output) (operator, error) {
	switch message.Tp {
	case tipb.ExecType_TypeSelection:
		return p.buildSelection(message.Selection, out)
	case tipb.ExecType_TypeProjection:
		return p.buildProjection(message.Projection, out)
	case tipb.ExecType_TypeAggregation, tipb.ExecType_TypeStreamAgg:
		return p.buildAggregation(message.Aggregation, message.Tp == tipb.ExecType_TypeStreamAgg, out)
	case tipb.ExecType_TypeTopN:
		return p.buildTopN(message.TopN, out)
	case tipb.ExecType_TypeLimit:
		if partitionBy := message.Limit.GetPartitionBy(); len(partitionBy) > 0 {
			return p.buildTopN(&tipb.TopN{Limit: message.Limit.Limit, PartitionBy: partitionBy}, out)
		}
		return p.buildLimit(message.Limit, out)
	default:
		return nil, sqltype.NewPlanError("Unexpected non-first executor %s", message.Tp)
	}
}
