package command

import (
	"bytes"
	"cmp"
	"slices"
)

// MayHaveRecord implements txn.Inputs.Records. An earlier owner can have records only of transactions that began
// before the region's transfer, or with a start timestamp that was up to Config.MaxStartTSLead ahead of placement.
func (e *execution) MayHaveRecord(key []byte, startTS uint64) bool {
	region, maxLead := e.owned.Range, cmp.Or(e.service.config.MaxStartTSLead, maxTimestampDrift)
	if e.command.class.IsBulk() || startTS <= addDuration(region.GetOwnedTS(), maxLead) || region.Engine().MayHaveWrittenRecord(key, startTS) {
		return true
	}
	if !slices.ContainsFunc(e.unreadKeys, func(other []byte) bool { return bytes.Equal(other, key) }) {
		e.unreadKeys = append(e.unreadKeys, key)
	}
	return false
}

// prefetchUnreadKeys overlaps the write's store commit. Otherwise the commit command
// would read these heads, and readers would meet the locks for that much longer.
func (e *execution) prefetchUnreadKeys() {
	if len(e.unreadKeys) > 0 {
		e.owned.Range.PrefetchHeads(e.ctx, e.unreadKeys)
	}
}
