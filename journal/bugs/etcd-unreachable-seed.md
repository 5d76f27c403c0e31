# An unreachable etcd seed kept the other members waiting

- **Found by** a developer (a model), by reading; a test confirmed it. A member that reached the store but not its peers became the seed, and etcd stayed down although the other two reached each other.
- **Cause.** No member may seed while another counts as running.
- **Fix.** The member list records that no member has joined the seed, so its generation has acknowledged nothing. A member with an equally new log replaces it after 10 s without an answer, if it reaches a majority. A join and a replacement conflict in the store. Earlier releases drop the mark, which only prevents the replacement.
- **No fix is possible** if the seed's log is newer than all others. That looks the same as a write that the seed acknowledged together with a member whose disk is now an old one.
- **Tests.** `TestUnreachableSeedIsReplaced`, `TestSeedIsReplacedOnlyByAMajorityWithAnEquallyNewLog`, `TestSeedThatAMemberHasJoinedIsNotReplaced`.
