package replybudget

// A reply is never truncated, because client-go takes a short scan for the end of a region. The limit applies
// to scans, batch gets, their raw forms, lock scans, key histories and the values that a pessimistic lock
// returns. A refused command has no effect.
//
//   - A reply counts its keys and values and 128 bytes for each pair. A batch get of more than 256 keys
//     counts at least --inline-value-bytes for each, which allows 131,072 keys by default; client-go sends at
//     most 5,120.
//   - Regions split at 384 MiB, so client-go's scans of 256 rows stay below the default. After the error,
//     lower the scan's batch size or raise the flag.
//   - A read also counts the values that it loads ahead, up to 8 MiB. An adapter therefore runs about 32
//     pushed-down scans of wide rows at a time, which leave room for queries of up to 4 MiB. The others wait
//     for a tenth of their timeout, and then their clients retry. Eight reads at a time may load up to 4 MiB
//     more for their last page, so an aggregate of fewer than 256 rows rarely waits.
//   - A reply holds its part of the budget until it has been written to the connection, and takes twice its
//     size while it is encoded. It is never compressed.
//   - A reply below 16 KiB counts only once it is finished. Such a read is refused only if replies up to 1
//     MiB hold 256 MiB, and its own connection has unsent ones.
//   - kvbridge_reply_reserved_bytes and kvbridge_reply_refused_total show the budget's use.
