# Lock witnesses

## Problem

Every pessimistic lock waited for a store commit. A hot account's hand-over took four or five in series, and [could not serve 2,000 waiters in 50 s](hot-account-on-foundationdb.md) on FoundationDB.

## Options

| A lock is answered | A crash loses | A failover needs | Setting |
|---|---|---|---|
| After the store's commit | Nothing | One placement member | `--lock-witnesses never` |
| After two of three witnesses, or the store | Nothing | Two members; all three after a power loss | `always`, or `auto` (default) |
| Before any sync | The newest locks | One member, with `--lock-witnesses never` | `--in-memory-pessimistic-locks` |

`bench/lock-witnesses.sh` compares them. **The first figures are from a 32-core machine at a load average of 110 to 335, and decide nothing by themselves.** [A later run](peak-on-foundationdb.md#locks) has separate machines and TiKV.

Medians in ms of one hand-over of `hot-account`, with 20 waiters on FoundationDB, from a scratch build of the generator. One run of 8 s each, at a load average of 110 to 131:

| Way | Commit, grant | Second lock | Third lock | Prewrite | Hand-overs a second |
|---|---|---|---|---|---|
| Store | 8.1 | 7.5 | 7.9 | 8.4 | 30 |
| Witnesses | 3.5 | 2.7 | 2.8 | 6.9 | 58 |
| Before any sync | 9.7 | 2.1 | 2.1 | 9.5 | 41 |
| Witnesses, 5 ms added to each commit | 5.1 | 4.0 | 4.2 | 16.1 | 32 |
| The same, with the release holding its latches | 5.1 | 4.1 | 4.5 | 16.8 | 31 |

Each step includes a timestamp and a round trip, about 2 ms here. A witness adds 0.7 ms. Cold reads are 0.6 a hand-over on the stand-in, and were left.

In an earlier round, at a load average of 170 to 335, `bill`'s median at 200 transactions a second was 101 ms on 4bdd5e7, 95 after the store and 45 with witnesses. Its hand-overs were 19, 22 and 17 a second; three more runs with witnesses gave 64, 39 and 42.
Three adapter kills failed no transaction in any of the ways, so that rate is too low to show the loss of unsynced locks. One such run with witnesses had a p99 of 21 s while the load average rose to 310. It is unexplained; three repeats had 1.4 s.

Locks in memory had left the hot account at 7.4 hand-overs a second on separate machines. They keep two store commits in the cycle, as the table shows. With that cluster's means (commit 36 ms, prewrite 35, four timestamps of 8.8, two round trips of 7) the limit is about 8 a second.
Those means are from a higher load, and do not explain why durable locks reached 7.1.

The ways on FoundationDB again, on a noisy 8-core machine that ran nothing else, with 200,000 rows and three alternated rounds:

| Way | Hand-overs a second, 20 waiters | `bill`'s p50 at 500 a second, ms | Closed loop | Adapter and placement CPU at 1,500 a second, ms |
|---|---|---|---|---|
| 4bdd5e7 | 67, 49, 46 | 43, 53, 80 | 2,047, 1,629, 1,437 | 1.51, 1.50, 1.39 |
| Store | 42, 51, 41 | 43, 32, 52 | 1,955, 4,427, 2,241 | 1.44, 1.57, 1.60 |
| Witnesses | 69, 86, 51 | 42, 25, 72 | 2,506, 2,529, 1,669 | 1.81, 1.95, 1.64 |
| `auto` | 91, 77, 47 | 44, 31, 88 | 2,647, 2,554, 1,924 | 1.89, 1.77, 1.58 |
| Before any sync | 80, 61, 57 | 9, 26, 36 | 3,286, 2,330, 1,720 | 1.54, 1.60, 1.45 |

No failover failed a transaction in any way.

## Protocol

It is CURP (Park and Ousterhout, NSDI 2019), with BookKeeper's sealing.

- **A new stream repeats every entry that the store lacks.** A witness that has received one batch since its start is therefore complete, whatever its disk holds. Recovery needs two complete witnesses, or all three. A rolling replacement repairs itself at each reconnection, and the store holds only each member's address and boot ID.
- **Seals are not stored.** A witness reads the fence when a stream opens.
- **The log is two halves of a preallocated file.** A full half is followed by a snapshot in the other. Each block starts a page, so a torn write damages no earlier one.
- **Cost follows batches, not locks.** An adapter sends at most 1,000 a second, and 333 at high rates. The thresholds of `auto` are estimates, and were not tuned.

| Race | Rule | Test in `adapter/engine` |
|---|---|---|
| A deposed owner's lock arrives after the recovery | Seal first; read the fence | `TestSealedWitnessesRefuseDeposedOwner`, `TestRestartedWitnessesRefuseDeposedOwner` |
| Two recoveries read different majorities | Compare-and-set on the log's header | `TestSecondRecoveryRevivesNoUnacknowledgedLock` |
| Old or empty disk | Completeness | `TestWitnessWithOldOrEmptyDiskNeedsBothOthersInRecovery` |
| Replaced witnesses still run | Boot IDs; the lease is checked at the answer | `TestReplacedWitnessThatStillRunsIsNotCounted`, `TestPausedOwnerIgnoresQuorumOfReplacedWitnesses` |
| The store commit is fenced or refused | Unknown outcome; the incarnation ends | `TestFencedCommitOfWitnessedEntryHasUnknownOutcome`, `TestRefusedCommitOfAnsweredLockEndsTheIncarnation` |
| A region moves | It waits for the store | `TestCloseWaitsUntilTheStoreHasWitnessedLock` |
| A restored store | The identity reset detaches it | `TestRestoredStoreRecoversWithoutWitnesses` |
| A snapshot has the effect of a hand-over that it lacks | Wait for it, or carry it | `TestLockGrantAnswersOnlyTheWaiterBeforeTheStore`, `TestWriteThatOvertakesWitnessedLockGrantsCopiesThem`, `TestCheckpointWaitsForWitnessedLockGrant` |

## What was wrong at first

- **The release held its latches until its store commit.** The new holder's repeated lock and its prewrite waited for them, which leaves two commits in series. Reads took no latch, and could see the older version after the waiter had the newer. Now the release is published once witnessed. Later writes of its keys carry a copy of its entry, and all other answers wait for the store. The table shows no gain, since the holder's other steps took as long as a commit on the busy machine. The gain is so far only reasoned.
- **A witnessed lock used up the interval's one early commit**, which the prewrite needs.
- **Each sync was accounted as 0.4 to 2 MiB of writes**, because creating the file leaves large folios in the page cache. Dropping them after the load gives 4 KiB. `O_DIRECT` gave the same, at 46 to 70 µs of CPU against 65 to 71, but needs a fallback.
- **`auto` looked only at the adapter's own cores.** On a saturated machine, at 4,400 transactions a second, placement's CPU rose from 0.13 to 0.31 ms a transaction. At high rates it now looks at the machine too. That was not measured again.
- **A status check that removed a stale lock was answered from witnesses**, with the commit timestamp of a hand-over that the store lacked. No prewrite follows such an answer, so a backup could hold the secondary keys without their primary. A write that has read such a hand-over and ends a lock now waits for the store. A third review by reading found it.

## Which regions wait for a recovery

Every load read every revoked log, and reading included the recovery. So one crash without enough witnesses stopped every first use of a region and every move in the cluster. The stored log does not say which regions are affected: a stream's only live entry can be on the witnesses.

| Option | Verdict |
|---|---|
| Use witnesses only while the stored log has a live entry of the stream | No new record, but the first lock after each checkpoint waits for the store. With many quiet regions that is most locks. |
| Keep the previous owner in the region's record | It must survive further moves and merges of a region that was never loaded, which is the chain of logs that [the commit log](commit-log.md) avoided. |
| A stream's first log record also stores its region's start key | Built. It costs one small write and one clear for each period of ownership, and that first write does not use witnesses. |
| The same key also decides who reads the stored log | Unrelated loads would not wait for that read either. But a missing key would then lose commits and not only locks, and the read needs only the store. |

Nothing here was timed. `TestOnlyRegionsOfCrashedOwnerWaitForItsWitnesses` covers it.

## 2,000 waiters under faults

The first runs of `test/hot-account.sh` failed. No finished run had a violation or a failed transaction. The load average was 130 to 195, and a witness took 7 to 8 ms in the last run.

| Store | Seed | Longest wait | Status |
|---|---|---|---|
| FoundationDB | 4084580305 | 91 s | 1: two kills of three |
| Stand-in | 3946442217 | 71 s | 1: the same |
| FoundationDB | 992000201 | 162 s | 3 |
| FoundationDB, to read its metrics | 992000201 | Stopped after ten minutes | `freight` transactions failed |

The missing kill was the suite's wait for a restarted adapter's warm-up, which it now skips.

The last run collapsed after a kill. 1,449 waiters were in `CheckTxnStatus` of the holder. A lock that was granted with a conflict makes each check search all versions since its start timestamp: 19 store reads a check, 4.1 million in all.
Commits then took 156 ms on average and read versions timed out, so the hand-overs stayed slow and the waiters kept checking. Two adapters also sent 0.9 million `NotLeader` answers each, probably because the busy one could not refresh its topology.

The adapter now remembers that a holder's lock has no record, and concurrent checks of one transaction wait for the first. Runs after that change, with unchanged seeds:

| Run | Machine | Longest wait | Result |
|---|---|---|---|
| FoundationDB | Quiet | 43.3 s | Passed |
| FoundationDB, 5 ms added | Quiet | 46.3 s | Passed |
| FoundationDB, normal waiters | Quiet | 36.7 s | Passed |
| Stand-in; with 5 ms added; normal waiters | Beside the FoundationDB fault suite | 42.1; 44.8; 38.5 s | Passed |
| Stand-in; with 5 ms added | 8 cores beside CI, the first also beside compilations | 49.8; 46.3 s | Passed |
| Stand-in, 4bdd5e7 | The same 8 cores | 36.2 s | Passed |
| Stand-in, normal waiters | 5 cores with 28 to 43% steal time | | **1,721 failed transactions** |

The added 5 ms costs about 1.5 ms a hand-over, so the store is no longer what limits this queue: 20 waiters get 75 to 107 hand-overs a second, and 2,000 about 45. That gap was not traced. Whether witnesses make the stand-in slower than 4bdd5e7 is undecided; the one pair above was unevenly disturbed.

## Both releases on a quiet machine

FoundationDB with two copies, `9d2ace5` alternating with 4bdd5e7, and the seeds of [the failed runs](fault-testing.md#the-failures). One run each. No transaction failed, and no run had a violation.

| Run | With witnesses | 4bdd5e7 |
|---|---|---|
| `test/hot-account.sh`: hand-overs a second; longest wait | 105; 19.8 s | 58; 33.5 s |
| The same with 5 ms added to each commit | 57; 34.5 s | 22; **90.8 s**, and two searches of its history checker timed out |
| 2,000 normal waiters | 162; 19.8 s | 139; 21.4 s |
| 200 MB transaction, 12 kills | passed | passed |
| Lock storm, 3 kills: resolution | 62 s | 60 s |

`bill`'s median at 500 a second was 9.3 against 17.4 ms in the first pair, and 15.4 against 39.8 in the second. On three copies at 3,000 a second it was 0.51, 0.68 and 0.71 of 4bdd5e7's.

So the factor of two is reached only on a slower store. One store commit stays in each cycle, with the client's timestamps and round trips, and on one machine a witness's sync [waits behind the same page writes](commit-log.md#the-tail-is-the-disk) as a commit. At 8,000 a second its median is up to 2 ms against 3 to 6, so `auto` leaves most locks to the store.
