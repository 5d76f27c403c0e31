# Checkpoint rounds let the commit log fill

- **Found by** a model, in [a run on 300 million rows](../next-run-at-full-size.md). At a constant 15,000 transactions a second, with store reads of 20 ms, one adapter's log grew from 146 to 233 MB in 12 s. Its new writes then waited for up to 3 s. In those seconds it checkpointed 2,600 keys a second, against its usual 7,000.
- **Cause.** A round took one step of each of the oldest regions, and the next began when all were committed. Above the log's target a round covers hundreds of regions, each of which reads the small runs of its segments one after another. Only the oldest region's progress shortens the log, and a busy one needs many steps: it got one in each round. The duration of those rounds was inferred from the rates and the code, and not timed.
- **Fix.** No step waits for another region's. A round starts the steps of the oldest regions that have none pending, and ends after 25 ms at most. Steps that are prepared within that time still share a commit. The bound on a round's bytes now applies to all pending steps.
- **What remains.** One region's steps are serial, at 1 MiB each. With store commits of 140 ms, at 25,000 transactions a second, a starved adapter's log still filled.
- **Test.** `TestSlowCheckpointStepDelaysNoOtherRegion`.
