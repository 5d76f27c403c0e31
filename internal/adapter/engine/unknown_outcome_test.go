package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

func TestUnsettledCommitEndsTheIncarnation(t *testing.T) {
	for name, run := range map[string]func(o *owner, injectFaults func(faultkv.CommitMatcher)) error{
		"write": func(o *owner, injectFaults func(faultkv.CommitMatcher)) error {
			injectFaults(nil)
			return o.put("other", 10, "value")
		},
		"checkpoint": func(o *owner, injectFaults func(faultkv.CommitMatcher)) error {
			injectFaults(nil)
			return runCheckpoint(o)
		},
		"ingest": func(o *owner, injectFaults func(faultkv.CommitMatcher)) error {
			injectFaults(faultkv.MatchWrittenKey([]byte("ui")))
			return o.ingest(o.stageFile(makeIngestRows(0, 2, "i")))
		},
	} {
		runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
			require.NoError(t, o.put("key", 10, "value"))
			require.Error(t, run(o, func(matches faultkv.CommitMatcher) {
				// The store refuses the retry of a commit whose result is unknown, and the fence is still held.
				o.faults.FailCommit(matches, kv.ErrUnknownResult)
				o.faults.FailCommit(matches, kv.ErrTransactionTooLarge)
			}), name)
			require.False(t, o.lease.IsValid(), name)
			require.Equal(t, "value", o.failOver().getAt("key", 10), name)
		})
	}
}
