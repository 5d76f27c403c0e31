package mvcc

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

const segmentRowCount = 40

func formatRowKey(index int) string { return fmt.Sprintf("row%05d", index) }

// packedTable is rows with two versions each, in segments of segmentRowCount.
type packedTable struct {
	*versionWriter
	manifests []*segment.Manifest
}

// newPackedTable also returns the size and the report of the table before it was packed.
func newPackedTable(t *testing.T, segmentCount int) (table packedTable, plainBytes int64, plainReport CheckReport) {
	table.versionWriter = &versionWriter{t: t, db: memkv.New()}
	for index := range 2 * segmentCount * segmentRowCount {
		table.appendVersion(formatRowKey(index/2), 1)
	}
	plainBytes, err := EstimateSize(t.Context(), table.db, Bounds{})
	require.NoError(t, err)
	plainReport = table.check()
	for start := 0; start < segmentCount*segmentRowCount; start += segmentRowCount {
		keys := HeadRange(Transactional, Span{[]byte(formatRowKey(start)), []byte(formatRowKey(start + segmentRowCount))})
		writer := sortedrun.NewWriter(segment.MakeRunPrefix(keys.Begin, segment.RunID{}), sortedrun.Options{BlockBytes: 200, Limits: table.db.Limits()})
		require.NoError(t, ScanStore(table, keys, func(pair kv.Pair) (bool, error) { return true, writer.Add(pair.Key, pair.Value) }))
		written, mutations := writer.Finish()
		manifest := &segment.Manifest{Keys: keys, Runs: []sortedrun.Run{written.Run}}
		table.commitMutations(slices.Concat(mutations, manifest.Encode(1000), []kv.Mutation{clearRange(keys)})...)
		table.manifests = append(table.manifests, manifest)
	}
	return table, plainBytes, plainReport
}

func (p packedTable) check() CheckReport {
	report, err := Check(p.t.Context(), p.db)
	require.NoError(p.t, err)
	return report
}

func TestPackingChangesNeitherSizeNorReport(t *testing.T) {
	table, plainBytes, plainReport := newPackedTable(t, 100)
	require.Equal(t, plainReport, table.check())
	report, err := CheckSpan(t.Context(), &shortVersionStore{DB: table.db, onNewVersion: func() {}}, CheckOptions{Concurrency: 1})
	require.NoError(t, err)
	require.Equal(t, plainReport, report)
	byteCount, err := EstimateSize(t.Context(), table.db, Bounds{})
	require.NoError(t, err)
	require.Equal(t, plainBytes, byteCount)
}

func TestSplitKeysPreferTheBoundsOfSmallSegments(t *testing.T) {
	for _, segmentCount := range []int{1, 3, 31} {
		table, _, _ := newPackedTable(t, segmentCount)
		keys, err := FindSplitKeys(t.Context(), table.db, Bounds{}, 2)
		require.NoError(t, err)
		require.Len(t, keys, 1)
		rowIndex, err := strconv.Atoi(string(keys[0][len("row"):]))
		require.NoError(t, err)
		require.InEpsilon(t, segmentCount*segmentRowCount/2, rowIndex, 0.1)
		require.Equal(t, segmentCount == 31, rowIndex%segmentRowCount == 0)
	}
}

func TestCheckReportsDamagedSegmentAndContinues(t *testing.T) {
	type damage func(m *segment.Manifest) []kv.Mutation
	setValue := func(valueIndex int) damage {
		return func(m *segment.Manifest) []kv.Mutation {
			return []kv.Mutation{{Key: m.Runs[0].MakeValueKey(valueIndex), Value: []byte("not a block")}}
		}
	}
	for _, c := range []struct {
		expected    string
		damage      damage
		lostPercent int
	}{
		{"fails its checksum", setValue(1), 100},
		{"values, expected", setValue(1000), 0},
		{"values, expected", func(m *segment.Manifest) []kv.Mutation {
			return []kv.Mutation{{Type: kv.Clear, Key: m.Runs[0].MakeValueKey(0)}}
		}, 100},
		{"is in no manifest", func(m *segment.Manifest) []kv.Mutation { return segment.ListClears(m.Keys)[:1] }, 100},
		{"is in no manifest", func(m *segment.Manifest) []kv.Mutation {
			return []kv.Mutation{{Key: makeChunkKey(segment.MakeRunPrefix(m.Keys.Begin, segment.RunID{Sequence: 9}), 0)}}
		}, 0},
		{"is stored inside the segment", func(m *segment.Manifest) []kv.Mutation { return []kv.Mutation{{Key: m.Runs[0].LastKey}} }, 0},
		{"starts inside the segment", func(m *segment.Manifest) []kv.Mutation {
			return (&segment.Manifest{Keys: kv.Range{Begin: m.Keys.Begin, End: kv.KeyAfter(kv.KeyAfter(m.Keys.End))}, Runs: m.Runs}).Encode(1000)
		}, 300},
		{"does not match its checksum", func(m *segment.Manifest) []kv.Mutation { return []kv.Mutation{{Key: m.Encode(1000)[0].Key}} }, 300},
	} {
		table, _, _ := newPackedTable(t, 3)
		table.commitMutations(c.damage(table.manifests[1])...)
		report := table.check()
		require.Contains(t, fmt.Sprint(report.Problems), c.expected)
		require.Equal(t, segmentRowCount*(300-c.lostPercent)/100, report.KeyCount, c.expected)
	}
}

func TestCheckAcceptsStagedRun(t *testing.T) {
	table, _, plainReport := newPackedTable(t, 1)
	prefix := segment.MakeRunPrefix(table.manifests[0].Keys.Begin, segment.RunID{Sequence: 9})
	table.commitMutations(kv.Mutation{Key: makeChunkKey(prefix, 0)}, kv.Mutation{Key: append(appendChunkID([]byte{stagingTable}, ChunkID{}), prefix...)})
	require.Equal(t, plainReport, table.check())
}
