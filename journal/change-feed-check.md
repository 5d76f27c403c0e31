# Checking the change feed in recorded histories

## Problem

ChangeData had tests of its own author only, and none beside the faults of the suite or the simulation. A feed that loses one version corrupts every downstream copy without an error.

## Design

The history checker already knows each round's versions, from the commit records, and their values, from the clients. One subscriber follows the whole run, and the feed is recorded for each key.

| Option | Result |
|---|---|
| A subscriber for each round | Not built. It would live for a second, and so meet few failovers and mostly test the initial scan. |
| Compare when the round is sealed | Not built. The worker would wait for the resolved timestamp, which another worker's lock holds back, and the contention would fall. |
| Compare when the round is read again, 64 rounds later | Chosen. Nothing waits, and a wrong row that arrives late is still seen. A row at or below a resolved timestamp is reported at once. |

A resolved timestamp may fall between subscriptions, because a prewrite can arrive with an old start timestamp. It is therefore compared within one subscription, while a first arrival is compared with the greatest of all. A stream's failure does not name its regions, so it restarts the first comparison for all keys.

The checker's service safe point stays below the subscriber's resolved timestamp. Otherwise garbage collection could remove a version before it is sent, which the feed does not exclude.

Two injected bugs, a feed without deletions and a resolved timestamp that ignores locks, were each found in about 20 s, including the build.

## What the runs do not reach by default

- **A prewrite skips the read of an unlocked key** only in a region that has had its owner for 60 s. The checker's regions move every few seconds, and a simulation lasts ten. The build "no margin" below removes those 60 s, which is sound for clients that take their timestamps from placement.
- **A pause that is hidden from the clock.** `freeze` is visible to `CLOCK_BOOTTIME`. In the build "hidden", `clock.Now` omits every pause above 300 ms. Go's timers still see it.

Both are Go overlays of a few lines, and are not in the repository.

## Runs in stored format 3

`fault-suite --rate 300 --rows 50000 --replica-reads` ran on FoundationDB 7.4.11 with two copies, for 85 to 150 s, with partitions, and with kills and freezes of FoundationDB's processes among the faults. The data was on tmpfs. Other work kept the load average of the 32 cores between 30 and 300, so no time from these runs means anything. Each seed ran once. None had a failed transaction, a violation or a problem in the final `check`.

"Cold" is `--cache-mib=1 --commit-log-mib=1`. Seeds 202, 302 and 402 also had `--lock-witnesses=always`, and mostly freezes and faults of a witness with an adapter.

| Commit | Seed | Variant | Faults | Commits of the workloads | Recorded transactions | Versions in the feed |
|---|--:|---|--:|--:|--:|--:|
| 4f60d657 | 101 | | 14 | 42,998 | 9,139 | Not checked |
| 4f60d657 | 102 | | 14 | 42,504 | 12,180 | Not checked |
| a4d344f9 | 201 | | 13 | 45,767 | 7,638 | 6,730 |
| a4d344f9 | 202 | Cold, hidden | 12 | 45,807 | 6,679 | 5,773 |
| a4d344f9 | 203 | Hidden; 1 MiB of cache and of lock table; rate 150, beside 20 MB in one transaction, 30,000 expired locks and 20 waiters | 9 | 39,161 | 4,707 | 4,413 |
| 1ae49268 | 301 | | 8 | 27,856 | 5,398 | 5,279 |
| 1ae49268 | 302 | Cold, hidden, no margin | 8 | 27,625 | 7,906 | 7,818 |
| f625eec5 | 401 | | 8 | 33,756 | 6,043 | 5,446 |
| f625eec5 | 402 | Cold, hidden, no margin | 7 | 34,174 | 4,391 | 3,906 |
| 9c7296f3 | 501 | Cold; faults of adapters | 8 | 26,291 | 6,205 | 5,964 |

In seed 401 the longest transaction took 18.5 s, and was reported under the termination of a placement follower. That matches a start in the preceding crash of all nodes, but was not traced.

| Other check | Commit | Result |
|---|---|---|
| The simulation with the feed | a4d344f9; without the margin on 1ae49268 and f625eec5 | 200, 300 and 300 seeds passed |
| The same with `-preempt` | 78a502ad | It did not compile: a comment in the new package named `sync.Mutex`, so the rewritten file had an unused import. After that fix, 200 seeds passed. |
| New traces on TiKV v8.5.8 | 4f60d657, f625eec5 | 24,763 commands, 5 abandoned sections, no mismatch |
| The same seeds on FoundationDB with 1 MiB of cache | The same | 25,089 commands, 1 abandoned section, no mismatch |
| The upgrade tests, with 955d00c | 78a502ad, f625eec5 | Passed. They use the stand-in and record no history. |

Backups, restores and flashback did not run under faults here, and no counter was read to confirm that segments were joined.
