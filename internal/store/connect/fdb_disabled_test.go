//go:build !fdb

package connect

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
)

func TestClusterFileNamesBuildTag(t *testing.T) {
	_, err := Config{FDBClusterFile: "fdb.cluster"}.Open(t.Context(), transport.Security{})
	require.ErrorContains(t, err, "go build -tags fdb")
}
