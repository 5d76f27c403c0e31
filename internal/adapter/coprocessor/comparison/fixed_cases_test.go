package comparison

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// fixedCase is a request that no generator produces, with a part of TiKV's answer.
type fixedCase struct {
	name         string
	executor     *tipb.Executor
	expectedPart string
	// knownIssue is set if kvbridge gives another answer.
	knownIssue string
}

func listFixedCases() []fixedCase {
	intType, jsonType := plantest.ParseType("int"), plantest.ParseType("json")
	handle := plan.NewColumnReference(0, intType)
	newText := func(text string) *tipb.Expr {
		return plan.NewConstant(plantest.ParseType("varchar"), sqltype.Value{Bytes: []byte(text)})
	}
	matchPattern := func(pattern *tipb.Expr) *tipb.Executor {
		return plan.NewProjection(plan.NewCall(tipb.ScalarFuncSig_RegexpLikeSig, intType, newText("a"), pattern))
	}
	document := plan.NewCall(tipb.ScalarFuncSig_JsonArraySig, jsonType)
	cases := []fixedCase{
		{
			name: "long list of bytes", executor: matchPattern(newText(strings.Repeat("a", 70_000) + "\xff")),
			expectedPart: "[" + strings.Repeat("97, ", 70_000) + "255]",
		},
		{
			name: "escapes in a JSON path",
			executor: plan.NewProjection(plan.NewCall(tipb.ScalarFuncSig_JsonSetSig, jsonType, document,
				newText("$.\"e\u0301 é'\\\\\u00a0\u200b\ue000\U0001f600\U000e0001\u0378\".*"), document)),
			expectedPart: `e\\u{301} é'\\\\\\u{a0}\\u{200b}\\u{e000}😀\\u{e0001}\\u{378}`,
		},
		{
			name: "order of hash groups", executor: plan.NewAggregation([]*tipb.Expr{handle}),
			expectedPart: "row \"2\"\nrow \"0\"\nrow \"3\"\nrow \"4\"\nrow \"1\"",
		},
		{
			name:         "Unicode 17 in a JSON path",
			executor:     plan.NewProjection(plan.NewCall(tipb.ScalarFuncSig_JsonSetSig, jsonType, document, newText("$.\"\u20c1 \".*"), document)),
			expectedPart: strings.Trim(strconv.Quote("\u20c1 "), `"`),
		},
		{
			name: "pattern just above the size limit", knownIssue: "a pattern just above 10 MiB is evaluated",
			executor: matchPattern(newText(`\w{210}`)), expectedPart: "CompiledTooBig",
		},
		{
			name: "large alternation", knownIssue: "the size of a pattern omits alternatives",
			executor: matchPattern(newText(`(\w|-){300}`)), expectedPart: "CompiledTooBig",
		},
		{
			name: "many alternations", knownIssue: "the instruction limit refuses a pattern below 10 MiB",
			executor: matchPattern(newText(`(?:b|c){100000}`)), expectedPart: `row "0"`,
		},
		{name: "many groups", executor: matchPattern(newText(`(?:a){200000}`)), expectedPart: `row "0"`},
	}
	// Each pair has the highest count that TiKV accepts, and the lowest that kvbridge refuses.
	for format, counts := range map[string][2]int{
		`\w{%d}`: {209, 211}, `^b\w{1,%d}$`: {209, 211}, `\pL{%d,}`: {244, 246}, `\d{%d}`: {2046, 2050}, `\W{%d}`: {225, 226},
		`.{%d}`: {10485, 10486}, `[a-z0-9]{%d}`: {131069, 131073}, `é{%d}`: {163836, 163841}, `(?i)k{%d}`: {44430, 44432},
		`(\w+\s){%d}`: {206, 208}, `x|\w{%d}`: {209, 211}, `(?:\w|\W){%d}`: {10877, 87500}, `(?:a){%d}`: {327673, 327681},
		`(a){%d}`: {109224, 109227}, `(?:a?){%d}b`: {100821, 100825}, `(?:a+){%d}`: {145632, 145636}, `(?:ab||){%d}b`: {51398, 70000},
	} {
		for index, expectedPart := range []string{`row "0"`, "CompiledTooBig"} {
			pattern := fmt.Sprintf(format, counts[index])
			cases = append(cases, fixedCase{name: pattern, executor: matchPattern(newText(pattern)), expectedPart: expectedPart})
		}
	}
	return cases
}

// buildRequest applies the executor to the handles 0 to 4.
func (f fixedCase) buildRequest() *testCase {
	c := &testCase{
		schema: []sqltype.FieldType{plantest.ParseType("int")},
		dag:    plan.NewDAG(1, plan.NewTableScan(false, tableColumns[0].Column), f.executor),
		request: &wire.Request{
			Tp:     coprocessor.RequestTypeDAG,
			Ranges: []*wire.KeyRange{{Start: codec.EncodeRowKey(plantest.TableID, 0), End: codec.EncodeRowKey(plantest.TableID, 5)}},
		},
	}
	c.request.Data, _ = c.dag.Marshal()
	return c
}

func (f fixedCase) checkAnswer(answer string) error {
	if !strings.Contains(answer, f.expectedPart) {
		return fmt.Errorf("%s: the answer %.400q lacks %.100q", f.name, answer, f.expectedPart)
	}
	return nil
}

func TestFixedCasesEqualRecordedTiKV(t *testing.T) {
	for _, fixed := range listFixedCases() {
		t.Run(fixed.name, func(t *testing.T) {
			c := fixed.buildRequest()
			if err := fixed.checkAnswer(c.describeAnswer(c.evaluateLocally())); fixed.knownIssue != "" {
				knownbug.Expect(t, fixed.knownIssue, err)
			} else {
				assert.NoError(t, err)
			}
		})
	}
}

func TestFixedCasesEqualRunningTiKV(t *testing.T) {
	server := startReferenceServer(t)
	for _, fixed := range listFixedCases() {
		c := fixed.buildRequest()
		response, err := server.sendRequest(t.Context(), c.request)
		require.NoError(t, err, fixed.name)
		assert.NoError(t, fixed.checkAnswer(c.describeAnswer(response)))
	}
}

func TestEscapesOfNonASCIICodePointsEqualRunningTiKV(t *testing.T) {
	// A JSON path cannot contain a control character.
	const blockSize, lastControlCharacter = 4096, 0x9f
	server, jsonType := startReferenceServer(t), plantest.ParseType("json")
	document := plan.NewCall(tipb.ScalarFuncSig_JsonArraySig, jsonType)
	for first := rune(lastControlCharacter + 1); first <= utf8.MaxRune; first += blockSize {
		var key []byte
		for offset := range rune(blockSize) {
			key = utf8.AppendRune(key, first+offset)
		}
		path := newStringConstant(`$."` + string(key) + ` suffix".*`)
		c := fixedCase{executor: plan.NewProjection(plan.NewCall(tipb.ScalarFuncSig_JsonSetSig, jsonType, document, path, document))}.buildRequest()
		response, err := server.sendRequest(t.Context(), c.request)
		require.NoError(t, err)
		require.Contains(t, c.describeAnswer(response), " suffix")
		require.Equal(t, c.describeAnswer(response), c.describeAnswer(c.evaluateLocally()), "block at %U", first)
	}
}
