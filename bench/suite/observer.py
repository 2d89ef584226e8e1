"""What a cluster's processes use during a run, and what its rebuilds do."""

import os
import statistics
import threading
import time
from collections import Counter
from pathlib import Path

from harness import Process
from harness.processes import families

from . import machine


class Observer(threading.Thread):
    """Looks at `status` and /proc once a second."""

    def __init__(self, cluster, bench, script):
        super().__init__(daemon=True)
        self.cluster, self.bench, self.script = cluster, bench, script
        self.ticks = {}  # process: (kind, CPU ticks when first seen, and when last seen)
        self.replica_kb = 0
        self.incumbents = {}  # (seat, incarnation): process
        self.rebuild_s = {}
        self.view_changes = Counter()
        self.changes_before = {(seat["seat"], seat["incarnation"]): seat.get("view_changes", 0) for seat in cluster.seats()}
        self.alarms = set()
        self.oldest_s = 0
        self.process_counts = []
        self.readings = []  # of the machine, while the load runs

    def run(self):
        while self.bench.poll() is None:
            if self.script.has_begun():
                self.readings.append(machine.read())
            processes = self.cluster.processes()
            self.process_counts.append(len(processes))
            for process in processes | families([self.bench.pid]):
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
        # A process that is ending has no arguments any more, and so would be taken for one of the others.
        if not command:
            return
        kind = "replicas" if "replic" in name else "bench" if "\0bench\0" in command else "others"
        if any(f"/seat{seat}-" in command for seat in self.script.hostile_seats):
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
        self.view_changes[key] = max(self.view_changes[key], seat.get("view_changes", 0) - self.changes_before.get(key, 0))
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
        # Each incarnation counts from its own start, or from the load's. The roll call at a founding changes the view once.
        view_changes = Counter()
        for (seat, _), count in self.view_changes.items():
            if seat not in self.script.hostile_seats:
                view_changes[seat] += count
        used = machine.usage(self.readings[0], self.readings[-1]) if len(self.readings) > 1 else {}
        return used | {
            "cores": {kind: round(used, 1) for kind, used in cores.items()},
            "replica_mb": self.replica_kb // 1024,
            "processes": statistics.median_high(self.process_counts or [0]),
            "rebuilds": [seat["rebuilds"] for seat in seats],
            "slowest_rebuild_s": round(max(self.rebuild_s.values(), default=0), 2),
            "oldest_replica_s": round(self.oldest_s),
            "view_changes": max(view_changes.values(), default=0),
            "alarms": sorted(self.alarms),
            "old_processes": old_processes,
            "old_disks": old_disks,
        }
