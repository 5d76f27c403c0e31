package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestOverloadOfSmallStoreKeepsLocksBrief(t *testing.T) {
	// In order of arrival, a lock would be held for 1.25 s.
	_, holdTime := loadModel{sessionCount: 500, storeConcurrency: 16, storeLatency: 20 * time.Millisecond}.measure(t)
	var violation error
	if holdTime >= 300*time.Millisecond {
		violation = fmt.Errorf("locks are held for %v", holdTime)
	}
	knownbug.Expect(t, "overload control takes a small store's backlog for its latency", violation)
}
