#!/usr/bin/python3
"""One measured run on a fresh cluster of Marrowgate's size, perhaps with a fault or an attack.

Prints one JSON object: bench's figures, what the processes used, and what the rebuilds did. Flags that it
does not know go to `keelhold up`, such as --rebuild-period 20s or --history 5GB.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "cluster"))

from harness import KEELHOLD, Cluster, Process, Shape  # noqa: E402
from harness.processes import families  # noqa: E402
from harness.programs import CHECKER  # noqa: E402

MARROWGATE = Shape(accounts=2_000_000, gateways=6000, institutions=40, opening_balance=1_000_000)
OUTAGE_S = 3


def pause(processes):
    for process in processes:
        process.pause()
    time.sleep(OUTAGE_S)
    for process in processes:
        process.resume()


def kill_all(cluster):
    cluster.kill_everything()
    cluster.up()


def stop_quorum(cluster):
    """With their wardens, or those would simply replace them."""
    seats = cluster.seats()[:cluster.f + 1]
    pause([Process.of(seat[role]) for seat in seats for role in ("warden_pid", "pid")])


FAULTS = {
    "kill-leader": lambda cluster: cluster.replica(cluster.leader()).kill(),
    "pause-leader": lambda cluster: pause([cluster.replica(cluster.leader())]),
    "kill-all": kill_all,
    "stop-quorum": stop_quorum,
}


class Observer(threading.Thread):
    """Looks at `status` and /proc once a second."""

    def __init__(self, cluster, bench, hostile_seats):
        super().__init__(daemon=True)
        self.cluster, self.bench = cluster, bench
        self.hostile_homes = [f"/seat{seat}-" for seat in hostile_seats]
        self.ticks = {}  # process: (kind, CPU ticks when first seen, and when last seen)
        self.replica_kb = 0
        self.incumbents = {}  # (seat, incarnation): process
        self.rebuild_s = {}
        self.view_changes = Counter()
        self.alarms = set()
        self.oldest_s = 0

    def run(self):
        while self.bench.poll() is None:
            for process in self.cluster.processes() | families([self.bench.pid]):
                self._measure(process)
            for seat in self.cluster.json("status", check=False).get("seats", []):
                self._note(seat)
            time.sleep(1)

    def _measure(self, process):
        try:
            name = Path(f"/proc/{process.pid}/comm").read_text()
            command = Path(f"/proc/{process.pid}/cmdline").read_text()
            fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
        except OSError:
            return
        kind = "replicas" if "replic" in name else "bench" if "\0bench\0" in command else "others"
        if any(home in command for home in self.hostile_homes):
            kind = "hostile"
        ticks = int(fields[11]) + int(fields[12])
        self.ticks[process] = (kind, self.ticks.get(process, (kind, ticks))[1], ticks)
        if kind == "replicas":
            self.replica_kb = max(self.replica_kb, int(fields[21]) * os.sysconf("SC_PAGESIZE") // 1024)

    def _note(self, seat):
        key = (seat["seat"], seat["incarnation"])
        self.incumbents.setdefault(key, Process.of(seat["pid"]))
        if seat["last_rebuild_s"] is not None:
            self.rebuild_s[seat["seat"], seat["rebuilds"]] = seat["last_rebuild_s"]
        self.view_changes[key] = max(self.view_changes[key], seat.get("view_changes", 0))
        self.alarms |= {alarm["name"] for alarm in seat["alarms"]}
        self.oldest_s = max([self.oldest_s, seat["age_s"]])

    def leftovers(self, seats):
        """Processes of replaced incarnations that still run, and replica disks that nobody accounts for."""
        newest = {seat["seat"]: seat["incarnation"] for seat in seats}
        disks = [disk for seat in seats
                 for disk in [seat, *seat["kept"], (seat["rebuild"] or {}).get("successor")] if disk]
        leaving = {disk["pid"] for disk in disks}
        processes = [process for (seat, incarnation), process in self.incumbents.items()
                     if incarnation < newest[seat] and process and process.alive() and process.pid not in leaving]
        in_use = {str(log.parent) for log in self.cluster.dir.rglob("log-0*")}
        return len(processes), len(in_use - {disk["data_dir"] for disk in disks})

    def report(self, seconds):
        seats = self.cluster.seats()
        cores = Counter()
        for kind, first, last in self.ticks.values():
            cores[kind] += (last - first) / os.sysconf("SC_CLK_TCK") / seconds
        old_processes, old_disks = self.leftovers(seats)
        return {
            "cores": {kind: round(used, 1) for kind, used in cores.items()},
            "replica_mb": self.replica_kb // 1024,
            "rebuilds": [seat["rebuilds"] for seat in seats],
            "slowest_rebuild_s": round(max(self.rebuild_s.values(), default=0), 2),
            "oldest_replica_s": round(self.oldest_s),
            "view_changes": max(self.view_changes.values(), default=0),
            "alarms": sorted(self.alarms),
            "old_processes": old_processes,
            "old_disks": old_disks,
        }


def inject(cluster, bench, fault, every_s):
    while True:
        try:
            return bench.wait(every_s)
        except subprocess.TimeoutExpired:
            FAULTS[fault](cluster)


def hostile_seats(options):
    return options.attack_seats.split(",") if options.attack else []


def start_attackers(cluster, options):
    targets = [["--seat", seat, "--persist", options.attack] for seat in hostile_seats(options)]
    if options.attack_gateways:
        targets.append(["--institution", "1", "--from-gateway", str(MARROWGATE.gateways), options.attack_gateways])
    return [subprocess.Popen([KEELHOLD, "attack", "--dir", cluster.dir, "--json", *target], stdout=subprocess.PIPE)
            for target in targets]


def stop_attackers(attackers):
    """Returns the number of their hostile acts."""
    assert all(attacker.poll() is None for attacker in attackers), "an attack ended early"
    for attacker in attackers:
        attacker.terminate()
    return sum(json.loads(attacker.communicate()[0])["acts"] for attacker in attackers)


def measure(cluster, options, record):
    command = [KEELHOLD, "bench", "--dir", cluster.dir, "--json", "--rate", str(options.rate),
               "--seconds", str(options.seconds), "--batch", str(options.batch), "--gateways", str(MARROWGATE.gateways)]
    command += ["--record", record] if options.check else []
    command += ["--timeline", options.timeline] if options.timeline else []
    progress = None if options.progress else subprocess.DEVNULL
    started = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=progress) as bench:
        observer = Observer(cluster, bench, hostile_seats(options))
        observer.start()
        if options.fault:
            inject(cluster, bench, options.fault, options.fault_every)
        figures = json.loads(bench.stdout.read())
    observer.join()
    return figures | observer.report(time.monotonic() - started)


def check(cluster, record):
    journal = cluster.home / "journal"
    subprocess.run([KEELHOLD, "audit", "--dir", cluster.dir, "--export", journal], check=True, stdout=sys.stderr)
    subprocess.run([CHECKER, "--journal", journal, record], check=True, stdout=sys.stderr)


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--replicas", type=int, default=4)
    parser.add_argument("--rate", type=int, default=30_000)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--batch", type=int, default=1)
    parser.add_argument("--fault", choices=FAULTS)
    parser.add_argument("--fault-every", type=float, default=12, metavar="SECONDS")
    parser.add_argument("--attack", metavar="KIND", help="from the start, and on every successor in its seats")
    parser.add_argument("--attack-seats", default="1", metavar="N,N")
    parser.add_argument("--attack-gateways", metavar="KIND", help="by 150 more gateways, all of one institution")
    parser.add_argument("--check", action="store_true", help="audit, and check every answer against the model")
    parser.add_argument("--timeline", metavar="FILE")
    parser.add_argument("--progress", action="store_true")
    parser.add_argument("--only", metavar="NAME,NAME", help="print just these figures")
    options, up_flags = parser.parse_known_args()

    with tempfile.TemporaryDirectory(prefix="keelhold-trial-") as home:
        gateways = MARROWGATE.gateways * (2 if options.attack_gateways else 1)
        cluster = Cluster(Path(home), replace(MARROWGATE, gateways=gateways), options.replicas)
        attackers = []
        try:
            cluster.up(*up_flags, *(["--drill"] if options.attack or options.attack_gateways else []))
            attackers = start_attackers(cluster, options)
            record = cluster.home / "record"
            figures = measure(cluster, options, record)
            figures["hostile_acts"] = stop_attackers(attackers)
            if options.only:
                figures = {name: figures[name] for name in options.only.split(",")}
            print(json.dumps(figures), flush=True)
            if options.check:
                check(cluster, record)
        finally:
            for attacker in attackers:
                attacker.terminate()
                attacker.wait()
            cluster.destroy()


if __name__ == "__main__":
    main()
