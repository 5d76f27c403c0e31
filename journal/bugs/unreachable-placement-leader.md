# A placement leader that reached only the store stayed the leader

- **Found by** an independent tester (a model).
- **Symptom.** With the leader cut off from everything but FoundationDB, no client got a timestamp for as long as the cut lasted.
- **Cause.** The lease needs only the store, and nothing checked that any node reached the leader.
- **Fix.** Ready followers probe the leader. After three failures they write the members that they find ready to the store. The leader resigns for one that a majority names, so a fault that all members share moves nothing.
- **Limit.** A leader that the other members reach stays, even if no client does.
- **Cost.** Two probes a second from each follower, and two store reads from the leader.
- **Tests.** `TestUnreachableLeaderIsReplaced`, `TestLeaderResignsOnlyForAMemberThatAMajorityReaches`.
