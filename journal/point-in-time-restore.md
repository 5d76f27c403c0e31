# Checksums of a backup, and a restore to a timestamp

## Problem

- `fdbrestore` takes each file's size from the directory, so it completes on a mutation log that is truncated at a record, and commits are missing. [The earlier check](restore-needs-proof.md) compared only the size of the range files.
- `fdbrestore --timestamp` needs the source cluster, and in an operator's trial (by a model) it kept a commit from 193 ms after the target.
- No command brought one table back into a running cluster.

## Damage: options

| Option | Result |
|---|---|
| File names | They hold version ranges and a block size, so they reveal a missing log, but neither its length nor its content. |
| A counter or digest in the store | Each range file has its own version, and a log is applied to a range only after that. So a lost commit can be absent from the rows and present in the counter. |
| Chain the commit numbers of `continuity`, and decode the logs | It costs every commit, needs a decoder and a decryptor of FoundationDB's files, and misses a slot's last commit and any changed byte of a range file. |
| **A SHA-256 for each file, recorded beside the running backup** | Chosen. It does not depend on the files' format or encryption, and costs the write path nothing. |

The rule is that a restore reads only files that match a record. A file without one is refused like a damaged one, with no flag to skip the check: `kvbridge backup record` is the explicit way to accept a backup as it is. The costs are a process beside the backup, and one more read of the files at each end.

There is one record for each file, under that file's name. A single index would need a listing of the bucket, compaction and a lock between recorders; this needs none, and a restore reads only the records of its files. Three more checks find missing files: the logs' versions must be contiguous, a snapshot's record has the count of its range files, and `end.json` has the newest version that has been restorable. `fdbbackup expire` does not delete the records, about 4,300 small files a day.

## Timestamps

No version of the store is the state at a timestamp *T*: a commit timestamp is chosen before the commit is sent, and async commits choose their own. But every version at which the cluster's safe timestamp is at least *T* contains all commits up to *T*, and no lock that could add one. A flashback to *T* then rolls back every lock without asking its primary, and is exact.

`backup follow` reads the version, the safe timestamp and a lower bound once a second, and stores them with the checksum of the log that has that version. The lower bound is the GC safe point, or the start of a later range deletion or ingest, since a flashback undoes neither. A restore takes the first version whose interval contains *T*, and reads both bounds again from the restored data, so a recorder that watched another cluster causes a refusal.

| Alternative | Why not |
|---|---|
| Restore to *T* plus some seconds | A client can stall between its commit timestamp and its commit for as long as its lock lives. |
| Restore to the end, and flash back | Garbage collection has passed *T* after ten minutes. |
| Hold a service safe point in `follow` | An abandoned lock holds the safe timestamp, which would hold garbage collection, which alone removes that lock. `follow` resolves such a lock [a minute after it expires](bugs/backup-follow-rolls-back-live-transactions.md) instead. |
| Flash back in the operator's cluster, as a second command | A cluster that is started without it serves the later commits. |

The flashback needs adapters, so `restore` runs a temporary cluster on loopback, with a certificate of its own. The pending copy stays in the store meanwhile, and admits only nodes with its tag. Those nodes refuse data without that tag, so a concurrent run cannot flash back a cluster that already has clients. The identity is reset before and after.

## One table

`restore-range` joins two scans and commits the differences, with the scanner and writer of `migrate`. One mechanism serves the cluster's own history and a restored cluster. A flashback would serve only the first, close whole regions, and leave them closed if its client died. An ingest would not delete rows. A range deletion removes old versions too, so the command first asks the change feed for one since the timestamp; its first version would have reported success without those rows. Restoring only a table's keys from the backup was not built: its rows lie in seven tables of the store, in segments and commit logs that other tables share. So a table from beyond the GC safe point still needs a restore of the whole backup.

## Wrong guesses

- **"`fdbrestore` finds a missing range file, so no check is needed."** It does, but `backup verify` passed. That is why a snapshot's record has the count.
- **"A dry run takes the arguments of the real one."** With `-v` and an encryption key, 7.4.11's dry run fails an assertion.
- **"The newest snapshot that ends before the version is the one that is read."** With `-k`, a later one can qualify (read in FoundationDB's source), so its files are verified too.

## What was run

On FoundationDB 7.4.11, one process for each database, on a busy machine; `test/foundationdb` has these.

| Case | Result |
|---|---|
| A log, a range file and a snapshot file, each emptied, one byte short, with one bit changed, and deleted; plain and encrypted | All 24 refused, with the target still empty |
| Transfers with two-phase, async and one-phase commits beside `freight`, with the source killed; *T* is a commit timestamp | Exactly the 1,509 keys that the acknowledged commits up to *T* give, of 7,967 transfers, and no lock |
| In that run: a primary committed 3 s after *T* with a timestamp before it, and a crashed async commit | Both whole |
| A transaction that was prewritten before *T* and committed after it, and an abandoned one | Both absent |
| `restore` killed before its flashback | Nodes refused the data, and a repetition finished |
| `restore-range` in the running cluster, and from the restored one after a range deletion | The same 1,509 keys; the other tables unchanged |
| A `blobstore://` backup on a mock of S3 | Recorded and restored |

One further run used the `tuned` layout, five snapshots and `freight` at 500 transactions a second. `follow` and a log process were killed, and *T* lay in the 12 s before `follow` returned. The restore under another prefix took 19 s, and its 239,392 keys equalled the source's history at *T*. The newest covered time was 14 and 26 s old in two samples.

Not run: real S3, FoundationDB with TLS, TiDB, and a snapshot above 60 MB. The temporary cluster has one adapter, which scans every key.
