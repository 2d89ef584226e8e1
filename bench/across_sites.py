#!/usr/bin/python3
"""Seats and gateways some milliseconds from each other, on one machine: latency through a trigger, and when it is calm again.

It needs root, and `cmake --build build --target keelhold-check keelhold-delay`. The seats get two thirds of the cores, and
the gateways the rest. It prints a line for every 5 s, checks every answer, and prints a summary last.
Exits with 0 if the last 5 s were calm and all was answered, with 1 if not, and with 2 if an answer was wrong or the run broke.
KEELHOLD_BUILD names another release's build directory. Flags that this does not know go to `keelhold up`.
"""

import argparse
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from suite import ROOT
from suite.layout import FreshCluster, Layout, laid_out
from suite.meter import COLUMNS, Meter
from suite.script import Script
from suite.stalls import stalling_hosts
from suite.waits import Waits
from trial import check

from harness import KEELHOLD, Cluster, Process, Row, Shape, keelhold, wait_until  # type: ignore[import]
from storm.network import own_network  # type: ignore[import]

STEP_S = 5
# Replicas derive their timeouts from the delay, and take about a second to measure it.
SETTLE_S = 2
OVERTIME_S = 180
TRIGGERS = """\
none; surge:TIMES:SECONDS; stall[:SECONDS] stops f+1 replicas; lose-site:SITE[:SECONDS] stops all of a site's processes;
kill-doors kills the hostile seats' doors; attack:KIND takes those seats until the end, and doors:KIND only their doors.
Join several with `+`. They come at --at, or at a second of their own, as in attack:silent@5+stall:3@20"""

Readings = dict[int, dict[str, float]]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    parser.add_argument("--layout", type=Layout.parse, default="2:5,2:10,2:15,1:10", metavar="SEATS:MS,...",
                        help="each site's seats, and its delay from the gateways, one way. Between two sites it is the mean of theirs "
                             "(default: %(default)s)")
    parser.add_argument("--hostile", metavar="N,N", help="by default f seats: 0, 2, 4 and so on")
    parser.add_argument("--trigger", default="attack:silent", help=TRIGGERS)
    parser.add_argument("--at", type=int, default=20, metavar="SECONDS")
    parser.add_argument("--stall-gap", type=float, default=0, metavar="SECONDS",
                        help="each host stalls for 20 to 100 ms, on average this often (default: never)")
    parser.add_argument("--cores", type=int, default=12)
    parser.add_argument("--rate", type=int, default=16_000)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--accounts", type=int, default=2_000_000)
    parser.add_argument("--gateways", type=int, help="by default one for each 2 rows a second")
    parser.add_argument("--institutions", type=int, default=100)
    parser.add_argument("--traffic", default="mixed", help="as for bench")
    parser.add_argument("--history-percent", type=float, help="another load, with this share of statements and resends")
    parser.add_argument("--rebuild-period", default="16m")
    # At a tenth of a large country's rate, a segment then fills as quickly, so entries leave the replicas as soon.
    parser.add_argument("--segment-bits", type=int, default=13)
    parser.add_argument("--ledger-version", type=int, help="by default the newest that the release has")
    parser.add_argument("--calm-ms", type=float, default=1000, help="the highest p99 of a calm second (default: %(default)s)")
    parser.add_argument("--gateways-build", type=Path, metavar="DIR", help="another release's build directory, for the gateways alone")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="for the timeline, the logs and all of bench's figures")
    options, for_up = parser.parse_known_args()
    # The distances are to door hosts, and beyond seven seats `up` makes none unless it has many cores.
    needs_doors = len(options.layout.one_way_ms) > 7 and not any(flag.startswith("--doors") for flag in for_up)
    options.up = [*for_up, *(["--doors=1"] if needs_doors else [])]
    options.gateways = options.gateways or options.rate // 2
    if not (ROOT / "build/tests/libown_address.so").exists():
        parser.error("run `cmake --build build --target keelhold-check keelhold-delay` first")
    if len(os.sched_getaffinity(0)) < options.cores or options.cores < 2:
        parser.error(f"--cores must be from 2 to the {len(os.sched_getaffinity(0))} that this may use")
    if options.seconds < STEP_S:
        parser.error(f"--seconds must be at least {STEP_S}")
    options.steps, options.surge, options.first_trigger = [], (0, 1, 1), options.seconds
    for trigger in options.trigger.split("+"):
        try:
            add_trigger(options, trigger)
        except (ValueError, IndexError):
            parser.error(f"`{trigger}` is no trigger, or comes after the load: see --help")
    return options


