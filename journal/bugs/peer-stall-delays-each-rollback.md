# One adapter's slow writes delayed each rollback on the others

- **Found by** an independent tester (a model), on FoundationDB.
- **Symptom.** While one region waited for witnesses, a batch get over ten crashed transactions on a healthy adapter took 21 s to over 60 s, against 0.1 s in c28cc45. An overload of one adapter had a similar effect.
- **Cause.** Each [announcement of a stall](live-locks-expire-during-witness-wait.md) renewed a failover's delay. Serial checks share that delay only on one adapter, and only if they find a primary lock.
- **Fix.** A stall has its own announcement. Its delay ends 20 s after the primary lock's expiry, so delays do not add up. It does not apply to a missing lock, whose prewrite would stall on the checking adapter itself.
- **Cost.** During such a stall, a crashed client's primary lock still lasts 20 s longer.
- **Tests.** `TestPeerStallDelaysNoRollbackOfOldOrMissingLock`, `TestLiveTransactionSurvivesLastingPeerStall`.
