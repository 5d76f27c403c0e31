package executor

import (
	"slices"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// indexLookup returns every index row in an intermediate output, and the client reads its table row.
// TiKV gives that answer when it pages, and for the rows that another store leads. See journal/index-lookup.md.
type indexLookup struct {
	schema   []sqltype.FieldType
	encoder  *replyEncoder
	rowCount uint64
}

// buildIndexLookup takes the executors between the lookup's input and the lookup, which has the given index in the request.
func (p *Pipeline) buildIndexLookup(index int, children []*tipb.Executor) (operator, error) {
	if len(children) != 1 {
		return nil, sqltype.NewPlanError("IndexLookUp should have one child executor, but got %d", len(children))
	} else if children[0].Tp != tipb.ExecType_TypeTableScan {
		return nil, sqltype.NewPlanError("IndexLookup's child should be TableScan, but got %s", children[0].Tp)
	}
	var channels []int
	for channel, description := range p.request.IntermediateOutputChannels {
		if int(description.GetExecutorIdx()) == index {
			channels = append(channels, channel)
		}
	}
	switch message := p.request.Executors[index].IndexLookup; {
	case len(channels) != 1:
		return nil, sqltype.NewPlanError("IndexLookup should have exactly one intermediate output channel, but got %d, %v", len(channels), channels)
	case message.GetKeepOrder():
		return nil, sqltype.NewPlanError("IndexLookupExecutor does not support keep order currently")
	case slices.ContainsFunc(message.GetIndexHandleOffsets(), func(offset uint32) bool { return int(offset) >= len(p.schema) }):
		return nil, sqltype.NewPlanError("index_handle_offsets exceed the %d columns of the index rows", len(p.schema))
	}
	table, err := newTableDecoder(children[0].TblScan)
	if err != nil {
		return nil, err
	}
	lookup := &indexLookup{schema: p.schema}
	p.lookups[channels[0]], p.schema = lookup, table.Schema
	return lookup, nil
}

// buildIntermediateOutputs follows the last executor.
func (p *Pipeline) buildIntermediateOutputs() (err error) {
	for channel, description := range p.request.IntermediateOutputChannels {
		if index := int(description.GetExecutorIdx()); index >= len(p.outputs) {
			return sqltype.NewPlanError("Invalid intermediate output channel idx: %d, executors len: %d", index, len(p.outputs))
		}
		lookup := p.lookups[channel]
		if lookup == nil {
			return sqltype.NewPlanError("The intermediate schema is not found until root executor, index: %d", channel)
		}
		if lookup.encoder, err = newReplyEncoder(p.context, lookup.schema, description.GetOutputOffsets(), p.request.EncodeType); err != nil {
			return err
		}
	}
	return nil
}

func (l *indexLookup) consume(row codec.Row) error {
	l.rowCount++
	return l.encoder.consume(row)
}

func (l *indexLookup) flushRows() error { return l.encoder.flushRows() }

func (p *Pipeline) listIntermediateOutputs() (outputs []*tipb.IntermediateOutput) {
	for _, lookup := range p.lookups {
		outputs = append(outputs, &tipb.IntermediateOutput{EncodeType: lookup.encoder.encodeType, Chunks: lookup.encoder.chunks})
	}
	return outputs
}
