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
		{Name: "first row's error wins", File: "executor/pipeline.go", Original: "f.err == nil || step < f.step", Replacement: "f.err == nil"},
		{Name: "heap descends to the left at a tie", File: "executor/topn.go", Original: "!t.isAfter(heap[child], heap[child+1])", Replacement: "t.isAfter(heap[child+1], heap[child])"},
		{Name: "match search is shorter", File: "deflate/deflate.go", Original: "remainingCount /= 4", Replacement: "remainingCount /= 8"},
		{Name: "histogram depth triples", File: "analyze/histogram.go", Original: "h.bucketDepth *= 2", Replacement: "h.bucketDepth *= 3"},
	})
}
