# 2,000 waiters for one account on FoundationDB

## Problem

`fault-suite --workload freight,hot-account --faults kill/adapter` failed 990 transactions on FoundationDB, all with the 50 s lock wait timeout. 2,000 waiters need a hand-over
every 25 ms. The first guess was the machine's load average of 35. It was wrong: the same seed failed 895 on the idle machine, and `kvbridge load` failed 551 without any fault.

## Where a hand-over goes

Means in ms, from a scratch build of the generator that timed each step. The host's steal time was 4 to 8% under load.

| While the lock is held | 20 waiters, alone | 2,000, beside `freight` at 500/s | 2,000, alone, after waits of over 20 s | In the fault suite, before the first kill |
|---|---|---|---|---|
| Three timestamps | 2.1 | 2.0 | 2.3 | 2.6 |
| The repeated statement's lock | 0 | 0 | 5.4 | 0 |
| The second account's and the line's locks | 12.5 | 11.7 | 12.0 | 19.1 |
| A timestamp and the prewrite | 7.4 | 7.1 | 7.2 | 12.0 |
| The rest: commit and grant | 7.5 | 6.2 | 6.3 | not derived |

A store commit took 5.4 ms on average, so four or five of them are three quarters of the cycle or more. A bare commit through the Go binding, with no kvbridge code and no other load, has a median of
3.7 to 5.5 ms, depending on the minute. The disk is not the cause: a write and `fdatasync` take 0.25 ms. FoundationDB's own trace of a commit of 4.9 ms shows 0.6 ms in the proxy's batcher, 1.4 ms in the log processes,
and ten hops between processes of about 0.3 ms each.

## Options

`hot-account` with 20 waiters, so four commits in a cycle, in three alternating rounds of 8 s. With 2,000 waiters there are five, and 40 a second are needed.

| Variant | Hand-overs a second | Decision |
|---|---|---|
| Default | 29.6, 26.9, 30.0 | |
| `--fdb-client-threads 1`, which skips the library's multi-version layer | 31.7, 27.4, 33.4 | Not the default: it halves the read rate. |
| FoundationDB with `commit_transaction_batch_interval_from_idle` 0 and `_min` 0.0001 | 37.0, 34.5, 31.5 | The operator's choice. Its cost at high rates was not measured. |
| Both | 32.6, 29.1, 32.1 | |
| `--in-memory-pessimistic-locks`, TiKV's default | 45.0, 45.5, 53.1 | Stays off: an acknowledged lock must be durable, and a kill would fail its holders. |

These were tried on single commits only:

- Always using the first of eight client threads, and `callbacks_on_external_threads`, each gained 0 to 0.8 ms, which is the noise. FoundationDB calls the second experimental.
- FoundationDB's coalescing delays at 0 gained nothing. Busy waiting in all twelve processes, with the knobs above, gave 2.3 ms for a bare commit and 3.0 ms through kvbridge, at the cost of twelve cores.

No write can be left out. Each answer reveals its write, and the client sends the next command only after that answer. Writing the next waiter's grant ahead, with the holder's prewrite, would save one commit of five.
It needs a new lock format and new recovery rules, and would not reach 40 a second, so it was not built.

## Decision

The system is unchanged, and the limit is real: **on this host, FoundationDB cannot serve 2,000 waiters for one account within 50 s.** It is stated in `docs/reference/guarantees.md`.

A replacement test with a limit scaled to the store's speed was proposed and [rejected as weaker](hot-account-review.md).
`test/hot-account.sh` keeps the 50 s limit, so it fails on FoundationDB. It also measures stalls and order, which the original run could not show there.
