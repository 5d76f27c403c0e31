# Counting lock holders against the overload limit

## Problem

With [measured queues](overload-queues.md#five-minutes-at-twice-the-capacity-a-miss), a small cluster at twice its capacity kept 54% of its peak and failed 833 transactions in lock waits. [On 300 million rows](full-size-after-the-redesigns.md), a later build failed 123 where an earlier one had failed none.

## Method

`freight` on 500,000 rows with 16 front ends and up to 8,192 sessions, on FoundationDB with three copies. Three adapters shared two cores, FoundationDB and placement four, and the generator six. The lock wait timeout was 10 or 20 s instead of 50, so that a run of 50 s shows failures.

**The machine was busy, at load averages of 20 to 330, and other programs used the same cores.** Consecutive runs differed fourfold in their rate and compared nothing. Two methods did: changing the control every 15 s within one run, and running two clusters at the same time on the same cores.

## Cause

The limiter (earlier entries call it the gate) held back only first commands, and a slot was free 10 ms after its command. That is a rate limit. About 70% of the commands are later locks, prewrites and commits, and they arrive at the rate at which *all* adapters admit.

1. One adapter slows down, as in a garbage collection. The others keep admitting, so its queue grows for as long as that lasts. A prewrite took 64 ms after decoding, against 17 at the peak, and execution delays reached 800 ms.
2. The adapter that holds the backlog often has no queue itself. Its limit then grew ever faster, and released thousands of transactions into the slow adapter.
3. `bill` holds an account for four or five commands in series. The busiest of 50,000 accounts is needed ten times a second, so its queue grows once a command takes more than about 20 ms.

## Wrong guesses

| Guess | Finding |
|---|---|
| Lock holders get `ServerIsBusy`, and sleep for seconds | The first run failed 222 transactions and refused no command. |
| Lock holders wait at the limiter | client-go clears `is_first_lock` once it has a lock, also when it repeats a statement. `freight` reads nothing while it holds one. |
| It is a regression | The first control (c1be3fe) and the first build of the second (530c7ee8) fail in the same way; see the last table. That does not explain the run on 300 million rows, which these runs did not repeat. |
| The limit must follow the delay more steeply | Halving it at 60 ms instead of 300 changed little; see the next table. |

## Change 1: a transaction occupies a slot while it holds a lock

The limit then bounds the transactions in progress, as TCP's window bounds packets. A delay anywhere on their path slows admission at once, with no signal between adapters. A slot is freed after 1 s at the latest, and lock holders cannot take the share that is reserved for new work.

One run, with 12 measured seconds for each row, in this order. The closed loop before it committed 5,716 a second.

| Lock holders that count | Commits a second | Adapter CPU for a commit, ms | Prewrite, ms | Worst execution delay, mean ms |
|---|--:|--:|--:|--:|
| None | 4,879 | 0.403 | 115 | 498 |
| Those that this adapter admitted | 4,667 | 0.416 | 39 | 95 |
| **All with a lock on this adapter** | 5,541 | 0.354 | 29 | 54 |
| None, with the steeper limit | 4,973 | 0.398 | 108 | 240 |

About 300 requests still waited for locks. Fixed limits in another run showed why: a wide range is good, and the control overshot it, with limits of 280 to 440 on average and above 1,000 at times.

| Fixed limit | 50 | 80 | 120 | 250 |
|---|--:|--:|--:|--:|
| Commits a second | 3,007 | 4,332 | 4,146 | 4,504 |
| Prewrite, ms | 7 | 6 | 12 | 21 |
| Lock waiters at the end | 0 | 0 | 0 | 8 |

## Change 2: the limit moves by at most 5% in a tick

A rate limit had to follow every change of capacity. This limit need not, so the unbounded growth, the return to the recent maximum and two conditions of the decrease are gone. One condition replaces them: no decrease while more slots are occupied than the last one allowed.

The model of `TestSlowAdapterHoldsBackNewWorkOfOtherAdapters` has three adapters, each of which runs at a third of its speed in turn. Each cell is the share of the full speed's throughput and the mean hold time in ms, over two seeds.

| Control | Never slow | Slow for 0.7 s in 5.1 | The same, clients take 30 ms | Slow for 5 s in 21, 30 ms |
|---|---|---|---|---|
| Before | 0.98, 74 | 0.88, 356 | 0.88, 398 | 0.64, 983 |
| Change 1 alone | 1.00, 48 | 0.86, 246 | 0.88, 338 | 0.61, 790 |
| Change 2 alone, without its condition | 0.98, 40 | 0.67, 130 | 0.66, 167 | 0.55, 560 |
| Both, without that condition | 0.87, 36 | 0.79, 118 | 0.75, 132 | 0.42, 160 |
| **Both** | 0.99, 38 | 0.78, 108 | 0.79, 174 | 0.56, 289 |
| Both, with growth of up to 10% | 0.99, 38 | 0.80, 149 | 0.82, 222 | 0.60, 626 |
| Both, with a decrease of 3% | 0.99, 42 | 0.84, 186 | 0.84, 252 | 0.58, 419 |

**The cost is about a tenth of the throughput beside a slow adapter.** The other adapters can run ahead of it only by queueing lock holders there, which is what fails transactions. The model has no popular row, and does not charge CPU for long queues.

## Both changes on FoundationDB

Each pair ran at the same time on the same cores: 8,000 a second offered for 50 s, with a lock wait timeout of 20 s. The first figure is from the new build.

| Beside | Load average | Commits a second | Failed | `ServerIsBusy` | Prewrite, ms | Adapter CPU for a commit, ms |
|---|--:|---|---|---|---|---|
| cb1b2681, which has 9c7296f3's control | 80 | 2,106, 2,221 | **0, 16** | 0, 0 | 34, 116 | 0.42, 0.44 |
| The same | 110 to 280 | 902, 812 | **36, 105** | 16,390, 0 | 70, 177 | 0.63, 0.70 |
| 530c7ee8 | 290 | 897, 999 | **3, 116** | 0, 12,798 | 52, 165 | 0.75, 0.71 |
| c1be3fe | 290 to 330 | 817, 917 | **69, 303** | 13,426, 5,989 | 91, 492 | 0.82, 0.79 |

At 900 a second, 8,192 sessions wait for about 10 s at the limiter. client-go counts that wait and its backoff toward the lock wait timeout, which probably causes the remaining failures.

A fifth pair had 16 MiB caches, and storage on one core beside eight busy loops. It committed 3,501 and 4,115 a second, and failed 99 and 359. The sampled read delays stayed 0, so it did not test saturated storage.

## Alternating runs: the goal is still missed

At load averages of 20 to 60, one cluster at a time was offered 12,000 a second for 60 s, with the timeout of 20 s.

| Build, in this order | Closed loop before | Commits a second | Failed | Prewrite, ms | Adapter CPU for a commit, ms: closed loop, overload |
|---|--:|--:|--:|--:|---|
| New | 10,026 | 6,038 | 0 | 22 | 0.20, 0.33 |
| cb1b2681 | 4,898, disturbed | 5,687 | 316 | 48 | 0.37, 0.33 |
| New | 7,575 | 6,233 | 324 | 23 | 0.28, 0.30 |
| cb1b2681 | 8,423 | 6,792 | 874 | 50 | 0.24, 0.30 |

`bench/overload.sh` with 30 s of overload and the default timeout kept 113% of a disturbed peak of 5,911, without a failure. Its p99 was below 50 ms from the second second after the backlog.

- **The rate is 60% and 82% of the closed loop's, and the change did not raise it.** The adapters' cores are full in both builds, so the loss is CPU for each commit. Two candidates were not separated. The closed loop runs in the first 20 s, on fresh data and before garbage collection removes anything. And a wait at the limiter makes every transaction old enough to skip the commit interval: the first run had 814 store commits a second against 675, for fewer transactions.
- **The busiest account is still near saturation.** At 6,000 a second it may be held for 79 ms, and 200 to 300 requests waited for locks. Limits of 200 to 380 are above the best fixed ones, so a lower target delay may help. The standard data set's busiest account has 0.4 times this load.

[One run of 90 s on a quiet machine](final-figures.md#overload-and-migrate-copy) kept 75% of its peak, without a failure.

## The models' tests

- The two models differed by 13 ms in a hold time of 67 only because all sessions started together, which made every wait a multiple of the store's latency. Started 1 ms apart, they agree within 2.5% on six seeds.
- With 100 seeds, one had just under 90% of the uncontrolled throughput with each of nine sets of constants. The uncontrolled sessions commit in waves, so their count depends on where the measurement ends. Counted in commands, that seed has 93%.

## Not done

- Five minutes of overload on a quiet machine, and the case of saturated storage.
- Waits for a full log hold new work back once the limit applies, because they keep slots occupied. They still do not start it: each truncation releases all waiters, so their least wait is 0.
- A read by a transaction that holds locks counts as new work. Only its age lets it pass.
