"""Notes what one machine's processors, threads, disks and network do, for where_time_goes.py and summarise_long_run.py."""

import json
import multiprocessing
import os
import shutil
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

NOTE_EVERY_S = 2
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
NAP_S = 0.004
SHORTEST_STALL_S = 0.005

# By id, a thread's program and name, and its seconds on a processor, waiting for one, and of the first in the kernel.
Threads = dict[str, tuple[str, str, float, float, float]]


def read_threads() -> Threads:
    threads = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            program = Path((process / "cmdline").read_text(errors="replace").partition("\0")[0]).name or "kernel"
            for thread in (process / "task").iterdir():
                name, _, fields = (thread / "stat").read_text(errors="replace").partition("(")[2].rpartition(")")
                ran, waited, _ = map(int, (thread / "schedstat").read_text().split())
                threads[thread.name] = program, name, ran / 1e9, waited / 1e9, int(fields.split()[12]) / TICKS_PER_S
    return threads


def read_totals() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, _, iowait, irq, softirq, stolen = (int(count) / TICKS_PER_S for count in ticks)
    disks = [list(map(int, (disk / "stat").read_text().split())) for disk in Path("/sys/block").iterdir() if (disk / "device").exists()]
    names, counts = (line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    tcp = dict(zip(names, map(int, counts)))
    return {"user": user + nice, "system": system + irq + softirq, "iowait": iowait, "stolen": stolen,
            "disk_busy": sum(disk[9] for disk in disks) / 1e3, "disk_mb": sum(disk[6] for disk in disks) * 512 / 1e6,
            "segments": tcp["OutSegs"], "resent_segments": tcp["RetransSegs"], "dials": tcp["ActiveOpens"]}


def note_use(folder: Path, path: Path, ending: threading.Event) -> None:
    """Each figure is for one second. Among the cores, `machine` is all that was busy, and `stolen` what the host gave to others."""
    threads, totals, then = read_threads(), read_totals(), time.time()
    with path.open("a") as notes:
        while not ending.wait(NOTE_EVERY_S):
            new_threads, new_totals, now = read_threads(), read_totals(), time.time()
            rates = {name: round((total - totals[name]) / (now - then), 3) for name, total in new_totals.items()}
            cores: dict[str, float] = defaultdict(float)
            busy = []
            for thread, (program, name, *times) in new_threads.items():
                before = threads.get(thread, (program, name, 0, 0, 0))[2:]
                ran, waited, kernel = ((new - old) / (now - then) for new, old in zip(times, before))
                cores[program] += ran
                if ran >= 0.01:
                    busy.append([program, name, thread, round(ran, 3), round(waited, 3), round(kernel, 3)])
            cores |= {"machine": sum(cores.values()), "stolen": rates["stolen"]}
            note = {"time": now, "processors": os.cpu_count(), "free_mb": shutil.disk_usage(folder).free >> 20, "rates": rates,
                    "cores": {program: round(used, 2) for program, used in cores.items() if used >= 0.01}, "threads": busy}
            print(json.dumps(note), file=notes, flush=True)
            threads, totals, then = new_threads, new_totals, now


def watch_processor(processor: int, path: Path) -> None:
    """Nothing on this machine goes before a real-time process, so one that wakes late was held up by the host or the kernel."""
    os.sched_setaffinity(0, {processor})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        due = time.monotonic() + NAP_S
        time.sleep(NAP_S)
        if (late := time.monotonic() - due) >= SHORTEST_STALL_S:
            with path.open("a") as notes:
                print(json.dumps({"time": time.time(), "processor": processor, "ms": round(late * 1e3, 1)}), file=notes)


def note_stalls(path: Path) -> None:
    """Until this process ends."""
    path.touch()
    for processor in os.sched_getaffinity(0):
        multiprocessing.Process(target=watch_processor, args=(processor, path), daemon=True).start()
