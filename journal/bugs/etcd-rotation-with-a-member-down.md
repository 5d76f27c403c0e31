# With a member down, etcd never loaded a new CA

- **Found by** an independent tester (a model): after a rotation with one of five members down, a reset of the peer connections stopped etcd. Another found by reading that a slow copy during a rotation costs the quorum.
- **Cause.** The reload was a rejoin under a new ID, so it copied the data and waited until all other members answered.
- **Fix.** etcd restarts on its verified replica with its Raft identity. The process has kept running, so the disk cannot be an older one. The reload needs no other member.
- **Rejected.** A rejoin once most members answer: with one of three crashed, it stops etcd.
- **Cost.** With a member down, etcd pauses for an election at each restart.
- **Test.** `TestAuthoritiesAreReloadedWhileAMemberHasCrashed`.