def add_trigger(options: argparse.Namespace, trigger: str) -> None:
    """As a step of a Script, or as the surge's start, factor and length."""
    what, _, when = trigger.partition("@")
    at_s = int(when or options.at)
    f = (len(options.layout.one_way_ms) - 1) // 3
    hostile = "+".join(str(int(seat)) for seat in (options.hostile.split(",") if options.hostile else range(0, 2 * f, 2)))
    if what == "none":
        at_s = min(at_s, options.seconds - STEP_S)
    if not 0 <= at_s < options.seconds:
        raise ValueError(trigger)
    options.first_trigger = min(options.first_trigger, at_s)
    match what.split(":"):
        case ["none"]:
            pass
        case ["surge", times, length]:
            options.surge = (at_s, float(times), int(length))
        case ["stall", *seconds]:
            seats = "+".join(map(str, range(1, 2 * f + 2, 2)))
            options.steps.append((at_s, f"stall:{float(seconds[0]) if seconds else 2}:{seats}"))
        case ["lose-site", site, *seconds]:
            seats = "+".join(map(str, options.layout.sites[int(site)]))
            options.steps.append((at_s, f"stall-seats:{float(seconds[0]) if seconds else options.seconds - at_s}:{seats}"))
        case ["kill-doors"] | ["attack" | "doors", _]:
            options.steps.append((at_s, f"{what}:{hostile}"))
        case _:
            raise ValueError(trigger)


def raise_ledger_version(cluster: Cluster, wanted: int | None) -> int:
    status = wait_until("every seat has named its newest version", lambda: (
        (said := cluster.status())["ledger"] and all(seat["newest_version"] for seat in said["seats"]) and said))
    wanted = wanted or int(min(seat["newest_version"] for seat in status["seats"]))
    for version in range(status["ledger"]["version"] + 1, wanted + 1):
        keelhold("admin", "raise-version", "--dir", cluster.dir, "--to", version)
    return wanted


