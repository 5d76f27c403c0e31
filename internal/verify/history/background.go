package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const operationTimeout = 5 * time.Second

// holdSafePoint keeps garbage collection, and its lock resolution, away from the running rounds and the change feed.
func (c *Checker) holdSafePoint(ctx context.Context) {
	interval, margin := c.config.SafePointMargin/2, c.config.SafePointMargin
	update := func(ttl time.Duration, safePoint uint64) {
		ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
		defer cancel()
		// The previous safe point stays in force if this fails.
		_, _ = c.clients[0].Store.GetPDClient().UpdateServiceGCSafePoint(ctx, "kvbridge-"+c.keyPrefix[len("history/"):len(c.keyPrefix)-1], int64(ttl.Seconds()), safePoint)
	}
	defer update(0, 0)
	for delay := min(time.Second, interval); clock.Sleep(ctx, delay) == nil; delay = interval {
		safePoint := c.timestamps.getFloor().issued
		if c.subscriber != nil {
			safePoint = min(safePoint, c.subscriber.GetResolvedTS())
		}
		for worker := range c.rounds {
			if r := c.rounds[worker].Load(); r != nil {
				r.mutex.Lock()
				for startTS := range r.transactions {
					safePoint = min(safePoint, startTS)
				}
				r.mutex.Unlock()
			}
		}
		if safePoint != 0 {
			update(2*outageTimeout, oracle.GoTimeToTS(oracle.GetTimeFromTS(safePoint).Add(-margin)))
		}
	}
}

// disruptRegions splits and moves the regions of the running rounds.
func (c *Checker) disruptRegions(ctx context.Context) {
	random := rand.New(rand.NewPCG(c.config.Seed, maxWorkerCount))
	httpClient := c.config.Security.NewHTTPClient(operationTimeout)
	defer httpClient.CloseIdleConnections()
	for clock.Sleep(ctx, c.config.DisruptionInterval) == nil {
		r := c.rounds[random.IntN(len(c.rounds))].Load()
		if r == nil {
			continue
		}
		key := []byte(choose(random, r.keys...))
		operationContext, cancel := context.WithTimeout(ctx, operationTimeout)
		var err error
		if random.IntN(2) == 0 {
			_, err = c.clients[0].Store.SplitRegions(operationContext, [][]byte{key}, false, nil)
		} else {
			err = c.moveRegion(operationContext, httpClient, key, random)
		}
		if cancel(); err == nil {
			c.updateReport(func(r *Report) { r.DisruptionCount++ })
		}
	}
}

func (c *Checker) moveRegion(ctx context.Context, httpClient *http.Client, key []byte, random *rand.Rand) error {
	placement := c.clients[0].Store.GetPDClient()
	region, err := placement.GetRegion(ctx, key)
	if err != nil || region == nil {
		return errors.Join(errors.New("no region found"), err)
	}
	var storeIDs []uint64
	for _, peer := range region.Meta.GetPeers() {
		if peer.StoreId != region.Leader.GetStoreId() {
			storeIDs = append(storeIDs, peer.StoreId)
		}
	}
	if len(storeIDs) == 0 {
		return fmt.Errorf("region %d has no follower", region.Meta.Id)
	}
	body := fmt.Appendf(nil, `{"name":"transfer-leader","region_id":%d,"to_store_id":%d}`, region.Meta.Id, choose(random, storeIDs...))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, placement.GetLeaderURL()+"/pd/api/v1/operators", bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}
