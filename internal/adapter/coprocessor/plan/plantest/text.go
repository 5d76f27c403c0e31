// Package plantest gives tests a text form of types, values and case files.
package plantest

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/collation"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

var typeCodes = map[string]int32{
	"int": sqltype.TypeLongLong, "year": sqltype.TypeYear, "bit": sqltype.TypeBit,
	"float": sqltype.TypeFloat, "real": sqltype.TypeDouble, "decimal": sqltype.TypeDecimal,
	"varchar": sqltype.TypeVarchar, "char": sqltype.TypeString, "enum": sqltype.TypeEnum, "set": sqltype.TypeSet,
	"date": sqltype.TypeDate, "datetime": sqltype.TypeDatetime, "timestamp": sqltype.TypeTimestamp,
	"duration": sqltype.TypeDuration, "json": sqltype.TypeJSON, "vector": sqltype.TypeVector,
}

var typePattern = regexp.MustCompile(`^(u?)([a-z]+)(?:\((\d+)(?:,(\d+))?\))?(?:@(-?\d+))?$`)

func must[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

// ParseType parses [u]NAME[(LENGTH[,SCALE])][@COLLATION_ID]. The prefix u means
// UNSIGNED, and the only number of a temporal type is its FSP. The default
// collation is utf8mb4_bin, and an ENUM has the elements c, b and a.
func ParseType(text string) sqltype.FieldType {
	parts := typePattern.FindStringSubmatch(text)
	if parts == nil || typeCodes[parts[2]] == 0 {
		panic("invalid type " + text)
	}
	t := sqltype.NewFieldType(typeCodes[parts[2]], uint32(len(parts[1]))*sqltype.FlagUnsigned)
	t.CollationID, t.Charset = collation.UTF8MB4BinID, "utf8mb4"
	for index, field := range []*int32{&t.Length, &t.Scale, &t.CollationID} {
		if number := parts[3+index]; number != "" {
			*field = int32(must(strconv.ParseInt(number, 10, 32)))
		}
	}
	switch {
	case t.Kind == sqltype.KindTime || t.Kind == sqltype.KindDuration:
		t.Length, t.Scale = sqltype.Unspecified, t.Length
	case t.Kind == sqltype.KindEnum:
		t.Elements = []string{"c", "b", "a"}
	case t.IsBinaryString():
		t.Charset = "binary"
	}
	return t
}

// ParseValue parses NULL or a literal of the type. An ENUM is given by its number.
func ParseValue(t sqltype.FieldType, text string) (value sqltype.Value) {
	if text == "NULL" {
		return sqltype.Value{IsNull: true}
	}
	context := sqltype.NewContext()
	context.SQLMode = sqltype.ModeAllowInvalidDates
	isValid := true
	switch t.Kind {
	case sqltype.KindInt, sqltype.KindEnum:
		if t.IsUnsigned() {
			value.Int = int64(must(strconv.ParseUint(text, 10, 64)))
		} else {
			value.Int = must(strconv.ParseInt(text, 10, 64))
		}
	case sqltype.KindReal:
		value.Real = must(strconv.ParseFloat(text, 64))
	case sqltype.KindDecimal:
		number, status, err := decimal.Parse([]byte(text))
		value.Decimal, isValid = number, err == nil && status == decimal.Exact
	case sqltype.KindTime:
		var datetime sqltype.Time
		datetime, isValid = context.ParseTime([]byte(text), t.Code, must(t.GetFSP()))
		value.Int = int64(datetime)
	case sqltype.KindDuration:
		var duration sqltype.Duration
		duration, isValid = context.ParseDuration([]byte(text), must(t.GetFSP()), false)
		value.SetDuration(duration)
	default:
		value.Bytes = []byte(text)
	}
	if !isValid {
		panic("invalid literal " + text)
	}
	return value
}

// FormatValue returns NULL or the value as SQL displays it.
func FormatValue(t sqltype.FieldType, value *sqltype.Value) string {
	switch {
	case value.IsNull:
		return "NULL"
	case t.Kind == sqltype.KindInt && t.IsUnsigned():
		return strconv.FormatUint(uint64(value.Int), 10)
	case t.Kind == sqltype.KindInt:
		return strconv.FormatInt(value.Int, 10)
	case t.Kind == sqltype.KindReal:
		return sqltype.FormatReal(value.Real)
	case t.Kind == sqltype.KindDecimal:
		return value.Decimal.String()
	case t.Kind == sqltype.KindTime:
		return value.GetTime().String()
	case t.Kind == sqltype.KindDuration:
		return value.GetDuration().String()
	}
	return string(value.Bytes)
}

// FormatRows returns each row as its values separated by "|".
func FormatRows(schema []sqltype.FieldType, rows [][]sqltype.Value) []string {
	lines := []string{}
	for _, row := range rows {
		texts := make([]string, len(row))
		for index := range row {
			texts[index] = FormatValue(schema[index], &row[index])
		}
		lines = append(lines, strings.Join(texts, "|"))
	}
	return lines
}

// CurrentTime is the clock of tests that cast a TIME to a date.
func CurrentTime() time.Time { return time.Date(2020, time.February, 2, 3, 0, 0, 0, time.UTC) }

var (
	fieldPattern  = regexp.MustCompile(`(?:[^\s"]|"(?:\\.|[^"\\])*")+`)
	quotedPattern = regexp.MustCompile(`"(?:\\.|[^"\\])*"`)
)

// RunCases runs check as a subtest for each line of a file, apart from empty
// lines and comments. A line is "INPUT... => EXPECTED...". Fields are separated
// by spaces and can contain Go string literals.
func RunCases(t *testing.T, path string, check func(t *testing.T, inputs, expected []string)) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for index, line := range strings.Split(string(content), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		var sides [2][]string
		side := 0
		for _, field := range fieldPattern.FindAllString(line, -1) {
			if field == "=>" {
				side = 1
				continue
			}
			sides[side] = append(sides[side], quotedPattern.ReplaceAllStringFunc(field, func(literal string) string {
				return must(strconv.Unquote(literal))
			}))
		}
		t.Run(fmt.Sprint("line", index+1), func(t *testing.T) {
			t.Log(line)
			check(t, sides[0], sides[1])
		})
	}
}
