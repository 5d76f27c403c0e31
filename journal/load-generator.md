# The load generator: checking every answer cheaply

## Problem

The generator shares one machine with the servers at 20,000 transactions a
second, must check every answer, and must later check 300 million rows and runs
spread over machines. Keeping a copy of the data, or a history of every
transaction, fits neither budget.

## Checking

| Need | Options | Choice |
|---|---|---|
| Verify a row | A copy in the generator; a checksum column; a payload that is a function of the row | The function. It needs no state, and catches a value of another key, another version or a changed column. Encoding and verifying take under 1% of the generator's CPU |
| Compare indexes with rows, balances with invoice lines | Look up each entry; sort and join; multiset digests | Digests: one parallel scan, constant memory. They lose the location of a difference, so each also sums row ids, which names the row when only one differs |
| Every acknowledged commit present | A list of all commits; a ledger of exceptions | Each write transaction inserts one row with the next id of its front end. The ledger is a count plus the failed and undetermined ids. It is stored in the cluster for other machines, and the process's own copy wins, in case the cluster lost it too |
| Stale reads | A full history; the last acknowledged commit of each row | A fixed table of 262,144 slots. With the commit timestamp it checks both directions: a read must see that commit if, and only if, it is at or below the read timestamp |

The final check of 10.5 million keys took 10 s on a busy machine.

## Loading

client-go sends a prewrite in 16 KB batches, so an ordinary large insert takes two
phases. Raising its batch size for the import, as `tidb_txn_commit_batch_size`
does, turns each 512 KB chunk into one one-phase commit. For that, a chunk must be
one key range, so the initial indexes are generated in their own order.

Processes do not claim work. Each takes the segments in a random order and skips a
chunk whose first key exists, which also makes the load resumable. One trap: a run
deletes status index entries, so a late loader could restore them. Each chunk
therefore reads the "loaded" flag in its own snapshot.

With the machine at a load average of 60 to 75, 1 million rows took 12 s, 2 million
34 s and 5 million 101 s. For 2 million, the generator used 18 CPU seconds, the
adapters 62 and the storage nodes 139, so the storage nodes set the rate.

## CPU

In a profile of `freight`, the workload's own code is 1.2% of the samples. The rest
is client-go (6 requests a transaction), gRPC and the runtime.

The machine was shared, at a load average of 170 to 230. Each row below compares
processes that ran at the same time against one cluster. Absolute values moved by
a factor of two between rounds, so only the pairs mean anything.

| Change | CPU ms a transaction, before → after | Kept |
|---|---|---|
| Start goroutines with 16 KiB stacks | 0.679 → 0.625, 0.633 → 0.594, 0.937 → 0.873, 0.942 → 0.918, 1.062 → 1.010, 1.246 → 1.192, 0.977 → 0.919, 1.255 → 1.211 | Yes |
| Reuse the most recently idle session first | 0.682 → 0.679, 0.593 → 0.633, 0.980 → 0.937, 0.948 → 0.942, 1.046 → 1.062 | No: noise |
| Release arrivals every 2 ms, for larger batches | 0.937 → 0.991, 0.942 → 0.946, 1.062 → 1.021 | No: noise, and it adds latency |
| Profile-guided optimization | 1.192 → 1.243, 0.919 → 0.953, 1.211 → 1.225 | No |
| The same rate from 4, 2 and 1 front ends | 1.05, 0.91, 0.82 and 0.93, 0.85, 0.73 | It is `--frontends` |

Stack growth was 6.8% of the profile, because client-go starts a goroutine for each
prewrite and commit request. Go has no setting for the initial size, but derives it
from the average stack, so parked goroutines with large frames raise it. The first
version used 1 MiB arrays, which the compiler moved to the heap.

The last row is the real lever: the cost is per batch of requests, and fewer clients
make larger batches. client-go's batching options were left alone, since the
benchmark is defined by its defaults.

## Wrong guesses

- Locking an inserted key is not enough for assertions. client-go checks them
  against the lock's result, and without `CheckExistence` it assumes that the key
  exists, so every insert failed.
- A pipelined transaction with 6 MiB rows failed with `RaftEntryTooLarge` for a
  120 MB request. The server was right: client-go sizes Flush batches by keys alone.
- Readers do not resolve the pessimistic locks of a crashed client, so the lock storm
  uses prewritten ones. Its transactions get one last heartbeat, because placing a
  million locks takes longer than their 3 s life.
- The race detector reports races when the lock storm meets splits. They are inside
  client-go, which shares one `EpochNotMatch` reply among collapsed `ResolveLock`
  requests and then modifies it.
