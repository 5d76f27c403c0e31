package comparison

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/binaryjson"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// generator derives types, values and requests from a seed.
type generator struct {
	*rand.Rand
	// columns are those that the request's expressions refer to so far.
	columns []plan.Column
	// isSchemaFixed restricts column references to columns.
	isSchemaFixed bool
	// signatures are those of the generated calls.
	signatures []tipb.ScalarFuncSig
}

func newGenerator(name string, seed int) *generator {
	return &generator{Rand: rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(name))), uint64(seed)))}
}

func choose[Option any](g *generator, options ...Option) Option { return options[g.IntN(len(options))] }

// chooseText selects one of the alternatives in options, which are separated by "¦".
func (g *generator) chooseText(options string) string {
	return choose(g, strings.Split(options, "¦")...)
}

func (g *generator) isOneIn(count int) bool { return g.IntN(count) == 0 }

// joinTokens concatenates up to maxCount alternatives of options.
func (g *generator) joinTokens(maxCount int, options string) (text string) {
	for range g.IntN(maxCount + 1) {
		text += g.chooseText(options)
	}
	return text
}

func (g *generator) generateDigits(count int) string {
	digits, alphabet := make([]byte, count), choose(g, "0123456789", "0123456789", "0123456789", "9", "0", "0005", "49")
	for index := range digits {
		digits[index] = alphabet[g.IntN(len(alphabet))]
	}
	return string(digits)
}

func (g *generator) generateInteger() int64 {
	switch g.IntN(10) {
	case 0:
		return choose[int64](g, math.MinInt64, math.MaxInt32, math.MaxUint32, math.MinInt32, 256, 224, 512, 8385959, 366, 3652424, 838, 1e18) + g.Int64N(3) - 1
	case 1:
		return int64(g.Uint64()) >> g.IntN(64)
	case 2:
		number, _ := strconv.ParseInt(g.generateDateNumber(), 10, 64)
		return number
	case 3, 4:
		return g.Int64N(120) - 40
	}
	return g.Int64N(9) - 2
}

func (g *generator) generateDecimalText() string {
	if g.isOneIn(6) {
		return g.generateDateNumber() + "." + g.generateDigits(g.IntN(9))
	}
	integer := g.generateDigits(choose(g, 0, 1, 1, 1, 2, 3, 6, 9, 10, 18, 19, 20, 35, 60))
	fraction := g.generateDigits(min(choose(g, 0, 0, 1, 2, 2, 4, 9, 10, 18, 25, 30), 65-len(integer)))
	return g.chooseText("¦¦-") + cmp.Or(integer, "0") + "." + fraction
}

func (g *generator) generateReal() float64 {
	switch g.IntN(8) {
	case 0:
		return choose(g, 0, 0.5, 1, 1000, 0x1p63, 0x1p64, 1e15, 1e16, 1e-5, 1e-7, math.MaxFloat64, 1e-300, 5e-324, math.Pi) * choose(g, 1.0, -1)
	case 1:
		return math.Ldexp(g.Float64()-0.5, g.IntN(400)-200)
	case 2:
		return float64(g.generateInteger())
	case 3, 4:
		return (g.Float64() - 0.5) * choose(g, 2.0, 100)
	}
	number, _ := strconv.ParseFloat(g.generateDecimalText(), 64)
	return number
}

func (g *generator) generateTimeFields() (f sqltype.TimeFields) {
	if g.isOneIn(25) {
		return f
	}
	f = sqltype.TimeFields{
		Year: 1965 + g.IntN(80), Month: 1 + g.IntN(12), Day: 1 + g.IntN(31),
		Hour: g.IntN(24), Minute: g.IntN(60), Second: g.IntN(60), Microsecond: choose(g, 0, g.IntN(1e6)),
	}
	switch g.IntN(12) {
	case 0, 1:
		f.Year, f.Month, f.Day = choose(g, 0, 1, 99, 1900, 1970, 2000, 2038, 9999), choose(g, 1, 2, 12), choose(g, 1, 19, 29, 31)
	case 2:
		f.Month, f.Day = choose(g, 0, f.Month), choose(g, 0, f.Day)
	case 3: // Daylight saving time starts or ends in New York.
		f.Year, f.Month, f.Day, f.Hour = 2021, choose(g, 3, 11), choose(g, 14, 7), g.IntN(8)
	case 4, 5:
		f.Month, f.Day = choose(g, 1, 12), 1+(27+g.IntN(10))%31
	}
	if g.isOneIn(6) {
		f.Hour, f.Minute, f.Second, f.Microsecond = 23, 59, 59, 999999
	}
	return f
}

