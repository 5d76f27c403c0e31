package workload

// # The report
//
// Progress goes to standard error and the report to standard output. The last line is for scripts, and the
// exit status is non-zero after an error or a violation.
//
//	tps=… p50_ms=… p99_ms=… errors=… violations=… write_tps=… p999_ms=… unstarted=… frontend_cpu_ms=… server_cpu_ms=… seed=…
//
//   - "tps", write_tps: Transactions committed during the measurement, which follows --warm-up.
//   - p50_ms, p99_ms, p999_ms: Whole-transaction latency, retries and failed transactions included.
//   - "errors": Transactions that failed after the retries that TiDB makes, warm-up included.
//   - "violations": Wrong answers and broken invariants.
//   - "unstarted": Open-loop arrivals still waiting for a session 2 s after the end. Their wait counts as
//     latency.
//   - frontend_cpu_ms, server_cpu_ms: CPU time for each commit. The second needs --cluster-dir, which also
//     adds store operations and peak memory.
//
// With --rate the loop is open: arrivals are Poisson, and latency counts from the intended start, so a stall
// cannot hide by slowing the generator. Without it, each of the --frontends runs --sessions transactions back
// to back.
//
// "--report FILE" writes JSON with the histograms and a timeline that has the commits, failures and latency
// of each second.
//
// # Background operations
//
//   - "--regions N": After loading, splits the first workload's data into at least N regions.
//   - "--split-interval D": Splits a region of the workloads' data every D.
//   - "--move-interval D": Moves a region's leader every D, through PD's HTTP operators.
//   - "--gc-interval D": Every D, resolves old locks and advances the GC safe point to --gc-life-time (10m)
//     ago, as TiDB's GC worker does. It stays below this process's open transactions and every running check.
//     On a cluster that holds other data it needs --allow-gc.
//
// # Several machines
//
// The load splits and scatters regions first, then writes 512 KB transactions. Any number of processes may
// load at once, and an interrupted load resumes. Each --rows value has its own tables; without the flag, the
// newest are used. merge-reports adds the histograms, so its percentiles are those of all transactions.
