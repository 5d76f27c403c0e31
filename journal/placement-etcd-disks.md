# Placement: etcd members with old or empty disks

## Problem

Raft assumes that a disk never forgets. Members A and B acknowledge a write that C lacks; B returns with an older disk; B and C elect a leader, and the write is gone. For TiDB that can mean two DDL owners. Restarted under a leader that remembers its acknowledgements, such a member panics instead. Embedded etcd has no hook between Raft and the network at which votes could be withheld.

## Options

None of the rejected ones was built; each fails on the stated case.

| Option | Why not |
|---|---|
| A boot counter on the disk and in the store | Misses a copy taken during the last run, which is what a VM snapshot is |
| Record the last acknowledged index in the store before each reply | Detects lost entries, but not a forgotten vote, and adds a store commit to every etcd write |
| Implement etcd's API on the store | No disk at all, but revisions, watches and leases would be ours to get right |
| Never resume an identity (chosen) | Costs a copy of the data at each start, and a second restart must wait for a member that crashed |

While the others have a quorum, a starting member replaces its ID and joins as a learner. Otherwise all members publish their log positions in the store, and one store transaction picks the newest as the seed. The first start is the same procedure with three empty logs, so there is no separate bootstrap path.

## What etcd does not do by itself

- `ForceNewCluster` drops entries above the local commit index. A follower learns of a commit after the client does, so these can be acknowledged writes. The seed marks its whole log committed first.
- `ForceNewCluster` leaves a learner a learner, and a cluster of one learner never elects a leader. The seed appends its own promotion.
- A seed alone would acknowledge writes on one disk. No member answers until a majority votes.
- Raft terms of two generations are not comparable when one started from empty disks, so a position is (generation, term, index).
- etcd's join procedure asks every member for its version and waits for a frozen one. The joiner creates its log with the assigned IDs instead.
- etcd's client retries a write on another member only for two error texts that mean "never sent". A member that is catching up answers with one of them.

## Figures

Three members in one process on the in-memory store, with up to 100 keys, on a shared 32-core machine: a rejoin takes about 0.1 s, a restart of all members 0.2 to 1.4 s, and a survivor of two crashes 5 s, of which 4 s is its wait for a quorum.

## A second campaign that returned early

`TestEtcdRecipesSurviveFailures` once saw the second DDL candidate's `Campaign` return while the first was owner, and did not say whether it had won. With the error printed, 16 copies of the test on two cores of a busy machine failed 2 of 327 runs. Both were in the first round, with `Unavailable: error reading from server: EOF`. So it had failed, and there were never two owners.

etcd's client retries reads and watches after that error, which leaves the campaign's write. The test waited until another client saw the candidate's key, and then killed a member that had not yet sent the reply. That is an unknown result on any etcd. The test now waits until the candidate watches, and reports a failure and a win separately. It then passed all of 989 runs under the same conditions.

The first guess was wrong: that a member which restarts etcd behind its open port ends watches with `Canceled`, which the client takes as final. In 35 such restarts all 632 watches ended with `Unavailable`, so the proxy was left unchanged. That race [does exist](bugs/etcd-restart-canceled-watches.md), but is rarer.
