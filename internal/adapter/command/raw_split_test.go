package command

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// The Java client splits at the first key of each raw ingest, unless that key is a region's bound.
func TestRawSplitAtTheFirstKeyOfAnIngestCanBeRepeated(t *testing.T) {
	f, key := newFixture(t), []byte("user/00000000")
	first := f.sendSplit(key, true)
	require.Nil(t, first.RegionError)
	var violation error
	if bound := first.Right.StartKey; !bytes.Equal(key, bound) {
		// The client compares its key with the bounds as they are.
		if bytes.Compare(key, bound) < 0 {
			f.context.RegionId, f.context.RegionEpoch = first.Left.Id, first.Left.RegionEpoch
		}
		if refusal := f.sendSplit(key, true).RegionError; refusal != nil {
			require.NotNil(t, refusal.KeyNotInRegion, refusal.Message)
			violation = fmt.Errorf("the second split failed: %s", refusal.Message)
		}
	}
	knownbug.Expect(t, "the Java client cannot repeat a raw ingest", violation)
}
