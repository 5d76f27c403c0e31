# The replacement of a frozen member stopped etcd

- **Found by** an independent tester (a model), after dropped packets on peer connections had stopped etcd for longer than the fault.
- **Symptom.** A follower was frozen, clients wrote 10 MB to etcd, and the member was replaced at another address. No member accepted an etcd write for the rest of the run, about 40 s. c28cc45 behaves the same.
- **Cause.** The peer port lacked the write timeout of etcd's own listener. The leader's Raft stream blocked on a full socket, and applying the member's removal waits for that stream. A blocked stream also ignores the peer's new connections.
- **Fix.** Each 64 KiB of a Raft stream has etcd's write timeout of 5 s.
- **Cost.** The removal can still wait for that timeout.
- **Test.** `TestMemberIsReplacedWhileItsRaftStreamIsUnread`.
