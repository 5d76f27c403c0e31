# Buffer and read-committed reads were stale after a hidden pause

- **Found by** an independent tester (a model), by reading. Reproduced in virtual time only.
- **Symptom.** After a [pause that its clock did not count](../hidden-pause-stale-read.md), a deposed adapter answered `BufferBatchGet` and reads at isolation level RC, so they could miss a flush or a commit on its successor.
- **Cause.** A timestamp within the lease counted as proof for every read, but it does not determine these two answers.
- **Fix.** Only snapshot-isolation reads rely on the timestamp. The others confirm the fence.
- **Cost.** One shared fence read for each such request; not measured.
- **Test.** Two more cases in `TestDeposedAdapterAnswersNothingAfterHiddenPause`.
