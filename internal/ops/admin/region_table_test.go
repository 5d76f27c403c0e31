package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
)

func TestRegionNamesItsTables(t *testing.T) {
	row := func(tableID int64) Key { return codec.EncodeRowKey(tableID, 5) }
	for expected, region := range map[string]Region{
		"-":      {EndKey: Key("tenant-alice")},
		"..18":   {EndKey: row(18)},
		"18..":   {StartKey: row(18)},
		"18..20": {StartKey: row(18), EndKey: row(20)},
		"18":     {StartKey: row(18), EndKey: row(19)[:9]},
	} {
		require.Equal(t, expected, region.describeTables())
	}
}

func TestHottestRegionsAreOrderedByRequestsAndBytes(t *testing.T) {
	regions := RegionTable{{ID: 1, RequestsPerSecond: new(0.0)}, {ID: 2, RequestsPerSecond: new(100.0)}, {ID: 3, WrittenBytesPerSecond: 8 << 20}}
	require.Equal(t, regions[2:], regions.SelectHottest(1))
	require.Equal(t, ""+
		"REGION  ADAPTER  MIB  REQUESTS/S  READ/S  WRITTEN/S  TABLES  KEYS\n"+
		"3       0        0    -           0B      8MiB       -       [, )\n"+
		"2       0        0    100         0B      0B         -       [, )\n", regions.SelectHottest(5).String())
}
