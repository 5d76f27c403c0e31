# Gaps between commands

## Problem

`freight` uses a few commands on small inputs. `bench/commands` times all the others too, and counts their store round trips. The
counts found every gap; the times, on a machine at a load average of 140 to 240, only confirmed them.

## Fixed

Each was a loop that read one key's records at a time. Stand-in, one run before and one after, unary p50:

| Command | Store reads | Milliseconds | Change |
|---|--:|--:|---|
| `MvccGetByStartTs`, 100,000 rows | 100,834 to 896 | 17,829 to 2,085 | Search in steps of 1,024 keys, each with one batched read. It also no longer holds every key of the region in memory. |
| `BatchRollback`, 256 keys with one newer version | 256 to 1 | 32 to 10 | Load the first four history records of all keys at once. These reads were made under the latches. |
| Flashback of 256 updated keys | 259 to 5 | 48 to 27 | The same. |

The first version of the benchmark missed the last two. Its rollback had no newer versions, or 500 of them, and its flashback had
only inserted keys, which have no history.

## Not fixed

- The same rollback below 500 newer versions went only from 600 reads to 401 for 100 keys. Loading whole histories at once would
  need a memory bound, and a transaction that old on that many hot keys is rare.
- `RawBatchScan` reads its ranges in turn. The SQL layer does not use it.
- Flashback and splits slow down with the locks in the region: 27 ms and 8 ms with none, about 200 ms and 25 ms with 30,000. They
  make no more store reads, so the likely cause is the copy of the lock table for the reopened region. It was not profiled.

The guess that 1,000 versions would slow ordinary reads and scans was wrong: at the newest version they cost the same reads as one
version, and at an old one, one more round trip for the whole command.
