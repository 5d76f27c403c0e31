package expression

import (
	"cmp"
	"math"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/binaryjson"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// selectDocumentCast returns the conversion from or to JSON or a vector, or nil if there is none.
// As in TiKV, the text of either type ignores the target's length.
func (c *cast) selectDocumentCast() func(call *Expression, operand *value) error {
	switch source, target := c.sourceKind, c.target.Kind; {
	case source == target:
		return (*Expression).setValue
	case source == vectorKind && target == stringKind:
		return func(call *Expression, operand *value) error {
			return call.setBuffer(operand.GetVector().AppendText(call.buffer))
		}
	case kindSuffixes[source] == "" || kindSuffixes[target] == "":
		return nil
	case target == jsonKind:
		return c.convertToJSON
	}
	convert := map[kind]func(*Expression, binaryjson.Value) error{
		intKind: c.convertJSONToInt, realKind: c.convertJSONToReal, decimalKind: c.convertJSONToDecimal,
		stringKind: convertJSONToString, timeKind: c.convertJSONToTime, durationKind: c.convertJSONToDuration,
	}[c.target.Kind]
	return func(call *Expression, operand *value) error { return convert(call, operand.GetJSON()) }
}

func (c *cast) convertToJSON(call *Expression, operand *value) error {
	switch c.sourceKind {
	case intKind:
		switch isBoolean := c.source.Flags&sqltype.FlagBoolean != 0; {
		case isBoolean && operand.Int != 0:
			return call.setJSON(binaryjson.True)
		case isBoolean:
			return call.setJSON(binaryjson.False)
		case c.source.IsUnsigned():
			return call.setBuffer(binaryjson.AppendBits(call.buffer, binaryjson.TypeUint, uint64(operand.Int)))
		}
		return call.setBuffer(binaryjson.AppendBits(call.buffer, binaryjson.TypeInt, uint64(operand.Int)))
	case realKind:
		return call.setBuffer(binaryjson.AppendBits(call.buffer, binaryjson.TypeDouble, math.Float64bits(operand.Real)))
	case decimalKind:
		return call.setBuffer(binaryjson.AppendBits(call.buffer, binaryjson.TypeDouble, math.Float64bits(operand.Decimal.ToFloat())))
	case timeKind:
		return call.setBuffer(operand.GetTime().AppendJSON(call.buffer))
	case durationKind:
		return call.setBuffer(operand.GetDuration().AppendJSON(call.buffer))
	default:
		return convertStringToJSON(call, operand.Bytes)
	}
}

func convertStringToJSON(call *Expression, text []byte) error {
	if source := &call.arguments[0].Type; source.IsBinaryString() {
		if length := int(source.Length); source.Code == sqltype.TypeString && length > 0 {
			if err := call.reserveMemory(2 * length); err != nil {
				return err
			}
			padded := make([]byte, length)
			copy(padded, text)
			text = padded
		}
		return call.setBuffer(binaryjson.AppendOpaque(call.buffer, source.Code, text))
	}
	if call.Type.Flags&sqltype.FlagParseToJSON == 0 {
		return call.setBuffer(binaryjson.AppendString(call.buffer, text))
	} else if !utf8.Valid(text) {
		return newInvalidSequenceError(text)
	} else if err := call.reserveMemory(jsonParseFactor * len(text)); err != nil {
		return err
	}
	document, err := binaryjson.Parse(text)
	if err != nil {
		return err
	}
	return call.setJSON(document)
}

func convertJSONToString(call *Expression, document binaryjson.Value) error {
	const maxTextBytesPerByte = len(`\u0000`)
	if err := call.reserveMemory(maxTextBytesPerByte * len(document.Body)); err != nil {
		return err
	}
	return call.setBuffer(sqltype.AppendJSONText(call.buffer, document))
}

func (c *cast) handleWrongJSONType(typeName string, document binaryjson.Value) error {
	return c.context.HandleTruncation(sqltype.NewWrongValueError(typeName, string(sqltype.AppendJSONText(nil, document))))
}

func (c *cast) convertJSONToInt(call *Expression, document binaryjson.Value) (err error) {
	switch result := &call.result; document.Type {
	case binaryjson.TypeLiteral:
		result.SetBool(document.IsTrue())
	case binaryjson.TypeInt, binaryjson.TypeUint:
		result.Int = int64(document.GetBits())
	case binaryjson.TypeDouble:
		result.Int, err = c.convertRealToInt(document.GetFloat())
	case binaryjson.TypeString:
		result.Int, err = c.context.ParseRoundedInteger(document.GetBytes(), c.target.IsUnsigned())
	default:
		result.Int, err = 0, c.handleWrongJSONType("Integer", document)
	}
	return err
}

func (c *cast) convertJSONToReal(call *Expression, document binaryjson.Value) (err error) {
	switch call.result.Real = 0; {
	case document.IsNumber():
		call.result.Real = document.GetFloat()
	case document.IsTrue():
		call.result.Real = 1
	case document.Type == binaryjson.TypeString:
		call.result.Real, err = c.context.ParseReal(document.GetBytes())
	case document.Type != binaryjson.TypeLiteral:
		err = c.handleWrongJSONType("Float", document)
	}
	return err
}

// withSourceKind returns the cast that converts the content of a JSON scalar.
func (c *cast) withSourceKind(sourceKind kind) *cast {
	return &cast{context: c.context, source: c.source, target: c.target, sourceKind: sourceKind, fsp: c.fsp}
}

// convertJSONToDecimal converts every number through a double, as TiKV does.
func (c *cast) convertJSONToDecimal(call *Expression, document binaryjson.Value) error {
	result := &call.result
	if document.Type != binaryjson.TypeString {
		if err := c.convertJSONToReal(call, document); err != nil {
			return err
		}
		return c.withSourceKind(realKind).convertToDecimal(result, result)
	} else if !utf8.Valid(document.GetBytes()) {
		return sqltype.ErrEncoding
	}
	parsed, status, err := decimal.Parse(document.GetBytes())
	if result.Decimal = parsed; err != nil || status != decimal.Exact {
		result.Decimal = decimal.Decimal{}
		if err = c.context.HandleTruncation(newInexactDecimalError(document.GetBytes())); err != nil {
			return err
		}
	}
	return c.withSourceKind(decimalKind).convertToDecimal(result, result)
}

// unescapeJSONString returns the content of a JSON string with its backslashes interpreted once more, as in TiKV.
func unescapeJSONString(document binaryjson.Value) ([]byte, error) {
	if !utf8.Valid(document.GetBytes()) {
		return nil, sqltype.ErrEncoding
	}
	return binaryjson.AppendUnescaped(nil, document.GetBytes())
}

func (c *cast) convertJSONToTime(call *Expression, document binaryjson.Value) error {
	if datetime, isTime := sqltype.GetJSONTime(document); isTime {
		converted, err := changeTimeType(datetime, c.target.Code)
		return cmp.Or(err, call.setTime(converted))
	}
	switch document.Type {
	case binaryjson.TypeDuration:
		call.result.SetDuration(sqltype.GetJSONDuration(document))
		return c.withSourceKind(durationKind).convertToTime(&call.result, &call.result)
	case binaryjson.TypeString:
		text, err := unescapeJSONString(document)
		if err != nil {
			return err
		} else if parsed, isValid := c.context.ParseTime(text, c.target.Code, c.fsp); isValid {
			return call.setTime(parsed)
		}
		return call.setNullWith(c.context.HandleTruncation(sqltype.NewDatetimeError(string(text))))
	}
	return call.setNullWith(c.handleWrongJSONType("DURATION", document))
}

func (c *cast) convertJSONToDuration(call *Expression, document binaryjson.Value) error {
	if datetime, isTime := sqltype.GetJSONTime(document); isTime {
		return call.setDuration(datetime.GetTimeOfDay().Round(c.fsp))
	}
	switch document.Type {
	case binaryjson.TypeDuration:
		return call.setDuration(sqltype.GetJSONDuration(document))
	case binaryjson.TypeString:
		text, err := unescapeJSONString(document)
		if err != nil {
			return err
		}
		return c.withSourceKind(stringKind).convertToDuration(&call.result, &value{Bytes: text})
	}
	return call.setNullWith(c.handleWrongJSONType("TIME", document))
}
