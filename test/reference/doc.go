// Package reference sends the same requests to real TiKV and to kvbridge, and
// compares what the reference model does not cover. It needs tikv-server on PATH.
//
// It compares whole responses, including error texts but not identifiers, in these areas:
//
//   - Malformed contexts: 35 requests with each of 25 contexts, such as no peer, no epoch, an old term,
//     another cluster or an unknown enum value.
//   - Region bounds: Each command on a key below and above the region.
//   - Limits: Keys of 7,279 to 14,000 bytes; the exact size of refused entries; the largest value; a reply of
//     525 MiB; the steps that a failed ResolveLock keeps.
//   - Raw commands: Column families, TTLs, empty requests, inverted ranges, splits, and scans beside writes.
//   - BatchCommands: Empty and undecodable commands, another cluster, KvGC and health feedback.
//   - Error texts: The refusals that name a line of TiKV's source.
//   - Lock waits: Across a split, a flashback and a move of the deadlock detector.
//   - Flashback: Each command on a follower.
//   - Follower and stale reads: On leaders and followers, below and above the safe timestamp.
//   - Safe timestamp: On every peer, under pessimistic, prewrite and pipelined locks, and in a region without
//     one.
//   - Forwarding: Each command through tikv-forwarded-host.
//   - Execution details: The parts present and the counts of versions and bytes, on both transports, after
//     successes and errors.
//   - last_change_ts: 652 locks on random histories and behind 70 rollbacks.
//   - Panics: 23 requests that end a TiKV process and that kvbridge answers.
//   - Faults, on TiKV alone: A read in the future while PD is silent; a full disk.
//
// Not run on TiKV: the Raft and snapshot streams, a write with an unknown outcome, resource groups, a
// forwarding address outside the cluster, and the order of a wake-up and its sync, which no response shows.
package reference
