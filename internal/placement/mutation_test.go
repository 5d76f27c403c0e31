package placement_test

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestTimestampLoopTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "loop ignores a failed confirmation", File: "pdgrpc/timestamp_loop.go", Test: "TestStreamGetsNoTimestampWithoutAConfirmation",
			Original:    "if b.err == nil {",
			Replacement: "if b.leadership != nil {",
		},
		{
			Name: "loop takes a request before the previous response", File: "pdgrpc/timestamp_loop.go", Test: "TestPipelinedTimestampRequestsAreAnsweredInOrder",
			Original:    "h.stream.Pause()",
			Replacement: "",
		},
		{
			Name: "loop buffers the responses that a client does not read", File: "pdgrpc/timestamp_loop.go", Test: "TestClientThatReadsNoResponseGetsABoundedNumberOfTimestamps",
			Original: " && h.stream.GetUnsentBytes() < maxUnsentBytes",
		},
	})
}
