# A follower refused store-batched tasks

- **Found by:** An independent tester (a model).
- **Symptom:** Each batched task of a replica read got `StoreNotMatch`.
- **Cause:** The whole request went to the first region's owner, and its tasks still named the follower.
- **Fix:** Each task is served as a request of its own, so it reaches its own owner and passes its own region's check for stale reads. The collected replies count against the reply budget.
- **Cost:** One call and one parse of the plan for each task.
- **Tests:** `TestFollowerServesStoreBatchedTasks`.
