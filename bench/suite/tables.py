"""Runs as text: a line for each, and a Markdown table of several."""

import statistics

from .running import Run


def _number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def line(run: Run) -> str:
    figures = [f"{name}={_number(value)}" for name, value in run.figures.items()]
    return " ".join(figures + ([f"FAILED: {run.failure}"] if run.failure else []))


def _cell(runs: list[Run], column: str) -> str:
    values = [run.figures[column] for run in runs if column in run.figures]
    if not values:
        return ""
    least, middle, most = map(_number, (min(values), statistics.median(values), max(values)))
    return middle if least == most else f"{middle} ({least} to {most})"


def table(cases: dict[str, list[Run]]) -> str:
    """Each cell has the median and the range."""
    columns = list(dict.fromkeys(column for runs in cases.values() for run in runs for column in run.figures))
    heads = ["case", "runs", "failed", *columns]
    rows = [[case, str(len(runs)), str(sum(bool(run.failure) for run in runs)), *(_cell(runs, column) for column in columns)]
            for case, runs in cases.items()]
    return "".join(f"| {' | '.join(row)} |\n" for row in [heads, ["---"] * len(heads), *rows])
