// Package upload stores the rows that clients send for import, from their upload until their ingest.
//
// A client sends each file to all peers of a region. The first of them claims the file's record and
// stages the rows, where no read sees them. The region's owner publishes a set of files with one
// Ingest record, applies their rows, and deletes that record. Every transaction that adds staged
// data conflicts on the file's record, so whoever replaces or deletes the record can clear the data.
//
// # Format
//
//   - "uf", UUID, region id, conf_ver, version: File: state (0 writing, 1 staged, 2 published, 3 ingested)
//     and keyspace, plus 128 for a downloaded file, a byte each; upload id; claiming adapter; timestamp; count and
//     bytes of the rows; greatest commit timestamp; frame count; largest frame; rows in frames; run count;
//     span.
//   - "ur", upload id, run prefix: The run's description as in a manifest, or empty while it is being
//     written. The run is in table "r", and no manifest lists it.
//   - "ud", upload id, frame index and part index (4 bytes each): Up to 64 KiB of a frame: rows; encoding (1
//     plain, 2 MinLZ block, plus 128 in a downloaded file); CRC-32C of the key without its part index and of
//     those bytes. A row is its key; its commit timestamp (8 bytes); in a downloaded file, the distance to its
//     start timestamp, its txn_source and 1 for an overlapped rollback (1 byte); and 0 for a Delete or the
//     length + 1 and the value.
//   - "ui", upload id of the first file: Ingest: keyspace, plus 128 once it is aborted (1 byte); timestamp
//     (8 bytes); span; the keys of its files without "uf".
//
// Downloaded files and aborted ingests exist from format 4.
//
// An upload id has the form of a chunk id. While an ingest's record exists, its rows count as written, and
// the tables can hold any part of them: the span's owner applies the remaining runs and all frames before it
// serves those keys. A run leaves "ur" in the commit that gives it a manifest or clears it.
package upload