func (g *generator) generateDateNumber() string {
	f := g.generateTimeFields()
	return fmt.Sprintf("%04d%02d%02d%02d%02d%02d", f.Year, f.Month, f.Day, f.Hour, f.Minute, f.Second)[choose(g, 0, 0, 2):choose(g, 8, 14, 14, 6, 11)]
}

func (g *generator) generateFractionText() string {
	return choose(g, "", "."+g.generateDigits(g.IntN(9)))
}

func (g *generator) generateTimeText() string {
	if g.isOneIn(5) {
		return g.generateDateNumber() + g.generateFractionText()
	}
	f := g.generateTimeFields()
	date := fmt.Sprintf(g.chooseText("%04d-%02d-%02d¦%04d-%02d-%02d¦%d/%d/%d¦ %02d.%d.%d"), choose(g, f.Year, f.Year, f.Year%100), f.Month, f.Day)
	if g.isOneIn(4) {
		return date
	} else if g.isOneIn(10) {
		*choose(g, &f.Hour, &f.Minute, &f.Second) = choose(g, 24, 60, 61)
	}
	return fmt.Sprintf("%s%s%02d:%02d:%02d%s%s", date, g.chooseText(" ¦ ¦T"), f.Hour, f.Minute, f.Second,
		g.generateFractionText(), g.chooseText("¦¦¦¦¦¦¦¦¦Z¦+08:00¦-0330¦+15"))
}

func (g *generator) generateDurationText() string {
	layout := g.chooseText("%02d:%02d:%02d¦%d:%d:%d¦%d%02d%02d¦1 %d:%d:%d¦%d : %d : %d¦%[1]d:%[2]d¦%[1]d")
	return g.chooseText("¦¦-¦ - ") + fmt.Sprintf(layout, choose(g, g.IntN(24), g.IntN(900), 838), choose(g, 59, g.IntN(62)), choose(g, 59, g.IntN(62))) + g.generateFractionText()
}

func (g *generator) generateJSONText(depth int) string {
	if depth == 0 || g.isOneIn(3) {
		return choose(g, strconv.FormatFloat(g.generateReal(), 'g', -1, 64), g.generateDecimalText()+"0", strconv.FormatInt(g.generateInteger(), 10),
			g.chooseText("null¦true¦false¦-0¦1E400¦0e999999999999¦1e-330¦9223372036854775807¦18446744073709551616¦-9223372036854775809"),
			`"`+g.joinTokens(3, `a¦é¦\n¦\"¦\\¦\/¦\u00e9¦\ud83d\ude00¦\ud83d¦\u0001¦ `)+`"`)
	}
	parts, isObject := make([]string, g.IntN(4)), g.isOneIn(2)
	for index := range parts {
		if parts[index] = g.generateJSONText(depth - 1); isObject {
			parts[index] = strconv.Quote(g.chooseText(jsonKeys)) + ": " + parts[index]
		}
	}
	if isObject {
		return "{" + strings.Join(parts, ", ") + "}"
	}
	return "[ " + strings.Join(parts, ",") + "]"
}

