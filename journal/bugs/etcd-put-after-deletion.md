# One etcd transaction crashed every placement member, or lost a key

- **Found by** an independent tester (a model). A transaction deleted all keys from `a` and then put `k`. With `ignore_value`, all members panicked, and the seed again at each restart. Without it, a compaction at that revision removed the acknowledged value, and each read of it ended a member.
- **Cause.** etcd 3.6.17 refuses a put of a key that the transaction deletes, but takes the range end `\x00` for a key. Its apply and its compaction rely on that check.
- **Fix.** The member that receives such a transaction refuses it with etcd's `duplicate key` error. A member of an earlier release still proposes it.
- **Cost.** A client must send the deletion and the put separately, or delete around the key.
- **Test.** `TestTransactionThatPutsAKeyAfterItsDeletionIsRefused`.
