package executor

import (
	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// aggregation emits one row of partial results per group: the functions' columns,
// then the group key. Empty input gives no row, also without GROUP BY.
type aggregation struct {
	*output
	functions []*aggregateFunction
	groupBy   *sortKey
	// operands is set for a stream aggregation with a key, and has the argument of each function.
	operands []*sqltype.Value
	// groupsByKey is nil if equal keys are adjacent, so that one group is open at a time.
	groupsByKey map[string]*group
	// table has the groups of groupsByKey in the order of the reply.
	table groupTable
	// hashKey and datums are buffers.
	hashKey, datums []byte
	// current is the open group if groupsByKey is nil.
	current *group
	// groupCount includes the groups that are already emitted.
	groupCount uint64
	row        codec.Row
}

type group struct {
	key    []sqltype.Value
	states []aggregateState
	hash   fxHash
}

func (p *Pipeline) buildAggregation(message *tipb.Aggregation, isSorted bool, out *output) (operator, error) {
	a := &aggregation{output: out}
	var schema []sqltype.FieldType
	for _, call := range message.GetAggFunc() {
		function, err := compileAggregate(p.context, call, p.schema)
		if err != nil {
			return nil, err
		}
		a.functions = append(a.functions, function)
		schema = append(schema, function.resultTypes...)
	}
	var err error
	if a.groupBy, err = p.compileKey(message.GetGroupBy()); err != nil {
		return nil, err
	}
	if !isSorted && len(a.groupBy.expressions) > 0 {
		a.groupsByKey = map[string]*group{}
	} else if len(a.groupBy.expressions) > 0 {
		a.operands = make([]*sqltype.Value, len(a.functions))
	}
	p.schema = appendResultTypes(schema, a.groupBy.expressions)
	p.aggregation, p.readsAllRows = a, true
	a.row = make(codec.Row, len(p.schema))
	return a, nil
}

func (a *aggregation) consume(row codec.Row) error {
	if a.operands != nil {
		return a.consumeSorted(row)
	}
	if err := a.groupBy.evaluate(row); err != nil {
		return err
	}
	current, err := a.findGroup()
	if err != nil {
		return err
	}
	for index, function := range a.functions {
		operand, err := function.argument.Evaluate(row)
		if err == nil {
			err = function.accumulate(&current.states[index], operand)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// consumeSorted has the steps of TiKV's stream aggregation, which decodes all
// columns, then evaluates all expressions, and then accumulates.
func (a *aggregation) consumeSorted(row codec.Row) error {
	err := a.groupBy.decodeColumns(row)
	for index := 0; index < len(a.functions) && err == nil; index++ {
		err = a.functions[index].argument.DecodeColumns(row)
	}
	if err == nil {
		err = a.groupBy.evaluateDecoded()
	}
	for index := 0; index < len(a.functions) && err == nil; index++ {
		a.operands[index], err = a.functions[index].argument.EvaluateDecoded()
	}
	if err != nil {
		return err
	}
	a.context.Step++
	current, err := a.findGroup()
	for index := 0; index < len(a.functions) && err == nil; index++ {
		err = a.functions[index].accumulate(&current.states[index], a.operands[index])
	}
	return err
}

// findGroup returns the group of the current key, and opens it if necessary.
func (a *aggregation) findGroup() (*group, error) {
	switch {
	case a.groupsByKey != nil:
		if len(a.groupBy.current) == 1 { // TiKV does not validate the parts of a composite key.
			if err := a.groupBy.orderings[0].CheckHashable(&a.groupBy.current[0]); err != nil {
				return nil, err
			}
		}
		var err error
		if a.hashKey, err = a.groupBy.appendHashKey(a.hashKey[:0]); err != nil {
			return nil, err
		}
		if existing := a.groupsByKey[string(a.hashKey)]; existing != nil {
			return existing, nil
		}
		if err := a.context.ReserveMemory(len(a.hashKey)); err != nil {
			return nil, err
		}
		created, err := a.openGroup()
		if err != nil {
			return nil, err
		}
		a.groupsByKey[string(a.hashKey)] = created
		// This bounds the excess of a datum over its part of hashKey.
		const maxExtraDatumBytes = 64
		if a.datums, err = a.context.GrowBuffer(a.datums[:0], len(a.hashKey)+maxExtraDatumBytes*len(created.key)); err != nil {
			return nil, err
		}
		created.hash = a.computeGroupHash(created.key)
		return created, a.table.addGroup(a.context, created)
	case a.current == nil:
		var err error
		a.current, err = a.openGroup()
		return a.current, err
	case a.groupBy.compare(a.groupBy.current, a.current.key) != 0:
		if err := a.replaceGroup(); err != nil {
			return nil, err
		}
	}
	return a.current, nil
}

func (a *aggregation) openGroup() (created *group, err error) {
	created = &group{}
	if created.states, err = allocateSlice[aggregateState](a.context, len(a.functions)); err != nil {
		return nil, err
	}
	if created.key, err = a.groupBy.retain(nil); err != nil {
		return nil, err
	}
	a.groupCount++
	return created, nil
}

// replaceGroup emits the only open group and reuses it for the current key.
func (a *aggregation) replaceGroup() error {
	open := a.current
	err := a.emitGroup(open)
	if err != nil {
		return err
	}
	for index := range open.states {
		open.states[index].reset()
	}
	a.groupCount++
	open.key, err = a.groupBy.retain(open.key)
	return err
}

// emitGroup returns only a scan.AbortError. TiKV computes results after it has accumulated the batch.
func (a *aggregation) emitGroup(completed *group) error {
	if err := a.fillRow(completed); err != nil {
		return a.failure.record(err, a.nextStep-1)
	}
	return a.emit(a.row)
}

func (a *aggregation) fillRow(completed *group) error {
	cells := a.row
	for index, function := range a.functions {
		if err := function.writeResult(cells, &completed.states[index]); err != nil {
			return err
		}
		cells = cells[len(function.resultTypes):]
	}
	for index := range completed.key {
		cells[index].SetValue(&completed.key[index])
		// TiKV keeps a composite hash key as datums, so its parts take the precision of their types.
		if a.groupsByKey != nil && len(completed.key) > 1 {
			if err := cells[index].ConvertToDatum(a.context, &a.groupBy.expressions[index].Type); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *aggregation) flushRows() error {
	if a.current != nil {
		return a.emitGroup(a.current)
	}
	for _, bucket := range a.table.buckets {
		if bucket.group == nil {
			continue
		}
		if err := a.emitGroup(bucket.group); err != nil {
			return err
		}
	}
	return nil
}
