// Package confirmation proves, without a clock, that a lease holder has no successor. The placement
// leader and the adapters use it. A round asks all placement members in parallel which term they
// know as the latest, and asks the store if a member is late. See journal/confirmation-rounds.md.
//
// A connection to a member's client port starts with Preface, which the member answers with its
// identity. Each further byte gets one Report. A gRPC call would cost more than a read version.
//
// Two kinds of node need a confirmation:
//
//   - Placement leader. Before: Each timestamp and routing answer. The members confirm if: All others report
//     its term. Otherwise: It takes a read version.
//   - Adapter. Before: A raw, read-committed or maximum-timestamp read, a key error, a write that changes
//     nothing. The members confirm if: All report one term, whose last timestamp is within the adapter's
//     lease. This needs three members and format 3. Otherwise: It reads its fence at a fresh version.
//
// The lease lists one process of each member, its roster. Only those confirm, and only they, or their
// restarts on the same running machine, can take the lease over. A replacement enters the roster at the
// leader's next renewal.
//
// A round also asks the store once a member is late by twice the store's latency, or at least 2 ms and at
// most 20 ms. So a slow or missing member costs time, and fails no request.
// kvbridge_confirmation_rounds_total counts a node's rounds, and kvbridge_confirmation_store_rounds_total
// those that asked the store.
package confirmation
