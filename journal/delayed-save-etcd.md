# A delayed `save-etcd` replaces a newer file

- **Found by** an independent tester (a model). A run that was paused in its write replaced the file of a later run, without the key that was put in between.
- **Cause.** Overlapping runs are not ordered.
- **Fix.** None yet. A lock would let one stalled run block every later backup.
- **Tests.** `TestDelayedSaveEtcdKeepsANewerFile`, an expected failure.
