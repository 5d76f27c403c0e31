// Package changedata serves TiKV's ChangeData service: the committed versions of a region, and
// resolved timestamps at or below which all of them have been sent. See docs/reference/change-data.md.
//
// A subscription first observes its range and then scans it, so each version is in the scan, in the
// subscription's queue, or in both. Every row has the type COMMITTED.
//
// # Limits
//
//   - Unsent rows, and 1 KiB for each subscription. Limit: 256 MiB, of which one connection gets a share, and
//     one stream a share of that. Past it: Writes continue. The written subscriptions end with "congested", and new
//     ones get server_is_busy. With less than a quarter free, a refusal closes a connection that has not read for 10 s.
//   - Streams. Limit: 4,096. Past it: RESOURCE_EXHAUSTED.
//   - Subscriptions of one stream to one region. Limit: 1,024. Past it: server_is_busy.
//   - Initial scans. Limit: 4 for each stream, as bulk work and no faster than the client reads. They leave
//     an eighth of the buffer free. Past it: They wait.
//
// # Tests
//
//	go test ./test/reference -run ChangeData    # the recording; with tikv-server on PATH, TiKV too
//	KVBRIDGE_JAVA_TEST=1 go test ./test/javaclient -run EveryVersion
package changedata
