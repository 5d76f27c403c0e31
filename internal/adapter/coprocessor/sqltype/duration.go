package sqltype

import (
	"bytes"
	"math"
	"strconv"
)

const (
	maxDurationHours       = 838
	maxDurationNanoseconds = (maxDurationHours*3600 + 59*60 + 59) * 1e9
	// maxDurationNumber is 838:59:59 as hhmmss.
	maxDurationNumber = maxDurationHours*10000 + 5959
)

// Duration is a TIME value, between -838:59:59 and 838:59:59.
type Duration struct {
	Nanoseconds int64
	FSP         uint8
}

func getAbsoluteValue(value int64) int64 { return max(value, -value) }

// NewDuration rounds nanoseconds to fsp fractional-second digits.
func NewDuration(nanoseconds int64, fsp int) (Duration, error) {
	if nanoseconds < -maxDurationNanoseconds || nanoseconds > maxDurationNanoseconds {
		return Duration{}, NewWrongValueError("NANOS", strconv.FormatInt(nanoseconds, 10))
	}
	step := int64(powersOfTen[9-fsp])
	rounded := (getAbsoluteValue(nanoseconds) + step/2) / step * step
	if nanoseconds < 0 {
		rounded = -rounded
	}
	return Duration{Nanoseconds: rounded, FSP: uint8(fsp)}, nil
}

// Round returns d with fsp fractional-second digits.
func (d Duration) Round(fsp int) Duration {
	// Rounding cannot leave the range, whose bounds are whole seconds.
	rounded, _ := NewDuration(d.Nanoseconds, fsp)
	return rounded
}

// Saturate limits d to the range of a TIME.
func (d Duration) Saturate() Duration {
	d.Nanoseconds = max(min(d.Nanoseconds, maxDurationNanoseconds), -maxDurationNanoseconds)
	return d
}

// Add returns the saturated sum, and whether it is exact.
func (d Duration) Add(other Duration) (sum Duration, isInRange bool) {
	sum = Duration{Nanoseconds: d.Nanoseconds + other.Nanoseconds, FSP: max(d.FSP, other.FSP)}
	return sum.Saturate(), sum == sum.Saturate()
}

func (d Duration) appendFormatted(output []byte, separator string) []byte {
	if d.Nanoseconds < 0 {
		output = append(output, '-')
	}
	nanoseconds := getAbsoluteValue(d.Nanoseconds)
	seconds := int(nanoseconds / 1e9)
	clock := TimeFields{Hour: seconds / 3600, Minute: seconds / 60 % 60, Second: seconds % 60, Microsecond: int(nanoseconds % 1e9 / 1e3)}
	return appendClock(output, separator, clock, int(d.FSP))
}

// AppendText appends d as "hh:mm:ss.ffffff".
func (d Duration) AppendText(output []byte) []byte { return d.appendFormatted(output, ":") }

// AppendNumber appends d as "hhmmss.ffffff".
func (d Duration) AppendNumber(output []byte) []byte { return d.appendFormatted(output, "") }

// String implements fmt.Stringer.
func (d Duration) String() string { return string(d.AppendText(nil)) }

// ConvertIntToDuration interprets number as hhmmss, or as a datetime if it is that long.
func (c *Context) ConvertIntToDuration(number int64, fsp int) (Duration, *Error) {
	if number < -maxDurationNumber || number > maxDurationNumber {
		if number >= 1e10 {
			if datetime, isValid := c.ConvertIntToTime(number, TypeDatetime, fsp); isValid {
				return datetime.GetTimeOfDay(), nil
			}
		}
		return Duration{}, NewOverflowError("Duration", strconv.FormatInt(number, 10))
	}
	// Each component has the sign of number.
	hours, minutes, seconds := number/10000, number/100%100, number%100
	if getAbsoluteValue(minutes) > 59 || getAbsoluteValue(seconds) > 59 {
		return Duration{}, NewWrongValueError("time", strconv.FormatInt(number, 10))
	}
	return Duration{Nanoseconds: (hours*3600 + minutes*60 + seconds) * 1e9, FSP: uint8(fsp)}, nil
}

func skipBlanks(text []byte) []byte { return bytes.TrimLeft(text, " \t") }

// cutNumber reads an unsigned 32-bit number.
func cutNumber(text []byte) (number int, rest []byte, isValid bool) {
	digits, rest := cutWhile(text, isDigit)
	number = parseDigits(digits)
	return number, rest, len(digits) > 0 && number <= math.MaxUint32
}

