//go:build !fdb

package storeconn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/transport"
)

func TestClusterFileNamesBuildTag(t *testing.T) {
	_, err := Config{FDBClusterFile: "fdb.cluster"}.Open(t.Context(), transport.Security{})
	require.ErrorContains(t, err, "go build -tags fdb")
}
