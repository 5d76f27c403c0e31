package topology

import (
	"strconv"
	"strings"
)

// retiredAddressPrefix and the store id replace the address of a retired
// adapter. The result has no port, so nothing can dial or advertise it.
const retiredAddressPrefix = "retired/"

// Retire turns an adapter of the cluster that this data was copied from into a
// tombstone without addresses. It must hold no fence. Its regions fail over as
// those of a revoked adapter do.
func (c *Change) Retire(storeID uint64) {
	c.UpdateAdapter(storeID, func(adapter *Adapter) {
		adapter.Address, adapter.StatusAddress = retiredAddressPrefix+strconv.FormatUint(storeID, 10), ""
		adapter.State = AdapterRemoved
	})
}

// IsRetired reports whether Change.Retire was applied to the adapter.
func (a *Adapter) IsRetired() bool {
	return strings.HasPrefix(a.Address, retiredAddressPrefix)
}
