# FoundationDB 8.0.1

## Question

A reading of 8.0.1's source had concluded that nothing kvbridge uses was removed: the C functions, options, system keys and status fields remain. Nothing had been run. Which releases can the manual call supported?

## Method

Server, client library and tools were built from tag 8.0.1 with clang 19 and Boost 1.81, without RocksDB, at `-O1`, and with `fdbcli` and the data distributor among the parts at `-O0`. Such a build says nothing about speed.

Every test of `.ci/run foundationdb` that uses FoundationDB ran, in 19 groups with a cluster each, on tmpfs and on a busy machine. They cover the store contract, the reference model, workloads, killed and frozen processes, backups and restores, `fdbdr`, migration from TiKV and back, and monitoring. As in that stage, the overload test, the store contract under process faults, the Java client and the upgrades from earlier kvbridge releases did not run.

## Result

The data path needed no change. The reading had missed three things, none of them in the API:

| Failure | Cause | Change |
|---|---|---|
| Every `kvbridge restore`: "printed no state for that tag" | `fdbrestore status` now ends the line after the state | The pattern accepts any white space |
| A running backup was reported as missing | The status has a `timestamp` among the backup tags: a number with one agent, an object with several | Entries without `running_backup` are skipped |
| Two tests could not create their database | Tenants were removed, and `configure` refuses `tenant_mode` | One test no longer sets it; the test of required tenants runs only on 7 |

After these changes the failed groups passed. The first fix for the backup status skipped only numbers, and would have listed a backup named "timestamp" on any cluster with two agents. The test now runs two.

## Decision

7.4 stays the recommended release, because CI and every figure use it. 8.0.1 is supported on the evidence of this one run.

8.0.0 was not run. According to the fixes in 8.0.1, its client can crash when another thread destroys a result, and its `fdbdr` can skip mutations after a timeout. `kvbridge status` lists a cluster on 8.0.0 as a problem.

8.0.1's default for `BACKUP_LOCAL_FILE_WRITE_BLOCK` is written `024*1024`, which is 20 KiB. Its effect on `file://` backups was not measured.
