# A log that a full disk had torn counted as corrupt

- **Found by** an independent tester (a model). Disks filled while etcd was written. Two of three members then advised emptying their directories; a sole member lost all keys that way.
- **Cause.** The record that crosses the end of the preallocated segment is torn. etcd's repair first copies the segment, and reports only that it failed.
- **Fix.** A failed repair is no corruption, and its error asks for free space. Cost: a member with both a torn record and other damage in its last segment counts as crashed, so the others can wait for it.
- **Tests.** `TestFailedRepairOfATornRecordIsNoCorruption`.
