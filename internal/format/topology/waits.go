package topology

// WaiterFilterKey is the gRPC metadata that restricts kvproto's GetWaitForEntries to the
// waiters with the given decimal start timestamps. Earlier releases ignore it.
const WaiterFilterKey = "kvbridge-waiter-ts"

// RelayTargetKey is the gRPC metadata that makes the placement leader pass a call of
// kvproto's Deadlock service to the running adapter with the given address.
const RelayTargetKey = "kvbridge-relay-target"
