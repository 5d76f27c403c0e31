# Restores that look like a restart

**Found by** the author of the detection (a model), and documented as a limit: without `identity reset`, some restored stores were served under the old identity.

| Case | Result |
|---|---|
| The first member to start has an empty directory | Fixed. It led at once, and its renewals raised the lease sequence past the other members' watermarks, which erased their evidence. Now it leads only after another member has renewed the lease or etcd serves. The others refuse the store, so neither happens. |
| Its directory was rolled back with the store | Undetectable by that member: its disk and the store are byte for byte those of a crash at that instant. Only a peer has evidence, and to wait for one would break the promise that one member serves timestamps. A peer that starts later [refuses the store](bugs/renewals-hid-a-rollback.md). |
| All directories are empty, or from a release without a watermark | Nothing outside the store records its age. The state is that of lost placement disks, or of an upgrade. |
| Only the last second before a crash is lost | The state is that of a crash a second earlier. Evidence needs a local sync before each acknowledged commit. |
| A clone at the same addresses, whose original does not answer | Each byte that it reads and each answer that it gets are those of the original after a restart. |
| A running node reads its cache for one lease after a restore in place | Those answers hold every acknowledged commit. No restored cluster can commit before the reset, which outlasts the lease. |

When all disks are rolled back, only clients remember the lost period. Their requests were reviewed for evidence:

| Evidence | Why it does not decide |
|---|---|
| A client's last timestamp | `TsoRequest` does not carry it. |
| A timestamp above the stored bound | Placement restarts from the wall clock, above all of them. |
| A timestamp from the apparent downtime | Stale reads and safe points compute theirs from the wall clock, so healthy clients send them too. Only a transaction that spans the outage writes with one, and only after the cluster has begun to serve. To stop on it would let one request stop every node. |
| A region epoch or an etcd revision that is too high | It needs a change in the lost period, also arrives late, and is an ordinary error in both protocols. |

After a restart of the front ends, which a rollback of all machines includes, no evidence is left at all.

| Other remedy | Why it fails |
|---|---|
| Inode numbers or creation times of a directory's files | A block-level snapshot keeps them. Moving a directory to another disk changes them without a loss. |
| Refusing to start after a long apparent downtime | A power cut of that length has the same disks and clocks, and must recover without an operator. |
| A new identity at each start of all nodes | Running clients refuse another cluster ID, so none would survive such a restart. |

- **Cost.** A member with an empty directory serves no timestamps while all its peers are down.
- **Tests.** `TestMemberWithAnEmptyDirectoryDoesNotLeadBeforeItsPeersCheckTheStore`.
- **Decision.** The rollback of all disks was an expected failure at first. No change can make that test pass and keep unattended recovery from a power loss, on TiKV and PD either. It is now [an assumption](../docs/reference/guarantees.md#assumptions), and the test is deleted.
