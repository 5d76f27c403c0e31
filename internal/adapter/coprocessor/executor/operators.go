package executor

import (
	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/expression"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// stateless is the base of operators that retain no rows.
type stateless struct{ *output }

func (stateless) flushRows() error { return nil }

type selection struct {
	stateless
	conditions []*expression.Expression
}

func (p *Pipeline) buildSelection(message *tipb.Selection, out *output) (operator, error) {
	conditions, err := expression.CompileAll(p.context, message.GetConditions(), p.schema)
	return &selection{stateless{out}, conditions}, err
}

func (s *selection) consume(row codec.Row) error {
	for _, condition := range s.conditions {
		if isTrue, err := condition.EvaluateCondition(row); !isTrue || err != nil {
			return err
		}
	}
	return s.emit(row)
}

type projection struct {
	stateless
	expressions []*expression.Expression
	row         codec.Row
	// onlyReordersColumns is set if the expressions are distinct columns, which then stay undecoded.
	onlyReordersColumns bool
}

func (p *Pipeline) buildProjection(message *tipb.Projection, out *output) (operator, error) {
	expressions, err := expression.CompileAll(p.context, message.GetExprs(), p.schema)
	if err != nil {
		return nil, err
	}
	p.schema = appendResultTypes(nil, expressions)
	columns := map[int]bool{}
	for _, compiled := range expressions {
		if column, isColumn := compiled.GetColumnIndex(); isColumn {
			columns[column] = true
		}
	}
	return &projection{stateless{out}, expressions, make(codec.Row, len(expressions)), len(columns) == len(expressions)}, nil
}

func appendResultTypes(schema []sqltype.FieldType, expressions []*expression.Expression) []sqltype.FieldType {
	for _, compiled := range expressions {
		schema = append(schema, compiled.Type)
	}
	return schema
}

func (p *projection) consume(row codec.Row) error {
	for index, compiled := range p.expressions {
		if column, _ := compiled.GetColumnIndex(); p.onlyReordersColumns {
			p.row[index].BorrowFrom(&row[column])
			continue
		}
		value, err := compiled.Evaluate(row)
		if err != nil {
			return err
		}
		p.row[index].SetValue(value)
	}
	return p.emit(p.row)
}

type limit struct {
	stateless
	remainingCount uint64
	// isReached is set once no further row can pass.
	isReached bool
	// ties, if not empty, extends the limit over the rows that equal the last one in this key.
	ties    *sortKey
	lastKey []sqltype.Value
}

func (p *Pipeline) buildLimit(message *tipb.Limit, out *output) (operator, error) {
	l := &limit{stateless: stateless{out}, remainingCount: message.GetLimit()}
	l.isReached, p.limits = l.remainingCount == 0, append(p.limits, l)
	if !p.readsAllRows {
		expectedCount := min(l.remainingCount, maxBatchSize)
		if len(p.operators) > 0 {
			expectedCount = max(expectedCount, initialBatchSize) // A filter can drop rows.
		}
		p.scanner.SetExpectedRowCount(int(expectedCount))
	}
	var err error
	if expressions := message.GetTruncateKeyExpr(); len(expressions) > 0 {
		l.ties, err = p.compileKey(expressions)
		p.isEmpty = p.isEmpty || l.isReached
	}
	return l, err
}

func (l *limit) consume(row codec.Row) error {
	switch {
	case l.isReached:
		return nil
	case l.ties != nil && l.remainingCount <= 1:
		return l.consumeTie(row)
	}
	l.remainingCount--
	l.isReached = l.remainingCount == 0
	return l.emit(row)
}

func (l *limit) consumeTie(row codec.Row) error {
	err := l.ties.evaluate(row)
	switch {
	case err != nil:
		return err
	case l.remainingCount == 1:
		l.remainingCount = 0
		if l.lastKey, err = l.ties.retain(nil); err != nil {
			return err
		}
	case l.ties.compare(l.ties.current, l.lastKey) != 0:
		l.isReached = true
		return nil
	}
	return l.emit(row)
}
