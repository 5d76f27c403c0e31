# Lost control records read as their initial state

- **Found by** an independent tester (a model), who removed each stored key in turn on FoundationDB. [The first search](lost-records-read-as-absent.md) had covered only the engine's tables.
- **How it showed.** Without `Pgc-safe-point`, the safe point read as 0. Delayed prewrites locked a deleted row and a rolled-back key, and `check` passed. Without `Rh`, the nodes wrote a new topology beside the old records and hung. By the code, a lost `Rd` hid a range change, and a lost `y` or recovered log record dropped witnessed locks. Tests confirmed the last two.
- **Cause.** Each reader took an absent key for a new cluster's state.
- **Fix.** The view that `connect` opens keeps sentinels for a list of prefixes, so no reader or writer can forget them, and the existing decoders refuse the empty value of a lost record. It sets them once the format marker is 4, because 0.5.0 would delete a record and leave its sentinel. `upgrade-format` adds those of the existing records, and `check` lists the lost ones.
- **Commit logs.** `y` has a sentinel too. The first region's start key is empty, like a lost value, so it registers a zero byte, and an empty value makes every region wait for the witnesses. The log's header names the record of a recovery.
- **Tests.** `TestLostControlRecordIsAnErrorAfterTheUpgrade`, `TestControlSentinelsFollowTheirRecordsFromFormat4`, `TestLostRegistrationDropsNoWitnessedLock` and `TestLostRecordOfWitnessedLocksIsCorrupt`.

## Options not taken

| Option | Why not |
|---|---|
| Store 0 at the activation, and refuse absence | Each reader would need the format, and it cannot cover records that come and go. |
| Sentinel calls in packages `record` and `topology` | One missed removal would report a healthy store as corrupt. |
| A marker for the recovered record | Markers are read beside the records, so a concurrent recovery would look like a loss. The header is read first. |

## Cost

Counted from the code, not timed. Other requests pay a comparison of each key's first byte. A read of a control record, such as a region's load, has one more query in the same round trip, and a write has one more key. Before format 4, such a read includes the format marker, and a write without a read [first reads it](control-records-on-a-distant-store.md). A cluster that has lost its lease or another of these records now needs a restore, also where a new record would have done no harm.

## Remains

Rules, settings, region records and the topology's change log have no sentinel. A sentinel for each region would double the keys of every topology load, and turn one lost region into an outage of all.
