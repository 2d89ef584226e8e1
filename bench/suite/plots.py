"""A picture for each section."""

import math
import statistics

import matplotlib
from matplotlib.ticker import NullFormatter, StrMethodFormatter

from .results import median, typical, worst
from .sections import SECTIONS

matplotlib.use("Agg")
from matplotlib import pyplot  # noqa: E402

COLOURS = ["#0072b2", "#d55e00", "#7b3294", "#009e73"]
LABELS = {
    "keelhold": "Keelhold",
    "history-first": "a successor needs all history before it votes",
    "fixed-timeout": "with a fixed timeout",
    "plain-pbft": "and requests through the leader",
    "impatient": "and gateways that resend to all, doors that shed nothing",
    "4": "4 replicas",
    "7": "7 replicas",
}
EVENTS = {"attack": "attack begins", "fault": "leader killed", "rebuild": "rebuild begins"}
AXES_OF_GROWTH = {
    "Replicas": {"4": "replicas-4", "7": "replicas-7", "10": "replicas-10", "13": "replicas-13"},
    "Accounts": {"2M": "replicas-4", "20M": "accounts-20M"},
    "Gateways (10 replicas)": {"6,000": "replicas-10", "60,000": "gateways-60k"},
    "History": {"none": "replicas-4", "1 GB": "history-1GB", "5 GB": "history-5GB"},
}

pyplot.rcParams.update({"axes.spines.top": False, "axes.spines.right": False, "axes.grid": True, "grid.alpha": 0.25,
                        "axes.axisbelow": True, "legend.frameon": False, "font.size": 9,
                        "figure.constrained_layout.use": True})


def _plain_numbers(axis):
    axis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    axis.set_minor_formatter(NullFormatter())


def _or_nan(value):
    return math.nan if value is None else value


def _over_a_second(curve):
    """Answers come in waves, which would hide their mean."""
    rates, reach = curve["per_second"], round(0.5 / curve["step_s"] - 0.1)
    return [statistics.mean(rates[max(0, step - reach):step + reach + 1]) for step in range(len(rates))]


def over_time(cases):
    figure, (rates, waits) = pyplot.subplots(2, sharex=True, figsize=(8, 5))
    curves = {case: run["curve"] for case, runs in cases.items() if (run := typical(runs)) and case != "4-for-long"}
    for index, (case, curve) in enumerate(curves.items()):
        times = [(step + 0.5) * curve["step_s"] for step in range(len(curve["per_second"]))]
        style = {"color": COLOURS[index], "linewidth": 1.4, "zorder": 10 - index}
        rates.plot(times, _over_a_second(curve), label=LABELS.get(case), **style)
        waits.plot(times, list(map(_or_nan, curve["p99_ms"])), marker=".", markersize=3, **style)
    for at_s, what in next(iter(curves.values()), {}).get("events", []):
        if at_s > 0:
            for axes in (rates, waits):
                axes.axvline(at_s, color="grey", linestyle=":")
            waits.annotate(f" {EVENTS[what]}", (at_s, 0.02), xycoords=("data", "axes fraction"), color="dimgrey")
    rates.set(ylabel="Answers a second", ylim=(0, None))
    waits.set(ylabel="p99 of the answers, ms", xlabel="Seconds", yscale="log", xlim=(0, None), ylim=(1, None))
    for axes in (rates, waits):
        _plain_numbers(axes.yaxis)
    if len(curves) > 1:
        rates.legend(loc="lower left", bbox_to_anchor=(0, 1), ncol=3, borderaxespad=0)
    return figure


def ladder(cases):
    figure, axes = pyplot.subplots(figsize=(8, 3.5))
    rates = sorted(map(int, cases))
    for colour, name in zip(COLOURS, ("p50", "p99")):
        axes.plot(rates, [_or_nan(median(cases[str(rate)], f"{name}_ms")) for rate in rates], "o-", color=colour,
                  label=name)
    axes.set(xlabel="Offered a second", ylabel="Wait, ms", yscale="log", xlim=(0, None), ylim=(1, None))
    _plain_numbers(axes.xaxis)
    _plain_numbers(axes.yaxis)
    axes.legend()
    return figure


def growth(cases):
    rows = {"p99_ms": "p99, ms", "replica_cores": "Replicas' cores", "replica_mb": "A replica, MB",
            "slowest_rebuild_s": "Rebuild, s"}
    figure, grid = pyplot.subplots(len(rows), len(AXES_OF_GROWTH), sharex="col", sharey="row", figsize=(8, 6))
    for row, (name, label) in zip(grid, rows.items()):
        row[0].set_ylabel(label)
        for axes, points in zip(row, AXES_OF_GROWTH.values()):
            heights = [median(cases.get(case, []), name) or 0 for case in points.values()]
            bars = axes.bar(list(points), heights, color=COLOURS[0], width=0.6)
            axes.bar_label(bars, [f"{height:.4g}" if height else "" for height in heights])
            axes.margins(y=0.2)
    for axes, title in zip(grid[-1], AXES_OF_GROWTH):
        axes.set_xlabel(title)
    return figure


def side_by_side(cases):
    """The dot is the median run, and its line reaches to the worst."""
    columns = {"per_second": "Answers a second", "p99_ms": "p99, ms", "longest_gap_ms": "Longest gap, ms"}
    columns = {name: label for name, label in columns.items()
               if all(median(runs, name) is not None for runs in cases.values() if any(runs))}
    figure, row = pyplot.subplots(1, len(columns), sharey=True, figsize=(8, 1.1 + 0.25 * len(cases)))
    for axes, (name, label) in zip(row, columns.items()):
        middles = [_or_nan(median(runs, name)) for runs in cases.values()]
        axes.plot(middles, list(cases), "o", color=COLOURS[0], clip_on=False)
        axes.hlines(list(cases), middles, [_or_nan(worst(runs, name)) for runs in cases.values()], color=COLOURS[0])
        if name == "per_second":
            axes.set(xlabel=label, xlim=(0, 1.1 * axes.get_xlim()[1]))
            axes.locator_params("x", nbins=4)
        else:
            axes.set(xlabel=label, xscale="log")
            axes.set_xlim(1, 2 * axes.get_xlim()[1])
        _plain_numbers(axes.xaxis)
    row[0].set_ylim(len(cases) - 0.5, -0.5)
    return figure


def draw_all(results):
    for name, section in SECTIONS.items():
        if not any(map(any, results[name].values())):
            continue
        draw = (over_time if section.has_curves else ladder if section.is_ladder
                else growth if name == "growth" else side_by_side)
        figure = draw(results[name])
        figure.suptitle(section.title, x=0.01, horizontalalignment="left", fontweight="bold")
        figure.savefig(results.folder / f"{name}.png", dpi=110, metadata={"Software": None})
        pyplot.close(figure)
