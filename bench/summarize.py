"""Prints the figures of a `kvbridge load --report` file on one line."""
import json
import statistics
import sys

with open(sys.argv[1], encoding="utf-8") as file:
    report = json.load(file)
summary = report["summary"]
fields = [f"{name}={summary[name]:.0f}" for name in ("tps", "p50_ms", "p99_ms", "p999_ms", "errors", "violations")]
for index, workload in enumerate(report["workloads"]):
    commit_counts = [second["commits"] for second in workload["timeline"] or []]
    if index == 0:
        measured = commit_counts[int(report["warm_up_seconds"]):int(report["warm_up_seconds"] + report["seconds"])]
        threshold = 0.9 * statistics.median(measured)
        fields.append(f"seconds_below_90%={sum(count < threshold for count in measured)}")
    else:
        commit_count = sum(kind["commits"] for kind in (workload["kinds"] or {}).values())
        fields.append(f"{workload['name']}_tps={commit_count / report['seconds']:.0f}")
    fields += [f"{name}={value:.4g}" for name, value in workload.get("figures", {}).items()]
    fields += [f"{span['name'].replace(' ', '_')}_s={span['seconds']:.1f}" for span in workload.get("spans", [])]
for name, value in report.get("usage", {}).items():
    if name.endswith("adapter") and "cpu" not in name:
        fields.append(f"{name}_mb={value / 1e6:.0f}")
print(*fields)
