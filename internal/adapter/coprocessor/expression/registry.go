package expression

import (
	"fmt"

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
)

// function defines one signature.
type function struct {
	result kind
	// parameters are the kinds of the required arguments.
	parameters []kind
	// getVariadicKind, if set, allows further arguments and returns the kind of each.
	getVariadicKind func(index, argumentCount int) kind
	// acceptsNull passes NULL arguments to the kernel. Otherwise they make the result NULL.
	acceptsNull bool
	build       func(call *Expression) (kernel, error)
}

// kindSuffixes are the type names inside signature names.
var kindSuffixes = map[kind]string{
	intKind: "Int", realKind: "Real", decimalKind: "Decimal",
	stringKind: "String", timeKind: "Time", durationKind: "Duration",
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
	return r
}()

// IsSupported reports whether Compile accepts the signature.
func IsSupported(signature tipb.ScalarFuncSig) bool { return functions[signature] != nil }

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

func (f *function) validateCall(call *Expression) error {
	count := len(call.arguments)
	if count < len(f.parameters) || (count > len(f.parameters) && f.getVariadicKind == nil) {
		return fmt.Errorf("expected %d arguments, received %d", len(f.parameters), count)
	}
	for index, argument := range call.arguments {
		var expected kind
		if index < len(f.parameters) {
			expected = f.parameters[index]
		} else {
			expected = f.getVariadicKind(index, count)
		}
		if !isUsableAs(argument.Type.Kind, expected) {
			return fmt.Errorf("argument %d: expected `%s`, received `%s`", index, expected, argument.Type.Kind)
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
	return fmt.Errorf("result: expected `%s`, received `%s`", f.result, call.Type.Kind)
}
