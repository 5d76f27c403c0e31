// Package packed answers queries on a logical table from the sorted runs that hold its rows.
//
// A read is a function of its queries and of the store at one version. Memory only saves store reads:
// runs are immutable, and a Directory knows at which versions its manifests are the store's.
// See journal/packed-rows-reads.md.
//
// Once the indexes of a segment are cached, a read costs:
//
//   - Point: One block: that of the newest run whose filter matches, or else the base's. A filter's false
//     positive, at most 1 in 500 for each run, costs a second round trip.
//   - Range: One round trip for each page of up to 1 MiB. The indexes give the blocks of every run that the
//     page needs, and each 16 of them are a concurrent query.
//
// A value above 4 KiB lies in chunks, which never change, so the chunk cache is never invalidated. Reads and
// foreground writes fill it. In a region whose recent cold reads needed chunks, the store read of up to 16
// heads also fetches the last 64 KiB of each key's chunks, so a cold get of a wide row is one round trip too.
// journal/wide-rows.md has the measurements.
//
// A read between segments needs no query once the owner has found no plain key in the region, about a second
// after its load. Runs are immutable, so the block cache is never invalidated. It holds indexes and decoded
// blocks, checkpoints fill it, and a block that only one scan has read is evicted first. Once it is full, a
// short read decodes a block in a reused buffer, and caches it only at its second recent miss.
//
// The owner keeps a region's manifests in memory, with the store versions at which they are certain. A read
// at any other version, during a manifest's commit or after a hand-over, takes them from the store. So a
// value that a manifest lists and the store lacks is always damage, and fails the reads of its rows. A region
// does not load if a gap between its segments has a run that is not staged, because that proves a lost
// manifest.
package packed
