package topology

import "github.com/tikv/client-go/v2/oracle"

// ComputeLeaseBound returns the greatest timestamp that a heartbeat covers, if issuedTS was
// the newest before it. The fence is revoked only after placement has issued a greater one.
func (a *Adapter) ComputeLeaseBound(issuedTS uint64) uint64 {
	return issuedTS + oracle.ComposeTS(a.LeaseDuration.Milliseconds(), 0)
}
