# Checks with delayed requests

## The problem

Reading the code found [two lost writes](delayed-lock-requests.md), a [commit despite a failed existence check](failed-existence-check.md) and a [committed transaction reported as failed](divided-commit.md). The simulation, over a million transactions under the history checker and millions of generated commands had reported none of them.

| Check | Why it missed them |
|---|---|
| Generated traces | They had the requests: 4 of the 60 recorded sections met a lock that was taken with a conflict in the harmful way. But a trace only compares answers, and the model, the adapter and TiKV agreed. No trace has a client whose result could be wrong. |
| History checker | It judges results, but its workload could not produce the requests. A statement's retry locked the same rows, so a fairly locked key always had its `for_update_ts` constraint. No transaction inserted a key. |
| Simulated network | It slowed a request by up to 250 ms while its client waited, and lost replies. No request arrived after its own retry, although the guarantees allow that. |

The lost writes need a changed retry *and* a delayed request. Independent random runs with 15,030 delayed requests did not meet them either.

## What was built

The wrapper below client-go's retries fails a first attempt, keeps a copy and sends it later. The checker's rounds run on real clusters and in the simulation, so both got the new workload at once. Its parts are in [the manual](../docs/contributors/fault-testing.md#the-history-checker).

| Option | Decision |
|---|---|
| Send a duplicate without failing the original | No. client-go reports an undetermined result only if it saw a transport error, so a duplicate would commit transactions that rightly reported a failure. |
| Give the late request fresh routing, so that fewer are refused | No. The epoch is what stops a one-phase commit that arrives after its client has divided it. |
| Deliver after a random time | Not built. The second lost write needs the window between another commit and the transaction's own prewrite, so a prewrite is itself a trigger. |
| Model the differences with one switch for TiKV's rules | No. The model already marks requests on which TiKV is unsafe, and a replay on TiKV skips them. Only the fallback of optimistic async commits got a setting, because it changes ordinary requests. |

## Finding the bugs

Simulation seeds that fail, on adapters without the fix. A seed does not fix Go's scheduling, so small counts vary.

| Workload | Repeated prewrite after the commit | Hidden lock expiry | Transactions a seed |
|---|--:|--:|--:|
| Before | 0 | 0 | 286 |
| Delays and changed retries, drawn independently | 0 of 280 | 1 of 280 | 134 |
| Fair transactions are delayed and retried more often, and a retry may name one key twice | 2 of 400 | 3 to 5 of 400 | 110 |
| Most remaining requests arrive before the seal; delayed fair transactions have shorter TTLs | 5 of 400 | 5 of 400 | 107 |
| Delays in every second round, and 2.3 workers in place of 1.3 | 14 of 400 | 6 of 400 | 269 |

The second row is from the unfixed code, where the existence checks failed another 9 of the 280 seeds. The later rows remove one half of the fix each. Most of those failures come from the checks of results, which do not use the model.

On real processes, 90 s with 12 workers gave 11 violations on 955d00c without the model's check, and none in 16,829 transactions on the fixed adapters with FoundationDB.

## Wrong guesses

- Random delays would be enough. The bugs need five or six independent draws to coincide, and the first version found one of them once.
- Delays cost nothing. client-go backs off for about 100 ms after each, which cut the checked transactions to a third and so weakened the search for every other bug. Only a count of transactions showed it.
- A request that arrives after garbage collection is the hardest case. The safe point refuses it, so it was the easiest, and it used up the duplicates that should have met their own commit record.
- The first two failures on the fixed code looked like lost locks. They were the adapter's own removal of a stale lock, which no client sees. The checker now adds that removal as an unanswered command, but only after the attempts that can cause it.
- A late `KvCommit` states its transaction's timestamp. Its success only repeats the request's own, which a reader may have made the client abandon.

## What the new checks found

- A client that loops forever on [a lock outside an async commit](delayed-lock-requests.md#a-lock-outside-an-async-commit), in about one of 700 seeds. After that fix, 1,200 seeds passed.
- The model, written from a description of the new rules and without their code, showed one bug in the adapter: the check of a primary key allowed less timestamp drift than its prewrite. The two also differed on a divided prewrite with a key outside its region, which is now unspecified.
- A false mismatch in the replayer, which took an empty value for a reference to the long value that it had replaced.

## On TiKV

With the new scenarios in the generator, 110,473 commands on TiKV v8.5.8 had no mismatch; the model skips those that it marks as unsafe. Each of the five scenarios in `delayed_requests.jsonl`, sent with `--send-invalid`, differs on TiKV as listed. `check-history --tikv`, which keeps the changed retries and the divided commits, had no violation in 9,928 transactions.

## Gaps

The safe point never passes a running round, so only deterministic tests cover a divided commit whose records were collected. Shared locks are not in the workload, and its transactions are too short for heartbeats.
