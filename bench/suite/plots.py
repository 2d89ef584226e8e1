"""A drill's picture: the rate of answers and their p99 over time."""

from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import NullFormatter, StrMethodFormatter

from .running import TICKS_A_SECOND, Run, answers_a_second

EVENTS = {"attack": "attack begins", "fault": "leader killed", "rebuild": "rebuild begins"}


def draw(runs: dict[str, Run], file: Path) -> None:
    figure = Figure(figsize=(8, 5), layout="constrained")
    rates, waits = figure.subplots(2, sharex=True)
    # Answers come in waves, which would hide their mean.
    reach = TICKS_A_SECOND // 2
    for case, run in runs.items():
        times = [tick["at_ms"] / 1000 for tick in run.ticks]
        rates.plot(times, [answers_a_second(run.ticks[max(0, index - reach):index + reach]) for index in range(len(times))], label=case)
        waits.plot(times, [tick["p99_ms"] for tick in run.ticks], marker=".", markersize=3)
    for at_s, what in next(iter(runs.values())).events:
        waits.axvline(at_s, color="grey", linestyle=":")
        waits.annotate(f" {EVENTS[what]}", (at_s, 0.02), xycoords=("data", "axes fraction"), color="dimgrey")
    rates.set(ylabel="Answers a second", ylim=(0, None))
    waits.set(ylabel="p99 of the answers, ms", xlabel="Seconds", yscale="log", xlim=(0, None), ylim=(1, None))
    for axes in rates, waits:
        axes.yaxis.set(major_formatter=StrMethodFormatter("{x:,.0f}"), minor_formatter=NullFormatter())
    rates.legend(loc="lower left", bbox_to_anchor=(0, 1), ncol=3, frameon=False)
    figure.savefig(file, dpi=110)
