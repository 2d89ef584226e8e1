#!/usr/bin/python3
"""The national run's hardest case on one machine: f hostile seats, and an honest one whose replicas run at half speed.

Beside f hostile seats every block needs the slow one. It prints a line for every 5 s, each rebuild by phase, and a summary last,
and checks every answer. It needs root. With 100 million accounts a replica or a successor takes 4 GB of memory, and a seat 5 GB of disk.
Exits with 0 if the national targets were met, with 1 if not, and with 2 if an answer was wrong or the run broke.
Flags that this does not know go to `keelhold up`.
"""

import argparse
import csv
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from across_sites import OVERTIME_S, SETTLE_S, STEP_S, play_to_the_end, print_stages, raise_ledger_version
from suite.layout import FreshCluster, Layout, laid_out
from suite.meter import Meter
from suite.script import ACTIONS, Script
from suite.seat_logs import PHASES, SeatLogs
from suite.slowness import slowed
from trial import check

from harness import KEELHOLD, Cluster, Process, Shape, wait_until  # type: ignore[import]
from harness.cluster import most_faults  # type: ignore[import]
from harness.programs import BUILD  # type: ignore[import]
from storm.network import own_network  # type: ignore[import]

MAX_P99_MS, MAX_WAIT_MS = 2000, 10_000
# If `lag_p99_ms` is much of p99, the load itself lacked cores.
FIGURES = ("offered", "p50_ms", "p99_ms", "max_ms", "longest_gap_ms", "lag_p99_ms")
SHOWN_CORES = ("gateways", "doors", "replicas", "vaults", "foreign")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Actions: {ACTIONS}", allow_abbrev=False,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--build", type=Path, default=BUILD, metavar="DIR", help="another release's build directory")
    parser.add_argument("--seats", type=int, default=4)
    parser.add_argument("--layout", type=Layout.parse, metavar="SEATS:MS,...", help="in place of --seats, as for across_sites.py")
    parser.add_argument("--hostile", metavar="N,N", help="by default f seats: 1, which leads at first, then 3 and so on")
    parser.add_argument("--slow", default="2", metavar="N,N", help="the slow seats, or `none` (default: %(default)s)")
    parser.add_argument("--speed", type=float, default=0.5, metavar="SHARE",
                        help="of the slow seats. A lower one stands in for a rate that this machine cannot offer (default: %(default)s)")
    parser.add_argument("--attacks", default="silent@0", metavar="KIND@SECOND,...",
                        help="each lasts until the next, or `none`. Under `slow-door` the hostile seats vote (default: %(default)s)")
    parser.add_argument("--at", action="append", default=[], nargs=2, metavar=("SECONDS", "ACTION"), help="such as: --at 20 rebuild:2")
    parser.add_argument("--rate", type=int, default=20_000, help="8 cores carry the default on four seats")
    parser.add_argument("--batch", type=int, default=1, help="transfers in a call. With more, few cores can load the executors fully")
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--accounts", type=int, default=100_000_000)
    parser.add_argument("--gateways", type=int, default=6000)
    parser.add_argument("--institutions", type=int, default=100)
    parser.add_argument("--traffic", default="mixed", help="as for bench")
    parser.add_argument("--rebuild-period", default="4m", help="a rebuild has a quarter of it before a lease ends (default: %(default)s)")
    parser.add_argument("--ledger-version", type=int, help="by default the newest that the release has")
    # Saves the audit's minutes. Off, because a figure counts only if the answers were right; turn it on while looking for a cause.
    # See journal/the-national-failure-on-one-machine.md.
    parser.add_argument("--unchecked", action="store_true", help="do not audit, or check the answers against the journal")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="for the timeline, the logs and all of bench's figures")
    options, for_up = parser.parse_known_args()
    options.up = for_up
    options.seats = len(options.layout.one_way_ms) if options.layout else options.seats
    try:
        hostile = options.hostile.split(",") if options.hostile else range(1, 2 * most_faults(options.seats), 2)
        options.hostile = [] if options.attacks == "none" else [int(seat) for seat in hostile]
        options.slow = [] if options.slow == "none" else [int(seat) for seat in options.slow.split(",")]
        attacks = [attack.split("@") for attack in options.attacks.split(",") if options.hostile]
        options.steps = [(float(at_s), f"switch-attack:{kind}:{'+'.join(map(str, options.hostile))}") for kind, at_s in attacks]
        options.steps += [(float(at_s), action) for at_s, action in options.at]
    except ValueError:
        parser.error("--hostile, --slow, --attacks or --at is malformed: see --help")
    if not all(0 <= seat < options.seats for seat in options.hostile + options.slow):
        parser.error(f"the seats are 0 to {options.seats - 1}")
    if not 0.05 <= options.speed <= 0.95:
        parser.error("--speed must be from 0.05 to 0.95")
    if not (options.build / "bin/keelhold").exists():
        parser.error(f"{options.build} has no bin/keelhold")
    return options