const (
	jsonKeys      = "a¦b¦a¦b¦aa¦é¦a b"
	intervalUnits = "MICROSECOND¦SECOND¦second¦MINUTE¦HOUR¦DAY¦WEEK¦MONTH¦QUARTER¦YEAR¦SECOND_MICROSECOND¦MINUTE_MICROSECOND¦MINUTE_SECOND¦" +
		"HOUR_MICROSECOND¦HOUR_SECOND¦HOUR_MINUTE¦DAY_MICROSECOND¦DAY_SECOND¦DAY_MINUTE¦DAY_HOUR¦YEAR_MONTH"
	regexpAtoms = `a¦a¦b¦A¦é¦中¦ ¦.¦.¦\w¦\W¦\d¦\s¦\S¦\b¦\B¦^¦$¦\A¦\z¦\<¦\>¦\pL¦\p{Han}¦\P{Lu}¦\p{sc=Greek}¦\x61¦\u00e9¦\u{4e2d}¦\.¦\n¦ß¦σ¦` +
		`[a-c]¦[^a]¦[^\d\s]¦[[:alpha:]]¦[[:^upper:]é]¦[\w&&[^a]]¦[a-z--b]¦[ab~~bc]¦[]a]¦[-a]¦[a-]¦(?-u:\w)¦(?-u:\b)¦\b{end}`
)

func (g *generator) generateRegexp(depth int) (pattern string) {
	for range 1 + g.IntN(2) {
		atom := g.chooseText(regexpAtoms)
		if depth > 0 && g.isOneIn(3) {
			atom = g.chooseText("(¦(¦(¦(?:¦(?i:¦(?m:¦(?s:¦(?U:¦(?x:¦(?mR:¦(?-i:¦(?P<n>") + g.generateRegexp(depth-1) + g.chooseText("¦¦¦|¦|a") + ")"
		}
		pattern += atom + g.chooseText("¦¦¦¦¦¦*¦+¦?¦*?¦+?¦??¦{2}¦{0,2}¦{1,}¦|")
	}
	if g.isOneIn(15) {
		pattern += g.joinTokens(3, `(¦)¦[¦]¦{¦}¦{,2}¦{2,1}¦{ 1 }¦*¦\¦\1¦\Q¦(?=a)¦(?i)¦(?)¦-¦^¦&&¦#¦z-a¦\p{x}¦a{1001}`)
	}
	return pattern
}

// textClass selects the syntax of generated strings.
type textClass int

const (
	plainText textClass = iota
	shortText
	numberText
	timeText
	durationText
	intervalText
	jsonText
	pathText
	regexpText
	matchTypeText
	replacementText
	addressText
	encodedText
	textClassCount
)

func (g *generator) generateText(class textClass) string {
	text := g.generateTextOfClass(class)
	if position := g.IntN(len(text) + 1); g.isOneIn(15) {
		return text[:position] + g.chooseText("¦ ¦x¦.¦-¦0¦\xff¦\xe4\xb8¦\ufffd") + text[min(position+g.IntN(2), len(text)):]
	}
	return text
}

