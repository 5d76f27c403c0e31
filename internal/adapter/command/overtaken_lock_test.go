package command

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestLockRequestThatItsRetryOvertookSharesRoundTrips(t *testing.T) {
	const keyCount, maxRoundTripCount = 256, 20
	for _, valueBytes := range []int{64, 5000} {
		t.Run(fmt.Sprint(valueBytes), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := &meteredStore{DB: memkv.New()}
				s := &commandScript{fixture: newFixtureWithOwnership(t, ownership.Config{DB: store, LeaseDuration: time.Hour})}
				keys := buildKeys(keyCount)
				putVersion := func(version byte) (values [][]byte) {
					prewrite := s.buildPrewrite(s.allocateTS(), nil, keys...)
					for _, mutation := range prewrite.Mutations {
						mutation.Value = append(bytes.Repeat([]byte{version}, valueBytes), mutation.Key...)
						values = append(values, mutation.Value)
					}
					requireSuccess(s, s.KvPrewrite, prewrite)
					s.commitKeys(prewrite.StartVersion, keys...)
					return values
				}
				expected := putVersion(1)
				delayed := s.buildRowLocks(s.allocateTS(), keys)
				putVersion(2)
				requireSuccess(s, s.KvPessimisticLock, s.buildRowLocks(delayed.StartVersion, keys))

				store.peakQueryCount.Store(new(atomicmax.Value[int64]))
				store.isMetering.Store(true)
				startTime := time.Now()
				response := requireSuccess(s, s.KvPessimisticLock, delayed)
				store.isMetering.Store(false)
				require.LessOrEqual(t, int(time.Since(startTime)/roundTripTime), maxRoundTripCount)
				require.Equal(t, expected, response.Values)
			})
		})
	}
}
