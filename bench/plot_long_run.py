#!/usr/bin/python3
"""Draws timeline.png from the tables that summarise_long_run.py wrote into a folder."""

import argparse
import csv
from itertools import pairwise
from pathlib import Path

import matplotlib
from matplotlib.ticker import LogLocator

matplotlib.use("Agg")
from matplotlib import pyplot  # noqa: E402

BLUE, GREY, RED, GREEN = "#1f5fa8", "#8a8f98", "#b3261e", "#2e7d5b"
P99_TARGET_MS = 150


def read_table(path):
    with open(path) as file:
        return list(csv.DictReader(file))


def minutes(text):
    return float(text) / 60


def draw_attacks(axes, attacks):
    seats = sorted({attack["seat"] for attack in attacks})
    for turn, attack in enumerate(attacks):
        first, end = minutes(attack["from_s"]), minutes(attack["to_s"])
        row = seats.index(attack["seat"])
        axes.barh(row, end - first, left=first, color=RED, alpha=0.12 if turn % 2 == 0 else 0.25)
        axes.text((first + end) / 2, row, attack["kind"].replace("-", "-\n"), ha="center", va="center", fontsize=7)
    axes.set(ylabel="Hostile", yticks=range(len(seats)), yticklabels=[f"Seat {seat}" for seat in seats])


def draw_waits(rate_axes, wait_axes, seconds):
    times = [minutes(second["second"]) for second in seconds]
    rate_axes.plot(times, [int(second["answers"]) / 1000 for second in seconds], color=BLUE, linewidth=0.6)
    rate_axes.set(ylabel="Thousand answers\na second", ylim=(0, None), xlim=(0, times[-1]))
    for name, colour in (("p99", BLUE), ("p50", GREY)):
        wait_axes.plot(times, [float(second[f"{name}_ms"]) for second in seconds], color=colour, linewidth=0.5,
                       label=f"{name} of each second")
    wait_axes.axhline(P99_TARGET_MS, color=RED, linewidth=0.8, linestyle="--", label="target for the whole run's p99")
    wait_axes.set(ylabel="Wait, ms", yscale="log")
    wait_axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    wait_axes.yaxis.set_major_formatter("{x:g}")
    wait_axes.legend(loc="lower right", bbox_to_anchor=(1, 0.97), ncols=3, fontsize=8, frameon=False)


def draw_rebuilds(axes, disks, end):
    """A lane for each seat. A vault's line runs from the start of its successor until it was gone."""
    for old, new in pairwise(disks):
        if (old["seat"], old["what"]) != (new["seat"], new["what"]):
            continue
        seat, started = int(new["seat"]), minutes(new["started_s"])
        if new["what"] == "replica":
            axes.plot(started, seat - 0.38, "v", color=BLUE, markersize=5, label="replica replaced")
        else:
            row = seat
            axes.plot([started, minutes(old["wiped_by_s"]) if old["wiped_by_s"] else end], [row, row], color=GREEN,
                      linewidth=1, label="vault replaced")
    seats = range(1 + max(int(disk["seat"]) for disk in disks))
    axes.set(yticks=seats, yticklabels=[f"Seat {seat}" for seat in seats], xlabel="Minutes", ylim=(len(seats) - 0.5, -0.55))
    handles = dict(zip(*reversed(axes.get_legend_handles_labels())))
    axes.legend(handles.values(), handles, loc="lower right", bbox_to_anchor=(1, 0.98), ncols=2, fontsize=8, frameon=False)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    seconds = read_table(folder / "waits.csv")
    pyplot.rcParams.update({"font.size": 9, "axes.spines.top": False, "axes.spines.right": False})
    figure, (attacks, rate, waits, rebuilds) = pyplot.subplots(
        4, sharex=True, figsize=(11, 7.5), height_ratios=(1, 1.4, 2.2, 3), layout="constrained")
    draw_attacks(attacks, read_table(folder / "attacks.csv"))
    draw_waits(rate, waits, seconds)
    draw_rebuilds(rebuilds, read_table(folder / "disks.csv"), minutes(seconds[-1]["second"]))
    figure.savefig(folder / "timeline.png", dpi=120)


if __name__ == "__main__":
    main()
