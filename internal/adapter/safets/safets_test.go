package safets_test

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/adapter/safets"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const regionCount = 4

type fixture struct {
	*ownershiptest.Cluster
	t          *testing.T
	reporters  []*safets.Reporter
	aggregator *safets.Aggregator
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *ownershiptest.Cluster) {
		c.SplitEvenly(regionCount)
		f := &fixture{Cluster: c, t: t, aggregator: &safets.Aggregator{DB: c.Store, RefreshTopology: c.ListAdapters()[0].RefreshTopology}}
		for _, adapter := range c.ListAdapters() {
			f.reporters = append(f.reporters, &safets.Reporter{
				Regions: adapter.Manager, GetMinCommitTS: func(uint64) uint64 { return 0 },
				GetTimestamp: func(context.Context) (uint64, error) { return c.NextTimestamp(), nil },
			})
		}
		test(t, f)
	})
}

func (f *fixture) aggregateReports() uint64 {
	require.NoError(f.t, f.aggregator.Aggregate(f.t.Context()))
	safeTS, err := topology.ReadClusterSafeTS(f.t.Context(), f.Store)
	require.NoError(f.t, err)
	return safeTS
}

// setLock prewrites key at startTS, or removes its lock if startTS is 0.
func (f *fixture) setLock(key string, startTS uint64) {
	require.NoError(f.t, f.RunInRegion(f.t.Context(), key, 1, func(region *ownership.Region) error {
		return region.Range.Write(f.t.Context(), engine.WriteOptions{Keys: [][]byte{[]byte(key)}}, func(writer mvcc.Writer) error {
			if startTS == 0 {
				writer.DeleteLock([]byte(key))
			} else {
				writer.PutLock([]byte(key), &mvcc.Lock{Type: mvcc.LockDelete, StartTS: startTS, Primary: []byte(key)})
			}
			return nil
		})
	}))
}

func TestSafeTSPassesNoLockInAnyOrderOfReportsAndMoves(t *testing.T) {
	for seed := range uint64(10) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			random, locks := rand.New(rand.NewPCG(seed, 0)), map[string]uint64{}
			var safeTS uint64
			reader, regionSafeTS := &safets.Reader{Regions: f.ListAdapters()[0].Manager}, map[string]uint64{}
			for range 300 {
				key := ownershiptest.FormatKey(random.IntN(regionCount))
				switch action := random.IntN(10); {
				case action < 5:
					require.NoError(t, f.reporters[random.IntN(len(f.reporters))].Report(t.Context()))
				case action < 7:
					safeTS = f.aggregateReports()
					for _, startTS := range locks {
						require.LessOrEqual(t, safeTS, startTS, "seed %d", seed)
					}
				case action < 9:
					f.Transfer(key, f.ListAdapters()[random.IntN(len(f.reporters))])
				case locks[key] == 0:
					locks[key] = f.NextTimestamp()
					f.setLock(key, locks[key])
				default:
					f.setLock(key, 0)
					delete(locks, key)
				}
				time.Sleep(100 * time.Millisecond) // The reader's records expire.
				previousTS := regionSafeTS[key]
				regionSafeTS[key] = reader.ReadRegionSafeTS(t.Context(), f.GetRoute(key).Region.Id, math.MaxUint64)
				require.GreaterOrEqual(t, regionSafeTS[key], previousTS, "seed %d", seed)
				require.LessOrEqual(t, regionSafeTS[key], cmp.Or(locks[key], math.MaxUint64), "seed %d", seed)
			}
			require.Positive(t, safeTS)
		})
	}
}

func TestSafeTSAdvancesWithAMoveInEveryRound(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var previousRoundTS uint64
		for round := range 3 * regionCount {
			roundTS := f.NextTimestamp()
			for _, reporter := range f.reporters {
				_, err := reporter.Regions.RefreshTopology(t.Context(), f.ReadTopology().Sequence())
				require.NoError(t, err)
				require.NoError(t, reporter.Report(t.Context()))
			}
			key, destination := ownershiptest.FormatKey(round%regionCount), f.ListAdapters()[0]
			if f.GetOwner(key) == destination {
				destination = f.ListAdapters()[1]
			}
			f.Transfer(key, destination)
			require.GreaterOrEqual(t, f.aggregateReports(), previousRoundTS)
			previousRoundTS = roundTS
		}
	})
}
