# `migrate release --cluster-id` needed the cluster that was gone

- **Found by** an independent tester (a model), who retired the source before `release`. The target's garbage collection stayed held for `--retention`.
- **Cause.** Every `migrate` command required two different running clusters.
- **Fix.** With `--cluster-id`, one of `--from-pd` and `--to-pd` is enough.
- **Test.** `TestReleaseOfAnAbsentClusterNeedsOnlyTheRemainingOne`.
