#!/usr/bin/env python3
"""Prints each role's use of its machines, the latency of each kind of request, and a row for each machine.

Usage: summarize.py SAMPLE_FILE...   (outputs of sample.py)
"""
import json
import re
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

Sample = dict[str, Any]

# role, histogram, the label that names a row, title
HISTOGRAMS = [
    ("load", "pd_client_cmd_handle_cmds_duration_seconds", "type", "client: placement"),
    ("load", "tikv_client_go_request_seconds", "type", "client:"),
    ("load", "tikv_client_go_backoff_seconds", "type", "client: backoff"),
    ("adapter", "kvbridge_server_command_seconds", "command", "adapter:"),
    ("adapter", "kvbridge_store_request_duration_seconds", "operation", "adapter: store"),
    ("adapter", "kvbridge_witness_batch_seconds", "", "adapter: witness batch"),
    ("placement", "kvbridge_witness_sync_seconds", "", "placement: witness sync"),
]


def sum_rates(samples: list[Sample], name: str, group_label: str = "") -> dict[tuple[str, str], float]:
    """Returns the metric's rate for each value of group_label and each bucket bound."""
    rates: dict[tuple[str, str], float] = defaultdict(float)
    for sample in samples:
        for series, rate in sample["metric_rates"].items():
            if series.partition("{")[0] == name:
                labels = dict(re.findall(r'(\w+)="([^"]*)"', series))
                rates[labels.get(group_label, ""), labels.get("le", "")] += rate
    return rates


def estimate_quantile(buckets: list[tuple[float, float]], quantile: float) -> float:
    """Interpolates within cumulative (bound, count) buckets, as Prometheus does."""
    rank = quantile * buckets[-1][1]
    lower_bound = lower_count = 0.0
    for bound, count in buckets[:-1]:
        if count >= rank:
            # Empty buckets are absent, and each bound is twice the previous one.
            lower_bound = lower_bound or bound / 2
            return lower_bound + (bound - lower_bound) * (rank - lower_count) / (count - lower_count)
        lower_bound, lower_count = bound, count
    return lower_bound


def describe_histogram(samples: list[Sample], name: str, label: str) -> dict[str, list[float]]:
    """Returns the rate, and the mean, p50, p90 and p99 in milliseconds, for each value of the label."""
    sums, buckets = sum_rates(samples, name + "_sum", label), sum_rates(samples, name + "_bucket", label)
    rows = {}
    for (group, _), rate in sum_rates(samples, name + "_count", label).items():
        counts = sorted((float(bound), count) for (bucket_group, bound), count in buckets.items() if bucket_group == group)
        rows[group] = [rate, sums[group, ""] / rate * 1e3] + [estimate_quantile(counts, q) * 1e3 for q in (0.5, 0.9, 0.99)]
    return rows


def describe_round_trips(samples: list[Sample]) -> list[float]:
    round_trips = sorted(value for sample in samples for value in sample["round_trips_ms"])
    return [round_trips[int(len(round_trips) * quantile)] for quantile in (0.5, 0.99)]


def print_table(titles: list[str], rows: list[list[Any]]) -> None:
    cells = [titles] + [[f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row] for row in rows]
    widths = [max(len(row[index]) for row in cells) for index in range(len(titles))]
    for row in cells:
        print(row[0].ljust(widths[0]), *(cell.rjust(width) for cell, width in zip(row[1:], widths[1:])))
    print()


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    roles: dict[str, list[Sample]] = defaultdict(list)
    for path in sys.argv[1:]:
        sample = json.loads(Path(path).read_text())
        roles[sample["role"]].append(sample)
    usage_names = list(sample["usage"])

    def describe_usage(samples: list[Sample]) -> list[Any]:
        return [sum(sample["cores"] for sample in samples),
                *(sum(sample["usage"][name] for sample in samples) for name in usage_names), *describe_round_trips(samples)]

    usage_titles = ["cores", *usage_names, "rtt_p50_ms", "rtt_p99_ms"]
    print_table(["role", "machines", *usage_titles], [[role, len(samples), *describe_usage(samples)] for role, samples in roles.items()])
    print_table(["request", "per_second", "mean_ms", "p50_ms", "p90_ms", "p99_ms"],
                [[f"{title} {group}", *row] for role, name, label, title in HISTOGRAMS
                 for group, row in sorted(describe_histogram(roles.get(role, []), name, label).items()) if row[0] >= 1])
    print_table(["machine", *usage_titles, "resident_mb"],
                [[f"{sample['host']} {role}", *describe_usage([sample]), round(sample["resident_mb"])]
                 for role, samples in roles.items() for sample in samples])


if __name__ == "__main__":
    main()
