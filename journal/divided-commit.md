# A divided prewrite is answered from its primary key

## Problem

The reply to a one-phase commit is lost, and its region splits. client-go divides the batch, forgets the transport failure, and reports any part's key error as a failure, although the transaction has committed. An application that retries then applies it twice. TiKV v8.5.8 does the same. [Three cases](bugs/collected-commit-reported-as-failed.md) remained:

1. A part has only `CheckNotExists` keys, which never have a commit record, and another transaction has since written or locked one.
2. Async commit is off, and the commit records are collected before the parts arrive.
3. They are collected between the parts and the client's commit.

## Design

A refused part first looks for proof on its own keys. Without proof it asks the primary key, with the commands that clients use, so nothing new is stored.

| Primary key | Answer |
|---|---|
| Committed | Success, without locks |
| Locked, or rolled back above the safe point | The refusal |
| Rolled back below the safe point, so the outcome is unknown | With async or one-phase commit, a transport failure. In two phases, success without locks. |

In two phases client-go reports an undetermined result only for the commit of the primary key, so the client must get that far. That commit now always fails the transport below the safe point if it finds neither lock nor record, which also fixes case 3.

Success without locks is safe because no adapter locks a key below the safe point. c28cc45 did, [and a transaction committed in part](bugs/prewrite-without-locks-committed-partly.md). So that one answer waits for format 3, which c28cc45 cannot open. Until then the part fails the transport, and case 2 is still reported as a failure.

## Options and wrong guesses

| Option | Result |
|---|---|
| A transport failure for every unproven part | In two phases it changes only the message of the failure. |
| A stored outcome for each one-phase commit | One more write for each transaction. Its retention is finite, so it would still need the path above. |
| `KvCheckTxnStatus` for every part | It does not answer beside a shared lock on the primary key. `KvCheckSecondaryLocks` does, and also excludes a later commit. |
| Keep the lock error of an older transaction, because client-go retries it | The first patch did. A pessimistic lock can outlast the 40 s of backoff, and the committed transaction is then reported as failed. |
| Roll the primary key back in that case too | The second draft did. The primary key's own part can still be in flight, so a split would abort a transaction that TiKV commits. Such a part now only reads the status. |
| An error type of its own for an unproven refusal | The first patch had one. It was no key error, so it skipped the fence check that precedes one, and dropped `min_commit_ts` from a lock error. The rule now returns its usual result and the check to run. |

A delayed duplicate aborts no acknowledged transaction: its primary key has a lock or a commit record, and the check changes neither.

## Costs

- No other prewrite does more work. A refused part without proof makes one call to the primary key's owner, on a new connection, and at most one store read for the safe point.
- A transaction that was rolled back below the safe point ends undetermined after client-go's retries, not with `TxnLockNotFound`.
- A transaction with only existence checks that crosses the safe point can miss a write conflict. It writes nothing.
- If client-go gives up during the divided prewrites, it reports a failure whatever the servers answer, as on TiKV.

[The search of all orders](failed-existence-check.md#proof) covers these paths.
