# Overlapping runs of `save-etcd` shared a temporary file

- **Found by** an independent tester (a model). In 14 of 30 pairs, one command failed in its rename. It had written to the file that the other renamed, although no corrupt file was observed.
- **Cause.** The atomic write has a fixed temporary name, which is safe only in a locked data directory.
- **Fix.** `save-etcd` uses a unique name. A killed run can leave that file.
- **Test.** `TestConcurrentWritersOfASharedFileEachLeaveWholeContent`.
