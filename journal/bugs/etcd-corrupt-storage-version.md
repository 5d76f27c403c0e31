# A corrupt storage version on the seed stopped etcd on all members

- **Found by** an independent tester (a model). After a crash of all members and one flipped bit, the seed exited at each of 20 starts, and the others kept waiting for it.
- **Cause.** etcd refuses the version with an error instead of a panic, so the member kept publishing its log position.
- **Fix.** The database scan checks the storage version.
- **Test.** `TestCorruptStorageVersionIsDetected`.