func (g *generator) generateTextOfClass(class textClass) string {
	switch class {
	case shortText:
		return g.joinTokens(2, "a¦a¦b¦A¦ ¦,¦é¦中¦%¦_¦\\")
	case numberText:
		return g.chooseText("¦¦¦ ¦+") + choose(g, g.generateDecimalText(), strconv.FormatInt(g.generateInteger(), 10), ".5", "fF") + g.chooseText("¦¦¦¦e2¦E-3¦e+18¦e70¦e-90¦e400")
	case timeText:
		return g.generateTimeText()
	case durationText:
		return choose(g, g.generateDurationText(), g.generateDurationText(), g.generateTimeText())
	case intervalText:
		return g.chooseText("¦¦-¦ ¦+") + g.generateDigits(choose(g, 1, 1, 1, 2, 2, 5, 19)) + g.joinTokens(choose(g, 0, 1, 4), ":1¦ 20¦.5¦-03¦.0000011")
	case jsonText:
		return g.generateJSONText(g.IntN(4))
	case pathText:
		return "$" + g.joinTokens(choose(g, 1, 2, 3), `.a¦.b¦.a¦[0]¦[0]¦[1]¦[last]¦[ last - 1 ]¦[5]¦."a b"¦ . é`) +
			g.joinTokens(choose(g, 0, 0, 0, 3), `.*¦[*]¦**.a¦**[0]¦**¦[0 to 1]¦[1 to last]¦[2 to 1]¦.""¦."\u0061"¦.1`)
	case regexpText:
		return g.generateRegexp(2)
	case matchTypeText:
		return g.joinTokens(3, "i¦c¦m¦s")
	case replacementText:
		return g.joinTokens(3, `x¦é¦\0¦\1¦\\¦$1¦\`)
	case addressText:
		return choose(g, g.joinTokens(8, "0:¦ffff:¦1aB:¦:")+g.chooseText("1¦:1¦1.2.3.4¦::¦:1%a"), g.joinTokens(4, "1.¦255.¦0.¦192.¦01.¦256.")+"7",
			"10.0.0.1", "::ffff:1.2.3.4", "abcd", strings.Repeat("\x00", 10)+g.chooseText("\x00\x00¦\xff\xff¦\x01\x00")+g.chooseText("abcd¦\x00\x00\x00\x01"))
	case encodedText:
		data := []byte(strings.Repeat(g.generateTextOfClass(plainText), choose(g, 1, 1, 9)))
		return choose(g, hex.EncodeToString(data), base64.StdEncoding.EncodeToString(data),
			g.joinTokens(3, "a¦\xd6\xd0¦\x80¦\xa3\xa0¦\xfe\x59¦\xaa\xa1¦\x81\x35\xf4\x37¦\x95\x32\x82\x36¦\x84\x31\xa5\x30"),
			g.chooseText("\x0b¦\x0b¦\x02¦\x20")+"\x00\x00\x00\x78\x9c\xcb\x48\xcd\xc9\xc9\x57\x28\xcf\x2f\xca\x49\x01\x00\x1a\x0b\x04\x5d"[:choose(g, 22, 22, 12)])
	default:
		return g.joinTokens(choose(g, 2, 8), "a¦a¦a¦b¦b¦A¦B¦ ¦ ¦,¦1¦٣¦é¦É¦ß¦Σ¦σ¦İ¦中¦文¦€¦😀¦\n¦\r¦\t¦\x00¦'¦\"¦\\¦_")
	}
}

func (g *generator) generateJSON(depth int) binaryjson.Value {
	if depth > 0 && !g.isOneIn(3) {
		members, elements := make([]binaryjson.Member, g.IntN(4)), []binaryjson.Value{}
		for index := range members {
			members[index] = binaryjson.Member{Key: []byte(g.chooseText(jsonKeys)), Value: g.generateJSON(depth - 1)}
			elements = append(elements, members[index].Value)
		}
		object, _ := binaryjson.NewObject(members)
		return choose(g, object, binaryjson.NewArray(elements...))
	}
	var encoded []byte
	switch g.IntN(12) {
	case 0, 1:
		return choose(g, binaryjson.Null, binaryjson.True, binaryjson.False)
	case 2:
		encoded = binaryjson.AppendBits(nil, choose[byte](g, binaryjson.TypeInt, binaryjson.TypeUint), uint64(g.generateInteger()))
	case 3, 4:
		encoded = binaryjson.AppendBits(nil, binaryjson.TypeDouble, math.Float64bits(choose(g, 1, g.generateReal())))
	case 5, 6, 7, 8:
		encoded = binaryjson.AppendString(nil, []byte(strings.ToValidUTF8(g.generateText(textClass(g.IntN(int(intervalText)))), "")))
	case 9:
		encoded = choose(g, binaryjson.AppendOpaque(nil, choose[byte](g, sqltype.TypeBlob, sqltype.TypeBit, sqltype.TypeDecimal), []byte(g.generateText(shortText))),
			sqltype.NewTime(g.generateTimeFields(), choose[uint8](g, sqltype.TypeDate, sqltype.TypeDatetime, sqltype.TypeTimestamp), 6).AppendJSON(nil),
			g.generateDuration(3).AppendJSON(nil))
	default:
		encoded = binaryjson.AppendBits(nil, binaryjson.TypeInt, g.Uint64N(3))
	}
	return binaryjson.View(encoded)
}

func (g *generator) generateDuration(fsp int) sqltype.Duration {
	microseconds := choose(g, 0, 59_999_999, g.Int64N(1e8), g.Int64N(864e8), g.Int64N(864e8), g.Int64N(4e12)) * choose[int64](g, 1, 1, -1)
	return sqltype.Duration{Nanoseconds: 1000 * microseconds}.Saturate().Round(fsp)
}

var (
	typeNames = map[sqltype.Kind]string{
		sqltype.KindInt: "int¦int¦int¦uint", sqltype.KindReal: "real¦real¦real¦float¦real(12,2)¦ureal",
		sqltype.KindDecimal: "decimal¦decimal¦decimal(65,30)¦decimal(10,2)¦udecimal(20,0)", sqltype.KindString: "varchar¦varchar¦varchar¦varchar(3)¦char(6)",
		sqltype.KindTime: "date¦datetime(0)¦datetime(3)¦datetime(6)¦timestamp(0)¦timestamp(6)", sqltype.KindDuration: "duration(0)¦duration(2)¦duration(6)",
		sqltype.KindJSON: "json", sqltype.KindVector: "vector", sqltype.KindEnum: "enum",
	}
	collationIDs = []int32{-46, -46, -46, -45, -224, -255, -309, -63, 63, 46, -47, -65, -87, -28, -248, -249}
	charsetsByID = map[int32]string{-63: "binary", 63: "binary", -47: "latin1", -65: "ascii", -87: "gbk", -28: "gbk", -248: "gb18030", -249: "gb18030"}
)

func (g *generator) withRandomCollation(t sqltype.FieldType) sqltype.FieldType {
	t.CollationID = choose(g, collationIDs...)
	t.Charset = cmp.Or(charsetsByID[t.CollationID], "utf8mb4")
	return t
}

func (g *generator) generateType(kind sqltype.Kind) sqltype.FieldType {
	t := g.withRandomCollation(plantest.ParseType(g.chooseText(typeNames[kind])))
	if kind == sqltype.KindJSON && !g.isOneIn(4) {
		t.Flags |= sqltype.FlagParseToJSON
	} else if kind == sqltype.KindInt && g.isOneIn(8) {
		t.Flags |= sqltype.FlagBoolean
	}
	return t
}

func (g *generator) generateValue(t sqltype.FieldType, class textClass) (value sqltype.Value) {
	switch value.IsNull = g.isOneIn(25); t.Kind {
	case sqltype.KindInt:
		if value.Int = g.generateInteger(); t.Code == sqltype.TypeYear {
			value.Int = choose(g, 0, 1901+g.Int64N(255))
		}
	case sqltype.KindEnum:
		value.Int = g.Int64N(4)
	case sqltype.KindReal:
		if value.Real = g.generateReal(); t.Code == sqltype.TypeFloat {
			value.Real = float64(float32(max(min(value.Real, math.MaxFloat32), -math.MaxFloat32)))
		}
	case sqltype.KindDecimal:
		value.Decimal = plantest.ParseValue(t, g.generateDecimalText()).Decimal
	case sqltype.KindTime:
		fields := g.generateTimeFields()
		if t.Code == sqltype.TypeTimestamp && fields != (sqltype.TimeFields{}) {
			fields = sqltype.GetTimeFields(time.Unix(max(min(fields.Normalize().Unix(), math.MaxInt32), 1), int64(1000*fields.Microsecond)).UTC())
		}
		fields.Microsecond -= fields.Microsecond % int(math.Pow10(sqltype.MaxFSP-int(t.Scale)))
		value.Int = int64(sqltype.NewTime(fields, t.Code, int(t.Scale)))
	case sqltype.KindDuration:
		value.SetDuration(g.generateDuration(int(t.Scale)))
	case sqltype.KindJSON:
		value.Bytes = g.generateJSON(choose(g, 0, 1, 2, 3, 3)).AppendEncoded(nil)
	case sqltype.KindVector:
		value.Bytes = binary.LittleEndian.AppendUint32(nil, choose[uint32](g, 3, 3, 3, 3, 3, 3, 3, 0, 20))
		for range value.Bytes[0] {
			value.Bytes = binary.LittleEndian.AppendUint32(value.Bytes, math.Float32bits(choose(g, 0, 1, 1, g.Float32(), -g.Float32(), choose[float32](g, 7, 3e38, 1e-30))))
		}
	default:
		value.Bytes = []byte(g.generateText(class))
	}
	return value
}
