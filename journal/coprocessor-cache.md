# The coprocessor's result cache

**Problem.** TiDB keeps the results of slow coprocessor tasks by default, and asks the server whether the region has changed. kvbridge marked no result cacheable, so a repeated count took 39 times TiKV's time (3.27 against 0.084 s, one run on a busy machine), the worst ratio of `bench/breadth`.

**Decision.** A region's data version is a random number that its latch table draws when it is idle, and forgets at the next request. Every change of a region's locks or records holds a latch, so no write path knows of the cache.

| Option | Verdict |
|---|---|
| A counter of published writes | Each new way to change rows (range deletion, ingest) must remember to raise it. It also needs the owner's incarnation and the range's opening in the same 64 bits, or a later owner repeats a version. |
| The store's commit version of the region's last write | Unknown for a region that was just opened, and a pending async-commit prewrite has none yet. |
| The region's newest commit timestamp, to skip the check for newer records | Unknown after a move as well. The scan sees each row's newest record anyway. |
| **The idle latch table's random number** | One assignment for each write. Two versions collide with a probability of 2^-64. |

A hit is right because:

1. The version was taken before the cached scan, while no write ran, and that scan met no lock and no record above its timestamp. So its result holds at every later timestamp until the next write.
2. The hit is an ordinary read, which has raised `max_ts` before it compares the versions. An async commit that starts afterwards commits above it, and one that started before has cleared the version.

The cost is false misses: a command that latches and changes nothing, such as a status check, invalidates the results, and so does a move. A region with a write in progress gives no version, where TiKV's is outdated a moment later.
