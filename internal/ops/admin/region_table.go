package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/docker/go-units"

	"github.com/parvane/kvbridge/internal/format/tablekey"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// RegionTable prints as a table.
type RegionTable []Region

// computeCost returns the measure by which placement balances regions.
func (r Region) computeCost() float64 {
	load := topology.Load{ReadBytes: r.ReadBytesPerSecond, WrittenBytes: r.WrittenBytesPerSecond}
	if r.RequestsPerSecond != nil {
		load.Requests = *r.RequestsPerSecond
	}
	return load.Cost()
}

// SelectHottest returns up to limit regions with traffic, the busiest first.
func (regions RegionTable) SelectHottest(limit int) RegionTable {
	busy := slices.DeleteFunc(slices.Clone(regions), func(region Region) bool { return region.computeCost() == 0 })
	slices.SortStableFunc(busy, func(a, b Region) int { return cmp.Compare(b.computeCost(), a.computeCost()) })
	return busy[:min(limit, len(busy))]
}

// String returns the table.
func (regions RegionTable) String() string {
	var t table
	t.addLine("REGION\tADAPTER\tMIB\tREQUESTS/S\tREAD/S\tWRITTEN/S\tTABLES\tKEYS")
	for _, region := range regions {
		requests := "-"
		if region.RequestsPerSecond != nil {
			requests = fmt.Sprintf("%.0f", *region.RequestsPerSecond)
		}
		t.addLine("%d\t%d\t%d\t%s\t%s\t%s\t%s\t[%s, %s)", region.ID, region.OwnerID, region.SizeMiB, requests,
			units.BytesSize(region.ReadBytesPerSecond), units.BytesSize(region.WrittenBytesPerSecond), region.describeTables(), region.StartKey, region.EndKey)
	}
	return t.String()
}

// describeTables returns the IDs of the tables that the region can hold: "18", "18..20", "..20", "18.." or "-".
func (r Region) describeTables() string {
	const tablePrefixBytes = 9
	firstID, _ := tablekey.ParseIDs(r.StartKey)
	lastID, _ := tablekey.ParseIDs(r.EndKey)
	if lastID > 0 && len(r.EndKey) == tablePrefixBytes {
		lastID-- // The region ends before that table's first key.
	}
	switch {
	case firstID == 0 && lastID == 0:
		return "-"
	case firstID == 0:
		return fmt.Sprintf("..%d", lastID)
	case lastID == 0:
		return fmt.Sprintf("%d..", firstID)
	case firstID == lastID:
		return fmt.Sprint(firstID)
	}
	return fmt.Sprintf("%d..%d", firstID, lastID)
}
