# A hung placement member failed compare and cut-over

Found by an independent tester (a model).

**Symptom.** With one member of the target frozen, the lag rose above 15 s, and `compare` reported false differences.

**Cause.** The etcd client sent every third request to that member, where it waited 5 s. The heartbeat then looked too old, so `follow` counted as stopped.

**Fix.** Each member has its own client, and one is used until it fails. `follow` counts as stopped only after 15 s of successful reads have shown the same heartbeat, so an outage of the target does not count.

**Cost.** After `follow` was killed, `compare` and `cut-over` wait 15 s.

**Test.** `TestHungMemberDelaysOnlyOneRequest`, `TestOutageOfTheTargetDoesNotCountAsAStoppedFollow`.
