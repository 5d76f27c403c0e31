package migrate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"sync"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/prometheus/common/expfmt"
)

var errChangedDuringComparison = errors.New("during the comparison; stop all front ends and imports, and run 'kvbridge migrate cut-over' again")

var errNoStatusPort = errors.New("'kvbridge migrate cut-over' must reach the status port of at least one TiKV store")

// unreportedWriteMetrics maps TiKV's histograms of range deletions and ingested files to the label value
// that selects them. An empty value selects all series. The counters of KvDeleteRange are omitted:
// TiKV publishes them late, so a change can stem from before the comparison.
var unreportedWriteMetrics = map[string]string{
	"tikv_gcworker_gc_task_duration_vec": "unsafe_destroy_range",
	"tikv_import_ingest_duration":        "",
}

type storeKey struct {
	flagName string
	storeID  uint64
}

// storeCounter counts the writes of one TiKV process that its change feed omits.
type storeCounter struct {
	startSeconds int64
	count        uint64
	// isValid is false if the store's status port did not answer.
	isValid bool
}

// storeCounters has no entries for adapters.
type storeCounters map[storeKey]storeCounter

func readStoreCounters(ctx context.Context, clusters []*cluster) (storeCounters, error) {
	counters := storeCounters{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, c := range clusters {
		stores, err := c.listStores(ctx)
		if err != nil {
			return nil, err
		}
		var lastErr error
		hasAnswer := false
		for _, store := range stores {
			if !isTiKVStore(store) || store.State == metapb.StoreState_Tombstone {
				continue
			}
			group.Go(func() {
				count, err := c.fetchUnreportedWriteCount(ctx, store.StatusAddress)
				if err != nil {
					slog.Warn("cannot read a store's counts of range deletions and ingested files", "cluster", c.flagName, "store", store.Id, "error", err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				counters[storeKey{c.flagName, store.Id}] = storeCounter{startSeconds: store.StartTimestamp, count: count, isValid: err == nil}
				hasAnswer, lastErr = hasAnswer || err == nil, err
			})
		}
		// Clients send UnsafeDestroyRange to every store, so one answer suffices.
		if group.Wait(); !hasAnswer && lastErr != nil {
			return nil, fmt.Errorf("--%s: %w: %w", c.flagName, errNoStatusPort, lastErr)
		}
	}
	return counters, nil
}

func (c *cluster) fetchUnreportedWriteCount(ctx context.Context, statusAddress string) (count uint64, _ error) {
	location := url.URL{Scheme: c.security.URLScheme(), Host: statusAddress, Path: "/metrics"}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location.String(), nil)
	if err != nil {
		return 0, err
	}
	request.Close = true
	response, err := c.security.NewHTTPClient(placementTimeout).Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("%s answered %s", request.URL, response.Status)
	}
	families, err := new(expfmt.TextParser).TextToMetricFamilies(response.Body)
	if err != nil {
		return 0, err
	}
	for name, labelValue := range unreportedWriteMetrics {
		for _, metric := range families[name].GetMetric() {
			if labelValue == "" || len(metric.Label) == 1 && metric.Label[0].GetValue() == labelValue {
				count += metric.GetHistogram().GetSampleCount()
			}
		}
	}
	return count, nil
}

// checkUnchanged fails if a store has counted a write between c and later.
func (c storeCounters) checkUnchanged(later storeCounters) error {
	for key, after := range later {
		before, isKnown := c[key]
		if !isKnown || before.startSeconds != after.startSeconds {
			before = storeCounter{isValid: true}
		}
		if before.isValid && after.count > before.count {
			return fmt.Errorf("TiKV store %d of --%s has deleted a range or ingested a file %w", key.storeID, key.flagName, errChangedDuringComparison)
		}
	}
	return nil
}
