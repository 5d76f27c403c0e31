# A restore to a time before a restore in place lost commits

- **Found by** an independent tester (a model).
- **Symptom.** An operator restored in place to too early a time, beside the continuous backup, and then asked for the time at which the nodes had stopped. `restore --timestamp` succeeded with none of the 1,000 rows that the first restore had undone.
- **Cause.** A restored cluster inherits the GC safe point, so its restore points claimed every time since then. Any time that the predecessor's points omitted selected the restored cluster.
- **Fix.** A recorded point starts no earlier than the creation time of the cluster's identity, which every reset replaces. Such a time is refused, and the refusal names the predecessor's last covered one.
- **Rejected.** Starting each cluster ID at its first safe timestamp, which is inherited too. Applying the bound to the check of the restored data, which a repetition would fail after its own reset.
- **Limit.** The creation time is the clock of the machine that runs the reset. If that lags by more than the time since the nodes stopped, the excess is still claimed.
- **Test.** `TestARestoredClusterCoversNoTimestampOfItsPredecessor`.