def report_as_it_goes(cluster: Cluster, script: Script, roots: list[Process], seconds: int) -> float:
    """Returns the Unix time at which the load began."""
    wait_until("the load begins", script.has_begun, patience_s=OVERTIME_S, interval_s=0.01)
    began, meter = time.time() - 0.1, Meter(roots, sorted(os.sched_getaffinity(0)))
    print("second answered/s  waiting worst p99 longest | cores:", *SHOWN_CORES, "| leader; blocks behind, a successor's in brackets")
    for second in range(STEP_S, seconds + 1, STEP_S):
        time.sleep(max(0, began + second - time.time()))
        reading, status = meter.read(), cluster.json("status", check=False)
        with (cluster.home / "timeline").open() as timeline:
            ticks = [tick for tick in csv.DictReader(timeline) if tick["max_ms"] and 0 <= second - int(tick["at_ms"]) / 1000 < STEP_S]
        p99, longest = (max((float(tick[name]) for tick in ticks), default=0) for name in ("p99_ms", "max_ms"))
        print(f"{second:6} {sum(int(tick['answered']) for tick in ticks) * 10 / max(1, len(ticks)):10.0f} "
              f"{ticks[-1]['waiting'] if ticks else '':>8} {p99:9.0f} {longest:7.0f} |       ",
              *(f"{reading[kind]:{len(kind)}.1f}" for kind in SHOWN_CORES), f"| {status.get('leader')};", *lags(status), flush=True)
    return began


def lags(status: dict[str, Any]) -> list[str]:
    seats = status.get("seats", [])
    newest = max((seat.get("executed") or 0 for seat in seats), default=0)

    def lag(replica: dict[str, Any]) -> str:
        return str(max(0, newest - replica["executed"])) if replica.get("executed") else "?"

    successors = [(seat.get("rebuild") or {}).get("successor") for seat in seats]
    return [lag(seat) + (f"({lag(successor)})" if successor else "") for seat, successor in zip(seats, successors)]


def offer_load(cluster: Cluster, options: argparse.Namespace) -> tuple[dict[str, Any], float]:
    timeline, log, seats = cluster.home / "timeline", cluster.home / "bench.log", cluster.seats()
    command = [KEELHOLD, "bench", "--dir", cluster.dir, "--json", "--timeline", timeline,
               *([] if options.unchecked else ["--record", cluster.home / "record"]),
               *(f"--{name}={getattr(options, name)}" for name in ("rate", "batch", "seconds", "traffic"))]
    agents = {seat["seat"]: [Process.of(host["agent_pid"]) for host in seat["hosts"]] for seat in seats}
    script: Any = Script(cluster, options.gateways)  # type: ignore[no-untyped-call]
    with (slowed([agent for seat in options.slow for agent in agents[seat]], options.speed), log.open("w") as errors,
          subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors) as bench, ThreadPoolExecutor(1) as pool):
        began = pool.submit(report_as_it_goes, cluster, script, [Process.of(bench.pid), *sum(agents.values(), [])], options.seconds)
        figures = play_to_the_end(script, options, bench, timeline, log)
    return figures, began.result()


def print_rebuilds(logs: SeatLogs, options: argparse.Namespace) -> None:
    print("rebuild at seat incarnation fetches", *(f"{phase:>7}" for phase in (*PHASES, "total")))
    for one in logs.rebuilds():
        times = [*(one.phases_s.get(phase) for phase in PHASES), one.total_s]
        print(f"{one.began_s:10.0f} {one.seat:4} {one.incarnation:11} {one.fetches:7}",
              *("      -" if seconds is None else f"{seconds:7.2f}" for seconds in times),
              "hostile" if one.seat in options.hostile else "slow" if one.seat in options.slow else "")


def summarise(options: argparse.Namespace, figures: dict[str, Any], logs: SeatLogs) -> dict[str, Any]:
    honest = [seat for seat in range(options.seats) if seat not in options.hostile]
    return {name: round(figures[name]) for name in FIGURES} | {
        "unanswered": figures["unknown"], "honest_leases_ended": logs.ended_leases(honest),
        "honest_leaders_deposed": logs.deposed_leaders(honest), "checked": not options.unchecked}


def run(options: argparse.Namespace, stack: ExitStack) -> dict[str, Any]:
    if options.layout:
        stack.enter_context(own_network())
    home = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="keelhold-slow-")))
    shape = Shape(options.accounts, options.gateways, options.institutions, opening_balance=1_000_000)
    cluster = (FreshCluster if options.layout else Cluster)(home, shape=shape, replicas=options.seats, drill=True,
                                                            rebuild_period=options.rebuild_period)
    stack.callback(cluster.destroy)
    cluster.up(*options.up)
    version = raise_ledger_version(cluster, options.ledger_version)
    with ExitStack() as sites:
        if options.layout:
            sites.enter_context(laid_out(options.layout, cluster.dir / "cluster.toml"))
            time.sleep(SETTLE_S)
        figures, began = offer_load(cluster, options)
    logs = SeatLogs(cluster.dir / "logs", began)
    print_stages(figures)
    print_rebuilds(logs, options)
    summary = summarise(options, figures, logs) | {"ledger_version": version}
    if options.keep:
        shutil.copytree(cluster.dir / "logs", options.keep, dirs_exist_ok=True)
        shutil.copy(home / "timeline", options.keep)
        (options.keep / "figures.json").write_text(json.dumps(figures | {"summary": summary, "load_began": began}))
    if not options.unchecked:
        print("Before the check:", json.dumps(summary), flush=True)
        check(cluster, home / "record")  # type: ignore[no-untyped-call]
    return summary


def main() -> int:
    options = parse_options()
    if options.build.resolve() != BUILD.resolve():
        # The harness reads it on import.
        os.execve(sys.executable, [sys.executable, *sys.argv], os.environ | {"KEELHOLD_BUILD": str(options.build.resolve())})
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        summary = run(options, stack)
    print(json.dumps(summary))
    return int(summary["unanswered"] + summary["honest_leases_ended"] > 0 or summary["p99_ms"] > MAX_P99_MS
               or summary["max_ms"] > MAX_WAIT_MS)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
