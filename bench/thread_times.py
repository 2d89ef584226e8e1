#!/usr/bin/python3
"""The processor time of each thread of a replica and of a door, at a rate that one machine cannot carry in real time.

The cluster has the national layout: seven seats on four sites, with three doors each. All of its clocks, and the delays between
sites, run --slowdown times slower, so rates, slots, batches and messages are as at full speed. Shares of a core are of the slow
second. Processors and disks seem that much quicker, so waits mean little, and a thread finds fewer events together than a busy one.

It needs root, and `cmake --build build --target keelhold-check keelhold-delay`. Each BUILD is a release's build directory.
They run in turn. Every request must be answered.
"""

import argparse
import json
import multiprocessing
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from suite.layout import FreshCluster, Layout, laid_out
from suite.slow_motion import SlowMotion
from trial import check

from harness import KEELHOLD, Cluster, Process, Shape, wait_until  # type: ignore[import]
from storm.network import own_network  # type: ignore[import]

# The load's first second is light, and runs in real time.
LEAD_S = 1
LEAD_RATE = 2000
# Slots follow the load within about this time.
WARM_UP_S = 2
PATIENCE_S = 180


class Use(NamedTuple):
    cores: float
    wakes: float


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    parser.add_argument("builds", nargs="*", type=Path, metavar="BUILD", help="by default this checkout's")
    parser.add_argument("--slowdown", type=int, default=-(-40 // len(os.sched_getaffinity(0))), help="by default, to fit the cores")
    parser.add_argument("--layout", type=Layout.parse, default="2:5,2:10,2:15,1:10", metavar="SEATS:MS,...", help="as in across_sites.py")
    parser.add_argument("--doors", type=int, default=3)
    parser.add_argument("--rate", type=int, default=120_000)
    parser.add_argument("--seconds", type=int, default=3, help="that are measured")
    parser.add_argument("--accounts", type=int, default=2_000_000)
    parser.add_argument("--gateways", type=int, default=6000)
    parser.add_argument("--institutions", type=int, default=200)
    parser.add_argument("--check", action="store_true", help="audit, and check every answer against the model")
    parser.add_argument("--profiler", metavar="PROGRAM", help="runs while the threads are measured, and is given the processes' ids")
    return parser.parse_args()


def read_threads(process: Process) -> dict[str, Use]:
    """Seconds on a processor and turns on one, by the threads' name. The first thread is `logic`."""
    totals: dict[str, Use] = defaultdict(lambda: Use(0, 0))
    with suppress(OSError):  # it has ended
        for thread in Path(f"/proc/{process.pid}/task").iterdir():
            name = "logic" if thread.name == str(process.pid) else (thread / "comm").read_text().strip()
            ran_ns, _, turns = map(int, (thread / "schedstat").read_text().split())
            for key in name, "all":
                totals[key] = Use(totals[key].cores + ran_ns / 1e9, totals[key].wakes + turns)
    return totals


def measure(cluster: Cluster, options: argparse.Namespace) -> dict[str, dict[str, list[Use]]]:
    """By role and thread, each process's use in one slow second."""
    running = cluster.seat_processes(*range(cluster.replicas))
    processes = {role: [one for one in running if one.program() == f"keelhold-{role}"] for role in ("replica", "door")}
    everyone = [process for of_role in processes.values() for process in of_role]
    before, began = {process: read_threads(process) for process in everyone}, time.monotonic()
    with subprocess.Popen([options.profiler or "true", *(str(one.pid) for one in everyone)]) as profiler:
        time.sleep(options.seconds * options.slowdown)
        profiler.terminate()
    after, seconds = {process: read_threads(process) for process in everyone}, (time.monotonic() - began) / options.slowdown
    uses: dict[str, dict[str, list[Use]]] = {role: defaultdict(list) for role in processes}
    for role, of_role in processes.items():
        for one in of_role:
            for name, total in after[one].items():
                uses[role][name].append(Use(*((new - old) / seconds for new, old in zip(total, before[one][name]))))
    return uses


def offer_load(cluster: Cluster, motion: SlowMotion, options: argparse.Namespace) -> None:
    timeline = cluster.home / "timeline"
    command = [KEELHOLD, "bench", "--dir", cluster.dir, "--json", "--timeline", timeline, f"--rate={options.rate}",
               f"--seconds={LEAD_S + WARM_UP_S + options.seconds + 0.3}", f"--surge-rate={LEAD_RATE}", f"--surge-seconds={LEAD_S}",
               *(["--record", cluster.home / "record"] if options.check else [])]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as bench:
        try:
            wait_until("the load begins", lambda: timeline.exists() and timeline.stat().st_size, patience_s=PATIENCE_S, interval_s=0.01)
            time.sleep(LEAD_S / 2)
            motion.begin()
            time.sleep((LEAD_S / 2 + WARM_UP_S) * options.slowdown)
            uses = measure(cluster, options)
            figures = json.loads(bench.communicate(timeout=PATIENCE_S)[0])
        finally:
            bench.kill()
            motion.end()
    assert figures["unknown"] == 0, figures
    print(f"{KEELHOLD}: p50 {figures['p50_ms']:.0f} ms, p99 {figures['p99_ms']:.0f} ms")
    print("thread                 % of a core:   mean  highest   wakes a second")
    for role, threads in uses.items():
        for name, each in sorted(threads.items(), key=lambda item: -max(item[1]).cores):
            if max(each).cores >= 0.005:
                cores, wakes = statistics.mean(use.cores for use in each), statistics.mean(use.wakes for use in each)
                print(f"{role:8}{name:27} {100 * cores:6.1f} {100 * max(each).cores:8.1f} {wakes:16.0f}")
    voting = statistics.mean(use.cores for use in uses["replica"]["logic"])
    print(f"The voting thread: {100 * voting:.1f}% of a core, or {1e9 * voting / options.rate:.0f} ns for each request", flush=True)


def run(home: Path, options: argparse.Namespace) -> None:
    motion = SlowMotion(home, options.slowdown)
    shape = Shape(options.accounts, options.gateways, options.institutions, opening_balance=1_000_000)
    with own_network():
        cluster = FreshCluster(home, shape=shape, replicas=len(options.layout.one_way_ms), rebuild_period="19m", doors=options.doors)
        try:
            cluster.up()
            with laid_out(options.layout, cluster.dir / "cluster.toml"):
                offer_load(cluster, motion, options)
            if options.check:
                check(cluster, home / "record")  # type: ignore[no-untyped-call]
        finally:
            cluster.destroy()


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if options.builds:
        # The harness reads KEELHOLD_BUILD when it is imported.
        flags = [word for word in sys.argv[1:] if Path(word) not in options.builds]
        return max(subprocess.call([sys.argv[0], *flags], env=os.environ | {"KEELHOLD_BUILD": str(build.resolve())})
                   for build in options.builds)
    with tempfile.TemporaryDirectory(prefix="keelhold-threads-") as home:
        # In a child, so that its mounts end with it.
        child = multiprocessing.Process(target=run, args=(Path(home), options))
        child.start()
        child.join()
    return 0 if child.exitcode == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
