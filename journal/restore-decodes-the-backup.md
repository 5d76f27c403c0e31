# A restore decodes the backup

## Problem

[Recorded checksums](point-in-time-restore.md) prove only that a file is as it was when it was recorded. Every backup of 0.5.0 is recorded long after it was written, and so is one whose operator follows the advice of a refusal. With the damage before `backup record`, all seven scripts of an independent tester (a model) still showed their bugs: a missing, an empty and a short log, a gap between `-k` ranges, a changed byte, a backup of an unfinished restore, and a restore in place beside a running backup.

## Options

| Option | Result |
|---|---|
| One more check of `fdbbackup describe` or `query` for each symptom | `query` cannot read an encrypted manifest, and nothing there shows a short log. Three such checks had each been defeated. |
| Also restore the source's `\xfecopy`, and inspect the result | It finds one case, and only after the deletion and a whole restore. |
| Chain the commit numbers of `continuity` | Refused commits leave gaps, so each commit would need another field. Existing backups, which need it most, would lack it. |
| **Decode the files in the pass that hashes them** | Chosen. It replaces the size check, the count of range files and both dry runs. |

## What the files prove

- **Range files: everything but the bytes of values.** Each ends with a lone key, which must be the one in the manifest, and together they must cover the prefix.
- **Logs: their structure.** A commit states its size, and the last block is never padded.
- **Logs: their completeness, to 200 ms.** Every release numbers the writes of placement's lease, five a second. A step above 1 in the logs and the snapshot proves a loss. The same record has the leader's clock, which is the time that `restore` prints.
- **Whether the cluster was whole.** The format marker and the record of an unfinished restore are followed through the logs. If the end is not whole, the last version that was is restored.

Afterwards `check` runs on the restored data, before nodes are admitted. That catches a changed byte in a run and, from format 4, in a log record or a chunked value.

## Wrong guesses

- **"An empty log between two others is damage."** A recovery of FoundationDB skips 100 s of versions, which leaves intact empty logs. The lease numbers tell the two apart. Only an empty first or last log stays ambiguous, and needs `--allow-empty-logs` if it has no checksum.
- **"Without checksums, the decoding is enough to admit a backup by default."** A changed byte of a format 3 chunk passes it and `check`. So `backup record` or `--allow-unrecorded` stays an explicit step.
- **"`check` sees a changed byte."** Chunks, which hold every value above 4 KiB, [had no checksum](bugs/chunks-without-a-checksum.md).

## What remains

These need damage before the checksums are recorded:

- The loss of the newest logs, or of the last log's end exactly between two commits. Nothing later exists to show it; the printed time is the only sign.
- A log that is cut exactly between two commits and loses no renewal. `TestLogCutAfterItsLastRenewalIsRefused` is an expected failure.
- A changed byte in data that was written before format 4, or in a record outside runs, chunks and the commit log.

A backup of a partial copy that another tool was writing has no record that says so.

## Cost

A restore reads the restored data once more; `--skip-check` omits that. `verify` and `record` need the key of an encrypted backup. kvbridge now depends on FoundationDB's file formats, which were run only on 7.4.11. It refuses partitioned logs and FoundationDB's encryption at rest. The time of the decoding was not measured.
