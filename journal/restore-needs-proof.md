# A restore needs proof of success

## Problem

An aborted `fdbrestore` or `fdbdr` unlocks its destination and leaves partial data. `kvbridge check` passes on it, because a row that is missing as a whole leaves no trace. `identity reset` therefore looked for evidence of failure in FoundationDB's system keys. Each of four fixes added an inference, and testers (models) defeated each:

| Evidence | How it failed |
|---|---|
| [The tag's state](bugs/aborted-restore.md) | The tag's next use replaces it. |
| [A task that an abort leaves waiting](bugs/reused-restore-tag.md) | It exists only during a batch, and names no keys and no time. |
| [A complete copy that supersedes it](bugs/reused-fdbdr-tag-hides-an-abort.md) | That copy can be of other keys: 879 of 210,111 keys were accepted. |
| [Accepted records under `Qa`](bugs/accepted-abort-record.md) | Complete data was still refused once, and blocked until then. |

No record says which run wrote the present data, so no inference from them is sound. `bulkload` in `fdbcli` leaves none of them.

## Options

| Option | Result |
|---|---|
| More inference | Unsound, as above. |
| A digest of the content, stored with the data | It would cover every tool. But a backup captures an arbitrary version, so each write and range clear would have to read the old values to maintain it. Not built. |
| Only require `--assume-complete` | Sound, but a flag that every restore needs is soon passed without a thought. It remains for the copies that kvbridge does not run. |
| **Run the copy, and require that run's success** | Chosen: `kvbridge restore` and `kvbridge promote-standby`. |

## Design

**One record ties the data to one run.** `\xfecopy`, below the key prefix, names a random `fdbrestore` tag or a run of `fdbdr`. It is written before the first restored key and deleted by the transaction that admits nodes. It lies after the restored range, because `fdbrestore` needs that empty, and inside the prefix, so that deleting the data deletes it too. It has three uses:

- Nodes refuse the data meanwhile, also after a restore in place, where the binding still matches.
- A repeated command finds its tag. The first plan was to start again after an interruption, but the agents continue without the command, so it can wait for them and lose no work. It deletes data only if its own tag is aborted or was never submitted.
- The reset's first transaction compares the record, so a slow command cannot admit the data of a later restore.

`restore` reads only the output of `fdbrestore status`. `promote-standby` still reads system keys, because `fdbdr status` needs the lost source and prints no ranges. It uses them as positive evidence only: the lock's ID, the state, the stop version and the ranges. Another layout in a later FoundationDB causes a refusal, not an acceptance. `fdbdr abort` deletes that evidence, so the record is written in the transaction that reads it.

**A missing binding is evidence too.** Data without `Qb` counted as format 1, so nodes served a partial copy that had the format marker and no binding, without any reset. The plan was to write both in one transaction. A marker with no other key is equivalent to an unused prefix, so it suffices to refuse a marker with other keys and no binding.

## Wrong guesses

- **"`completed` proves that the prefix is whole."** It proves that the backup was copied. A backup of `kb/ kb/a` restored, reset and passed `check` with 0 of 420,003 keys. `fdbrestore` fails only if the backup has nothing of a range, so two dry runs now ask for the prefix's first and last keys. A gap between several ranges is still not seen; `fdbbackup query` lists every file's range and could close it.
- **"`completed` proves that the backup's files are whole."** `fdbrestore` takes each file's size from the directory. With one range file cut at a 1 MiB block boundary, 8,350 of 20,000 rows were restored and passed `check`. The snapshot records the sum of its files' sizes, which `restore` now compares with `fdbbackup query`. That command cannot read an encrypted snapshot, so there the files are selected by version from `fdbbackup dump`, which can count a retried task's leftovers. Mutation logs have no recorded size. [Recorded checksums](point-in-time-restore.md) have since closed that gap.
- **"`fdbdr abort --dstonly` needs no source."** It opens the default cluster file, and fails without one. The command passes the destination as the source.
- **"An abort can be repeated."** `fdbdr abort` unlocks in a last transaction, and refuses to run once the state is aborted (read in its source). The repeated command releases that lock itself.
- **"The store can be opened."** A locked database refuses even a read version, so these two commands connect lock-aware.

## What was run

On FoundationDB 7.4.11, one process for each database, with backups in local files. `test/foundationdb` has the deterministic cases. These ran by hand on 420,003 keys (91 MB), with a slowed agent:

| Case | Result |
|---|---|
| Abort at block 2 of 98 | The command failed and left 0 keys. |
| SIGKILL, then an abort with 177,240 store keys written | Nodes and a plain reset refused, naming the tag. The next run deleted them. |
| SIGTERM at block 7 of 98, and the command again | It resumed that tag. `check` counted 420,003 keys, and `freight`'s check passed. |
| `fdbdr` during its first copy, and aborted with 48,173 store keys | `promote-standby` refused both. |
| The reverse replication after a switch | Promoted, with 420,003 keys. |
| An encrypted backup; to and from the empty prefix | 420,003 keys each |
| An abort that 955d00c had marked | Nodes and a plain reset refused. |

Not run: a blob store, TLS, and `bulkload`, which like any other copy now needs `--assume-complete`.

## Cost

Scripts that call `identity reset` need the flag or a new command. A plain reset no longer names an abort that only FoundationDB records; `fdbrestore status` does.
