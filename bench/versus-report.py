"""Usage: versus-report.py RESULTS

Prints a Markdown table for each scenario in the results of versus-tikv.sh: every run, and the
ratio of each engine's median to the first engine's.
"""

import statistics
import sys
from collections import defaultdict

from runs import read_runs

FIELD_LABELS = {
    "tps": "transactions a second",
    "write_tps": "writing transactions a second",
    "p50_ms": "p50, ms",
    "p99_ms": "p99, ms",
    "server_cpu_ms": "server CPU, ms a transaction",
    "frontend_cpu_ms": "front-end CPU, ms a transaction",
    "disk_write_kb": "disk writes, KB a transaction",
    "errors": "failed transactions",
    "steal_percent": "steal time, %",
}
KEY_FIELDS = {"engine", "measurement", "frontends", "range_reads", "rate"}
FIELDS_WITHOUT_RATIO = {"errors", "steal_percent"}


def list_figures(run):
    """Yields (row title, value, whether a ratio applies) for a result line."""
    measurement = run["measurement"]
    if measurement == "search":
        yield "**Highest rate at the p99 limit**, in probes", run["rate"], True
    elif measurement == "hold":
        has_passed = run["verdict"] == "pass"
        yield f"{'**Rate held**' if has_passed else 'Rate not held'} for {run['seconds']} s", run["rate"], has_passed
        if has_passed:
            for field in ("p99_ms", "write_tps", "server_cpu_ms"):
                yield f"At the rate held for {run['seconds']} s: {FIELD_LABELS[field]}", run[field], False
    elif "seconds" not in run and measurement != "probe":
        for field, value in run.items():
            if field not in KEY_FIELDS:
                yield f"{measurement} beside {run['rate']}/s: {FIELD_LABELS.get(field, field)}", value, False
    elif measurement != "probe":
        load = "Closed loop" if measurement == "closed" else f"{run['rate']}/s"
        for field, label in FIELD_LABELS.items():
            # A run without a commit has no figures for each transaction.
            if field in run:
                yield f"{load}, {run['seconds']} s: {label}", run[field], field not in FIELDS_WITHOUT_RATIO


def format_ratio(values, reference_values):
    if not values or not reference_values:
        return ""
    median, reference_median = (statistics.median(map(float, column)) for column in (values, reference_values))
    return f"{median / reference_median:.2f}" if reference_median else ""


def print_table(runs):
    engines = list(dict.fromkeys(run["engine"] for run in runs))
    reference, *others = engines
    rows = defaultdict(lambda: defaultdict(list))
    for run in runs:
        for title, value, has_ratio in list_figures(run):
            rows[title, has_ratio][run["engine"]].append(value)
    lines = [["", *engines, *(f"{engine} / {reference}" for engine in others)]]
    lines.append(["---"] * len(lines[0]))
    for (title, has_ratio), values in rows.items():
        ratios = (format_ratio(values[engine], values[reference]) if has_ratio else "" for engine in others)
        lines.append([title, *(", ".join(values[engine]) for engine in engines), *ratios])
    for cells in lines:
        print("|", " | ".join(cells), "|")


def main():
    scenarios = defaultdict(list)
    for run in read_runs(sys.argv[1]):
        scenarios[run["frontends"], run["range_reads"]].append(run)
    for (frontend_count, range_reads), runs in scenarios.items():
        print(f"\n{frontend_count} front ends, range reads as {range_reads} requests:\n")
        print_table(runs)


if __name__ == "__main__":
    main()
