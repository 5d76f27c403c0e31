# Control records on a distant store

An independent tester (a model) delayed FoundationDB with a proxy, after [the control records had gained sentinels](lost-control-records-read-as-initial.md).

| How it showed | Cause | Fix |
|---|---|---|
| In format 3 with a round trip of 160 ms, placement issued no timestamp. The commit before the sentinels did. | Each write of a control record first read the format marker, and the lease has 1 s for all its round trips. | Reads of control records include the marker. A commit reads it only if no read at its version or later has. |
| By the code, the last step of `upgrade-format` conflicted with each lease renewal. | It read the lease, the watermarks and the safe timestamp to add their sentinels. | Those records are never removed, so it reads them without a conflict. |
| With a round trip of 40 ms, `upgrade-format` printed nothing and never ended, also before the sentinels. | Its first step rewrites the lease, so all its round trips must fit between two renewals, 200 ms apart. | It fails after 100 attempts, changes nothing, and names the remedy. |

The tests are `TestUpdateOfAControlRecordNeedsOneReadBeforeFormat4`, `TestActivationDoesNotConflictWithTheLease` and `TestUpgradeThatAlwaysConflictsWithTheLeaseFailsUnchanged`.

## Remains

The command must run near the store. Raising the lease in a second, short transaction would double the usable distance, but would let an older leader remove records while newer nodes set sentinels.

With a round trip of 20 ms it took 3, 4 and 6 s. In one more run, the cluster did not start within 90 s, because a placement member refused connections. The wait suggests the first start, which used release 0.5.0. That member's log was not kept, and four repeats did not show it again.
