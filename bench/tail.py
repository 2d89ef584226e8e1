#!/usr/bin/python3
"""Says what else the machine was doing while payments were slowest.

Runs bench/trial.py with all the flags given. For each tenth of a second of its timeline it samples the disks, and the
time that every thread ran or waited for a core. Prints how the slowest tenth of those windows differs from the calmer
half, and what stood out in the worst few.
"""

import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

Signals = defaultdict[str, float]
# How much of each signal counts as much as one busy core.
WEIGHTS = {"offered/ms": 5.0, "written MB/s": 50.0, "discarded MB/s": 300.0, "flush ms": 0.15}


@dataclass
class Window:
    at_s: float
    p99_ms: float
    signals: Signals


class Sampler:
    """Turns the kernel's counters into rates since the last call."""

    def __init__(self) -> None:
        self.counters: dict[str, int] = {}
        self.at = time.monotonic()

    def rise(self, counter: str, value: str) -> int:
        before, self.counters[counter] = self.counters.get(counter, 0), int(value)
        return int(value) - before

    def sample(self) -> Signals:
        seconds, self.at = time.monotonic() - self.at, time.monotonic()
        signals: Signals = defaultdict(float)
        for task, name, (ran_ns, waited_ns, _) in threads():
            signals[name] += self.rise(f"{task} ran", ran_ns) / 1e9 / seconds
            signals["waiting for a core"] += self.rise(f"{task} waited", waited_ns) / 1e9 / seconds
        stolen = self.rise("stolen", read("/proc/stat").split()[8])
        signals["stolen by the host"] = stolen / os.sysconf("SC_CLK_TCK") / seconds
        for disk in Path("/sys/block").iterdir():
            rises = [self.rise(f"{disk} {at}", value) for at, value in enumerate(read(f"{disk}/stat").split())]
            signals["written MB/s"] += rises[6] * 512 / 1e6 / seconds
            signals["discarded MB/s"] += rises[13] * 512 / 1e6 / seconds
            signals["flush ms"] += rises[16] / max(rises[15], 1)
        return signals


def read(path: str) -> str:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, 512).decode(errors="replace").strip()
    finally:
        os.close(descriptor)


def threads() -> Iterator[tuple[str, str, list[str]]]:
    """Each thread's id, its program and name, and its line of scheduling statistics."""
    for process in filter(str.isdigit, os.listdir("/proc")):
        try:
            if not (command := read(f"/proc/{process}/cmdline")):
                continue
            words = command.split("\0")
            program = words[1] if re.search("keelhold(-lab)?$", words[0]) else Path(words[0]).name
            for task in os.listdir(f"/proc/{process}/task"):
                thread = "" if task == process else "/" + read(f"/proc/{task}/comm")
                yield task, program.removeprefix("keelhold-") + thread, read(f"/proc/{task}/schedstat").split()
        except OSError:
            continue  # it has ended


def follow(trial: "subprocess.Popen[bytes]", timeline: Path) -> Iterator[Window]:
    while not timeline.exists() and trial.poll() is None:
        time.sleep(0.1)
    sampler = Sampler()
    timeline.touch()
    with timeline.open() as rows:
        while trial.poll() is None:
            fresh = [row.split(",") for row in rows.readlines() if row[0].isdigit()]
            if fresh:
                signals = sampler.sample()
                signals["offered/ms"] = max(int(row[1]) for row in fresh) / 100
                yield Window(int(fresh[-1][0]) / 1000, max(float(row[5] or 0) for row in fresh), signals)
            time.sleep(0.005)


def means(windows: list[Window]) -> Signals:
    total: Signals = defaultdict(float)
    for window in windows:
        for name, value in window.signals.items():
            total[name] += value / len(windows)
    return total


def standing_out(signals: Signals, calm: Signals, count: int) -> list[str]:
    return sorted(signals, key=lambda name: (calm[name] - signals[name]) / WEIGHTS.get(name, 1))[:count]


def report(windows: list[Window]) -> None:
    windows.sort(key=lambda window: window.p99_ms)
    deciles = statistics.quantiles([window.p99_ms for window in windows], n=10)
    print(f"deciles of the p99 of {len(windows)} windows:", *(f"{ms:.1f}" for ms in deciles))
    calm, slow = means(windows[:len(windows) // 2]), means(windows[-len(windows) // 10:])
    names = dict.fromkeys([*WEIGHTS, *standing_out(slow, calm, 12)])
    print("calm>slow:", ", ".join(f"{name} {calm[name]:.3g}>{slow[name]:.3g}" for name in names))
    shown: list[float] = []
    for window in reversed(windows):
        if len(shown) < 8 and all(abs(window.at_s - at_s) > 0.5 for at_s in shown):
            shown.append(window.at_s)
            causes = (f"{name} {window.signals[name]:.1f}" for name in standing_out(window.signals, calm, 5))
            print(f"{window.at_s:.1f} s, {window.p99_ms:.0f} ms:", ", ".join(causes))


def main() -> int:
    with tempfile.TemporaryDirectory(prefix="keelhold-tail-") as scratch:
        timeline = Path(scratch, "timeline")
        with subprocess.Popen([Path(__file__).with_name("trial.py"), "--timeline", timeline, *sys.argv[1:]]) as trial:
            # The first sample has all that each thread did before the load began.
            windows = list(follow(trial, timeline))[1:]
    if trial.returncode == 0 and windows:
        report(windows)
    return trial.returncode


if __name__ == "__main__":
    sys.exit(main())
