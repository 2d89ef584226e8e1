"""A cluster of real processes on this machine."""

import json
import random
from dataclasses import asdict

from .load import Load
from .processes import Process, processes_in
from .programs import check_records, keelhold
from .trace import Row, Shape, mixed_rows
from .waiting import wait_until

# Requests a second: light enough for seven replicas on two cores.
LIGHT_RATE = 100


class Cluster:
    def __init__(self, home, shape=Shape(), replicas=4, **flags):
        self.home = home
        self.dir = home / "cluster"
        self.shape = shape
        self.replicas = replicas
        self.f = (replicas - 1) // 3
        self._flags = {**asdict(shape), "replicas": replicas, **flags}
        self._loads = []

    def run(self, command, *arguments, **options):
        """keelhold COMMAND --dir D ARGUMENTS; pass check=False if it may fail."""
        return keelhold(command, "--dir", self.dir, *arguments, **options)

    def json(self, command, *arguments, **options):
        return json.loads(self.run(command, *arguments, "--json", **options).stdout)

    def up(self, *more_flags):
        """Creates the cluster, or starts it again."""
        flags = [] if self.dir.exists() and any(self.dir.iterdir()) else _as_arguments(self._flags)
        self.run("up", "--detach", *flags, *more_flags)

    def down(self):
        self.run("down")

    def status(self):
        return self.json("status")

    def seats(self):
        return self.status()["seats"]

    def seat(self, number):
        return next(seat for seat in self.seats() if seat["seat"] == number)

    def leader(self):
        wait_until("there is a leader", lambda: self.status()["leader"] is not None)
        return self.status()["leader"]

    def followers(self):
        leader = self.leader()
        return [seat for seat in range(self.replicas) if seat != leader]

    def replica(self, seat):
        return wait_until(f"seat {seat} has a replica", lambda: Process.of(self.seat(seat)["pid"]))

    def processes(self):
        return processes_in(self.dir)

    def kill_everything(self):
        """Freezes all before it kills any, so that none gets to react to another's death."""
        frozen = set()
        while fresh := self.processes() - frozen:
            for process in fresh:
                process.pause()
            frozen |= fresh
        for process in frozen:
            process.kill()
        wait_until("every process is gone", lambda: not any(process.alive() for process in frozen))

    def start(self, rows):
        """Starts bench on these rows, and keeps its record for verify()."""
        self._loads.append(Load(self.dir, self.home / f"load-{len(self._loads)}", self.shape, rows))
        return self._loads[-1]

    def start_load(self, rate=LIGHT_RATE):
        """Mixed traffic, the same on every run, until its finish(). Returns once transfers are settling."""
        load = self.start(mixed_rows(self.shape, rate, random.Random(len(self._loads))))
        self.wait_for_progress()
        return load

    def ask(self, rows):
        """Sends a few rows, which must all be answered, and returns their record."""
        load = self.start(rows)
        load.wait()
        return load.rows()

    def position(self):
        """The journal's next position by an ordered read, so it waits for the cluster to serve."""
        return self.ask([Row(0, self.shape.spare_gateway(0), "balance", 0)])[0].position

    def wait_for_progress(self, entries=50):
        """Waits until the running load has added this many entries to the journal."""
        target = self.position() + entries
        wait_until("transfers settle", lambda: self.position() >= target, interval_s=0.5)

    def wait_until_whole(self):
        wait_until("every seat votes",
                   lambda: all(seat["voting"] and Process.of(seat["pid"]) for seat in self.seats()))

    def verify(self):
        """The end of every test: no money made or lost, `audit` clean, and every record true to the journal."""
        accounts = range(self.shape.accounts)
        balances = self.ask([Row(0, self.shape.spare_gateway(a), "balance", a) for a in accounts])
        if len({row.position for row in balances}) == 1:
            assert sum(int(row.value) for row in balances) == len(accounts) * self.shape.opening_balance
        journal = self.home / "journal"
        self.run("audit", "--export", journal)
        flags = [] if "history" in self._flags else ["--whole-journal"]
        check_records(journal, [load.record for load in self._loads], *flags)

    def destroy(self):
        for load in self._loads:
            load.abandon()
        self.kill_everything()


def _as_arguments(flags):
    arguments = []
    for name, value in flags.items():
        arguments += ["--" + name.replace("_", "-")] + ([] if value is True else [value])
    return arguments
