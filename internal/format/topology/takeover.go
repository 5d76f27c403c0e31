package topology

// RecordTakeover raises the TakeoverCount of storeID above every earlier value, also if
// release c28cc45, which drops the field, has rewritten the record. All calls in one change
// count as one, so that the value stays below the sequence numbers of later changes.
func (c *Change) RecordTakeover(storeID uint64) {
	takeoverCount := max(c.base.GetAdapter(storeID).TakeoverCount+1, c.header.sequence)
	c.UpdateAdapter(storeID, func(adapter *Adapter) { adapter.TakeoverCount = takeoverCount })
}
