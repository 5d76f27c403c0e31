# A delayed `save-etcd` replaced a newer file

- **Found by** an independent tester (a model). A run that was paused in its write replaced the file of a later run, without the key that was put in between.
- **Cause.** Overlapping runs were not ordered.
- **Fix.** A run creates its temporary file before it reads etcd. Before its rename, it deletes the temporary files that existed when it started. A run whose file was deleted reads etcd again.
- **Rejected.** A lock would let one stalled run block every later backup. A comparison of revisions is not atomic with the rename, and revisions restart after a restore.
- **Cost.** An overtaken run repeats its read. Runs of c28cc45 are not ordered.
- **Tests.** `TestDelayedSaveEtcdKeepsANewerFile`, `TestFailedWriterOfASharedFileDoesNotSupersedeAnEarlierOne`.
