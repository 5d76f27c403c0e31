"""Prints the effect of each event on a `kvbridge load` run.

Usage: recovery.py REPORT EVENTS OFFERED_RATE. A line of EVENTS is a Unix time and a label.
Recovery is the time until every later second before the next event commits 90% of the offered
rate, rounded up to the report's next second. The exit status is 1 if the run did not outlast
the events or did not carry 95% of the offered rate.
"""
import datetime
import json
import re
import sys

with open(sys.argv[1], encoding="utf-8") as file:
    report = json.load(file)
with open(sys.argv[2], encoding="utf-8") as file:
    events = [line.strip().split(" ", 1) for line in file]
offered_rate = float(sys.argv[3])
# Older Pythons parse neither nanoseconds nor "Z".
whole, fraction, zone = re.fullmatch(r"(.{19})(\.\d+)?(.*)", report["start"]).groups()
start = datetime.datetime.fromisoformat(whole + zone.replace("Z", "+00:00")).timestamp() + float(fraction or 0)
timeline = report["workloads"][0]["timeline"][:int(report["warm_up_seconds"] + report["seconds"])]
offsets = [float(time) - start for time, _ in events]
for (_, label), offset, end in zip(events, offsets, offsets[1:] + [len(timeline)]):
    indexes = range(int(offset), min(max(int(end), int(offset) + 1), len(timeline)))
    if not indexes:
        sys.exit(f"{label} came {offset:.0f} s after the start, when the load had ended: raise DURATION_SECONDS")
    seconds = [timeline[index] for index in indexes]
    recovery = max((index + 1 - offset for index in indexes if timeline[index]["commits"] < 0.9 * offered_rate), default=0)
    print(f"{label}: recovery_s={recovery:.1f} lowest_tps={min(second['commits'] for second in seconds)}",
          f"failures={sum(second['failures'] for second in seconds)} max_ms={max(second['max_ms'] for second in seconds):.0f}",
          f"last_p99_ms={seconds[-1]['p99_ms']:.0f}")
if report["summary"]["tps"] < 0.95 * offered_rate:
    sys.exit(f"the cluster carried {report['summary']['tps']:.0f} of {offered_rate:.0f} transactions a second")
