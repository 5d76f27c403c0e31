#!/usr/bin/env python3
"""Plots throughput and p99 against the offered rate: plot.py results.csv > plot.svg"""

import csv
import math
import sys
from itertools import groupby

PANEL_WIDTH, PANEL_HEIGHT, LEFT_MARGIN, TOP_MARGIN = 340, 260, 70, 60
COLORS = ["#cc79a7", "#d55e00", "#009e73", "#0072b2", "#555555"]
RATE_TICKS = [0, 15000, 30000, 45000, 60000]
LATENCY_TICKS = [50, 100, 300, 1000, 3000, 10000, 50000]


def format_text(x, y, text, anchor="middle", color="#222"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def draw_panel(left, title, column, ticks, scale, series):
    """Yields the SVG elements of one panel. scale maps a value of column to a linear axis."""

    def get_x(rate):
        return left + PANEL_WIDTH * rate / RATE_TICKS[-1]

    def get_y(value):
        low, high = scale(ticks[0]), scale(ticks[-1])
        return TOP_MARGIN + PANEL_HEIGHT * (high - scale(value)) / (high - low)

    yield format_text(left + PANEL_WIDTH / 2, TOP_MARGIN - 12, title)
    yield format_text(left + PANEL_WIDTH / 2, TOP_MARGIN + PANEL_HEIGHT + 40, "Offered transactions a second")
    for tick in ticks:
        yield f'<path d="M{left} {get_y(tick):.1f}h{PANEL_WIDTH}" stroke="#ddd"/>'
        yield format_text(left - 6, get_y(tick) + 4, f"{tick:,}", "end")
    for tick in RATE_TICKS:
        yield format_text(get_x(tick), TOP_MARGIN + PANEL_HEIGHT + 18, f"{tick:,}")
    for rows, color in zip(series, COLORS):
        points = [(get_x(float(row["offered_rate"])), get_y(float(row[column]))) for row in rows]
        path = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
        yield f'<polyline points="{path}" fill="none" stroke="{color}" stroke-width="2"/>'
        yield from (f'<circle cx="{x:.1f}" cy="{y:.1f}" r="4" fill="{color}"/>' for x, y in points)


def main():
    with open(sys.argv[1], encoding="utf-8-sig", newline="") as file:
        rows = sorted(csv.DictReader(file), key=lambda row: (int(row["server_cores"]), int(row["offered_rate"])))
    series = [list(group) for _, group in groupby(rows, key=lambda row: row["server_cores"])]
    width, height = 2 * (LEFT_MARGIN + PANEL_WIDTH) + 40, TOP_MARGIN + PANEL_HEIGHT + 55
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" font-family="sans-serif" font-size="13">')
    print(f'<rect width="{width}" height="{height}" fill="white"/>')
    for index, (group, color) in enumerate(zip(series, COLORS)):
        label = f"● {group[0]['server_cores']} cores, {int(group[0]['row_count']) // 10**6}M rows"
        print(format_text(15 + 170 * index, 20, label, "start", color))
    print(*draw_panel(LEFT_MARGIN, "Committed transactions a second", "tps", RATE_TICKS, float, series), sep="\n")
    print(*draw_panel(2 * LEFT_MARGIN + PANEL_WIDTH, "p99 in ms", "p99_ms", LATENCY_TICKS, math.log, series), sep="\n")
    print("</svg>")


if __name__ == "__main__":
    main()
