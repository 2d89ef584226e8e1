"""Runs one case, and works out the figures that need its timeline."""

import csv
import json
import subprocess
import sys
import tempfile
from pathlib import Path

from .sections import SURGE_FROM_S, SURGE_S

TICK_S = 0.1
POINTS = 100
# More than this much of the offered rate, still waiting, is a backlog.
BACKLOG_S = 0.1


def _curve(ticks, seconds, events):
    width = -(-round(seconds / TICK_S) // POINTS)
    steps = [ticks[first:first + width] for first in range(0, round(seconds / TICK_S) - width + 1, width)]
    return {"step_s": round(width * TICK_S, 1),
            "per_second": [sum(int(tick["answered"]) for tick in step) / (width * TICK_S) for step in steps],
            "p99_ms": [max((float(tick["p99_ms"]) for tick in step if tick["p99_ms"]), default=None) for step in steps],
            "events": [[round(at, 1), what] for at, what in events]}


def _at_s(tick):
    return int(tick["at_ms"]) / 1000


def _backlog_s(ticks, rate, since_s):
    backlogged = [_at_s(tick) + TICK_S for tick in ticks if int(tick["waiting"]) > rate * BACKLOG_S]
    return max([since_s, *backlogged]) - since_s


def _derived(case, said, ticks):
    run = {"sends_per_request": said["sends"] / said["offered"],
           "replica_cores": said["cores"].get("replicas"),
           "bench_cores": said["cores"].get("bench"),
           "slowest_rebuild_s": said["slowest_rebuild_s"] or None,
           "worst_gateway_p99_ms": said["worst_gateway_p99_ms"] or None,
           "hostile_acts": said["hostile_acts"] or None}
    if faults := [at for at, what in said["events"] if what == "fault"]:
        run["backlog_s"] = _backlog_s(ticks, case.rate, faults[-1])
    if any("--surge" in str(flag) for flag in case.flags):
        end_s = SURGE_FROM_S + SURGE_S
        run["settled_in_surge"] = sum(int(tick["answered"]) for tick in ticks
                                      if SURGE_FROM_S < _at_s(tick) <= end_s + TICK_S / 2) / SURGE_S
        run["backlog_s"] = _backlog_s(ticks, case.rate, end_s)
    return run


def run_case(case, with_curve):
    """No figures if it failed: a wrong answer, a failed audit, or an attack that never acted."""
    with tempfile.TemporaryDirectory(prefix="keelhold-measure-") as home:
        timeline = Path(home) / "timeline"
        is_trial = case.program == "trial.py"
        ended = subprocess.run([sys.executable, *case.command(), *(["--timeline", timeline] if is_trial else [])],
                               capture_output=True, text=True)
        if ended.returncode != 0:
            print(ended.stdout, ended.stderr[-2000:], file=sys.stderr)
            return {}
        said = json.loads(ended.stdout)
        if not is_trial:
            return said
        ticks = list(csv.DictReader(timeline.read_text().splitlines()))
    if any(str(flag).startswith(("attack:", "steal:")) for flag in case.flags) and not said["hostile_acts"]:
        print("the attack never acted", file=sys.stderr)
        return {}
    run = said | _derived(case, said, ticks)
    return run | ({"curve": _curve(ticks, case.seconds, said["events"])} if with_curve else {})
