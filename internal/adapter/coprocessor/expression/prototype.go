package expression

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/collation"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// method computes a call and stores the result with one of its setters.
type method func(call *Expression, arguments []*value) error

var kindsByName = map[string]kind{
	"any": anyKind, "int": intKind, "real": realKind, "decimal": decimalKind, "string": stringKind, "text": stringKind,
	"time": timeKind, "duration": durationKind, "json": jsonKind, "vector": vectorKind,
}

var prototypePattern = regexp.MustCompile(`^(nullable )?(collated )?([a-z ]*)(?:\[([a-z ]+)\] )?(?:\{([a-z ]+)\} )?-> ([a-z]+)$`)

// parsePrototype parses
//
//	[nullable] [collated] REQUIRED... ["[" OPTIONAL... "]"] ["{" REPEATED... "}"] -> RESULT
//
// A nullable function receives NULL arguments. A collated one needs call.collation,
// which comes from the result type. The type "text" is a string that must be valid UTF-8.
func parsePrototype(prototype string) *function {
	parts := prototypePattern.FindStringSubmatch(strings.ToLower(prototype))
	parseKinds := func(names string) (kinds []kind) {
		for name := range strings.FieldsSeq(names) {
			parsed, exists := kindsByName[name]
			if !exists {
				panic("unknown type in prototype " + prototype)
			}
			kinds = append(kinds, parsed)
		}
		return kinds
	}
	f := &function{
		acceptsNull: parts[1] != "", needsCollation: parts[2] != "",
		parameters: parseKinds(parts[3]), optionalParameters: parseKinds(parts[4]), result: parseKinds(parts[6])[0],
	}
	for index, name := range strings.Fields(parts[3]) {
		if name == "text" {
			f.textIndexes = append(f.textIndexes, index)
		}
	}
	if repeated := parseKinds(parts[5]); repeated != nil {
		f.variadicGroupSize = len(repeated)
		f.getVariadicKind = func(index, _ int) kind { return repeated[(index-len(f.parameters))%len(repeated)] }
	}
	return f
}

// define adds the signatures in the space-separated list names.
func (r registry) define(names, prototype string, compute method) {
	r.defineBuilder(names, prototype, func(*Expression) (method, error) { return compute, nil })
}

// defineBuilder is define for a function that prepares state for each call.
func (r registry) defineBuilder(names, prototype string, build func(call *Expression) (method, error)) {
	f := parsePrototype(prototype)
	f.build = func(call *Expression) (kernel, error) {
		compute, err := build(call)
		if f.needsCollation && err == nil {
			call.collation, err = collation.Lookup(call.Type.CollationID)
		}
		return func(_ *value, arguments []*value) error {
			for _, index := range f.textIndexes {
				if !arguments[index].IsNull && !utf8.Valid(arguments[index].Bytes) {
					return validateUTF8(arguments[index].Bytes)
				}
			}
			return compute(call, arguments)
		}, err
	}
	for name := range strings.FieldsSeq(names) {
		r.add(name, f)
	}
}

// Prototype describes one way to call a signature. sqltype.KindNone stands for any kind.
type Prototype struct {
	Parameters []sqltype.Kind
	Result     sqltype.Kind
}

// ListPrototypes returns, for each supported signature, its calls with up to maxArgumentCount arguments.
func ListPrototypes(maxArgumentCount int) map[tipb.ScalarFuncSig][]Prototype {
	prototypes := map[tipb.ScalarFuncSig][]Prototype{}
	for signature, f := range functions {
		for count := range maxArgumentCount + 1 {
			if !f.acceptsArgumentCount(count) {
				continue
			}
			prototype := Prototype{Result: f.result}
			for index := range count {
				prototype.Parameters = append(prototype.Parameters, f.getParameterKind(index, count))
			}
			prototypes[signature] = append(prototypes[signature], prototype)
		}
	}
	return prototypes
}
