# A trial of the manual: restore, diagnosis, monitoring and migration

## Method

A model that wrote none of these features did each job from the manual and `--help`, and read source only after a failure. FoundationDB 7.4.11 ran as one process on a memory file system, under `freight` at 200 to 300 transactions a second. The machine was busy, so the times decide nothing.

A separate client-go program wrote puts and deletes in four commit modes, and logged each commit timestamp. It replayed that log to compute the expected tables, and hashed all keys of both clusters.

## Results

| Job | Result |
|---|---|
| Restore to a TSO, with the source killed under load and deleted | Exactly the first 9,081 of 21,917 logged commits. The hash of all 86,535 keys equals the source's at that TSO, also after a killed and repeated restore. |
| Restore to a time in another zone, during an outage of `follow`, under another prefix | Exact, with 88,015 keys |
| One table, from the cluster's own history and from a restored cluster | Exact; the next table was unchanged, and `freight` had no error. |
| A truncated or changed range file; a changed or missing log; missing or truncated records | All six were refused. |
| 100 waiters on one row; FoundationDB frozen for 0.7 s | The slow log named `lock` with the table, then `commit` and `store_read`. `regions --hottest` listed the row's region first. |
| One new adapter among six nodes of 955d00c | `status` warned, and named each node's release. |
| Prometheus | All 49 queries of the dashboard had values, as did all 28 of kvbridge's metrics in the alerts. A killed adapter, a missing backup and a single copy each made their alert pending. |
| TiKV to FoundationDB and back: 670,000 keys, two processes, one killed | Equal hashes after both cut-overs, and no logged commit missing |
| Pause of `--defer-compare` | 7.6 s with 665,000 keys and 4.7 s with 71,000 |
| A range deletion on TiKV after `compare` | The deferred comparison, killed and repeated, named the key. The return lost no commit, and `copy --repair` then allowed a default cut-over. |
| A row above the entry limit | `copy` ended with the key and the flag to raise, and resumed afterwards. |

A time without a zone, a Unix time, an uncovered time, wrong paths and exchanged addresses were refused with the cause. CRLF configuration files worked.

## What failed

- **`backup follow` with the destination in place of the backup ran forever and recorded nothing.** `fdbbackup` describes any directory as a backup whose first snapshot is incomplete. The commands now refuse a directory that contains backups, and name the newest. An empty directory is still accepted, because a backup that has just been submitted can be empty.
- **The manual's `fdbbackup list | sort | tail -1` chose a wrong directory.** `list` prints every subdirectory, such as `lost+found`, or the `properties` that the first mistake had left. The manual now filters the names.
- **`migrate release` before a cut-over exits with 0 and prints nothing**, and `copy --repair` then refuses the target. Abandoning a migration is a documented use, so it still succeeds, and now prints what it has given up.
- **`kvbridge check` passed on an unfinished restore**, which nodes refuse. It now fails. Other restored data still passes, because an operator checks that before `identity reset`.
- **If all records of a backup were truncated, the refusal said that it had no timestamps.** It now names a damaged record.
- **A repeated deferred `cut-over` failed with "another command has taken over"** in the seconds in which the reverse `follow` starts. It now resumes its comparison.

## Not changed

- No alert fires when `backup follow` stops. The manual now says so.

Not tried: TLS, S3, Grafana, garbage collection during a backup, and a FoundationDB of several processes, so data movement was always 0.
