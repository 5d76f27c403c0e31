# A move waited for the locks of a large transaction

- **Found by** an independent tester (a model).
- **Symptom.** With 200 MB prewritten in a region, a get of another row took 1.4 to 13 s after each move.
- **Cause.** The load read 32,768 locks with their inline values, 131 MB, and then spilled the table.
- **Fix.** The table spills once the load has read 8 MiB of one transaction's locks. That needs more than 1,024 locks, so a restored table does not spill again.
- **Cost.** After a move, such a region reads its locks from the store until at most 1,024 remain.
- **Test.** `TestLoadReadsBoundedPartOfLargeTransaction`.
