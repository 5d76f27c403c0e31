package topology

import (
	"strconv"
	"strings"
)

// retiredAddressPrefix and the store id replace the address of a retired
// adapter. The result has no port, so nothing can dial or advertise it.
const retiredAddressPrefix = "retired/"

// Retire removes the addresses of an adapter that belongs to the cluster that
// this data was copied from. It must hold no fence. Its regions fail over as
// those of any revoked adapter do.
func (c *Change) Retire(storeID uint64) {
	c.UpdateAdapter(storeID, func(adapter *Adapter) {
		adapter.Address, adapter.StatusAddress = retiredAddressPrefix+strconv.FormatUint(storeID, 10), ""
	})
}

// IsRetired reports whether Change.Retire was applied to the adapter.
func (a *Adapter) IsRetired() bool {
	return strings.HasPrefix(a.Address, retiredAddressPrefix)
}
