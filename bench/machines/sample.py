#!/usr/bin/env python3
"""Prints, as JSON, where one machine's time went during a period.

Usage: sample.py SECONDS HOST ROLE METRICS_URL PEERS [PID...]

PEERS is a comma-separated list of HOST:PORT, whose round trips are measured as TCP handshakes.
node.sh calls this, and summarize.py reads the output.
"""
import json
import os
import socket
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
PROBE_INTERVAL_SECONDS = 0.05


def read_machine_counters(pids: list[str]) -> dict[str, float]:
    """Returns counters in seconds or bytes. A name that ends in _cpu is a count of cores once it is a rate."""
    ticks = [int(field) / TICKS_PER_SECOND for field in Path("/proc/stat").read_text().split()[1:9]]
    user, nice, system, _, io_wait, interrupts, soft_interrupts, steal = ticks
    counters = {
        "machine_cpu": user + nice + system + interrupts + soft_interrupts,
        "steal_cpu": steal,
        "io_wait_cpu": io_wait,
        "server_cpu": 0.0,
        "run_queue_cpu": 0.0,
    }
    for pid in pids:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        counters["server_cpu"] += (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
        for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
            counters["run_queue_cpu"] += int(path.read_text().split()[1]) / 1e9
    disks = [[int(field) for field in path.with_name("stat").read_text().split()] for path in Path("/sys/block").glob("*/device")]
    counters["disk_read_mb"] = sum(disk[2] for disk in disks) * SECTOR_BYTES / 1e6
    counters["disk_write_mb"] = sum(disk[6] for disk in disks) * SECTOR_BYTES / 1e6
    counters["disk_kiops"] = sum(disk[0] + disk[4] for disk in disks) / 1e3
    counters["disk_busy"] = sum(disk[9] for disk in disks) / 1e3
    return counters


def find_interface(peer_address: str) -> str:
    fields = subprocess.check_output(["ip", "-o", "route", "get", peer_address], text=True).split()
    return fields[fields.index("dev") + 1]


def read_network_counters(interface: str) -> dict[str, float]:
    def read_statistic(name: str) -> int:
        return int(Path(f"/sys/class/net/{interface}/statistics/{name}").read_text())

    return {
        "received_mb": read_statistic("rx_bytes") / 1e6,
        "sent_mb": read_statistic("tx_bytes") / 1e6,
        "packets_k": (read_statistic("rx_packets") + read_statistic("tx_packets")) / 1e3,
    }


def read_metrics(url: str) -> dict[str, float]:
    if not url:
        return {}
    with urllib.request.urlopen(url, timeout=30) as response:
        samples = (line.rpartition(" ") for line in response.read().decode().splitlines() if not line.startswith("#"))
        return {name: float(value) for name, _, value in samples if value != "NaN"}


def measure_round_trips(addresses: list[tuple[str, int]], seconds: float) -> list[float]:
    """Returns milliseconds. A refused handshake takes a round trip too."""
    round_trips: list[float] = []
    deadline = time.monotonic() + seconds
    while (start := time.monotonic()) < deadline:
        with socket.socket() as connection:
            connection.settimeout(1)
            connection.connect_ex(addresses[len(round_trips) % len(addresses)])
            round_trips.append(round((time.monotonic() - start) * 1e3, 2))
        time.sleep(PROBE_INTERVAL_SECONDS)
    return round_trips


def main() -> None:
    if len(sys.argv) < 6:
        sys.exit(__doc__)
    seconds, host, role, metrics_url, peers, *pids = sys.argv[1:]
    addresses = [(socket.gethostbyname(name), int(port)) for name, port in (peer.split(":") for peer in peers.split(","))]
    interface = find_interface(addresses[0][0])

    def read_counters() -> dict[str, float]:
        return read_machine_counters(pids) | read_network_counters(interface)

    start, counters_before, metrics_before = time.monotonic(), read_counters(), read_metrics(metrics_url)
    round_trips = measure_round_trips(addresses, float(seconds))
    elapsed, counters, metrics = time.monotonic() - start, read_counters(), read_metrics(metrics_url)
    json.dump({
        "host": host,
        "role": role,
        "cores": os.cpu_count(),
        "usage": {name: (value - counters_before[name]) / elapsed for name, value in counters.items()},
        "round_trips_ms": round_trips,
        "metric_rates": {name: (value - metrics_before.get(name, 0)) / elapsed for name, value in metrics.items()
                         if value != metrics_before.get(name, 0)},
        "resident_mb": metrics.get("process_resident_memory_bytes", 0) / 1e6,
    }, sys.stdout)


if __name__ == "__main__":
    main()
