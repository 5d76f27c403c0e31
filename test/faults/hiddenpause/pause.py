#!/usr/bin/env python3
"""pause.py TARGET[,TARGET...] prepare|begin|heal

An external fault for `kvbridge fault-suite`, built by build.sh. It stops nodes and hides the pause from
their clocks, as a hypervisor can. The wall clock is corrected in one step, 2 s after the pause.

A TARGET is adapter (each in turn), an adapter's address, placement-leader or placement (all members).
HIDDEN_PAUSE_DIRECTORY names an empty directory, for the suite and for this script.
"""

import json
import os
import signal
import struct
import sys
import time
import urllib.request
from pathlib import Path

WALL_CLOCK_STEP_SECONDS = 2
DIRECTORY = Path(os.environ["HIDDEN_PAUSE_DIRECTORY"])
STATE_PATH = DIRECTORY / "state.json"


def get_offsets_path(pid):
    return DIRECTORY / f"{pid}.offsets"


def list_nodes(role):
    """Return the pid of each running node with that role, by its listen address."""
    nodes = {}
    for path in DIRECTORY.glob("*.offsets"):
        try:
            argv = Path(f"/proc/{path.stem}/cmdline").read_text().split("\0")
            is_mapped = str(path.resolve()) in Path(f"/proc/{path.stem}/maps").read_text()
        except OSError:
            continue
        if is_mapped and argv[1:2] == [role]:
            nodes[argv[argv.index("--listen") + 1]] = int(path.stem)
    return nodes


def select_pids(target, pause_count):
    adapters, members = list_nodes("adapter"), list_nodes("placement")
    if target in adapters:
        return [adapters[target]]
    if target == "adapter":
        return [adapters[sorted(adapters)[pause_count % len(adapters)]]]
    if target == "placement":
        return list(members.values())
    if target != "placement-leader":
        sys.exit(f"TARGET is {target}, expected adapter, an adapter's address, placement-leader or placement")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{min(members)}/pd/api/v1/leader", timeout=10) as response:
        return [members[json.load(response)["client_urls"][0].removeprefix("http://")]]


def is_stopped(pid):
    return all("State:\tT" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))


def update_offsets(pid, monotonic_increment, wall_offset):
    with get_offsets_path(pid).open("r+b") as file:
        monotonic_offset, _ = struct.unpack("qq", file.read())
        file.seek(0)
        file.write(struct.pack("qq", monotonic_offset + monotonic_increment, wall_offset))


def begin_pause(targets):
    pause_count = json.loads(STATE_PATH.read_text())["pause_count"] + 1 if STATE_PATH.exists() else 0
    pids = sorted({pid for target in targets for pid in select_pids(target, pause_count)})
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    # An offset above the real pause would make a clock go back.
    while not all(map(is_stopped, pids)):
        time.sleep(0.001)
    STATE_PATH.write_text(json.dumps({"pause_count": pause_count, "pids": pids, "start_time": time.monotonic_ns()}))


def end_pause():
    state = json.loads(STATE_PATH.read_text())
    duration = time.monotonic_ns() - state["start_time"]
    for pid in state["pids"]:
        update_offsets(pid, duration, duration)
        os.kill(pid, signal.SIGCONT)
    time.sleep(WALL_CLOCK_STEP_SECONDS)
    for pid in state["pids"]:
        update_offsets(pid, 0, 0)


if len(sys.argv) != 3:
    sys.exit(__doc__)
elif sys.argv[2] == "begin":
    begin_pause(sys.argv[1].split(","))
elif sys.argv[2] == "heal":
    end_pause()
