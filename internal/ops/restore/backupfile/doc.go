// Package backupfile decodes the files that FoundationDB's fdbbackup writes, and refuses each one that its writer
// cannot have left. fdbrestore is more lenient: it completes on a file that ends early, or waits for the rest forever.
//
// Range files and mutation logs consist of blocks, whose size is the last field of the file's name. A block has a
// little-endian format number and then strings, each after its big-endian 32-bit length. Every block but the last
// is padded with 0xff.
//
//   - A range file has its begin key, the pairs, and its end key. A later block starts with the last key
//     of the previous one, followed by that pair again.
//   - A mutation log has pairs. The key is a hash byte, a commit version and a part index. The parts of a version
//     are in order, between those of other versions, and together hold a 12-byte header and the mutations.
//   - A snapshot's manifest is JSON, and lists its range files.
//
// An encrypted file is a sequence of AES-256-GCM blocks of another size.
package backupfile
