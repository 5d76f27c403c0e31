package sqltype

import (
	"bytes"
	"errors"
	"math"
	"strconv"
	"time"
)

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func isWhitespace(character byte) bool {
	return character == ' ' || character == '\t' || character == '\n' || character == '\f' || character == '\r'
}

func isPunctuation(character byte) bool {
	lower := character | 0x20
	return '!' <= character && character <= '~' && !isDigit(character) && (lower < 'a' || lower > 'z')
}

// cutWhile splits text after its longest prefix of accepted characters.
func cutWhile(text []byte, accepts func(byte) bool) (prefix, rest []byte) {
	length := 0
	for length < len(text) && accepts(text[length]) {
		length++
	}
	return text[:length], text[length:]
}

// parseDigits returns the value of digits, saturated above 32 bits.
func parseDigits(digits []byte) int {
	value := 0
	for _, digit := range digits {
		value = min(value*10+int(digit-'0'), math.MaxUint32+1)
	}
	return value
}

// parseFraction returns the digits after a decimal point as microseconds,
// rounded to fsp digits. The result can be one million.
func parseFraction(digits []byte, fsp int) int {
	digits = digits[:min(len(digits), fsp+1)]
	scaled := parseDigits(digits) * powersOfTen[fsp+1-len(digits)]
	return (scaled + 5) / 10 * powersOfTen[MaxFSP-fsp]
}

// timeTokens are the digit runs of a time literal and the separator after each.
// The longest form has six components, a fraction and two zone components.
type timeTokens struct {
	numbers    [9][]byte
	separators [9][]byte
	count      int
}

func (t *timeTokens) split(text []byte) bool {
	for len(text) > 0 {
		var number, separator []byte
		if number, text = cutWhile(text, isDigit); len(number) == 0 || t.count == len(t.numbers) {
			return false
		}
		t.count++
		switch {
		case len(text) == 0:
		case t.count == 3 && isWhitespace(text[0]):
			separator, text = cutWhile(text, isWhitespace)
		case (t.count == 3 && text[0] == 'T') || ((t.count == 6 || t.count == 7) && text[0] == 'Z'):
			separator, text = text[:1], text[1:]
		default:
			if separator, text = cutWhile(text, isPunctuation); len(separator) == 0 || len(text) == 0 {
				return false
			}
		}
		t.numbers[t.count-1], t.separators[t.count-1] = number, separator
	}
	return t.count > 0
}

func (t *timeTokens) isFollowedBy(index int, separator string) bool {
	return string(t.separators[index]) == separator
}

// cutZone removes a trailing "Z", "±hh", "±hhmm" or "±hh:mm" after the seconds.
// The location is nil if there is none.
func (t *timeTokens) cutZone() (location *time.Location, isValid bool) {
	last := 5
	if t.count > 6 && t.isFollowedBy(5, ".") {
		last = 6
	}
	zoneCount := t.count - last - 1
	if zoneCount <= 0 {
		if t.isFollowedBy(last, "Z") {
			return time.UTC, true
		}
		return nil, true
	}
	t.count = last + 1
	hours, minutes := t.numbers[last+1], t.numbers[last+2]
	isNegative := t.isFollowedBy(last, "-")
	if zoneCount > 2 || (!isNegative && !t.isFollowedBy(last, "+")) || (zoneCount == 2 && !t.isFollowedBy(last+1, ":")) {
		return nil, false
	}
	if len(hours) == 4 {
		hours, minutes = hours[:2], hours[2:]
	}
	offset := parseDigits(hours)*3600 + parseDigits(minutes)*60
	if len(hours) != 2 || (len(minutes) != 0 && len(minutes) != 2) ||
		parseDigits(minutes) > 59 || offset > 14*3600 || (isNegative && offset == 0) {
		return nil, false
	}
	if isNegative {
		offset = -offset
	}
	return time.FixedZone("", offset), true
}

// ExpandTwoDigitYear maps the years below 100 to 1970 through 2069.
func ExpandTwoDigitYear(year int) int {
	switch {
	case year < 70:
		return 2000 + year
	case year < 100:
		return 1900 + year
	}
	return year
}

// splitCompactDigits splits YYYYMMDD[hhmmss] or a prefix of YYMMDDhhmmss.
func splitCompactDigits(digits []byte) (components [6][]byte, isValid bool) {
	if len(digits) < 5 || len(digits) == 13 || len(digits) > 14 {
		return components, false
	}
	width := 2
	if len(digits) == 8 || len(digits) == 14 {
		width = 4
	}
	for index := range components {
		width = min(width, len(digits))
		components[index], digits = digits[:width], digits[width:]
		width = 2
	}
	return components, true
}

