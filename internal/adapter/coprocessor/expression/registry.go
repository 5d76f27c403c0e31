package expression

import (
	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

type kind = sqltype.Kind

const (
	anyKind      = sqltype.KindNone
	intKind      = sqltype.KindInt
	realKind     = sqltype.KindReal
	decimalKind  = sqltype.KindDecimal
	stringKind   = sqltype.KindString
	timeKind     = sqltype.KindTime
	durationKind = sqltype.KindDuration
	jsonKind     = sqltype.KindJSON
	vectorKind   = sqltype.KindVector
)

// function defines one signature.
type function struct {
	result kind
	// parameters are the kinds of the required arguments.
	parameters         []kind
	optionalParameters []kind
	// getVariadicKind, if set, allows further arguments and returns the kind of each.
	getVariadicKind func(index, argumentCount int) kind
	// variadicGroupSize, if set, must divide the count of further arguments.
	variadicGroupSize int
	// textIndexes lists the arguments that must be valid UTF-8.
	textIndexes    []int
	needsCollation bool
	// acceptsNull passes NULL arguments to the kernel. Otherwise they make the result NULL.
	acceptsNull bool
	build       func(call *Expression) (kernel, error)
}

// kindSuffixes are the type names inside signature names.
var kindSuffixes = map[kind]string{
	intKind: "Int", realKind: "Real", decimalKind: "Decimal",
	stringKind: "String", timeKind: "Time", durationKind: "Duration", jsonKind: "Json",
}

var numericKinds = []kind{intKind, realKind, decimalKind}

type registry map[tipb.ScalarFuncSig]*function

// functions is the only list of supported signatures.
var functions = func() registry {
	r := registry{}
	r.addCasts()
	r.addComparisons()
	r.addLogic()
	r.addControlFlow()
	r.addArithmetic()
	r.addMathematics()
	r.addRounding()
	r.addExtrema()
	r.addStrings()
	r.addRegularExpressions()
	r.addDigests()
	r.addAddresses()
	r.addDates()
	r.addTimeArithmetic()
	r.addDateIntervals()
	r.addJSON()
	r.addVectors()
	return r
}()

func (r registry) add(signatureName string, definition *function) {
	signature, exists := tipb.ScalarFuncSig_value[signatureName]
	if !exists {
		panic("tipb has no signature " + signatureName)
	}
	r[tipb.ScalarFuncSig(signature)] = definition
}

// withKernel is the build function of a kernel that needs nothing from its call.
func withKernel(compute kernel) func(*Expression) (kernel, error) {
	return func(*Expression) (kernel, error) { return compute, nil }
}

func repeatKind(repeated kind) func(int, int) kind {
	return func(int, int) kind { return repeated }
}

// isUsableAs reports whether a value of kind actual has the fields of kind expected.
func isUsableAs(actual, expected kind) bool {
	if expected == anyKind {
		return actual != sqltype.KindNone
	}
	return actual == expected || (actual == sqltype.KindEnum && (expected == intKind || expected == stringKind))
}

func (f *function) acceptsArgumentCount(count int) bool {
	extraCount := count - len(f.parameters)
	return extraCount >= 0 && (extraCount <= len(f.optionalParameters) || f.getVariadicKind != nil) && extraCount%max(f.variadicGroupSize, 1) == 0
}

func (f *function) getParameterKind(index, argumentCount int) kind {
	switch {
	case index < len(f.parameters):
		return f.parameters[index]
	case f.getVariadicKind == nil:
		return f.optionalParameters[index-len(f.parameters)]
	}
	return f.getVariadicKind(index, argumentCount)
}

func (f *function) validateCall(call *Expression) error {
	count := len(call.arguments)
	if !f.acceptsArgumentCount(count) {
		return sqltype.NewPlanError("Expect %d arguments, received %d", len(f.parameters), count)
	}
	for index, argument := range call.arguments {
		if expected := f.getParameterKind(index, count); !isUsableAs(argument.Type.Kind, expected) {
			return sqltype.NewPlanError("Expect `%s`, received `%s`", expected, argument.Type.Kind)
		}
	}
	if f.result == anyKind || call.Type.Kind == f.result {
		return nil
	}
	// TiDB can declare an ENUM result for IF, CASE and similar functions. The
	// kernel still produces only the signature's kind.
	if isUsableAs(call.Type.Kind, f.result) {
		call.Type.Kind, call.Type.Code = f.result, sqltype.TypeVarString
		if f.result == intKind {
			call.Type.Code = sqltype.TypeLongLong
		}
		return nil
	}
	return sqltype.NewPlanError("Expect `%s`, received `%s`", f.result, call.Type.Kind)
}
