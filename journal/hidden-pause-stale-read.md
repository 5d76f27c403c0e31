# A pause hidden from the clock allowed stale reads and old timestamps

- **Found by** reading; it was a documented assumption. TiKV's read lease (`monotonic_raw_now`) and PD's leader lease (`Lease.IsExpired`) make the same one.
- **Symptom.** After a pause that its monotonic clock does not count, a deposed adapter or placement leader answers until its next renewal, up to 200 ms later. Reproduced in virtual time only.
- **Cause.** Both leases were measured only on their holder's clock.

## Fix

This is the first fix. [Timestamps](confirmation-rounds.md) and [the reads without one](reads-at-the-maximum-timestamp.md) have become cheaper since, and the latter entry corrects the bound.

| Answer | Evidence from outside the process |
|---|---|
| A read at a timestamp; a change feed's resolved timestamp | The lease also ends at a timestamp: the newest one known before the last committed heartbeat, plus the lease duration. The first timestamp causes an extra heartbeat. |
| The same above that bound, or before there is one; raw, maximum-timestamp and `RCCheckTS` reads; lock scans and histories; a command that writes nothing; a failed lock wait | The fence, read at a fresh version. Concurrent requests share one read. |
| A timestamp or routing answer | All other members confirm that they follow this process; a member stops doing so before its own term. Without that, the request takes a read version, and the lease ends 1,000,000 versions after its renewal's commit. Concurrent requests share one confirmation. |

A deposed adapter's safe timestamp report covers no region of the current topology. A witnessed pessimistic lock rests on the clock only if its witnesses were replaced during the pause; its transaction can then fail at commit.

## Cost of the store checks

This section applies to timestamps only while a member does not confirm. [The usual cost](cost-of-the-fixes.md) is lower.

FoundationDB 7.4.11 with two copies, two alternating runs of each build. The 32-core machine had a load average of 115 to 180, so every round trip is several times slower than on a quiet one. Latencies are medians in ms, beside `freight` at 500 a second for 8 s.

| | Before | Adapters check | The leader checks too |
|---|--:|--:|--:|
| Timestamp | 0.7, 1.0 | 0.8, 0.8 | 3.6, 2.8 |
| Cached get at a timestamp | 1.0, 1.3 | 1.0, 1.1 | 1.2, 0.8 |
| Cached get at the maximum timestamp | 1.0, 1.4 | 5.7, 6.0 | 6.4, 4.7 |
| `freight` | 104, 29 | 20, 22 | 41, 23 |
| `hot-account`, 100 waiters: commits a second | 56, 55 | 47, 62 | 36, 33 |
| The same with 2,000 waiters (load average 90 to 145) | | 32, 62 | 32, 33 |
| Its lock wait timeouts | | 604, 0 | 38, 0 |

**The leader's check costs a hot row about 40% of its rate**, because a transaction takes timestamps while it holds the lock. In one run each of `test/hot-account.sh` on the stand-in, at a load average above 100, the longest transaction took 74 s with both checks and 52 s before; both exceed its 50 s. [Quieter machines](cost-of-the-fixes.md) lose about 30%.

These requests also wait from the start of a store outage, where the lease used to bridge a second. Over a restart of a one-process FoundationDB, the longest timestamp request took 1.5 s (before: 0.5 s) and the longest maximum-timestamp get 1.7 s (0.6 s). Both continued without an error while it then admitted no transactions for lack of disk space, since the checks have immediate priority.
In one run each, a frozen log process stalled timestamps for 0.3 to 0.8 s (c28cc45: 7 ms), and while storage servers lagged after a version jump, cached gets at the maximum timestamp waited up to 9.9 s (6 ms).

## Tests

`TestDeposedAdapterAnswersNothingAfterHiddenPause`, `TestDeposedAdapterResolvesNoTimestampAfterHiddenPause`, `TestDeposedLeaderIssuesNoTimestampAfterHiddenPause`.
