package transport_test

import (
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
)

func TestFormatFlagsPreservesAllowedCommonNames(t *testing.T) {
	for _, names := range [][]string{{"kvbridge", "billing, production", `the "quoted" name`}, {""}} {
		var parsed transport.Security
		flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
		parsed.AddFlags(flags)
		require.NoError(t, flags.Parse(transport.Security{AllowedCommonNames: names}.FormatFlags()))
		require.Equal(t, names, parsed.AllowedCommonNames)
	}
}
