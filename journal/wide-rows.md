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

Gets and scans of whole rows are unchanged, at 1.9 to 3.2 times TiKV's time. TiKV serves them from its block cache, and an adapter caches no chunk.

`kvbridge check` does not compare an excerpt with its chunks, because it keeps only their lengths.