// cutDelimitedClock reads "h[:m[:s]]". The count of components is 0 on failure.
func cutDelimitedClock(text []byte) (clock [3]int, rest []byte, count int) {
	for count < len(clock) {
		var isValid bool
		if clock[count], rest, isValid = cutNumber(text); !isValid {
			return clock, nil, 0
		}
		count++
		next, hasColon := bytes.CutPrefix(skipBlanks(rest), []byte(":"))
		if !hasColon {
			break
		}
		text = skipBlanks(next)
	}
	return clock, rest, count
}

// cutClock reads the first form that matches: "d h[:m[:s]]", "h:m[:s]" or "hhmmss".
func cutClock(text []byte) (clock [3]int, rest []byte, isValid bool) {
	number, afterNumber, isValid := cutNumber(text)
	if !isValid {
		return clock, nil, false
	}
	if clock, rest, count := cutDelimitedClock(skipBlanks(afterNumber)); count > 0 {
		if clock[0] += 24 * number; clock[0] <= math.MaxUint32 {
			return clock, rest, true
		}
	}
	if clock, rest, count := cutDelimitedClock(text); count > 1 {
		return clock, rest, true
	}
	return [3]int{number / 10000, number / 100 % 100, number % 100}, afterNumber, true
}

// hasDatetimeShape reports whether text starts with 12 or 14 digits, or with a
// delimited date followed by a space or T.
func hasDatetimeShape(text []byte) bool {
	for index := range 3 {
		digits, rest := cutWhile(text, isDigit)
		switch {
		case index == 0 && (len(digits) == 12 || len(digits) == 14):
			return true
		case len(digits) == 0 || len(rest) == 0:
			return false
		case index == 2:
			return rest[0] == ' ' || rest[0] == 'T'
		case !isPunctuation(rest[0]):
			return false
		}
		text = rest[1:]
	}
	return false
}

// minStrictDurationLength is the length from which trailing characters make a literal invalid.
const minStrictDurationLength = 12

// ParseDuration parses a TIME literal or takes the clock of a DATETIME literal.
// With canSaturate, hours above the range give the nearest bound if the flags
// make overflow a warning.
func (c *Context) ParseDuration(text []byte, fsp int, canSaturate bool) (result Duration, isValid bool) {
	return c.parseDuration(text, fsp, canSaturate, true)
}

// ParseClockLiteral is a saturating ParseDuration with MaxFSP that does not recognize DATETIME literals.
func (c *Context) ParseClockLiteral(text []byte) (result Duration, isValid bool) {
	return c.parseDuration(text, MaxFSP, true, false)
}

func (c *Context) parseDuration(text []byte, fsp int, canSaturate, acceptsDatetime bool) (result Duration, isValid bool) {
	text, isNegative := bytes.CutPrefix(bytes.TrimSpace(text), []byte("-"))
	text = skipBlanks(text)
	clock, rest, isValid := cutClock(text)
	rest, hasPoint := bytes.CutPrefix(skipBlanks(rest), []byte("."))
	var fraction []byte
	if hasPoint {
		fraction, rest = cutWhile(rest, isDigit)
		isValid = isValid && len(fraction) > 0
	}
	if (!isValid || len(rest) > 0) && acceptsDatetime && hasDatetimeShape(text) {
		datetime, isValid := c.ParseTime(text, TypeDatetime, fsp)
		return datetime.GetTimeOfDay(), isValid
	}
	if !isValid || (len(rest) > 0 && len(text) >= minStrictDurationLength) || clock[1] > 59 || clock[2] > 59 {
		return Duration{}, false
	}
	nanoseconds := int64(maxDurationNanoseconds)
	if clock[0] > maxDurationHours {
		if !canSaturate || c.HandleOverflow(NewError(CodeOutOfRange, "DURATION OVERFLOW")) != nil {
			return Duration{}, false
		}
	} else {
		// The range check sees one digit more than fsp, before rounding.
		fraction = fraction[:min(len(fraction), fsp+1)]
		nanoseconds = int64(clock[0]*3600+clock[1]*60+clock[2])*1e9 + int64(parseDigits(fraction)*powersOfTen[9-len(fraction)])
	}
	if isNegative {
		nanoseconds = -nanoseconds
	}
	result, err := NewDuration(nanoseconds, fsp)
	if err == nil && len(rest) > 0 && clock[0] <= maxDurationHours {
		// Trailing characters of a short literal give at most a warning.
		_ = c.HandleTruncation(ErrTruncated)
	}
	return result, err == nil
}
