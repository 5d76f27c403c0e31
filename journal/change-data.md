# ChangeData

**Problem.** TiCDC is TiDB's only change feed, and it needs TiKV's ChangeData service. The adapters had a private feed for `migrate follow`. It named keys before their commit, had no values, scanned only the newest versions and allowed four streams, so it could not be extended into the real one.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Row types | Only `COMMITTED`. A commit has the lock's value and the head's old one in memory, and TiCDC and Flink accept that type at any time. | TiKV's `PREWRITE` and `COMMIT`: two rows for each version, and the scan must be an exact cut, because a `COMMIT` without its `PREWRITE` is fatal to TiCDC. |
| Where versions are captured | In `publisher.Publish`, after the tables and before the lock table. Without a subscriber that is one atomic load. | A wrapper of the rule's writer, as before. It runs before the commit, so it reports writes that fail. |
| Scan against live rows | Observe first, then scan page by page, and allow duplicates. | One snapshot. It would keep an undo log for as long as the client takes to read the scan. |
| Values in chunks | The queue holds their references, and the sender loads them in shared round trips. | A load under the latch adds a store round trip to each wide commit. |
| Slow clients | One budget with a fair share for each connection, [at first for each stream](bugs/feed-stalled-connection.md). An overflow frees that subscription's queue and ends it. | One undivided budget lets a stalled stream congest the others. Blocking would stall commits. |
| Resolved timestamps | Each round reads the lock table, and stops at the first lock that prevents an advance. Above 16,384 locks the scan moves to the background. | A heap of locks for each subscription, as in TiKV: memory and work on every prewrite. The safe timestamp: a second older, and it passes a pipelined transaction's `start_ts`, which TiKV's feed does not. |
| Period | 100 ms, growing to 1 s with the streams and subscriptions | A fixed second adds that to each of the rounds that `migrate cut-over` waits for. |
| A flashback's mark, an abandoned move, a short outage | The subscription continues: a range with unchanged bounds inherits its predecessor's observers. | An error, as for a move. Each costs a scan, and TiKV sends none for a flashback. |
| What `migrate` needs beyond TiKV's feed | A feature in `EventFeedV2`'s header. Each round reads the records of range changes. | The earlier invalidation of subscriptions by each range change, which coupled the feed to three commands. |

Only the chosen forms were built, so the rejected ones have no figures.

## Races

| Rule | Without it | Test |
|---|---|---|
| A round raises `max_ts` and waits for pending marks. | A one-phase commit lands below a resolved timestamp. | `TestOnePhaseCommitPrecedesTheResolvedTimestamp` |
| Observers run before the lock table changes. A spilled range waits for its writes in progress after the lock scan. | A round finds neither the lock nor the version. A spilled range reads its locks from the overlay, which is published first. | `TestVersionIsObservedBeforeItsLockIsReleased` |
| A row waits for the region's lock grants. | A commit that only witnesses have is revealed. | `TestObservedLockGrantIsNotStoredBeforeItsCommit` |
| A round confirms the fence unless the lease covers its timestamp. | A deposed owner resolves past its successor's commits. | `TestDeposedAdapterResolvesNoTimestampAfterHiddenPause` |
| A subscription continues only on a range that shares its observers. | A region that moved away and back has the same epoch and owner, and the commits in between are lost. | `TestRegionChangesEndTheSubscription` |
| An overflow ends the subscription. | A gap | `TestSlowClientIsCongestedWithoutAGap` |
| A range deletion first loads the queued values in its span, within the stream's share and [mostly before it takes its latches](bugs/feed-deletion-blocked-writes.md). | The load fails and ends the subscription. The next one's scan lacks all queued rows of the span, and resolves past them. | `TestRangeDeletionLosesNoQueuedValue` |
| A round discards a batch that such a deletion has replaced in the queue. | The same, or an empty old value | `TestRangeDeletionDuringALoadLosesNoOldValue` |
| A record that a rollback only flags is not a new version. | A row below the resolved timestamp, which is fatal to TiCDC | `TestObserverReceivesEachCommittedVersionOnce` |

## Wrong guesses

