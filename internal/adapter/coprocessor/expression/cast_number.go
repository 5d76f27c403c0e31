package expression

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

func (c *cast) convertToInt(result, operand *value) (err error) {
	switch c.sourceKind {
	case intKind:
		result.Int = c.clampInteger(operand.Int)
	case realKind:
		result.Int, err = c.convertRealToInt(operand.Real)
	case decimalKind:
		result.Int, err = c.convertDecimalToInt(operand.Decimal)
	case stringKind:
		result.Int, err = c.convertStringToInt(operand.Bytes)
	case timeKind:
		rounded, roundingError := c.context.RoundTime(operand.GetTime(), 0)
		if roundingError != nil {
			return roundingError
		}
		result.Int, err = strconv.ParseInt(string(c.formatNumber(&value{Int: int64(rounded)})), 10, 64)
	default:
		rounded := value{Int: operand.GetDuration().Round(0).Nanoseconds}
		result.Int, err = strconv.ParseInt(string(c.formatNumber(&rounded)), 10, 64)
	}
	return err
}

func (c *cast) handleConstantOverflow(number float64, typeName string) error {
	return c.context.HandleOverflow(sqltype.NewError(sqltype.CodeOutOfRange, "constant %s overflows %s", sqltype.FormatReal(number), typeName))
}

func (c *cast) convertRealToInt(number float64) (int64, error) {
	if c.clampsNegative() && number < 0 {
		return 0, nil
	}
	rounded := math.Round(number)
	lowerBound, upperBound, saturated := -0x1p63, 0x1p63, int64(math.MaxInt64)
	if c.target.IsUnsigned() {
		lowerBound, upperBound, saturated = 0, 0x1p64, -1
	}
	var err error
	if rounded < lowerBound || rounded > upperBound {
		err = c.handleConstantOverflow(rounded, "LongLong")
	}
	switch {
	case rounded >= upperBound:
		return saturated, err
	case rounded >= 0:
		return int64(uint64(rounded)), err
	case c.target.IsUnsigned() && c.context.HasFlag(sqltype.FlagInInsert|sqltype.FlagInLoadData):
		return 0, err
	}
	return int64(max(rounded, -0x1p63)), err
}

func newDecimalRangeError() *sqltype.Error { return sqltype.NewOverflowError("DECIMAL", "") }

func (c *cast) convertDecimalToInt(number decimal.Decimal) (pattern int64, err error) {
	if c.clampsNegative() && number.IsNegative() {
		return 0, nil
	}
	rounded, status := number.Round(0, decimal.HalfAwayFromZero)
	if err = c.context.HandleDecimalStatus(status, newDecimalRangeError); err != nil {
		return 0, err
	}
	if c.target.IsUnsigned() {
		var unsigned uint64
		unsigned, status = rounded.ToUint()
		pattern = int64(unsigned)
	} else {
		pattern, status = rounded.ToInt()
	}
	return pattern, c.context.HandleDecimalStatus(status, func() *sqltype.Error {
		return sqltype.NewWrongValueError("DECIMAL", rounded.String())
	})
}

func (c *cast) convertBinaryLiteral(literal []byte) (int64, error) {
	if literal = bytes.TrimLeft(literal, "\x00"); len(literal) > 8 {
		return -1, c.context.HandleTruncation(sqltype.NewWrongValueError("BINARY", fmt.Sprintf("0x%x", literal)))
	}
	return decodeBigEndian(literal), nil
}

var (
	errSignedComplement = sqltype.NewError(sqltype.CodeUnknown,
		"Cast to signed converted positive out-of-range integer to it's negative complement")
	errUnsignedComplement = sqltype.NewError(sqltype.CodeUnknown,
		"Cast to unsigned converted negative integer to it's positive complement")
)

