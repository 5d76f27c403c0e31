package migrate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/prometheus/common/expfmt"
	"github.com/tikv/pd/client/opt"
)

// minRedundantStoreCount is TiKV's default replica count. From this many stores on,
// another store has counted whatever one store has applied.
const minRedundantStoreCount = 3

// unreportedWriteMetrics maps TiKV's metrics of range deletions and ingested files
// to the label value that selects them. An empty value selects all series.
var unreportedWriteMetrics = map[string]string{
	"tikv_gcworker_gc_task_duration_vec": "unsafe_destroy_range",
	"tikv_storage_command_total":         "delete_range",
	"tikv_raftstore_write_cmd_total":     "delete_range",
	"tikv_import_ingest_duration":        "",
}

// storeCounter counts the writes of one TiKV process that its change feed omits.
type storeCounter struct {
	StartSeconds int64  `json:"start_seconds"`
	Count        uint64 `json:"count"`
	// IsValid is false if the store's status port did not answer.
	IsValid bool `json:"is_valid"`
}

// storeCounters is keyed by store id. It is empty for kvbridge.
type storeCounters map[uint64]storeCounter

func (c *cluster) listStores(ctx context.Context) (stores []*metapb.Store, err error) {
	err = c.callPlacement(ctx, "list the stores", func(ctx context.Context) (err error) {
		stores, err = c.store.GetPDClient().GetAllStores(ctx, opt.WithExcludeTombstone())
		return err
	})
	return stores, err
}

func (c *cluster) readStoreCounters(ctx context.Context) (storeCounters, error) {
	stores, err := c.listStores(ctx)
	if err != nil {
		return nil, err
	}
	counters := storeCounters{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, store := range stores {
		if isTiKVStore(store) {
			group.Go(func() {
				count, err := c.fetchUnreportedWriteCount(ctx, store.StatusAddress)
				if err != nil {
					c.logFailure(ctx, fmt.Sprintf("read the metrics of store %d, which --reuse-compare needs", store.Id), err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				counters[store.Id] = storeCounter{StartSeconds: store.StartTimestamp, Count: count, IsValid: err == nil}
			})
		}
	}
	group.Wait()
	return counters, context.Cause(ctx)
}

// isTiKVStore excludes adapters, which register no Git hash, and TiFlash.
func isTiKVStore(store *metapb.Store) bool {
	return store.GitHash != "" && !slices.ContainsFunc(store.Labels, func(label *metapb.StoreLabel) bool { return label.Key == "engine" && label.Value != "tikv" })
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
	} else if len(families) == 0 {
		return 0, errors.New("the status port returned no metrics")
	}
	for name, labelValue := range unreportedWriteMetrics {
		for _, metric := range families[name].GetMetric() {
			if labelValue == "" || len(metric.Label) == 1 && metric.Label[0].GetValue() == labelValue {
				count += uint64(metric.GetCounter().GetValue()) + metric.GetHistogram().GetSampleCount()
			}
		}
	}
	return count, nil
}

// checkUnchanged returns nil if TiKV has deleted no range and ingested no file between c and later.
func (c storeCounters) checkUnchanged(later storeCounters) error {
	all := storeCounters{}
	maps.Copy(all, c)
	maps.Copy(all, later)
	var unverifiedIDs []uint64
	for _, id := range slices.Sorted(maps.Keys(all)) {
		before, after := c[id], later[id]
		isSameProcess := before.StartSeconds == after.StartSeconds
		isComparable := isSameProcess && before.IsValid && after.IsValid
		if isComparable && after.Count != before.Count || !isSameProcess && after.Count > 0 {
			return fmt.Errorf("TiKV store %d has deleted a range or ingested a file since the last one", id)
		} else if !isComparable {
			unverifiedIDs = append(unverifiedIDs, id)
		}
	}
	if len(unverifiedIDs) > 1 || len(unverifiedIDs) == 1 && len(c) < minRedundantStoreCount {
		return fmt.Errorf("a range deletion or import since the last one cannot be excluded: TiKV stores %v have restarted, "+
			"joined or left, or their status ports did not answer", unverifiedIDs)
	}
	return nil
}
