# Index lookup push-down

**Decision.** Accept plans with `IndexLookUp`, and return every index row in the intermediate output. The client then reads the table rows, as it does without push-down.

## Problem

With the hint `INDEX_LOOKUP_PUSHDOWN`, TiDB 8.5 sends an index scan, a table scan and an `IndexLookUp` as one tree-shaped plan. kvbridge answered with an error, so the query failed.

## Options

TiKV v8.5.8 reads a table row itself only if the same store leads the row's region, the request has snapshot isolation, and it does not page. It returns all other index rows to the client.

| Option | Result |
|---|---|
| **Return all index rows** | Chosen. It is TiKV's own answer in each of those other cases, so a client must handle it. It saves no round trip. |
| Read the rows of regions that the same adapter owns | Not built. Without table affinity, which placement does not serve, one row in N qualifies with N adapters. A query of k rows saves its second round trip with a probability of N^-k, or 1/N if its rows share a region. It needs a read of a second region inside the first one's, and makes the result uncacheable. |
| Read any row from the store | Wrong: only a region's owner has its locks, its `max_ts` and its overlay. |

## Comparison

Under read committed TiKV returns all index rows too, so the answers can be compared whole. 86 plans have equal rows, chunk boundaries, page ranges, row counts of each executor and error texts: five kinds of input, five kinds of parent, three page sizes, and eleven variants. Under snapshot isolation, the table rows that TiKV returns are exactly those of the handles that kvbridge returns.

I expected that an aggregation or a TopN above the lookup would need a rule of its own for paging. Counting the intermediate rows toward the page was enough.

Two differences are deliberate. TiKV panics on a handle offset beyond the index's columns, which is an error here. And TiKV marks the result as uncacheable, because it can depend on other regions; here it does not.

```sh
go test ./internal/adapter/coprocessor/comparison -run Lookups   # also against a running TiKV, if tikv-server is on PATH
```
