// Package commitlog defines the stored form of an adapter's commit log.
//
// Each incarnation has one log. An entry holds the table mutations of one command
// and belongs to a stream, which is one region during one period of ownership. An
// entry is live unless it lies below the log's floor or its stream's floor, or a
// successor has adopted its stream. The data is the tables with the live entries applied.
//
// Invariant: if several logs have live entries for one key, the last entry of each
// leaves the same value. So logs need no order among themselves.
//
// # Format
//
// The data is the tables "l", "h", "v", "a", "q", "1", "3" and "5", and the segments, with the live entries
// of all logs applied. Any snapshot of the store, and so any FoundationDB backup, is consistent. It can lack
// the newest pessimistic locks, which only the witnesses have. Chunks and staging records are written
// directly, in the log record's transaction.
//
//   - Header: Format (1); a byte that is 1 if lock witnesses may hold further entries; floor; the sequence
//     number below which no entry will be added. From format 4, a recovery from the witnesses appends the
//     highest sequence number of the record that it adds.
//   - Record: Format (1 plain, 2 MinLZ block); length; entries. From format 4, the format has 128 added, and
//     the chain of the record's commit slot and a CRC-32C (4 bytes) of all earlier bytes follow.
//   - Chain: The highest sequence numbers of the slot's previous record, and before it of the earlier ones
//     that exceed all their successors. The slot's marker has the chain that includes its last record. A
//     record that a chain names must exist unless it is below the header's floor.
//   - Entry: Sequence number; stream; stream floor or 0; count; for each mutation its key with length, then 0
//     for a clear, or length + 1 and the value.
//   - References: From format 4, before an entry: 0; count; for each the index of a mutation, the distance
//     back to the sequence number of a source entry, the index of a mutation there, and a length. The entry's
//     value continues with that many last bytes of the source's.
//
// A stream is one region during one period of ownership. An entry is live unless its sequence number is below
// the header's floor or its stream's highest floor, or its stream is adopted. Entries apply in the order of
// their sequence numbers. If two logs have live entries for one key, they leave the same value. A record can
// repeat an earlier entry that handed a lock to a waiter; replay ignores the duplicate. A head refers to the
// lock that held its row, and the header's floor does not pass the source of a live entry.
package commitlog
