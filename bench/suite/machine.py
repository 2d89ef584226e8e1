"""What the whole machine uses between two moments, its kernel and the load generator included."""

import os
import time
from dataclasses import dataclass
from pathlib import Path

SECTOR_BYTES = 512


@dataclass(frozen=True)
class Reading:
    """The kernel's counters since it started."""

    at_s: float
    busy_s: float
    stolen_s: float
    context_switches: int
    written_bytes: int


def busy_s(core: list[str], now: float) -> float:
    """Of a core's line in /proc/stat, from some fixed moment. The kernel times idleness, but only samples work at its ticks,
    which keep step with slots. So this is what is left of the time."""
    idle, iowait, steal = (int(core[column]) for column in (3, 4, 7))
    return now - (idle + iowait + steal) / os.sysconf("SC_CLK_TCK")


def read() -> Reading:
    stat = {name: values for name, *values in map(str.split, Path("/proc/stat").read_text().splitlines())}
    now = time.monotonic()
    cores = [ticks for name, ticks in stat.items() if name.startswith("cpu") and name != "cpu"]
    steal = int(stat["cpu"][7]) / os.sysconf("SC_CLK_TCK")
    # A loop or mapper device has no `device`, and would count its disk's writes again.
    disks = [device.parent for device in Path("/sys/block").glob("*/device")]
    sectors = sum(int((disk / "stat").read_text().split()[6]) for disk in disks)
    return Reading(now, sum(busy_s(core, now) for core in cores), steal, int(stat["ctxt"][0]), sectors * SECTOR_BYTES)


def usage(first: Reading, last: Reading) -> dict[str, float]:
    """`stolen_cores` is what a virtual machine's host withheld. Above about 1, the run's times mean little."""
    seconds = last.at_s - first.at_s
    return {
        "machine_cores": round((last.busy_s - first.busy_s) / seconds, 1),
        "stolen_cores": round((last.stolen_s - first.stolen_s) / seconds, 1),
        "context_switches_per_s": round((last.context_switches - first.context_switches) / seconds),
        "disk_mb_per_s": round((last.written_bytes - first.written_bytes) / seconds / 1e6),
    }
