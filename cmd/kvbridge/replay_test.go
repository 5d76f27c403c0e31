package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

func executeReplay(t *testing.T, input string, arguments ...string) (string, error) {
	command := newReplayCommand()
	var output strings.Builder
	command.SilenceUsage, command.SilenceErrors = true, true
	command.SetIn(strings.NewReader(input))
	command.SetOut(&output)
	command.SetArgs(arguments)
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestReplayRunsPrintedTraceOnCluster(t *testing.T) {
	printed, err := executeReplay(t, "", "--generate=200", "--seed=3", "--print")
	require.NoError(t, err)
	addresses := strings.Join(testcluster.Start(t, testcluster.Options{}).PlacementAddresses(), ",")
	// The second run meets the regions and timestamps that the first one left.
	for _, transportFlag := range []string{"--unary=false", "--unary"} {
		output, err := executeReplay(t, printed, "-", "--pd", addresses, transportFlag)
		require.NoError(t, err)
		require.Regexp(t, `^commands=[1-9]\d\d .* mismatches=0\n$`, output)
	}
}

func TestReplayReportsBadInput(t *testing.T) {
	output, err := executeReplay(t, "\n"+`{"op":"get","request":{"key":"a"},"expect":{"value":"1"}}`, "-")
	require.ErrorContains(t, err, `line 2 (get): value: expected "1", got ""`)
	require.Contains(t, output, "mismatches=1")
	_, err = executeReplay(t, "{\"op\":\"await\"}\r\n{\"op\":\"gte\"}\r\n", "-")
	require.ErrorContains(t, err, `line 2: unknown op "gte"`)
	_, err = executeReplay(t, "\n", "-")
	require.ErrorContains(t, err, "the trace has no steps")
	_, err = executeReplay(t, "", "-", "--generate=5")
	require.ErrorContains(t, err, "either a TRACE file or --generate")
}
