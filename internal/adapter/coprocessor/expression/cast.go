package expression

import (
	"fmt"
	"strconv"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/base/wirecheck"
)

// castFunction serves every cast signature: as in TiKV, the argument's and the
// result's types select the conversion.
var castFunction = &function{result: anyKind, parameters: []kind{anyKind}, build: buildCast}

func (r registry) addCasts() {
	r.add("CastVectorFloat32AsString", castFunction)
	r.add("CastVectorFloat32AsVectorFloat32", castFunction)
	for _, source := range kindSuffixes {
		for _, target := range kindSuffixes {
			r.add("Cast"+source+"As"+target, castFunction)
		}
	}
}

// cast is one conversion.
type cast struct {
	context        *sqltype.Context
	source, target *sqltype.FieldType
	// sourceKind is the source's kind, with an ENUM resolved to its number or its name.
	sourceKind kind
	// isBinaryLiteral marks a constant such as 0x41, whose bytes are a big-endian number.
	isBinaryLiteral bool
	// isInUnion marks a cast that unifies the branches of a UNION. It turns
	// negative values into zero for an unsigned target.
	isInUnion bool
	// fsp is the precision of a temporal target.
	fsp  int
	text []byte
}

func buildCast(call *Expression) (kernel, error) {
	argument := call.arguments[0]
	c := &cast{
		context: call.context, source: &argument.declaredType, target: &call.Type, sourceKind: argument.Type.Kind,
		isBinaryLiteral: argument.isConstant() && argument.declaredType.IsBinaryString(),
	}
	if len(call.metadata) > 0 {
		var options tipb.InUnionMetadata
		if err := wirecheck.DecodeMessage(&options, call.metadata); err != nil {
			return nil, fmt.Errorf("cast metadata: %w", err)
		}
		c.isInUnion = options.InUnion && c.sourceKind != jsonKind
	}
	if c.sourceKind == sqltype.KindEnum {
		c.sourceKind = stringKind
		if c.target.Kind == intKind || c.target.Kind == realKind || c.target.Kind == decimalKind {
			c.sourceKind = intKind
		}
	}
	var err error
	if c.target.Kind == timeKind || c.target.Kind == durationKind {
		c.fsp, err = c.target.GetFSP()
	}
	if c.sourceKind == jsonKind || c.sourceKind == vectorKind || c.target.Kind == jsonKind {
		if convert := c.selectDocumentCast(); convert != nil {
			return func(_ *value, arguments []*value) error { return convert(call, arguments[0]) }, err
		}
	}
	if kindSuffixes[c.sourceKind] == "" || kindSuffixes[c.target.Kind] == "" {
		return nil, fmt.Errorf("unsupported cast from %s to %s", c.sourceKind, c.target.Kind)
	}
	convert := [...]func(*cast, *value, *value) error{
		intKind: (*cast).convertToInt, realKind: (*cast).convertToReal, decimalKind: (*cast).convertToDecimal,
		stringKind: (*cast).convertToString, timeKind: (*cast).convertToTime, durationKind: (*cast).convertToDuration,
	}[c.target.Kind]
	return func(result *value, arguments []*value) error {
		previousCapacity := cap(c.text)
		if err := convert(c, result, arguments[0]); err != nil || cap(c.text) == previousCapacity {
			return err
		}
		return c.context.ReserveMemory(cap(c.text) - previousCapacity)
	}, err
}

// clampsNegative reports whether negative values become zero without a warning.
func (c *cast) clampsNegative() bool { return c.isInUnion && c.target.IsUnsigned() }

func appendInteger(output []byte, pattern int64, isUnsigned bool) []byte {
	if isUnsigned {
		return strconv.AppendUint(output, uint64(pattern), 10)
	}
	return strconv.AppendInt(output, pattern, 10)
}

// formatNumber returns a real, decimal, time or duration as the digits of a number.
// The result is valid until the next call.
func (c *cast) formatNumber(operand *value) []byte {
	switch c.sourceKind {
	case realKind:
		c.text = sqltype.AppendReal(c.text[:0], operand.Real, sqltype.Unspecified, 64)
	case decimalKind:
		c.text = append(c.text[:0], operand.Decimal.String()...)
	case timeKind:
		c.text = operand.GetTime().AppendNumber(c.text[:0])
	default:
		c.text = operand.GetDuration().AppendNumber(c.text[:0])
	}
	return c.text
}
