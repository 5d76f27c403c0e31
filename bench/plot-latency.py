"""Usage: plot-latency.py RESULTS OUTPUT_SVG

Plots p99 against the offered rate for the fixed rates of versus-tikv.sh with 2 front ends and scan
requests: a mark for each run, and a line through each engine's medians. It needs matplotlib.
"""

import statistics
import sys
from collections import defaultdict

import matplotlib.pyplot as plt
from matplotlib.ticker import LogLocator, NullFormatter, StrMethodFormatter

from runs import read_runs

P99_LIMIT_MS = 50
# The colors stay distinct for color-blind readers.
STYLES = [("#0072b2", "o"), ("#d55e00", "s"), ("#777777", "^")]
ENGINE_LABELS = {"checkout": "kvbridge", "tikv": "TiKV", "955d00c": "kvbridge 0.4.0"}


def group_latencies(runs):
    """Returns the p99 of each run by engine and offered rate."""
    latencies = defaultdict(lambda: defaultdict(list))
    for run in runs:
        if run["measurement"].isdigit() and (run["frontends"], run["range_reads"]) == ("2", "scan"):
            latencies[run["engine"]][int(run["rate"])].append(float(run["p99_ms"]))
    return latencies


def main():
    # A fixed salt and no date make the output reproducible.
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "kvbridge", "font.family": "sans-serif"})
    figure, axes = plt.subplots(figsize=(7.5, 4), layout="constrained")
    axes.set_prop_cycle(color=[color for color, _ in STYLES], marker=[marker for _, marker in STYLES])
    for engine, latencies in group_latencies(read_runs(sys.argv[1])).items():
        rates = sorted(latencies)
        [line] = axes.plot(rates, [statistics.median(latencies[rate]) for rate in rates], label=ENGINE_LABELS.get(engine, engine))
        points = [(rate, p99) for rate in rates for p99 in latencies[rate]]
        axes.scatter(*zip(*points), color=line.get_color(), marker=line.get_marker(), s=14, alpha=0.45)
    axes.axhline(P99_LIMIT_MS, color="black", linestyle="--", linewidth=0.8, label=f"{P99_LIMIT_MS} ms")
    axes.set(xlabel="Offered transactions a second", ylabel="p99, ms", yscale="log", xlim=(0, None))
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    for axis in axes.xaxis, axes.yaxis:
        axis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
        axis.set_minor_formatter(NullFormatter())
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(alpha=0.25)
    axes.legend(loc="upper left", frameon=False)
    figure.savefig(sys.argv[2], metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
