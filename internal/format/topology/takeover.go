package topology

// RecordTakeover raises the TakeoverCount of storeID above every earlier value, also if
// release c28cc45, which drops the field, has rewritten the record.
func (c *Change) RecordTakeover(storeID uint64) {
	c.UpdateAdapter(storeID, func(adapter *Adapter) { adapter.TakeoverCount = max(adapter.TakeoverCount+1, c.header.sequence) })
}
