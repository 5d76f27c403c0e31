# Record layout: head and history, or one version space

## Problem

TiKV keeps all versions under (key, commit_ts) and lets RocksDB's iterator seek past the old ones. Here the iterator is on the
other side of a network, so a seek is a round trip and a skipped version is bytes on the wire.

- **Head**, in `internal/mvcc`: the newest version under the plain key, and older ones in a history table. An update writes twice.
- **Single**, in `experiments/recordlayout`: TiKV's layout. An update writes once, and a point read is a range read of one pair.
  A scan reads pages, seeks past a page's last key, and shrinks its pages to 8 records once one has held a single key.

## Method

```sh
go run ./experiments/recordlayout --log-addresses A,B,C --store-pids P,...   # or -tags fdb with --fdb-cluster-file
```

Both layouts are behind one interface, with the same cache of newest records, inline values and no locks, which would be the same
in both. Eight sessions each own 32,000 keys shaped like `freight`'s, and 20 more with 1,000 versions. Every answer is compared with
an in-memory history. "Cold" means the layout's cache; the data fits the stores' memory, so this says nothing about their disks.
The layouts alternated three times on each store, on a shared 32-core machine at a load average of 120 to 340.

## Store work for one operation

Head / single. Counts on FoundationDB are the same within 4%, but for one more page in one collection.

| Operation | Read round trips | Bytes read | Mutations | Bytes written |
|---|--:|--:|--:|--:|
| get, cold | 1 / 1 | 1,033 / 1,044 | 0 / 0 | 0 / 0 |
| get, absent key | 1 / 1 | 0 / 0 | 0 / 0 | 0 / 0 |
| get, cached | 0 / 0 | 0.0 / 0.0 | 0 / 0 | 0 / 0 |
| get, 1,000 versions, old | 2 / 2 | 489 / 488 | 0 / 0 | 0 / 0 |
| scan 100, 1 version | 1 / 1 | 33,300 / 34,400 | 0 / 0 | 0 / 0 |
| scan 20, 1,000 versions | 1 / 20 | 4,820 / 41,968 | 0 / 0 | 0 / 0 |
| scan 20, 1,000 versions, reverse | 1 / 40 | 4,820 / 46,848 | 0 / 0 | 0 / 0 |
| scan 20, 1,000 versions, old | 2 / 40 | 9,780 / 46,848 | 0 / 0 | 0 / 0 |
| insert 1 KB | 1 / 1 | 0 / 0 | 1 / 1 | 1,033 / 1,044 |
| update 1 KB, cold | 1 / 1 | 1,033 / 1,044 | 2 / 1 | 2,089 / 1,044 |
| freight | 1.5 / 1.5 | 2,467 / 2,553 | 3.2 / 2.1 | 1,010 / 643 |
| GC after freight | 5 / 10 | 651,879 / 9,593,812 | 659 / 437 | 23,939 / 33,725 |
| GC of 20 x 1,000 versions | 191 / 5 | 7,658,100 / 4,880,000 | 19,980 / 20 | 719,280 / 1,460 |
| GC without garbage | 1 / 10 | 0 / 9,340,081 | 0 / 0 | 0 / 0 |

## CPU for one operation

Milliseconds of the client and all store processes, for each run. The stores' background work is included, which inflates the short
collections. A cached get costs about 1 µs in both.

| Operation | Stand-in, head | Stand-in, single | FoundationDB, head | FoundationDB, single |
|---|--:|--:|--:|--:|
| get, cold | 0.24, 0.23, 0.20 | 0.27, 0.39, 0.30 | 0.66, 0.69, 0.89 | 0.79, 0.92, 0.84 |
| get, absent key | 0.16, 0.20, 0.19 | 0.24, 0.20, 0.28 | 0.62, 0.71, 0.67 | 0.78, 0.88, 0.85 |
| get, 1,000 versions, old | 0.34, 0.41, 0.34 | 0.48, 0.37, 0.47 | 1.4, 1.4, 1.7 | 1.6, 1.7, 1.6 |
| scan 100, 1 version | 0.61, 0.57, 0.56 | 0.67, 0.54, 0.67 | 1.2, 1.2, 1.5 | 1.3, 1.4, 1.4 |
| scan 20, 1,000 versions | 0.33, 0.28, 0.25 | 4.7, 3.9, 5.0 | 0.72, 1.2, 1.2 | 15, 16, 16 |
| scan 20, 1,000 versions, reverse | 0.38, 0.25, 0.30 | 9.3, 7.9, 9.2 | 0.80, 0.85, 1.6 | 29, 34, 30 |
| scan 20, 1,000 versions, old | 1.1, 1.1, 0.93 | 9.1, 7.9, 8.6 | 2.8, 3.1, 4.5 | 30, 33, 35 |
| insert 1 KB | 1.1, 1.2, 1.3 | 1.1, 1.3, 1.1 | 3.5, 3.3, 4.2 | 4.0, 4.0, 4.0 |
| update 1 KB, cold | 1.1, 1.2, 1.4 | 1.2, 1.2, 1.1 | 3.2, 3.4, 4.6 | 4.2, 4.1, 4.0 |
| freight | 1.4, 1.4, 1.3 | 1.2, 1.3, 1.2 | 3.5, 3.4, 4.1 | 3.5, 4.1, 3.7 |
| GC after freight | 14, 12, 12 | 82, 98, 81 | 84, 86, 86 | 230, 272, 249 |
| GC of 20 x 1,000 versions | 451, 459, 451 | 22, 30, 42 | 1851, 1435, 1740 | 108, 128, 118 |
| GC without garbage | 8.8, 11, 10 | 48, 56, 64 | 1.2, 1.2, 1.2 | 148, 186, 154 |

## What it shows

The hypothesis was that the head layout wins everywhere but on updates. It does not win on `freight`: the single space writes 36%
fewer bytes and a third fewer mutations, and on the stand-in used 6 to 13% less CPU. On FoundationDB the two are level. `freight`
never scans rows that it updates, which is the single space's weak case. In the adapter the difference is a smaller share, because
locks add about 1,300 bytes and 6 mutations a transaction to either.

The head layout wins wherever cost would otherwise grow with something other than the answer:

- A scan over rows with long histories takes 1 round trip, against 1 or 2 for every row. The next key is unknown until the seek
  returns, so they cannot overlap. A small, often updated table, such as a queue or a set of counters, is the usual case of this.
- Garbage collection reads only keys that have garbage. The single space must read all data in every round: 9.3 MB here to find
  nothing, and at 8 TB an impossible load. TiKV avoids this with a compaction filter, which the store does not offer. A separate
  table of keys with garbage would fix it, at one more mutation for each update.
- Point reads are point queries, which used a little less CPU in most runs.

It loses badly in one place. Removing 1,000 versions of a key clears them one by one, 62 a pass, where the single space clears one
range: about 15 times the CPU. That is still 23 µs a version on the stand-in, in the background, so it was left. A range clear for
histories without chunks would close it.

## Decision

Head and history. It pays one more write for each update, a bounded cost, to remove two unbounded ones.
