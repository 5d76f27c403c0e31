# A refused split or move filled the commit log

- **Found by** an independent tester (a model), on FoundationDB with replies delayed by 200 ms. c28cc45 has it too.
- **Symptom.** 270 transactions a second overwrote three 4 KB rows each in one region. After two refused region changes, that adapter committed nothing for 70 s. Placement's balancer alone caused a stall of 55 s. Without region changes, 450 a second ran without such a stall.
- **Cause.** The checkpoint for a region change continues after the change is refused, and excludes the background checkpointer from the region. It wrote 256 KiB in each round trip, where the checkpointer writes up to 1 MiB. The log reached its limit, and writes waited for the end of that checkpoint.
- **Fix.** While the log is longer than `--commit-log-mib`, such a checkpoint also writes 1 MiB in each step. With the same refused changes, the slowest commit took 1.4 s.
- **Rejected.** Assuming the larger steps in the [estimate of the backlog](region-change-with-a-checkpoint-backlog.md): a truncation of the log can end them after the region has closed.
- **Cost.** On a link of limited bandwidth, that estimate can be up to four times too high while the log is that long, so more changes are refused.
- **Test.** `TestCheckpointTakesFullStepsWhileLogExceedsItsTarget`.
