# A split among raw keys above 8,800 bytes differs from TiKV (open)

- **Found by** replay against TiKV. With a split key that shares 8,791 bytes with such a key, the split is refused, or a later atomic raw write of the key fails.
- **Cause.** The store takes keys of 10,000 bytes, so a longer one is stored under its first 8,823 bytes and a digest. A longer region bound can put that stored key in another region than the whole key, and only a region's owner may write its store keys.
- **Considered, not built.** No mapping to bounded keys keeps the order of unbounded ones, so no other digest helps. A trie of key parts works, and changes every table.
- **Narrowed.** The refusal began at 8,192 shared bytes, and so also met keys that are stored whole. No digest begins before byte 8,791 (`TestSplitBeforeTheDigestsOfLongRawKeysKeepsTheirRows`). Beyond that it stays even if no existing row would be separated, because such a bound makes later writes fail.
- **Effect.** Both cases are errors, and lose nothing. A missing rollback record belongs to a key that no transaction can lock.
- **Tests.** `TestSplitAmongLongRawKeysSucceeds` and `TestLongKeyAtRegionBoundIsStored`, expected failures.

## No fix is compatible with c28cc45

That release serves format 2. Its `RawGet` reads one store key: the digest form if that lies in the region, and otherwise the whole key. Take a key whose digest form is outside its region.

- Above 10,000 bytes the whole key cannot exist in the store. Whatever this release writes, c28cc45 reports an acknowledged row as absent.
- Below that, a head with an inline value fits under the whole key. But c28cc45's `Batch.AddKey` acknowledges the deletion of such a key without a mutation, so the row would survive its `RawDelete`.

Both are wrong answers in a rolling upgrade or after a downgrade, in place of today's error. This follows from that release's source; the attempt below showed the first.

## Failed attempt: a stored key belongs to the region of its whole key

The prototype changed no stored key. It removed the refusal, and let a region write the stored form of its keys outside its bounds. Scans read all stored keys that share 8,192 bytes with a bound, and kept those whose whole key is in the region. Garbage collection used the same filter. An intent whose key is stored outside the region carried the region's start key. The commit log needed no change, because its streams are divided by region.

| Case | Result |
|---|---|
| Splits at four keys of 9,000 or 14,000 bytes that differ in the last byte; then atomic raw writes, scans and rollbacks in each region | Passed, after the correction below |
| A scan after the neighbouring region overwrote its row | Failed with "store is unavailable". The whole key is in the value's chunks, and the neighbour clears those while its new head is only in its own log. An atomic read can prove from its undo log that the row is not its own, and skip it. |
| 16 rows, a split before them, `RawGet` of each (processes on the stand-in) | 16 found |
| The same cluster after a restart of its adapters with c28cc45 | **8 found, and 8 reported absent without an error** |
| After a restart with the prototype again | 16 found |

It was discarded because of the fourth row: in a rolling upgrade or after a downgrade, today's error would become a wrong answer. c28cc45 reads format 2 and never looks outside a region's bounds, so only a format 3 with its own `upgrade-format` step can exclude it. That format was not built.

Three more gaps were found by reading the prototype, and not run:

- A scan that is not atomic has no undo log, and still fails as in the second row.
- A rollback record of format 1 has no whole key, so one region could collect it while another writes its head.
- A region clears expired queue markers by stored key, including its neighbour's.
