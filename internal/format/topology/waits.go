package topology

// WaiterFilterKey is the gRPC metadata that restricts kvproto's GetWaitForEntries to the
// waiters with the given decimal start timestamps. Earlier releases ignore it.
const WaiterFilterKey = "kvbridge-waiter-ts"
