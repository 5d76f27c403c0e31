#!/usr/bin/env python3
"""Prints the steps of a hot row's hand-over from the file that trace.patch writes.

    steps.py FILE            the median and the mean of each step, in ms
    steps.py FILE --slowest  every request of the transaction that the most others overtook
"""
import collections
import statistics
import sys

Event = collections.namedtuple("Event", "name start end result")


def read_transactions(path):
    """Returns the events of each finished transaction by the version that it wrote."""
    events = collections.defaultdict(list)
    for line in open(path):
        identifier, name, start, end, result = line.rstrip("\n").split("\t")
        events[identifier].append(Event(name, int(start) / 1000, int(end) / 1000, result))
    return [(event, steps) for steps in events.values() for event in steps if event.name == "End"]


def get_grant(steps):
    return next(e for e in steps if e.name == "PessimisticLock" and e.result == "ok")


def list_steps(steps, next_grant_time):
    """Divides the time from one grant to the next."""
    grant = get_grant(steps)
    held = [e for e in steps if e.start >= grant.end]
    timestamps = [e.end - e.start for e in held if e.name == "Timestamp"]
    result = {"cycle": next_grant_time - grant.end, "timestamps": sum(timestamps)}
    for index, e in enumerate(e for e in held if e.name == "PessimisticLock"):
        result[f"lock{index + 2}"] = e.end - e.start
    prewrites = [e for e in held if e.name == "Prewrite"]
    start, end = min(e.start for e in prewrites), max(e.end for e in prewrites)
    if any(e.name == "Commit" for e in held):
        result["prewrite"], result["release_and_grant"] = end - start, next_grant_time - end
    else:
        result["release_and_grant"] = next_grant_time - start
    result["client"] = 2 * result["cycle"] - sum(result.values())
    return result


def print_steps(transactions):
    by_version = {int(end.result.split()[1]): steps for end, steps in transactions}
    versions = sorted(v for v in by_version if v and v + 1 in by_version)
    samples = collections.defaultdict(list)
    for version in versions[len(versions) // 5:]:
        for name, duration in list_steps(by_version[version], get_grant(by_version[version + 1]).end).items():
            samples[name].append(duration)
    print(" ".join(f"{name}={statistics.median(v):.2f}/{statistics.mean(v):.2f}" for name, v in samples.items()))


def print_slowest(transactions):
    end, steps = max(transactions, key=lambda t: int(t[0].result.split()[2]))
    for e in steps:
        print(f"{e.start - end.start:9.1f} {e.end - e.start:9.1f} {e.name} {e.result}")


if __name__ == "__main__":
    (print_slowest if "--slowest" in sys.argv else print_steps)(read_transactions(sys.argv[1]))
