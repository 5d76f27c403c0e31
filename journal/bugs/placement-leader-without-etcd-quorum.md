# A placement leader without etcd's quorum stayed the leader

- **Found by** an independent tester (a model).
- **Symptom.** With only the leader's peer links cut, resource groups got no tokens and transactions failed. `/ready` and `status` showed nothing.
- **Cause.** Resource groups use the leader's own etcd, and readiness ignored the loss of a quorum.
- **Fix.** A member whose last three linearizable reads failed is not ready, and yields in elections. Followers then [ask it to resign](unreachable-placement-leader.md). If no member has a quorum, the leader stays.
- **Cost.** Two etcd reads a second on each member. An election without any quorum takes 0.6 s longer.
- **Test.** `TestMemberWithoutQuorumIsNotReadyButLeadsIfNoOtherCan`.
