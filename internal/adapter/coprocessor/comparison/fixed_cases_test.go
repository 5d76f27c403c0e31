package comparison

import (
	"fmt"
	"strings"
	"testing"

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
	isKnownBug   bool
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
	return []fixedCase{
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
			expectedPart: "row \"2\"\nrow \"0\"\nrow \"3\"\nrow \"4\"\nrow \"1\"", isKnownBug: true,
		},
		{name: "large automaton", executor: matchPattern(newText(`\w{300}`)), expectedPart: "CompiledTooBig", isKnownBug: true},
		{name: "malformed plan", executor: plan.NewProjection(plan.NewColumnReference(7, intType)), expectedPart: "Invalid column offset", isKnownBug: true},
	}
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
		c := fixed.buildRequest()
		if err := fixed.checkAnswer(c.describeAnswer(c.evaluateLocally())); fixed.isKnownBug {
			knownbug.Expect(t, "coprocessor differences", err)
		} else {
			assert.NoError(t, err)
		}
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
