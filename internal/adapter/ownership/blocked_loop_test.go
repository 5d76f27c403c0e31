package ownership_test

import (
	"errors"
	"testing"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestAdapterWithABlockedLoopLosesItsRegions(t *testing.T) {
	loops := map[string]*scheduler.Loop{}
	options := ownershiptest.Options{AdapterCount: 2, ConfigureAdapter: func(config *ownership.Config) {
		config.Engine.Loop = scheduler.NewLoop()
		loops[config.Address] = config.Engine.Loop
	}}
	ownershiptest.Run(t, options, func(t *testing.T, c *ownershiptest.Cluster) {
		c.Put("a", "1")
		owner, isBlocked, release := c.GetOwner("a"), make(chan struct{}), make(chan struct{})
		defer close(release)
		go loops[owner.Address].Events.Post(func() {
			close(isBlocked)
			<-release
		})
		<-isBlocked
		time.Sleep(30 * time.Second)
		var violation error
		if c.GetOwner("a") == owner {
			violation = errors.New("the adapter owns the region 30 s after its loop has blocked")
		}
		knownbug.Expect(t, "an adapter whose event loop is blocked keeps its regions", violation)
	})
}
