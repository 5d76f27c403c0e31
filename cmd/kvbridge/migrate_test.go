package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleaseRefusesClusterIDZero(t *testing.T) {
	command := newReleaseCommand()
	command.SilenceErrors, command.SilenceUsage = true, true
	command.SetArgs([]string{"--cluster-id", "0"})
	require.ErrorContains(t, command.ExecuteContext(t.Context()), "--cluster-id is 0")
}
