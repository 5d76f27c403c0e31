# A write to the target passed a cut-over with a reused comparison

Found by the author (a model), while fixing [the order of comparisons](migration-comparison-order.md).

**Symptom.** Another client overwrote a row on the target after the last `compare`, and `cut-over --reuse-compare` passed.

**Cause.** Nothing read the target between a comparison and the cut-over.

**Fix.** `follow` also reads the target's change feed. It drops its own commits, compares the other keys with the source, and cancels the comparisons at a difference. `--reuse-compare` waits until that check has reached the present. What a TiKV target omits from its feed stays unnoticed.

**Cost.** A second feed, with its scan of the target's keys at each start of `follow`.

**Test.** `TestWriteToTheTargetCancelsAComparison`.
