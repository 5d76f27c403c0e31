# Two clusters, or two ages of one store

## Problem

Both cases were reproduced with 4bdd5e7 on FoundationDB 7.4, with `fdbbackup` and `fdbrestore`.

- A second cluster on a restored backup listed the original's adapters. `UnsafeDestroyRange`, from a client that knew only the copy, succeeded and deleted the original's row.
- After a restore in place under frozen nodes, one transaction got `new` from a get and `old` from a scan. The restored fence had the same value, so the adapter kept its cache.

A third needs no restore: a replaced placement member with a wrong `--key-prefix` led a second, empty cluster.

Everything that identified the cluster was inside the data, and so inside every copy of it. Evidence has to come from outside: the store, a process's memory, a local disk, or the original.

## Copies

| Option | Outcome |
|---|---|
| A key outside the prefix | Not built. The default backup copies all keys. |
| FoundationDB's connection string | Not built. Its ID changes with the coordinators, which is routine. |
| The store's cluster ID and the prefix, recorded in the data (chosen) | Catches backups and disaster recovery. A disk snapshot keeps the ID. |
| And one coordinator address in common (chosen) | Catches snapshots. Running nodes follow a change; a move of all addresses while none runs needs `confirm-move`. |
| Ask the recorded members for a timestamp, and compare it with the stored bound (chosen) | The only evidence for data that earlier releases wrote, which looks like an upgrade. It needs the original to answer. |

The probe is skipped when a member restarts with its own directory at its own address. Otherwise three members that restart together each wait 1 s for ports that are bound but not yet served.

A mismatch does not reset the identity by itself. A new cluster ID ends every connected client, and a node with a wrong cluster file would modify a standby.

## Rollbacks under running nodes

| Option | Outcome |
|---|---|
| Compare the heartbeat number along with the fence | Not built. A continuous backup restores to any version, so it misses the commits since the last heartbeat. |
| FoundationDB's metadata version | Not built. It is shared by everything in the database. |
| Compare the commit slots' markers in the engine | Not built. It costs no mutation, but covers neither placement nor topology changes, and every path that takes a fresh version must remember it. |
| A wrapper below `kv.DB` with one counter key a process | Built, and wrong. |
| The same with one key for each commit in flight (chosen) | Exact for the process's own commits. |

With one key, commits overwrite each other out of order, so the wrapper accepted the number of any commit that might be the last. The property test broke it in 30 cases: commit 1 is applied but unanswered, commit 2 is acknowledged, and a restore to between them shows an acceptable number. With a slot for each commit in flight the values only rise, and one point read of the newest acknowledged commit's slot decides.

The wrapper adds one mutation of 8 value bytes and one read conflict range to a commit. It adds a query only to the first read at a version above the verified one, and no round trip. `BenchmarkCommitOverhead` measured 1.6, 1.6 and 3.9 µs a commit on a busy machine. The cost inside FoundationDB was not measured.

A store on older disks reuses version numbers, so "below the verified version" proves nothing there. A read version below the last commit is evidence at once, and a verification expires after 2 s. What remains is a request that passed the check, was frozen before it was sent, and resumes within the 5 s in which the rolled-back store accepts its version.

A process that has lost only what it read, and none of its commits, notices nothing itself. The process that wrote it does, and clears everyone's slots.

A crashed process leaves its slots behind, a few hundred bytes, until the next reset. Nobody else can tell it from a frozen one.

## Rollbacks while nothing runs

Only placement has disks. Each member saves the lease record's sequence number once a second, and refuses a store with a lower one. It does not mark the store: one misplaced directory must not stop a running cluster.

## What a service manager does to a restore

Nodes exit when the range is cleared, and are restarted at once. They used to write the format marker and a new identity into an empty prefix, after which `fdbrestore` refuses the destination. Adapters now never create a cluster, and a member does only with an empty directory.

## The reset

Old adapters are revoked like crashed ones, and keep their regions until the ordinary failover moves them, so the reset needs no knowledge of what a new owner recovers. Their addresses are replaced by text that cannot be dialed. Placement reports them as tombstones, and answers `NOT_BOOTSTRAPPED` until they own nothing.

A directory of the previous cluster ID is refused, not reused. Its etcd may be newer than the store, or belong to an original that still needs it.
