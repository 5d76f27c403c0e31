# Review of the hot account's replacement fault test

## Verdict

**Rejected as proposed: it was not as strict as the original. The failure on FoundationDB stays open.**
The amended `test/hot-account.sh` is as strict. It passes on the stand-in and fails on FoundationDB.

The original is `fault-suite --rate 500 --rows 200000 --workload freight,hot-account --faults kill/adapter --fault-hold 1500ms --fault-gap 4s --fault-duration 25s`,
and allows no failed transaction. On FoundationDB on this host it says little about faults, because the store's commit latency alone fails it
([analysis](hot-account-on-foundationdb.md)). That does not make it wrong. 2,000 waiters are a required load, 50 s is TiDB's default, and the transactions do fail.

The review found no fix that keeps locks durable. The last waiter needs 2,000 hand-overs of five serial commits, and a bare commit's
median was 4.0 to 4.8 ms. That is 40 to 48 s before any timestamp or RPC.

## The proposal against the original

It lifted the client's timeout, and limited the longest wait to max(50 s, 2,500 times the median of `freight`'s `bill`).

| Difference | Effect | Amendment |
|---|---|---|
| No gap between commits above 3 s | Stricter | Kept |
| No waiter overtaken by more than 3 s of hand-overs | Stricter | Kept |
| The limit counts the whole transaction, not one statement | Stricter | Kept |
| The limit comes from the system under test, so it grows with any defect that slows all writes | Weaker | 50 s is checked too |
| The limit was 125 s for a wait of 78 s on FoundationDB, and 68 s for 43 s on the stand-in, which meets 50 s | Weaker | The same |
| The lifted timeout applies to `freight` too, whose waits were not checked. An edited report with a wait of 62 s passed. | Weaker | `freight` has a limit of 50 s |
| Edited reports with 20 waiters or no kill passed. The original does not check those either. | Equal | Both are checked |
| No client timeout races with a grant. The original has none in a passing run, and the server's 1 s timeout still races. | Equal | |
| Missing figures | They fail | |

The amendments were committed before any run. Exit status 3 means that only the hot account's 50 s limit failed. It is a failure:
two injected bugs below give the same status. A limit derived from the bare commit latency would not grow with a defect, but
FoundationDB passes it only with a factor fitted to the known result.

## Runs

All have seed 2250063034, and each ran once, at a load average of 16 to 37 that included other work. No run had a violation.
The column for the proposal applies its checks to the same output. The column for the original is a separate run.

| Store | Injected bug | Longest, s | Scaled limit, s | Gap, s | Overtakes | Proposal | Amended: exit status | Original |
|---|---|---|---|---|---|---|---|---|
| Stand-in | None | 43.0 | 68 | 1.37 | 0 | passes | 0 | |
| FoundationDB | None | **77.8** | 125 | 2.19 | 0 | passes | **3** | 940 failed |
| Stand-in | The youngest waiter is served first | 60.1 | 60 | 1.47 | 1,230 | fails | 1 | |
| Stand-in | Grants stall for 3 s after a takeover | 50.6 | 50 | 3.04 | 0 | fails | 1 | 115 failed |
| Stand-in | Each grant is delayed by 20 ms | 79.4 | 50 | 1.46 | 0 | fails | 1 | |
| Stand-in | Each store commit is delayed by 5 ms | 92.8 | 118 | 1.47 | 0 | **passes** | 3 | 1,035 failed |
| FoundationDB | Each grant is delayed by 10 ms | 101.1 | 119 | 1.46 | 0 | **passes** | 3 | |

- The original's run on FoundationDB was meant to have no faults, but a second `--faults` adds to the first.
- Two runs of the original on FoundationDB with `--faults none` failed 1,751 and 1,824 transactions. The host was disturbed in both: a bare commit took 16 and 17 ms.
  They are no clean control. The better evidence is that, with bare commits of 4.0 to 4.8 ms, the row made 29 and 30 hand-overs a second before the first kill, where 40 are needed.
- The stall was detected by only 40 ms. The outage and the stall are about 4.4 s together, but any commit between them starts a new gap.
  Stalls below 3 s show only in the longest wait.
