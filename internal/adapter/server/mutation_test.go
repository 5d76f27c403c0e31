package server_test

import (
	"runtime"
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestStreamTestsCatchBugs(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has socket loops")
	}
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "goroutine decodes from the connection's buffer", File: "loop.go", Test: "TestValuesOfEveryLengthReturnUnchanged",
			Original: "data = bytes.Clone(data)", Replacement: "_ = bytes.Clone(data)",
		},
		{
			Name: "loop serves another cluster's node", File: "loop.go", Test: "TestStreamOfAnotherClustersNodeIsRefused",
			Original: "l.service.config.ClusterID) != nil", Replacement: "l.service.config.ClusterID) != nil && false",
		},
		{
			Name: "long message bypasses the decoding budget", File: "loop.go", Test: "TestUndecodableMessageEndsItsStream",
			Original: "transport.AdmitMessage(message, data)", Replacement: "nil",
		},
		{
			Name: "closed stream keeps its charges", File: "batch.go", Test: "TestStreamIsPausedAtItsLimitsOnCommands",
			Original: "b.output.discard()",
		},
		{
			Name: "stream queues commands without a bound", File: "batch.go", Test: "TestStreamIsPausedAtItsLimitsOnCommands",
			Original: " || b.unstartedCount >= maxUnstartedCommands",
		},
	})
}
