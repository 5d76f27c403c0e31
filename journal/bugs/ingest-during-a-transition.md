# An ingest that started during a move blocked its whole region

**Found by** an independent tester (a model). A long ingest arrived 30 ms after a move had begun. Reads outside its span took 10 s, and the move was abandoned.

**Cause.** A transition waits for the ingests and checkpoints while the region serves. Nothing refused a new ingest during that checkpoint, so `Range.Close` waited for it after the region had left service.

**Fix.** `runTransition` suspends ingests in its regions from its start to its end. A new one gets `ServerIsBusy`, which clients retry without staging the file again. A series of ingests can then no longer starve a transition either.

**Cost.** While a transition waits for a long ingest, up to 10 s, the region's other ingests retry.

**Tests.** `TestIngestIsRefusedWhileASplitIsPrepared`, `TestNoIngestStartsWhileATransitionIsPrepared`.

**A wrong first version** also refused the repetition of a running ingest, which must wait for it. `TestSplitMoveAndDuplicateWaitForAnIngest` failed in 9 of 15 runs.
