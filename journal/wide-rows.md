# Queries on wide rows

**Problem.** The customer's rows average 27 KB, and a value above 4 KiB lies in chunks. A filter on one integer column took 13 to 15 times TiKV's time, because each row was fetched whole: a store query for each chunk, and every byte through FoundationDB's client. A count that needs no column was as fast as TiKV's.

**Decision.** The reference to the chunks carries an *excerpt*, a valid row with only the short columns. A table scan that needs no other column never reads a chunk.

## Options

Only the last was built.

| Option | Store cost of a row, for a filter on a short column | Verdict |
|---|---|---|
| Keep the offsets in the head, and fetch the chunks that hold the columns | One query and up to 16 KiB | The first plan. A row of 6 KB has one chunk, so it gains nothing, and one of 27 KB gains half. A query costs more than its bytes. |
| Keep the value's first bytes in the head | None if the long column has the highest id | Columns are in the order of their ids, so one added after a `BLOB` is lost. |
| Move only the long columns to chunks | None | No byte is stored twice, but every whole read must reassemble the row, and a mistake there is a wrong answer to a get. |
| **An excerpt beside the whole value** | None | Gets and checksums do not change, and a missing excerpt is only slower. It stores up to an eighth more; a row with one long column gains a few dozen bytes. |

The excerpt keeps the row's id lists byte for byte, and only its offsets differ. So the binary search for a column gives the same position even in a malformed row, and the table decoder is unchanged. A row with an invalid offset gets no excerpt, and fails as before.

## `SELECT *` with a selective filter

That query needs the long columns, but only of the matching rows. Fetching them when the selection has passed a row would be one serial round trip a row. Instead the snapshot asks a filter before it batches the loads of a page. The filter evaluates its own copy of the selection's leading conditions on the excerpt. If they drop the row, the pipeline gets the excerpt, evaluates the same conditions with their warnings, and drops it too.

That is right only if both evaluations agree, so the filter takes a list of pure comparisons, and no other function. With `RAND()` a row could pass the second time, with empty columns. `TopN` over wide rows still loads them all.

## Measurements

`bench/breadth --run '^wide'`, FoundationDB with three copies, seconds for 20 queries. The machine was busy, so only the order of magnitude counts. Before is one run, and after the median of three.

| Row | Before | TiKV | Ratio | After | TiKV | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| 6 KB | 0.614 | 0.145 | 4.2 | 0.046 | 0.075 | 0.61 |
| 27 KB | 0.677 | 0.087 | 7.8 | 0.034 | 0.047 | 0.72 |
| 200 KB | 0.748 | 0.059 | 12.7 | 0.020 | 0.039 | 0.52 |

`kvbridge check` does not compare an excerpt with its chunks, because it keeps only their lengths.

## Whole rows

Gets and scans of whole rows took 1.9 to 3.2 times TiKV's time. TiKV served them from its block cache, while an adapter read the chunks every time, after the head, and at the latest version, for which storage may have to wait.

| Change | Effect, as tests count it |
|---|---|
| A cache of chunks, filled by reads and foreground writes | A warm get has no store read. Chunks never change, so nothing invalidates it. It is a ring of its own, because each 27 KB would evict 180 heads from theirs. |
| Chunks are read at the applied version, and again at the latest if one is missing | Only a value that is both new and not cached pays a second round trip. |
| The read of a cold head also fetches its key's last four chunks into the cache | One round trip in place of two, for rows up to 64 KiB. At 300 million rows nearly every head is cold. |

The read-ahead must guess that the row is wide before it has the head. A flag in the run's index would be exact, but would also fetch for the queries that use only excerpts. So each region counts whether its last cold reads went on to chunks. The queries join whichever store read the head needs, so a cached head causes none.

On cached rows of 6 and 27 KB, gets and scans now take [0.9 to 1.1 times TiKV's time](breadth.md), and gets of 200 KB 1.5 times.

**Chunk size.** `wide-rows` on 12,000 rows at 600 a second, one FoundationDB copy with 32 MiB of cache, on a busy machine. One run each, for a transaction:

| Chunk bytes | Adapter CPU, ms | Storage CPU, ms | Disk reads, KB | Storage's disk writes, KB |
|--:|--:|--:|--:|--:|
| 3,900 | 0.71 | 0.43 | 15.3 | 12.3 |
| **16,384** | 0.65 | 0.37 | 19.8 | 15.2 |
| 57,000 | 0.62 | 0.35 | 21.8 | 17.7 |

I had expected one value for each row to halve the cost of a read. It saves 5%, and an update then rewrites a larger neighbour, so the size stays.
