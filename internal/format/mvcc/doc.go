// Package mvcc defines the locks, records and values of TiKV's data model and
// how they are laid out in the store.
//
// SQL timestamps are uint64, as on the wire. Keys are raw user keys unless a
// name says otherwise.
//
// # Tables
//
// The first byte of a key selects its table. No table starts with "\xfe" or "\xff", because "kvbridge
// restore" copies only the keys below those. enc(key) is the memcomparable encoding, and integers in keys are
// big-endian.
//
//   - "l", key: Lock.
//   - "h", key: Head of a key outside all segments.
//   - "e", enc(begin), part (4 bytes): Part of the manifest of the segment that starts at the store key
//     "begin".
//   - "r", enc(begin), run id, index (4 bytes): A value of one of that segment's runs.
//   - "v", enc(key), inverted commit timestamp: A record that is not in the head.
//   - "v", enc(key): Empty. Marks a head whose newest record is not a Put, for garbage collection.
//   - "a", generation (4 bytes), enc(key), inverted commit timestamp: An archived Put that is in no run, or
//     empty for a removed one.
//   - "q", generation (4 bytes), enc(key): Empty. Replaces the marker in "v", if the head says so.
//   - "g", incarnation: Commit log header.
//   - "w", stripe (1 byte), incarnation, highest sequence number, part (2 bytes): Part of a commit log
//     record.
//   - "x", incarnation, stream: Empty. A successor has adopted the stream.
//   - "y", incarnation, stream: The start key of the stream's region, or a zero byte for the first region. Lock
//     witnesses hold entries only of these streams. An empty value stands for any region.
//   - "c", enc(key), chunk id, index (4 bytes): Up to 16 KiB of a value.
//   - "s", attempt id, chunk or run key without its index: Empty. The value or run is staged and not yet
//     published. If this key would be too long, it ends in the table and the id, and its value is the chunk
//     or run key without its index.
//   - "i", chunk id, keyspace (1 byte), first key: Intent: a chunked value with the remaining steps of a
//     command.
//   - "m", incarnation, commit slot (2 bytes): Sequence number of the slot's last commit (8 bytes), and from
//     format 4 the slot's chain (package commitlog).
//   - "u": Import files (package upload), from format 3 on.
//   - "z", store key: Empty. That key exists (package sentinelkv), from format 4 on.
//   - "1" to "6", as "h" and "c": Heads and chunks of the raw API's three column families.
//   - "R": Regions, adapters, fences, heartbeats and safe timestamps (package topology).
//   - "P", name: Placement's records (package record).
//   - "F": The text "kvbridge format ", then the version in decimal.
//   - "Q", "b": Store binding: format (1, or 2 in data that began in an older format), then JSON with the
//     store's ID and addresses, the key prefix, the time of the last identity reset, and why no node may
//     start, if so.
//   - "Q", "p", random process id (8 bytes), slot (4 bytes): Commit number (8 bytes). Every commit of a node
//     writes one, which lets it detect a store that has gone back.
//   - "\xfe", "copy": Format (1), then JSON. It exists while "kvbridge restore" or promote-standby is
//     unfinished, and refuses nodes.
//
// A chunk id, run id or attempt id is the writer's incarnation and a sequence number, 8 bytes each, and is
// never reused.
//
// A key above 8,823 bytes can have only rollback records or a raw row. They are stored under its first 8,791
// bytes and its SHA-256 digest, so that every derived store key fits under the longest key prefix. No region
// bound exceeds 8,791 bytes, so a key and its stored form are in one region. The Value of each such record
// begins with the key's bytes past the first 8,192, after their length, so that scans can restore the keys
// and their order.
//
// # Values
//
// Integers are unsigned varints unless a size is given.
//
//   - Value: Length × 2, then the bytes; or length × 2 + 1, then incarnation, sequence number, optionally a
//     zero and the length-prefixed excerpt, and chunk length. From format 4, the CRC-32C of the content × 2^32
//     is added to that length.
//   - Record: Flags; commit timestamp (8 bytes); commit minus start timestamp; transaction source and last
//     change, if flagged; Value, for a Put or if flagged as carrying its key.
//   - Head: Flags; upper bounds of the history's and the rollbacks' timestamps (8 bytes each, if flagged);
//     archive pointers, if flagged; the newest record; the newest Put or Delete, if that is another record.
//   - Lock: Flags; primary; start timestamp (8 bytes); TTL, for_update_ts, transaction size, min_commit_ts;
//     secondaries; last change, generation, transaction source and rollback timestamps, if flagged; members,
//     for a shared set; Value.
//
// A value of up to --inline-value-bytes is stored inside its lock and then its record. A longer one is
// written to chunks once and never moved: a commit moves only its reference. A lock that exceeds one store
// value is itself stored in chunks. Readers need neither setting, so both can change between releases.
//
// From format 3, the reference to a chunked row of TiDB's row format 2 has an excerpt: the row with only its
// shortest columns, of up to 256 bytes each, after the length-prefixed ids of the others. It is at most an
// eighth of the row and no longer than an inline value. Queries read it in place of the chunks. Rows that
// were written earlier get one at their next update.
//
// # Old versions
//
// Each record of a key is in one of its head, the archive and the history table. A read of the newest version
// and a scan touch only heads. The bounds and pointers in the head let most commands prove that older records
// are irrelevant without reading them.
//
// A generation is a timestamp shifted right by 33 bits, a period of 33 s. An inline Put is archived under the
// generation of the version that replaces it, and the head keeps a pointer: its commit timestamp (8 bytes)
// and the difference of the two generations. A head has at most 8 pointers, and may keep one whose generation
// is below that of the GC safe point. Any other pointer without a record fails the command with a corruption
// error. A rollback that flags an archived Put rewrites it in place. All other old records go to the history
// table.
//
// From format 3 the archive also has segments, each within one generation. They differ from the others in two
// ways. A plain key can lie inside one, and overrides its runs; an empty value then means that the record was
// removed. And one can span a region's bound, after which it is never changed. The first of its regions to
// collect the generation removes it. A write in another region that then misses a record learns from that of
// the safe point, and is retried.
//
// # Commands larger than a store transaction
//
// A command that exceeds one store transaction has three steps:
//
//   - Stage. Writes: Chunks, each value under a staging record. A crash after it leaves: Invisible chunks,
//     collected once the writer's fence is revoked.
//   - Publish. Writes: The locks and records, or an intent if they exceed 1 MiB; deletes the staging records.
//     A crash after it leaves: An applied command.
//   - Roll forward. Writes: The intent's steps, each key within one step; the last deletes the intent. A
//     crash after it leaves: An intent, which the next owner replays before it serves.
//
// Readers of the command's keys wait until the last step. A region does not split, merge or move while it has
// an intent in progress.
package mvcc
