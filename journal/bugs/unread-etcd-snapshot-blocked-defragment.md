# An unread etcd snapshot blocked a defragmentation

- **Found by** an independent tester (a model), by reading.
- **Symptom.** `Defragment` did not return while a client left a `Snapshot` unread.
- **Cause.** A snapshot holds a read transaction. etcd's defragmentation waits for it with the locks that applies need.
- **Fix.** `Defragment` waits for snapshots before it is passed to etcd. A snapshot for which it waits gets `Aborted` if its client reads nothing for 3 s.
- **Cost.** New snapshots wait behind a waiting `Defragment`.
- **Test.** `TestUnreadSnapshotBlocksNoDefragmentOrWrite`.
