package executor

import (
	"math"
	"unsafe"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/expression"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// sortKey evaluates and compares the expressions of an ORDER BY, GROUP BY or PARTITION BY.
type sortKey struct {
	context      *sqltype.Context
	expressions  []*expression.Expression
	orderings    []sqltype.Ordering
	isDescending []bool
	// current is the key of the last evaluated row. It borrows that row's bytes.
	current []sqltype.Value
}

func (p *Pipeline) compileKey(messages []*tipb.Expr) (*sortKey, error) {
	expressions, err := expression.CompileAll(p.context, messages, p.schema)
	if err != nil {
		return nil, err
	}
	count := len(expressions)
	key := &sortKey{
		context: p.context, expressions: expressions, orderings: make([]sqltype.Ordering, count),
		isDescending: make([]bool, count), current: make([]sqltype.Value, count),
	}
	for index, compiled := range expressions {
		if key.orderings[index], err = sqltype.NewOrdering(&compiled.Type); err != nil {
			return nil, err
		}
	}
	return key, nil
}

func (p *Pipeline) compileOrderedKey(items []*tipb.ByItem) (*sortKey, error) {
	messages := make([]*tipb.Expr, len(items))
	for index, item := range items {
		messages[index] = item.Expr
	}
	key, err := p.compileKey(messages)
	if err != nil {
		return nil, err
	}
	for index, item := range items {
		key.isDescending[index] = item.Desc
	}
	return key, nil
}

func (k *sortKey) evaluate(row codec.Row) error {
	if err := k.decodeColumns(row); err != nil {
		return err
	}
	return k.evaluateDecoded()
}

func (k *sortKey) decodeColumns(row codec.Row) error {
	for _, compiled := range k.expressions {
		if err := compiled.DecodeColumns(row); err != nil {
			return err
		}
	}
	return nil
}

func (k *sortKey) evaluateDecoded() error {
	for index, compiled := range k.expressions {
		value, err := compiled.EvaluateDecoded()
		if err != nil {
			return err
		}
		k.current[index] = *value
	}
	k.context.Step++ // The caller hashes or compares the key.
	return nil
}

func (k *sortKey) compare(left, right []sqltype.Value) int {
	for index, ordering := range k.orderings {
		if order := ordering.Compare(&left[index], &right[index]); order != 0 {
			if k.isDescending[index] {
				return -order
			}
			return order
		}
	}
	return 0
}

func (k *sortKey) appendHashKey(output []byte) ([]byte, error) {
	maxSize := 0
	for index, ordering := range k.orderings {
		maxSize += ordering.GetMaxHashKeySize(&k.current[index])
	}
	output, err := k.context.GrowBuffer(output, maxSize)
	if err != nil {
		return nil, err
	}
	for index, ordering := range k.orderings {
		value := &k.current[index]
		output = ordering.AppendHashKey(output, value)
		// TiKV compares a composite key by its encoding, in which -0 is not 0 and 1.0 is not 1.00.
		switch {
		case len(k.orderings) == 1 || value.IsNull:
		case ordering.Kind == sqltype.KindReal:
			output = append(output, byte(math.Float64bits(value.Real)>>63))
		case ordering.Kind == sqltype.KindDecimal:
			output = append(output, byte(value.Decimal.Scale()))
		}
	}
	return output, nil
}

// retain returns an independent copy of the current key. It reuses previous, which can be nil.
func (k *sortKey) retain(previous []sqltype.Value) (retained []sqltype.Value, err error) {
	if retained = previous; retained == nil {
		if retained, err = allocateSlice[sqltype.Value](k.context, len(k.current)); err != nil {
			return nil, err
		}
	}
	for index := range k.current {
		if err = retainValue(k.context, &retained[index], &k.current[index]); err != nil {
			return nil, err
		}
	}
	return retained, nil
}

// allocationOverhead covers the references to a retained slice from a map or heap.
const allocationOverhead = 64

// allocateSlice returns a non-nil slice whose memory is reserved.
func allocateSlice[Element any](context *sqltype.Context, count int) ([]Element, error) {
	var element Element
	if err := context.ReserveMemory(allocationOverhead + count*int(unsafe.Sizeof(element))); err != nil {
		return nil, err
	}
	return make([]Element, count), nil
}

// retainValue copies source and reserves the growth of the destination's buffer.
func retainValue(context *sqltype.Context, destination, source *sqltype.Value) (err error) {
	if !source.IsNull {
		if destination.Bytes, err = context.GrowBuffer(destination.Bytes[:0], len(source.Bytes)); err != nil {
			return err
		}
	}
	destination.CopyFrom(source)
	return nil
}