func (c *cast) convertStringToInt(text []byte) (int64, error) {
	if c.isBinaryLiteral {
		return c.convertBinaryLiteral(text)
	}
	text, err := c.context.TrimNumberText(text)
	isNegative := len(text) > 0 && text[0] == '-'
	if err != nil || (isNegative && c.clampsNegative()) {
		return 0, err
	}
	digits, err := c.context.CutIntegerPrefix(text)
	if err != nil {
		return 0, err
	}
	// The syntax is valid, so an error means that the result is saturated.
	var pattern int64
	typeName := "BIGINT"
	if isNegative {
		pattern, err = strconv.ParseInt(string(digits), 10, 64)
		typeName = "BIGINT UNSIGNED"
	} else {
		var unsigned uint64
		unsigned, err = strconv.ParseUint(string(bytes.TrimPrefix(digits, []byte("+"))), 10, 64)
		pattern = int64(unsigned)
	}
	switch {
	case err != nil:
		if c.context.HandleOverflow(sqltype.NewWrongValueError("INTEGER", string(text))) != nil {
			return 0, sqltype.NewOverflowError(typeName, string(digits))
		}
	case isNegative && c.target.IsUnsigned():
		c.context.AddWarning(errUnsignedComplement)
	case !isNegative && !c.target.IsUnsigned() && pattern < 0:
		c.context.AddWarning(errSignedComplement)
	}
	return pattern, nil
}

// isIntegerUnsigned reports whether an integer operand converts as unsigned.
func (c *cast) isIntegerUnsigned() bool { return c.source.IsUnsigned() || c.target.IsUnsigned() }

func (c *cast) clampInteger(pattern int64) int64 {
	if c.clampsNegative() && !c.source.IsUnsigned() {
		return max(pattern, 0)
	}
	return pattern
}

func convertIntegerToReal(pattern int64, isUnsigned bool) float64 {
	if isUnsigned {
		return float64(uint64(pattern))
	}
	return float64(pattern)
}

func (c *cast) convertToReal(result, operand *value) (err error) {
	switch c.sourceKind {
	case intKind:
		result.Real = convertIntegerToReal(c.clampInteger(operand.Int), c.isIntegerUnsigned())
	case realKind:
		result.Real = c.clampReal(operand.Real)
	case decimalKind:
		result.Real = c.clampReal(operand.Decimal.ToFloat())
	case stringKind:
		if result.Real, err = c.convertStringToReal(operand.Bytes); err == nil {
			result.Real, err = c.fitReal(result.Real)
		}
	default:
		result.Real, err = strconv.ParseFloat(string(c.formatNumber(operand)), 64)
	}
	return err
}

func (c *cast) clampReal(number float64) float64 {
	if number < 0 && c.clampsNegative() {
		return 0
	}
	return number
}

func (c *cast) convertStringToReal(text []byte) (float64, error) {
	if c.isBinaryLiteral {
		pattern, err := c.convertBinaryLiteral(text)
		return convertIntegerToReal(pattern, c.target.IsUnsigned()), err
	}
	if len(text) == 0 && !c.target.IsUnsigned() {
		return 0, nil
	}
	number, err := c.context.ParseReal(text)
	return c.clampReal(number), err
}

func (c *cast) hasDeclaredPrecision() bool { return c.target.Length >= 0 && c.target.Scale >= 0 }

var errScaleExceedsLength = sqltype.NewError(sqltype.CodeScaleExceedsLength,
	"For float(M,D), double(M,D) or decimal(M,D), M must be >= D (column '').")

// fitReal rounds and saturates number to DOUBLE(M,D) [UNSIGNED].
func (c *cast) fitReal(number float64) (float64, error) {
	fitted := number
	if c.hasDeclaredPrecision() {
		if c.target.Length < c.target.Scale {
			return 0, errScaleExceedsLength
		}
		factor := math.Pow10(int(c.target.Scale))
		if isFinite(number * factor) {
			fitted = math.Round(number*factor) / factor
		}
		if bound := math.Pow10(int(c.target.Length-c.target.Scale)) - 1/factor; math.Abs(fitted) > bound {
			fitted = math.Copysign(bound, fitted)
			if err := c.context.HandleOverflow(sqltype.NewOverflowError(sqltype.FormatReal(number), "DOUBLE")); err != nil {
				return 0, err
			}
		}
	}
	if fitted >= 0 || !c.target.IsUnsigned() {
		return fitted, nil
	}
	if c.target.Code == sqltype.TypeFloat {
		return 0, c.handleConstantOverflow(fitted, "Float")
	}
	return 0, c.handleConstantOverflow(fitted, "Double")
}