def rows_with_history(options: argparse.Namespace) -> Iterator[Row]:
    surge_from, surge_times, surge_s = options.surge
    members, draw, at_s = options.institutions, random.Random(1), 0.0
    debited: list[list[int]] = [[] for _ in range(options.gateways)]
    while at_s < options.seconds:
        at_s += 1 / options.rate / (surge_times if surge_from <= at_s < surge_from + surge_s else 1)
        gateway, kind = draw.randrange(options.gateways), draw.random() * 100
        own, at_us = debited[gateway], round(at_s * 1e6)
        if own and kind < options.history_percent / 2:
            yield Row(at_us, gateway, "statement", draw.choice(own), 10)
        elif own and kind < options.history_percent:
            yield Row(at_us, gateway, "resend", draw.randint(1, len(own)))
        elif own and kind > 94:
            yield Row(at_us, gateway, "balance", own[-1])
        else:
            own.append(gateway % members + members * draw.randrange(options.accounts // members))
            yield Row(at_us, gateway, "transfer", own[-1], draw.randrange(options.accounts), 1)


def load_flags(cluster: Cluster, options: argparse.Namespace) -> list[str]:
    if options.history_percent is None:
        surge_from, surge_times, surge_s = options.surge
        return [f"--rate={options.rate}", f"--seconds={options.seconds}", f"--traffic={options.traffic}",
                f"--surge-from={surge_from}", f"--surge-rate={surge_times * options.rate}", f"--surge-seconds={surge_s}"]
    with (cluster.home / "trace").open("w") as trace:
        print(cluster.shape.header(), file=trace)
        trace.writelines(row.line() for row in rows_with_history(options))
    return [f"--trace={trace.name}"]


def read_meter(script: Script, roots: list[Process], cores: list[int], seconds: int) -> Readings:
    wait_until("the load begins", script.has_begun, patience_s=OVERTIME_S, interval_s=0.01)
    # A little early, so that bench still runs at the last reading.
    began, meter, readings = time.monotonic() - 0.3, Meter(roots, cores), {}
    for second in range(STEP_S, seconds + 1, STEP_S):
        time.sleep(max(0, began + second - time.monotonic()))
        readings[second] = meter.read()
    return readings


def play_to_the_end(script: Any, options: argparse.Namespace, bench: subprocess.Popen[bytes], timeline: Path, log: Path) -> dict[str, Any]:
    """Returns bench's figures, and `hostile_acts`."""
    try:
        script.play(options.steps, bench, timeline)
        said = bench.communicate(timeout=options.seconds + OVERTIME_S)[0]
    finally:
        bench.kill()
        acts = script.stop()
    assert b'"offered"' in said, f"bench ended with {bench.returncode}: {said!r} {log.read_text()[-1000:]}"
    assert acts or not script.hostile_seats, "the attack never acted"
    return {**json.loads(said), "hostile_acts": acts}


def offer_load(cluster: Cluster, options: argparse.Namespace, cores: list[int], relays: list[int]) -> tuple[dict[str, Any], Readings]:
    timeline, log, status = cluster.home / "timeline", cluster.home / "bench.log", cluster.status()
    own_cores = sorted(set(cores) - os.sched_getaffinity(0))
    program = options.gateways_build / "bin/keelhold" if options.gateways_build else KEELHOLD
    command = ["taskset", "-c", ",".join(map(str, own_cores)), program, "bench", "--dir", cluster.dir, "--json", "--timeline", timeline,
               "--record", cluster.home / "record", f"--threads={len(own_cores)}", *load_flags(cluster, options)]
    agents = [Process.of(host["agent_pid"]) for seat in status["seats"] for host in seat["hosts"]]
    script: Any = Script(cluster, options.gateways)  # type: ignore[no-untyped-call]
    with log.open("w") as errors, subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors) as bench, ThreadPoolExecutor(1) as pool:
        roots = [*agents, *map(Process.of, (bench.pid, *relays, *(seat["warden_pid"] for seat in status["seats"])))]
        readings = pool.submit(read_meter, script, roots, cores, options.seconds)
        with stalling_hosts(agents if options.stall_gap else [], options.stall_gap):
            figures = play_to_the_end(script, options, bench, timeline, log)
    views = max((seat.get("view_changes") or 0 for seat in cluster.json("status", check=False).get("seats", [])), default=0)
    voters = [seat for seat in range(cluster.replicas) if seat not in script.hostile_seats]
    floors = min((sorted(options.layout.floor_ms(voters, leader, door) for door in voters) for leader in voters), key=sum)
    return figures | {"view_changes": views, "floor_ms": [floors[0], floors[-1]]}, readings.result()


def print_stages(figures: dict[str, Any]) -> None:
    print(f"{'stage':16}  mean  slowest 1%")
    for stage in figures["stages"]:
        print(f"{stage['stage']:16} {stage['mean_ms']:5.1f} {stage['slowest_mean_ms']:11.1f}")


def print_steps(waits: Waits, readings: Readings) -> None:
    print("second answered/s  waiting   p50   p99 longest dials/s | cores:", *COLUMNS)
    for second, reading in readings.items():
        one = waits.span(second - STEP_S, second)
        print(f"{second:6} {one.answered_per_s:10.0f} {one.waiting:8} {one.p50:5.0f} {one.p99:5.0f} {one.longest:7.0f} "
              f"{reading['dials']:7.0f} |       ", *(f"{reading[kind]:{len(kind)}.2f}" for kind in COLUMNS), flush=True)


def summarise(options: argparse.Namespace, figures: dict[str, Any], waits: Waits, readings: Readings) -> dict[str, Any]:
    """`dials` and `calm_after_s` count from the first trigger. The latter is null if the last 5 s were not all calm."""
    at_s = options.first_trigger
    calm_from = waits.calm_from(at_s, options.seconds, options.calm_ms, options.rate)
    return {name: round(figures[name]) for name in ("p50_ms", "p99_ms", "p999_ms", "max_ms")} | {
        "sends_per_row": round(figures["sends"] / figures["offered"], 3),
        "messages_per_row": round(sum(figures.get(name, 0) for name in ("sends", "probes", "query_retries")) / figures["offered"], 3),
        "dials": round(STEP_S * sum(reading["dials"] for second, reading in readings.items() if second > at_s)),
        "calm_after_s": calm_from - at_s if calm_from <= max(at_s, options.seconds - STEP_S) else None,
        "stolen_cores": round(statistics.mean(reading["stolen"] for reading in readings.values()), 2),
        **{name: figures[name] for name in ("offered", "unknown", "races", "probes", "hedges", "canaries", "query_retries",
                                            "view_changes", "hostile_acts", "floor_ms")
           if name in figures},
        "over_10_s": waits.long_ones,
    }


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cores = sorted(os.sched_getaffinity(0))[:options.cores]
    os.sched_setaffinity(0, cores[:len(cores) * 2 // 3])
    shape = Shape(options.accounts, options.gateways, options.institutions, opening_balance=1_000_000)
    with own_network(), tempfile.TemporaryDirectory(prefix="keelhold-across-") as home:
        cluster = FreshCluster(Path(home), shape=shape, replicas=len(options.layout.one_way_ms), drill=True,
                               segment_bits=options.segment_bits, rebuild_period=options.rebuild_period)
        try:
            can_open_older = options.ledger_version and "--ledger-version" in keelhold("up", "--help").stdout
            cluster.up(*options.up, *(["--ledger-version", options.ledger_version] if can_open_older else []))
            version = raise_ledger_version(cluster, options.ledger_version)
            with laid_out(options.layout, cluster.dir / "cluster.toml") as relays:
                time.sleep(SETTLE_S)
                figures, readings = offer_load(cluster, options, cores, relays)
            os.sched_setaffinity(0, cores)
            waits = Waits(cluster.home / "record")
            print_steps(waits, readings)
            print_stages(figures)
            summary = summarise(options, figures, waits, readings) | {"ledger_version": version}
            if options.keep:
                shutil.copytree(cluster.dir / "logs", options.keep, dirs_exist_ok=True)
                for name in "timeline", "bench.log":
                    shutil.copy(cluster.home / name, options.keep)
                (options.keep / "figures.json").write_text(json.dumps(figures | {"summary": summary}))
            check(cluster, cluster.home / "record")  # type: ignore[no-untyped-call]
        finally:
            cluster.destroy()
    print(json.dumps(summary))
    return int(summary["calm_after_s"] is None or summary["unknown"] > 0)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
