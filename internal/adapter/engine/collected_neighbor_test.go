package engine

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// A retried commit whose record is missing above GetMaxCollectedTS would be reported as failed.
func TestWriteLearnsOfRecordsThatAnotherRegionHasCollected(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		c.archiveRows(listRowKeys(0, 20, 1))
		c.split("key0010")
		require.NoError(c.t, c.regions[0].CollectGarbage(c.t.Context(), 2*generationTS))
		// The next incarnation stands for an adapter that has not polled the safe point.
		c.move()
		o, key := c.regions[len(c.regions)-1], []byte("key0015")
		require.Zero(c.t, o.engine.GetMaxCollectedTS())

		var maxCollectedTS uint64
		var record *mvcc.Record
		findRecord := func() error {
			return o.Write(c.t.Context(), WriteOptions{Keys: [][]byte{key}}, func(w mvcc.Writer) (err error) {
				maxCollectedTS = o.engine.GetMaxCollectedTS()
				record, err = w.SeekRecord(key, testTSStep, testTSStep)
				return err
			})
		}
		err := findRecord()
		if errors.Is(err, ErrUnavailable) {
			err = findRecord()
		}
		require.NoError(c.t, err)
		require.Nil(c.t, record)
		require.EqualValues(c.t, 2*testTSStep, maxCollectedTS)
	})
}