func (t *timeTokens) getFields(fsp int, keepsFraction bool) (fields TimeFields, isValid bool) {
	components, fraction := [6][]byte(t.numbers[:6]), []byte(nil)
	if t.count == 7 {
		fraction = t.numbers[6]
	}
	if t.count <= 2 {
		length := len(t.numbers[0])
		components, isValid = splitCompactDigits(t.numbers[0])
		if !isValid || (t.count == 2 && (!t.isFollowedBy(0, ".") || length < 10 || length%2 != 0)) {
			return fields, false
		}
		fraction = t.numbers[1]
	}
	if !keepsFraction {
		fraction = nil
	}
	fields = TimeFields{
		parseDigits(components[0]), parseDigits(components[1]), parseDigits(components[2]),
		parseDigits(components[3]), parseDigits(components[4]), parseDigits(components[5]),
		parseFraction(fraction, fsp),
	}
	if max(fields.Year, fields.Month, fields.Day, fields.Hour, fields.Minute, fields.Second) > math.MaxUint32 {
		return fields, false
	}
	if len(components[0]) == 2 && (t.count <= 2 || fields != TimeFields{}) {
		fields.Year = ExpandTwoDigitYear(fields.Year)
	}
	isValid = fields.carryMicroseconds()
	return fields, isValid
}

// ParseTime parses a date or time literal, rounding its fraction to fsp digits.
// With TypeUnspecified, the result is a DATE unless the literal has a time of day.
func (c *Context) ParseTime(text []byte, code uint8, fsp int) (result Time, isValid bool) {
	return c.parseTime(text, code, fsp, true)
}

// ParseTimeWithOwnFSP is ParseTime with as many fraction digits as follow the last
// point of text. A DATE drops the fraction without rounding.
func (c *Context) ParseTimeWithOwnFSP(text []byte, code uint8) (result Time, isValid bool) {
	fsp := 0
	if point := bytes.LastIndexByte(text, '.'); point >= 0 {
		fsp = min(len(text)-point-1, MaxFSP)
	}
	return c.parseTime(text, code, fsp, code != TypeDate)
}

func (t *timeTokens) inferTypeCode() uint8 {
	if length := len(t.numbers[0]); t.count == 3 || (t.count == 1 && length <= 8 && length != 7) {
		return TypeDate
	}
	return TypeDatetime
}

func (c *Context) parseTime(text []byte, code uint8, fsp int, keepsFraction bool) (result Time, isValid bool) {
	var tokens timeTokens
	if !tokens.split(bytes.TrimSpace(text)) {
		return 0, false
	}
	location, isValid := tokens.cutZone()
	if !isValid {
		return 0, false
	}
	if code == TypeUnspecified {
		code = tokens.inferTypeCode()
	}
	fields, isValid := tokens.getFields(fsp, keepsFraction)
	if !isValid {
		return 0, false
	}
	result, isValid = c.ValidateTime(fields, code, fsp)
	if !isValid || location == nil {
		return result, isValid
	}
	instant, exists := result.GetFields().toInstant(location)
	if !exists {
		return 0, false
	}
	return c.ValidateTime(GetTimeFields(instant.In(c.Location)), code, fsp)
}

// ConvertIntToTime interprets number as [YY]YYMMDD[hhmmss].
func (c *Context) ConvertIntToTime(number int64, code uint8, fsp int) (result Time, isValid bool) {
	switch {
	case number == 0 || number >= 1e12:
	case 101 <= number && number <= 691231:
		number = (number + 20000000) * 1e6
	case 700101 <= number && number <= 991231:
		number = (number + 19000000) * 1e6
	case 991231 < number && number <= 99991231:
		number *= 1e6
	case 101e6 <= number && number <= 691231235959:
		number += 20e12
	case 700101e6 <= number && number <= 991231235959:
		number += 19e12
	default:
		return 0, false
	}
	date := int(uint32(number / 1e6)) // TiKV keeps 32 bits.
	return c.ValidateTime(TimeFields{
		Year: date / 1e4, Month: date / 100 % 100, Day: date % 100,
		Hour: int(number / 1e4 % 100), Minute: int(number / 100 % 100), Second: int(number % 100),
	}, code, fsp)
}

// ConvertNumberToTime interprets the text of a real or decimal as a time. The
// fraction counts only if the integer part includes a time of day.
func (c *Context) ConvertNumberToTime(text []byte, code uint8, fsp int) (result Time, isValid bool) {
	integer, fraction, _ := bytes.Cut(text, []byte("."))
	number, err := strconv.ParseUint(string(integer), 10, 63)
	if err != nil && (errors.Is(err, strconv.ErrSyntax) || c.HandleOverflow(NewOverflowError("BIGINT", string(integer))) != nil) {
		return 0, false
	}
	if result, isValid = c.ConvertIntToTime(int64(number), code, fsp); !isValid {
		return 0, false
	}
	fields := result.GetFields()
	if len(integer) >= 9 && len(integer) <= 14 {
		fields.Microsecond = parseFraction(fraction, fsp)
	}
	if !fields.carryMicroseconds() {
		return 0, false
	}
	return c.ValidateTime(fields, code, fsp)
}
