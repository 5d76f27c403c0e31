# A rollback that c28cc45 collected at the safe point was forgotten

- **Found** during the fix of [a prewrite that is delayed past garbage collection](prewrite-delayed-past-garbage-collection.md).
- **Symptom.** c28cc45 collected the rollback record of a transaction whose `start_ts` equaled the safe point. After the upgrade, that transaction's delayed one-phase prewrite committed.
- **Cause.** A transaction at the safe point is valid, and the store did not show which release had collected.
- **Fix.** An adapter's record has the field `min_uncollected_safe_point`, which c28cc45 lacks and drops. A registration sets it above the stored safe point in each record that has neither the field nor a fence. After a region's load, a transaction at the safe point gets no new lock if any record lacks the field or has a greater value. That also covers a downgrade followed by another upgrade.
- **Rejected.** A refusal at every safe point would fail a valid transaction after each move. Raising the stored safe point by one would make a running c28cc45 collect one timestamp higher.
- **Cost.** A valid transaction whose `start_ts` equals such a safe point fails. If c28cc45 was the last writer of a record, such as that of a removed adapter, this lasts until the first registration at which that adapter holds no fence.
- **Tests.** `TestRollbackAtSafePointHoldsAfterCollectionByPreviousRelease` and `TestTransactionAtSafePointIsRefusedBesidePreviousRelease`.
