package comparison

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestRecordedAnswersCatchBugs(t *testing.T) {
	mutation.Suite{SourceDirectory: "..", Test: "TestAnswersEqualRecordedTiKV", Expected: "TiKV's answer was not"}.Run(t, []mutation.Bug{
		{Name: "product loses its hidden digits", File: "decimal/arithmetic.go", Original: "min(scale, maxProductScale, productScale)", Replacement: "min(scale, 31, productScale)"},
		{Name: "first week needs three days", File: "sqltype/calendar.go", Original: "dayInFirstWeek = 4", Replacement: "dayInFirstWeek = 3"},
		{Name: "warning is dropped", File: "expression/result.go", Original: "e.context.AddWarning(warning)", Replacement: ""},
		{Name: "histogram depth triples", File: "analyze/histogram.go", Original: "h.bucketDepth *= 2", Replacement: "h.bucketDepth *= 3"},
	})
}
