// Package deadlock finds cycles among the lock waits of a cluster. Every adapter
// sends its waits to one of them, which holds the wait-for graph.
//
// The owner of the first region runs the deadlock detector, as kvproto's Deadlock service. When it fails or
// moves, every adapter sends its current waits to the next one. The victim is the request that closes the
// cycle.
//
// Before the victim fails, its adapter confirms each other wait of the cycle with the adapter that holds it,
// so a finished wait causes no deadlock error. An adapter that cannot reach the detector notices that within
// 1.5 s, sends its waits through the placement leader, and appears in "kvbridge status". If that fails too
// for 5 s, it looks for cycles among the waits that placement can list, and fails /ready if it cannot reach
// placement. Waits older than 5 s are also exchanged through the store, which finds a cycle without any link
// between nodes. In these cases and after a reconnection, the victim is the wait that started last by its
// adapter's wall clock.
package deadlock
