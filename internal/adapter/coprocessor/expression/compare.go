package expression

import (
	"cmp"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/collation"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// comparisonResults has each operator's result for less, equal and greater operands.
var comparisonResults = map[string][3]int64{
	"LT": {1, 0, 0}, "LE": {1, 1, 0}, "GT": {0, 0, 1}, "GE": {0, 1, 1},
	"EQ": {0, 1, 0}, "NE": {1, 0, 1}, "NullEQ": {0, 1, 0},
}

func (r registry) addComparisons() {
	addOperators := func(operandKind kind, suffix string) {
		for operator, results := range comparisonResults {
			r.add(operator+suffix, &function{
				result: intKind, parameters: []kind{operandKind, operandKind}, acceptsNull: operator == "NullEQ",
				build: func(call *Expression) (kernel, error) { return buildComparison(call, operandKind, results) },
			})
		}
	}
	addOperators(vectorKind, "VectorFloat32")
	for operandKind, suffix := range kindSuffixes {
		addOperators(operandKind, suffix)
		r.add("In"+suffix, &function{
			result: intKind, parameters: []kind{operandKind}, getVariadicKind: repeatKind(operandKind), acceptsNull: true,
			build: func(call *Expression) (kernel, error) { return buildIn(call, operandKind) },
		})
	}
	r.add("LikeSig", &function{result: intKind, parameters: []kind{stringKind, stringKind, intKind}, build: buildLike})
}

// getOperandOrdering returns the ordering of a predicate's operands. TiDB puts
// the collation of a string predicate on its integer result type.
func getOperandOrdering(call *Expression, operandKind kind) (sqltype.Ordering, error) {
	return sqltype.NewOrdering(&sqltype.FieldType{Kind: operandKind, CollationID: call.Type.CollationID})
}

// compareIntegers compares bit patterns that can differ in signedness.
func compareIntegers(left int64, isLeftUnsigned bool, right int64, isRightUnsigned bool) int {
	isLeftLarge, isRightLarge := isLeftUnsigned && left < 0, isRightUnsigned && right < 0
	switch {
	case isLeftLarge == isRightLarge:
		return cmp.Compare(left, right)
	case isLeftLarge:
		return 1
	}
	return -1
}

func buildComparison(call *Expression, operandKind kind, results [3]int64) (kernel, error) {
	ordering, err := getOperandOrdering(call, operandKind)
	isLeftUnsigned, isRightUnsigned := call.arguments[0].declaredType.IsUnsigned(), call.arguments[1].declaredType.IsUnsigned()
	return func(result *value, arguments []*value) error {
		left, right := arguments[0], arguments[1]
		if operandKind == intKind && !left.IsNull && !right.IsNull {
			result.Int = results[1+compareIntegers(left.Int, isLeftUnsigned, right.Int, isRightUnsigned)]
		} else {
			result.Int = results[1+ordering.Compare(left, right)]
		}
		return nil
	}, err
}

// inList matches a value against constants by hash and against other operands in turn.
type inList struct {
	context         *sqltype.Context
	ordering        sqltype.Ordering
	constants       map[string]struct{}
	hasNullConstant bool
	// isUnsigned describes the tested value and the operands that are not constant.
	isUnsigned []bool
	key        []byte
}

func buildIn(call *Expression, operandKind kind) (kernel, error) {
	ordering, err := getOperandOrdering(call, operandKind)
	if err != nil {
		return nil, err
	}
	list := &inList{context: call.context, ordering: ordering, constants: map[string]struct{}{}}
	isUnsigned := func(argument *Expression) bool { return operandKind == intKind && argument.declaredType.IsUnsigned() }
	// Equal JSON values can differ in their encoding, so they are not hashed.
	for index := len(call.arguments) - 1; index > 0 && operandKind != jsonKind; index-- {
		switch argument := call.arguments[index]; {
		case !argument.isConstant():
			continue
		case argument.result.IsNull:
			list.hasNullConstant = true
		default:
			err = cmp.Or(err, ordering.CheckHashable(&argument.result))
			if err := list.addConstant(&argument.result, isUnsigned(argument)); err != nil {
				return nil, err
			}
		}
		// The order of the remaining operands decides that of their warnings. TiKV
		// moves the last one into the gap, except in a list of times.
		if last := len(call.arguments) - 1; operandKind != timeKind {
			call.arguments[index], call.arguments = call.arguments[last], call.arguments[:last]
		}
	}
	if operandKind == timeKind {
		call.arguments = append(call.arguments[:1], slices.DeleteFunc(call.arguments[1:], (*Expression).isConstant)...)
	}
	for _, argument := range call.arguments {
		list.isUnsigned = append(list.isUnsigned, isUnsigned(argument))
	}
	return list.evaluate, err
}

// addConstant does not reserve the map's copy of the key, which the reservation for the plan covers.
func (l *inList) addConstant(constant *value, isUnsigned bool) error {
	err := l.buildKey(constant, isUnsigned)
	if err == nil {
		l.constants[string(l.key)] = struct{}{}
	}
	return err
}

// buildKey sets l.key.
func (l *inList) buildKey(operand *value, isUnsigned bool) (err error) {
	if l.key, err = l.context.GrowBuffer(l.key[:0], l.ordering.GetMaxHashKeySize(operand)); err != nil {
		return err
	}
	l.key = l.ordering.AppendHashKey(l.key, operand)
	if isUnsigned && operand.Int < 0 {
		l.key = append(l.key, 1) // Differs from the negative number with the same bits.
	}
	return nil
}

func (l *inList) evaluate(result *value, arguments []*value) error {
	tested := arguments[0]
	if err := l.ordering.CheckHashable(tested); err != nil || tested.IsNull {
		result.IsNull = true
		return err
	}
	if err := l.buildKey(tested, l.isUnsigned[0]); err != nil {
		return err
	}
	_, isFound := l.constants[string(l.key)]
	hasNull := l.hasNullConstant
	for index := 1; index < len(arguments) && !isFound; index++ {
		switch operand := arguments[index]; {
		case operand.IsNull:
			hasNull = true
		case l.ordering.Kind == intKind:
			isFound = compareIntegers(tested.Int, l.isUnsigned[0], operand.Int, l.isUnsigned[index]) == 0
		default:
			if err := l.ordering.CheckHashable(operand); err != nil {
				return err
			}
			isFound = l.ordering.Compare(tested, operand) == 0
		}
	}
	result.IsNull = hasNull && !isFound
	result.SetBool(isFound)
	return nil
}

func hasByteCharacters(argument *Expression) bool {
	return argument.declaredType.IsBinaryString() || argument.declaredType.CollationID == collation.Latin1BinID
}

func buildLike(call *Expression) (kernel, error) {
	rule, err := collation.Lookup(call.Type.CollationID)
	if err != nil {
		return nil, err
	}
	matcher := collation.Matcher{
		// A positive id means that the cluster matches code points under every collation.
		MatchesBytes: (rule == collation.Binary || rule == collation.GB18030Binary) && call.Type.CollationID < 0,
		Collation:    rule,
	}
	if rule.IsCaseInsensitive() {
		matcher.MatchesBytes = hasByteCharacters(call.arguments[0]) && hasByteCharacters(call.arguments[1])
	}
	return func(result *value, arguments []*value) error {
		isMatch, err := matcher.Match(arguments[0].Bytes, arguments[1].Bytes, rune(arguments[2].Int), call.context.CheckInterrupt)
		result.SetBool(isMatch)
		return err
	}, nil
}
