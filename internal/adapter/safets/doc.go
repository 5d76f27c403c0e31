// Package safets advances the cluster's safe timestamp: a timestamp at or below
// which no transaction can commit any more.
//
// Each adapter's Reporter stores bounds for the regions that it owns, and each
// adapter's Reader serves them. One adapter's Aggregator combines the reports and
// raises the cluster's value, which placement serves. See journal/safe-timestamp.md.
//
// A report is stored under the fence of the incarnation that scanned the locks, and a scan's result is
// reused only once that fence was found held. An adapter that was deposed during a pause raises nothing.
//
// # Lag
//
// Nothing commits at or below a region's safe timestamp. GetStoreSafeTS returns the minimum over the
// adapter's peers in the request's range, and placement's min-resolved-ts one stored value for the whole
// cluster, which never decreases.
//
//   - It normally lags by 1 to 2 s, and by another second for each 2,000 regions of one adapter.
//   - A region with 16,384 locks or more is scanned separately, and lags by up to six times the duration of
//     its adapter's scans of such regions.
//   - A prewritten lock holds it at its start timestamp. A pipelined transaction holds it below its last
//     broadcast min_commit_ts.
//   - An adapter reports up to 16 KiB of such regions, lowest first. Its other regions share the next lowest
//     value.
package safets
