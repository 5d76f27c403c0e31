// Package sortedrun stores sorted rows as an immutable list of blocks with an index.
//
// The keys of rows are logical store keys, such as those of heads, and an empty value is a tombstone.
// A run is a list of numbered values: first its blocks, and then its index. A block above the store's
// limit continues in the next values. A prefix is never reused, so a copy of a block never becomes stale.
//
// # Format
//
//   - Block: Format (1); CRC-32C (4 bytes) of the store key of its first value, the format and the rest; a
//     MinLZ block. A block of several rows has at most 3,900 bytes.
//   - Block, decompressed: Row count; each row's key length and value length; each row's key and value. At
//     most 256 KiB.
//   - Index: Length-prefixed blocks, of which the nth has the checksum of the index's nth store key. Their
//     rows map each block's last key to its first value's number, value count, row count, bytes of keys and
//     values, and filter. A run of one block has no index.
//   - Filter: Empty, or a Bloom filter of 16 bits a key. Probe i of 8 multiplies the key's XXH3 hash by
//     0x9e3779b97f4a7c15 to the power i, and scales the upper 32 bits to the filter's bit count. Bit 0 is the
//     first byte's lowest.
package sortedrun
