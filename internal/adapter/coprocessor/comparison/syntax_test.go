package comparison

import (
	"os"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/ucd"
)

// callGenerators are the families for the inputs that random arguments seldom reach.
var callGenerators = map[string]func(g *generator, seed int) *tipb.Expr{
	"pattern": (*generator).generatePatternCall, "property": (*generator).generatePropertyCall, "document": (*generator).generateDocumentCall,
	"compression": (*generator).generateCompressionCall, "lowercase": (*generator).generateLowercaseCall,
}

func newStringCall(signature tipb.ScalarFuncSig, resultType string, arguments ...string) *tipb.Expr {
	call := plan.NewCall(signature, plantest.ParseType(resultType))
	for _, argument := range arguments {
		call.Children = append(call.Children, newStringConstant(argument))
	}
	return call
}

const patternTokens = `a¦b¦é¦A¦1¦2¦0¦ ¦#¦(¦)¦(¦)¦[¦]¦[¦]¦[^¦-¦--¦&&¦~~¦^¦$¦.¦*¦+¦?¦{¦}¦,¦{1,2}¦{2,1}¦|¦\¦\b¦\B¦\b{¦start¦\d¦\W¦\p¦\P¦L¦\p{¦sc=¦gc!=¦` +
	`Greek¦\x¦\u¦FF¦D800¦\x{¦(?¦(?i)¦(?x)¦(?-u)¦(?:¦(?<¦(?P<¦(?<n>¦>¦<¦=¦!¦:¦i¦m¦[:alpha:]¦[:^digit:]¦99999999999¦\<¦\z¦` + "\n¦\r\n"

func (g *generator) generatePatternCall(int) *tipb.Expr {
	pattern := g.chooseText("¦¦(?x)¦(?-u)") + g.joinTokens(7, patternTokens)
	if g.isOneIn(30) {
		pattern = g.chooseText("a¦[a]¦[b[a&&[ab]]]")
		for range 90 + g.IntN(70) {
			pattern = g.chooseText("(¦(a¦(?:a|¦(x?") + pattern + g.chooseText(")¦)¦)?¦[ab])")
		}
	}
	return newStringCall(tipb.ScalarFuncSig_RegexpReplaceSig, "varchar", "ab A1 é-b\n{x}, aab#", pattern, `<\0>`)
}

// listPropertyLines returns the lines of package ucd's tables, split into their fields.
var listPropertyLines = sync.OnceValue(func() (lines [][]string) {
	content, err := os.ReadFile("../ucd/tables.txt")
	if err != nil {
		panic(err)
	}
	for line := range strings.Lines(string(content)) {
		if fields := strings.Split(line, ";"); len(fields) == 3 && fields[0] != "" {
			lines = append(lines, fields)
		}
	}
	return lines
})

// generatePropertyCall takes each class in turn, and matches it against the code points around its bounds.
func (g *generator) generatePropertyCall(seed int) *tipb.Expr {
	fields := listPropertyLines()[seed%len(listPropertyLines())]
	name, value := choose(g, strings.Fields(fields[0])...), choose(g, strings.Split(fields[1], " ")...)
	class, _ := ucd.LookupName(name)
	if value != "" {
		class, _ = ucd.LookupValue(name, value)
		name = choose(g, value, name+"="+value, name+":"+value, name+"!="+value)
	}
	text := []byte("a")
	for _, bounds := range class {
		text = append(text, string([]rune{bounds[0] - 1, bounds[0], bounds[1], bounds[1] + 1, g.Int32N(0x20000)})...)
	}
	return newStringCall(tipb.ScalarFuncSig_RegexpReplaceSig, "varchar", string(text), g.chooseText(`\p¦\p¦\P¦(?i)\p`)+"{"+name+"}", "")
}

const documentTokens = `[¦]¦{¦}¦"¦"¦"a"¦"a":¦:¦,¦,¦ ¦0¦1¦-¦.¦e¦E+¦e-¦999¦99999999999¦null¦tru¦false¦\¦\u¦\ud83d¦\ude00¦00e9¦\n¦é¦` + "\n¦\t"

func (g *generator) generateDocumentCall(int) *tipb.Expr {
	text := g.chooseText(`¦"¦[¦{"a":¦1`) + g.joinTokens(6, documentTokens)
	if g.isOneIn(4) {
		return newStringCall(tipb.ScalarFuncSig_JsonUnquoteSig, "varchar", `"`+text+`"`)
	}
	call := newStringCall(tipb.ScalarFuncSig_CastStringAsJson, "json", strings.Repeat("[", choose(g, 0, 0, 0, 0, 0, 127))+text)
	call.FieldType.Flag |= sqltype.FlagParseToJSON
	return call
}

// generateCompressionCall reaches every block type, the limits on code lengths, and matches at the edge of the window.
func (g *generator) generateCompressionCall(int) *tipb.Expr {
	size := choose(g, g.IntN(100), g.IntN(5000), g.IntN(150_000), 32767+g.IntN(12), 65536-g.IntN(300))
	alphabetSize, isSkewed, matchShare := choose(g, 256, 1+g.IntN(256)), g.isOneIn(3), g.IntN(4)*g.IntN(20)
	data := []byte{0}
	for len(data) < size {
		switch {
		case g.IntN(200) < matchShare:
			distance := min(choose(g, 1+g.IntN(1<<g.IntN(17)), 32504+g.IntN(5)), len(data))
			for range 3 + g.IntN(1<<g.IntN(10)) {
				data = append(data, data[len(data)-distance])
			}
		case isSkewed:
			data = append(data, byte(g.IntN(1<<g.IntN(9))*g.IntN(4)*g.IntN(4)/9))
		default:
			data = append(data, byte(g.IntN(alphabetSize)))
		}
	}
	return newStringCall(tipb.ScalarFuncSig_Compress, "varchar", string(data[:size]))
}

// generateLowercaseCall searches a letter, which can be new in Unicode 16 or 17, by the lower case of it or of a sigma beside it.
func (g *generator) generateLowercaseCall(int) *tipb.Expr {
	letter := choose[rune](g, 0x1c88, 0xa7ca, 0xa7d2, 0xa7da, 0x10d50, 0x16ea0, 0x897, 0x391) + g.Int32N(6)
	text := g.chooseText("¦a") + string(letter) + "Σ" + g.chooseText("¦'¦'a¦"+string(letter))
	target := choose(g, "σ", "ς", string(ucd.AppendLowercase(nil, utf8.AppendRune(nil, letter))))
	return newStringCall(tipb.ScalarFuncSig_InstrUTF8, "int", text, target)
}