- **An empty start key is unbounded.** On TiKV it fails to decode, and then the end key is ignored too. The comparison found that, and that a client's half-close gets `CANCELLED`. All other answers matched at once.
- **Ending the stream after a region error would keep the Java client running.** Its source shows that it would then subscribe from the other regions' resolved timestamp, and skip rows. That would turn a visible stall into a silent gap, so the stream stays open, as on TiKV.
- **The store read count shows whether a lock scan used the tables.** Pages are not counted there. The range is asked whether it is spilled.
- **The receiver can send the pending events after each request.** A client that sends all its requests before it reads then deadlocks. It now sends only for a refusal or a deregistration.

## Measurements

[A later section](#cost-and-lag-beside-tikv) has the timed runs. Their means are 15,813 transactions a second without a subscriber and 15,718 with one, and on TiKV 12,050 and 11,785; single runs vary by 10 to 13%. These ran on FoundationDB beside other load, so only their counts and shares of CPU are reliable:

| Case | Result |
|---|---|
| Profile of `freight` | Of the adapters' CPU, 1.6% in the observers and 1.3% in the rounds, two thirds of that in the lock scans. gRPC's writer has at most 1% more. |
| Scan of 2.1 million keys | 0.4 s if none has changed; 6.4 s for all 2.4 million versions |
| 27 KB rows, 743 updates a second | 40 MB/s, with a lag of at most 0.14 s |
| One transaction of 100,000 rows and 100 MB | Exactly 100,000 rows, and no congestion. The lag reached 2 s, and 9 to 13 s if it was pipelined: the time until its locks were resolved. |
| 10,000 regions | Subscribed in 3 s; a lag of at most 0.4 s |

## What remains

A split, merge or move costs a scan of the region's heads, however few have changed, because a run's manifest has no bound of its commit timestamps. TiKV skips files by such a bound. With it a scan would read only the deltas and the overlay. Regions of hundreds of megabytes were not measured under load, and the balancer does not know which regions have subscribers.

## Cost and lag beside TiKV

`bench/change-data.sh` runs `freight` alternately without and with one subscriber of all keys. The *lag* is the age of the least resolved timestamp. These are three pairs of 8 s in a closed loop on 500,000 rows, on one otherwise idle 32-core machine that also ran the clients: FoundationDB 7.4.11 in the `tuned` layout, and TiKV v8.5.8.

| | kvbridge | TiKV |
|---|---|---|
| Transactions a second without the subscriber | 16,686, 14,990, 15,762 | 12,739, 12,096, 11,316 |
| With it | 13,694, 16,313, 17,148 | 12,011, 10,862, 12,481 |
| CPU of the adapters or TiKV for each, without, ms | 0.37, 0.39, 0.35 | 1.09, 1.16, 1.40 |
| With it, ms | 0.40, 0.37, 0.37 | 1.20, 1.27, 1.16 |
| Rows a second | 33,000 to 41,000 | 27,000 to 31,000 |
| Median lag, s | 0.3 to 0.5 | 3.3 to 3.8 |
| Greatest lag, s | 1.3 | 5.6 |
| Subscriptions that a region error ended, in each run | 0 to 4 | 21 to 31 |

The runs differ more among themselves than with the subscriber; FoundationDB was moving data, most of all in the slowest. In a CPU profile the service takes 3% of the adapters' time. TiKV's lag includes the recovery from those errors, which the PD double's leader moves cause.

With a split and a move every second, at 8,000 transactions a second, the greatest lag was 0.55 s. `freight`'s p99 was 48 ms, against 45 ms without the subscriber, in one pair of 12 s. These regions were small: a new scan reads every head of its region, so the lag after a move grows with the region's size.

## Clients that were run

| Client | Against | Result |
|---|---|---|
| Scripted requests to `EventFeed` and `EventFeedV2` | TiKV v8.5.8 and kvbridge | 72 equal answers once TiKV's `PREWRITE` and `COMMIT` rows are joined, which CI compares with a recording, and the listed differences |
| TiKV's Java client 3.2.0, unchanged: `CDCClient` beside four writers | kvbridge's processes on FoundationDB | Every stored version arrived, with its old value and before its resolved timestamp. It also ran beside moves and `SIGKILL` of the owner; the program has one client for each region, and restarts one that fails or stalls. |
| `kvbridge migrate follow` | TiKV v8.5.8, and kvbridge on FoundationDB | Equal checksums in both directions, beside splits, moves and kills |
