package packer

// In format 3 a checkpoint writes heads, also raw ones, and the history table as compressed, sorted runs.
// Each of these tables is divided within a region into segments of up to about 8 MiB. The oldest runs of a
// segment are disjoint and form its base, and the newer ones are deltas. A region runs one of these
// operations at a time, and each takes effect in one commit:
//
//   - Checkpoint: One delta for each changed segment.
//   - Merge: Part of a checkpoint, and paced with it. The new rows absorb the newest deltas once they add up
//     to three times the oldest of those, and the base once all deltas reach 30 to 70% of it, in bytes or in
//     rows. That drops tombstones, and divides a segment that has grown. A checkpoint that a split, move or
//     shutdown waits for postpones merges above 64 KiB.
//   - Append: 64 KiB or more of rows above a segment's last extend its base, or start a new segment. A bulk
//     command that writes only such heads commits the run itself, so an import is written once.
//   - Cut: A split or range deletion rewrites the segment that has rows on both sides of its key, while the
//     region serves. Splits by size choose the bounds of segments.
//   - Join: In the background, neighbouring segments with up to 512 KiB together become one.
//   - Archive: One run for each generation in which the checkpoint has at least 16 old versions. These runs
//     are never merged or cut. A read of them takes one round trip for the manifests, and up to two for what
//     the block cache lacks.
//   - Range deletion: After the cuts, two more range clears in its single commit.
//   - Conversion: After upgrade-format, each adapter packs its plain heads and history, 4 MiB at a time and
//     for a quarter of the time. Until then a checkpoint writes plain heads beside them.
//
// A merge that meets a damaged block logs an error and leaves that run as it is, so writes continue. Chunks
// and the garbage queue are not packed. journal/packed-rows-writes.md has the measurements and the races.
//
// From format 4, a checkpoint that sets 64 KiB of locks in one gap packs them, with the plain locks that are
// there. A merge of all runs that leaves at most a block of locks stores them as plain keys again. If that
// merge was postponed, it follows in the background. See journal/packed-locks.md.
