"""Runs one case on one build, and picks out its figures."""

import csv
import json
import os
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from . import ROOT
from .sections import SURGE_FROM_S, SURGE_S, Case

TICKS_A_SECOND = 10
# More requests than come in a tenth of a second at peak.
BACKLOG = 3000
TIMED_OUT = 124

Tick = dict[str, float]


@dataclass
class Run:
    figures: dict[str, float] = field(default_factory=dict)
    failure: str = ""
    ticks: list[Tick] = field(default_factory=list)  # bench's timeline
    events: list[tuple[float, str]] = field(default_factory=list)


def _flatten(said: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    for name, value in said.items():
        if isinstance(value, dict):
            yield from _flatten(value, f"{prefix}{name}.")
        else:
            yield prefix + name, value


def answers_a_second(ticks: list[Tick]) -> float:
    return TICKS_A_SECOND * statistics.mean(tick["answered"] for tick in ticks) if ticks else 0


def _of_surge(ticks: list[Tick]) -> dict[str, float]:
    first, end = SURGE_FROM_S * TICKS_A_SECOND, (SURGE_FROM_S + SURGE_S) * TICKS_A_SECOND
    cleared = max([end, *(index + 1 for index, tick in enumerate(ticks) if tick["waiting"] > BACKLOG)])
    return {"surge_per_s": answers_a_second(ticks[first:end]),
            "worst_second": min(answers_a_second(ticks[index:index + TICKS_A_SECOND]) for index in range(first, end, TICKS_A_SECOND)),
            "clearing_per_s": answers_a_second(ticks[end:cleared]),
            "backlog_s": (cleared - end) / TICKS_A_SECOND}


def run_case(case: Case, build: Path, for_trial: list[str]) -> Run:
    """It fails on a wrong answer, a failed audit, an attack that never acted or a timeout, but keeps any figures."""
    program, *flags = case.command.split()
    builds = {"KEELHOLD_BUILD": str(build.resolve()), "KEELHOLD_TOOLS": str(ROOT / "build")}
    with tempfile.TemporaryDirectory(prefix="keelhold-measure-") as home:
        timeline = Path(home, "timeline")
        if program == "trial.py":
            flags += ["--timeline", str(timeline), *for_trial]
        # An interrupt lets the program take its cluster down.
        limit = ["timeout", "--foreground", "--signal=INT", "--kill-after=30", str(case.timeout_s)]
        ended = subprocess.run([*limit, sys.executable, str(ROOT / "bench" / program), *flags], env=os.environ | builds,
                               capture_output=True, text=True, check=False)
        rows = csv.DictReader(timeline.read_text().splitlines() if timeline.exists() else [])
    ticks = [{name: float(value or "nan") for name, value in row.items()} for row in rows]
    said = dict(pair for line in ended.stdout.splitlines() if line.startswith("{") for pair in _flatten(json.loads(line)))
    said |= _of_surge(ticks) if "--surge-rate" in case.command else {}
    run = Run({name: said[figure] for name, figure in case.columns.items() if figure in said}, "", ticks, said.get("events", []))
    if ended.returncode != 0:
        print(ended.stderr[-2000:], file=sys.stderr)
        run.failure = "timed out" if ended.returncode == TIMED_OUT else f"exit code {ended.returncode}"
    elif "attack:" in case.command and not said["hostile_acts"]:
        run.failure = "the attack never acted"
    elif missing := case.columns.keys() - run.figures.keys():
        run.failure = f"no {', '.join(sorted(missing))}"
    return run
