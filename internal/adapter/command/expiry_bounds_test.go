package command

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestLiveTransactionSurvivesPeerStallOfHalfAMinute(t *testing.T) {
	var violation error
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		defer f.startPeerStall()()
		time.Sleep(time.Minute)
		key := []byte("key")
		startTS := f.prewriteKeys("value", key)
		time.Sleep(26 * time.Second)
		defer time.AfterFunc(4*time.Second, func() { f.commitKeys(startTS, key) }).Stop()
		if status := f.checkPrewriteStatus(key, startTS); status.CommitVersion == 0 {
			violation = fmt.Errorf("the status check's action is %v", status.Action)
		}
	})
	knownbug.Expect(t, "a long write stall on another adapter expires a live transaction", violation)
}

func TestTimestampGapsDelaySerialChecksOfMissingLocksOnlyOnce(t *testing.T) {
	var violation error
	runWithFixture(t, func(t *testing.T, f *fixture) {
		defer f.repeatFault((*fixture).runLongTimestampGap)()
		startTimestamps := make([]uint64, 20)
		for index := range startTimestamps {
			startTimestamps[index] = f.allocateTS()
		}
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		for index, startTS := range startTimestamps {
			_, err := f.KvCheckSecondaryLocks(f.ctx, &kvrpcpb.CheckSecondaryLocksRequest{
				Context: f.context, Keys: [][]byte{fmt.Append(nil, index)}, StartVersion: startTS})
			require.NoError(t, err)
			if duration := time.Since(startTime); duration > 2*maxTimestampRecovery {
				violation = fmt.Errorf("%d checks took %v", index+1, duration)
				return
			}
		}
	})
	knownbug.Expect(t, "repeated outages delay each check of a missing lock", violation)
}
