# Slow store writes delayed each check of a missing lock

- **Found by** an independent tester (a model), in one run with FoundationDB's log paused for 1.2 s in every 1.3 s. A batch get over ten crashed async commits timed out at 30 s; c28cc45 took 13 s.
- **Cause.** A missing lock has no expiry, so `GetExpiryTS` returns the maximum timestamp. Every later outage then delays its rollback again, and client-go checks transactions one at a time.
- **Fix.** After one such check has waited for its whole delay, later ones ask all adapters for the TTL of a prewrite lock of their transaction; `CheckSecondaryLocks` accepts only the primary lock. If that TTL had ended when the earlier delay began, the check uses it as the expiry. A concurrent check would already have rolled that transaction back. In one run each of a similar script, the batch get took 33 s, against over 150 s before and 23 s with c28cc45.
- **Rejected.** An expiry derived from `start_ts` would end a long transaction that prewrites during the outages.
- **Cost.** One call to each adapter, of at most 0.5 s, for such a delayed check.
- **Tests.** `TestPartiallyPrewrittenTransactionsShareOneDelay`, `TestOldLiveTransactionSurvivesTimestampGapsAfterRollbackOfMissingLock` and `TestAdapterFindsLockTTLOnOtherAdapters`.
- **Open until [the expiry watermark](../expiry-watermark.md).** The one delay lasts until placement has answered for a whole recovery period in total. With gaps of 4.6 s in every 5 s that takes about 80 s in virtual time, also for a primary lock. A fixed limit would end clients that have had no timestamp yet. A check that finds no other lock still has a delay of its own. The expected failure `TestTimestampGapsDelaySerialChecksOfMissingLocksOnlyOnce` has both conditions.