func (c *cast) convertToDecimal(result, operand *value) (err error) {
	var number decimal.Decimal
	switch c.sourceKind {
	case intKind:
		if number = decimal.FromInt(operand.Int); c.isIntegerUnsigned() {
			number = decimal.FromUint(uint64(c.clampInteger(operand.Int)))
		}
	case realKind:
		if !c.isInUnion || operand.Real >= 0 {
			var isExact bool
			if number, isExact = decimal.FromFloat(operand.Real); !isExact {
				return newInexactRealError(operand.Real)
			}
		}
	case decimalKind:
		number = c.clampDecimal(operand.Decimal)
	case stringKind:
		// Text without a number converts to zero without a warning.
		parsed, status, _ := decimal.Parse(operand.Bytes)
		number, err = c.clampDecimal(parsed), c.context.HandleDecimalStatus(status, newDecimalRangeError)
	default:
		number, _, err = decimal.Parse(c.formatNumber(operand))
	}
	if err == nil && c.hasDeclaredPrecision() {
		number, err = c.fitDecimal(number)
	}
	if result.Decimal = number; number.IsNegative() && c.target.IsUnsigned() {
		result.Decimal = decimal.Decimal{}
	}
	return err
}

func (c *cast) clampDecimal(number decimal.Decimal) decimal.Decimal {
	if number.IsNegative() && c.clampsNegative() {
		return decimal.Decimal{}
	}
	return number
}

// fitDecimal rounds and saturates number to DECIMAL(M,D).
func (c *cast) fitDecimal(number decimal.Decimal) (decimal.Decimal, error) {
	precision, scale := int(c.target.Length), int(c.target.Scale)
	newOverflowError := func() *sqltype.Error {
		return sqltype.NewOverflowError("Decimal", fmt.Sprintf("(%d, %d)", precision, scale))
	}
	switch {
	case precision < scale:
		return number, errScaleExceedsLength
	case number.CountIntegerDigits() > precision-scale:
		return decimal.GetMaximum(precision, scale, number.IsNegative()), c.context.HandleOverflow(newOverflowError())
	case number.Scale() == scale:
		return number, nil
	}
	rounded, status := number.Round(scale, decimal.HalfAwayFromZero)
	err := c.context.HandleDecimalStatus(status, newOverflowError)
	if err != nil || rounded.IsZero() || number.Scale() < scale || rounded.Compare(number) == 0 {
		return rounded, err
	}
	if c.context.IsWriteStatement() {
		c.context.AddWarning(sqltype.ErrTruncated)
		return rounded, nil
	}
	return rounded, c.context.HandleTruncation(sqltype.ErrTruncated)
}

func newInexactRealError(number float64) error {
	if math.IsInf(number, 0) {
		return fmt.Errorf("invalid data type: %s can't be convert to decimal'", sqltype.FormatReal(number))
	}
	return newInexactDecimalError(strconv.AppendFloat(nil, number, 'f', -1, 64))
}

// newInexactDecimalError says, in TiKV's words, why text is not exactly a decimal.
func newInexactDecimalError(text []byte) *sqltype.Error {
	switch _, status, err := decimal.Parse(text); {
	case errors.Is(err, decimal.ErrExponent):
		return sqltype.NewOverflowError("BIGINT", "")
	case err != nil && len(bytes.Trim(text, " \t\n\f\r")) == 0:
		return sqltype.NewError(sqltype.CodeOther, `"%s" is empty`, escapeInOctal(text))
	case err != nil:
		return sqltype.NewError(sqltype.CodeOther, `"%s" is invalid number`, escapeInOctal(text))
	case status == decimal.Overflow:
		return sqltype.NewError(sqltype.CodeOther, "parsing %s will overflow", text)
	}
	return sqltype.NewError(sqltype.CodeOther, "parsing %s will truncated", text)
}

func escapeInOctal(text []byte) (escaped []byte) {
	for _, character := range text {
		switch index := strings.IndexByte("\n\r\t\"\\", character); {
		case index >= 0:
			escaped = append(escaped, '\\', `nrt"\`[index])
		case character < ' ' || character > '~':
			escaped = append(escaped, '\\', '0'+character>>6, '0'+character>>3&7, '0'+character&7)
		default:
			escaped = append(escaped, character)
		}
	}
	return escaped
}
