#!/usr/bin/env python3
"""Usage: usage.py START_UNIX_TIME SECONDS < PROCESSES

Reads lines of "ROLE PID". Prints, for each role, a line "ROLE CPU WRITTEN READ":
CPU seconds, bytes written to disk and bytes read from disk in each second of
the interval. A process that does not run for the whole interval is omitted.
"""

import os
import sys
import time
from collections import defaultdict
from pathlib import Path


def read_counters(pid):
    """Returns (CPU seconds, written bytes, read bytes), or None if pid does not exist."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        io = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    except (FileNotFoundError, ProcessLookupError):
        return None
    user_ticks, system_ticks = int(fields[11]), int(fields[12])
    return (user_ticks + system_ticks) / os.sysconf("SC_CLK_TCK"), int(io["write_bytes"]), int(io["read_bytes"])


def main():
    start_time, seconds = map(float, sys.argv[1:])
    processes = [line.split() for line in sys.stdin]
    time.sleep(max(0, start_time - time.time()))
    initial = [read_counters(pid) for _, pid in processes]
    time.sleep(seconds)
    rates = defaultdict(lambda: [0, 0, 0])
    for (role, pid), before in zip(processes, initial):
        if before and (after := read_counters(pid)):
            rates[role] = [total + (end - start) / seconds for total, start, end in zip(rates[role], before, after)]
    for role in sorted(rates):
        print(role, *rates[role])


if __name__ == "__main__":
    main()
