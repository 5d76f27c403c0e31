// Package segment stores which keys are packed into sorted runs.
//
// A segment is a range of logical store keys, such as those of heads. Segments are disjoint, and
// none spans a region's bound. A key inside a segment is stored only in the segment's runs, and
// a key outside all segments only under its own store key. Runs are immutable, so every change
// is one commit of manifests. See journal/packed-rows-writes.md.
//
// # Format
//
// From format 3, the tables "h", "1", "3", "5" and "v" are packed, all as described here for heads. A segment
// is a range of the store keys of one table, within one region. A head inside a segment is stored only in the
// segment's runs, and the newest run that has its key decides. A head outside all segments is stored under
// its own key, as in format 2. From format 4, the table "l" can have segments too. Its keys outside them
// remain usual, and only those have sentinels.
//
//   - Manifest: Format (1); a MinLZ block of the segment's end key, the run count and the runs, newest first;
//     CRC-32C (4 bytes) of the store key without its part, and of the other fields. It continues in further
//     parts if it exceeds one store value.
//   - Run: Id; first key; last key; count of the values that hold blocks; count of all values; row count;
//     bytes of keys and values; stored bytes.
//
// A segment of "v" starts at "v", enc(key) and up to 8 further bytes. In place of enc(begin) its keys have
// "v", enc(key), those bytes padded with zeros to 8, and their count (1 byte), because the longest key would
// not fit if it were encoded twice. A garbage marker's value is one zero byte in a run.
//
// Runs never change. A writer stores new runs, and then in one commit replaces manifests and clears the runs
// or plain heads that they supersede. Runs that do not fit that commit are staged as chunks are. Readers
// depend on none of the sizes that the writer chooses.
package segment
