package topology

// WaiterFilterKey is the gRPC metadata that restricts kvproto's GetWaitForEntries to the
// waiters with the given decimal start timestamps. Earlier releases ignore it.
const WaiterFilterKey = "kvbridge-waiter-ts"

// RelayTargetKey is the gRPC metadata that makes the placement leader pass a call of
// kvproto's Deadlock service, or a command that resolves a transaction, to the running adapter with the given address.
const RelayTargetKey = "kvbridge-relay-target"

// ForwardedHostKey is client-go's gRPC metadata that makes an adapter pass a call to the adapter with the given address.
const ForwardedHostKey = "tikv-forwarded-host"
