"""A cluster of real processes on this machine."""

import math
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from functools import cached_property

from .images import images_for_groups
from .load import Load
from .processes import Process, families, paused, processes_in
from .programs import BUILD, KEELHOLD, check_records, from_json, keelhold, run
from .trace import Row, Shape, mixed_rows
from .waiting import PATIENCE_S, wait_until

# Requests a second: light enough for seven replicas on two cores.
LIGHT_RATE = 100
NEWEST_VERSION = 4
STAND_IN_S = 6


def most_faults(replicas):
    """The largest f for which there are 3f+2k+1."""
    return max((f for f in range(replicas) if 3 * f < replicas and (replicas - f) % 2), default=0)


class Cluster:
    def __init__(self, home, shape=Shape(), replicas=4, program=KEELHOLD, version=None, **flags):
        """`program` founds it and sends its load. Its ledger opens at `version`, or else at that program's default.
        An earlier release can only open at 2, so there it is raised."""
        self.program, self._raise_to = program, None if program == KEELHOLD else version
        if version and program == KEELHOLD:
            flags["ledger_version"] = version
        self.home = home
        self.dir = home / "cluster"
        self.shape = shape
        self.replicas = replicas
        self.f = flags.get("faults") or most_faults(replicas)
        self.spares = (replicas - 3 * self.f - 1) // 2
        self._flags = {**asdict(shape), "replicas": replicas, **flags}
        self._loads = []
        self._by_hand = home / "by-hand.record"
        self._keys_sent = set()

    @cached_property
    def images(self):
        """With a compilation for each group of its seats."""
        built = BUILD / ("images-drill" if self._flags.get("drill") else "images")
        return images_for_groups(built, self.home / "built-images", math.ceil(self.replicas / self.f))

    def run(self, command, *arguments, **options):
        """keelhold COMMAND --dir D ARGUMENTS; pass check=False if it may fail."""
        return keelhold(command, "--dir", self.dir, *arguments, **options)

    def json(self, command, *arguments, **options):
        return from_json(self.run(command, *arguments, "--json", **options).stdout)

    def up(self, *more_flags, opens=True):
        """Creates the cluster, or starts it again. If it was recovered, this opens its ledger too."""
        flags = [] if self.dir.exists() and any(self.dir.iterdir()) else _as_arguments(self._flags)
        if flags and self.spares and "images" not in self._flags:
            flags += ["--images", self.images]
        run(self.program, ["up", "--dir", self.dir, "--detach", *flags, *more_flags], check=True)
        if flags and self._raise_to:
            self.raise_version(self._raise_to, self.program)
        if opens and (self.dir / "recovered" / "protections").exists():
            self.open_ledger()

    def open_ledger(self, *flags):
        keelhold("admin", "open-ledger", "--dir", self.dir, "--timeout", PATIENCE_S, *flags)

    def raise_version(self, version=NEWEST_VERSION, program=KEELHOLD):
        """By one at a time. The command refuses while any process does not answer, and is safe to repeat."""
        present = wait_until("the ledger's version is known", lambda: self.status()["ledger"])["version"]
        for step in range(present + 1, version + 1):
            wait_until(f"the ledger is raised to version {step}", lambda: run(
                program, ["admin", "raise-version", "--dir", self.dir, "--to", step], check=False).returncode == 0)

    def up_without(self, *absent):
        """Starts it again, though these seats' replicas cannot start. Returns what `up` says once the others are confirmed."""
        with ThreadPoolExecutor(1) as pool:
            starting = pool.submit(self.run, "up", "--detach")
            self.confirm_disks_when_asked(absent)
            return starting.result().stdout

    def down(self):
        self.run("down")

    def status(self):
        return self.json("status")

    def seats(self):
        return self.status()["seats"]

    def seat(self, number):
        return next(seat for seat in self.seats() if seat["seat"] == number)

    def leader(self):
        return wait_until("there is a leader", lambda: {self.status()["leader"]} - {None}).pop()

    def epoch(self):
        return wait_until("2f+1 wardens know the epoch", lambda: {self.status()["epoch"]} - {None}).pop()

    def followers(self):
        leader = self.leader()
        return [seat for seat in range(self.replicas) if seat != leader]

    def replica(self, seat):
        return wait_until(f"seat {seat} has a replica", lambda: Process.of(self.seat(seat)["pid"]))

    def processes(self):
        return processes_in(self.dir)

    def warden(self, seat):
        return wait_until(f"seat {seat} has a warden", lambda: Process.of(self.seat(seat)["warden_pid"]))

    def seat_processes(self, *seats):
        """Wardens, agents, replicas and vaults: with these paused, nothing can bring the seats back."""
        chosen = [self.seat(seat) for seat in seats]
        return families([seat["warden_pid"] for seat in chosen]
                        + [host["agent_pid"] for seat in chosen for host in seat["hosts"]])

    def log(self, seat):
        return (self.dir / "logs" / f"seat{seat}.log").read_text(errors="replace")

    def rebuild(self, seat):
        before = self.seat(seat)["rebuilds"]
        self.run("rebuild", "--seat", seat)
        wait_until(f"seat {seat} is rebuilt", lambda: self.seat(seat)["rebuilds"] > before)

    def depose(self, seat):
        """Stops the leader's replica while a read waits. Unlike a rebuild, that passes the lead on for good."""
        with paused([self.replica(seat)]):
            self._try_a_read()

    def offer_the_lead(self, has_acted):
        """Lets the second seat stand in, with no seat away. Unless has_acted() then, the ranking moves on by one."""
        self.rebuild(self.leader())
        over = time.monotonic() + STAND_IN_S + 1
        while time.monotonic() < over:
            self._try_a_read()
            if has_acted():
                return
        self.depose(self.leader())

    def _try_a_read(self):
        self.run("balance", 0, "--gateway", self.shape.spare_gateway(0), "--timeout", 1, check=False)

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

    def start(self, rows, shape=None):
        """Starts bench on these rows, and keeps its record for verify()."""
        self._loads.append(Load(self.dir, self.home / f"load-{len(self._loads)}", shape or self.shape, rows, self.program))
        return self._loads[-1]

    def start_load(self, rate=LIGHT_RATE):
        """Mixed traffic, the same on every run, until its finish(). Returns once transfers are settling."""
        shape = self.shape.without_spare_gateways()
        load = self.start(mixed_rows(shape, rate, random.Random(len(self._loads))), shape)
        self.wait_for_progress()
        return load

    def ask(self, rows):
        """Sends a few rows, which must all be answered, and returns their record. Not while a load runs."""
        load = self.start(rows)
        load.wait()
        return load.rows()

    def transfer(self, debit, credit, amount, *flags):
        """Runs `keelhold transfer`, records what it says for verify(), and returns that."""
        sent_us = time.monotonic_ns() // 1000
        said = self.json("transfer", debit, credit, amount, *flags, check=False)
        if "id" not in said:
            # It says that it sent nothing. If that is false, the checker finds an entry without a sender.
            return said
        done_us = time.monotonic_ns() // 1000 if "position" in said else ""
        if not self._by_hand.exists():
            self._by_hand.write_text(f"{self.shape.header()} first_position=0\n")
        name = str(flags[flags.index("--id") + 1] if "--id" in flags else said["id"])
        is_resend = "--id" in flags and (name.isdigit() or name in self._keys_sent)
        self._keys_sent.add(name)
        row = [sent_us, sent_us, done_us, said["gateway"], "resend" if is_resend else "transfer",
               said["id"] if done_us else 0, debit, credit, amount, said["outcome"], said.get("position", ""), ""]
        with self._by_hand.open("a") as record:
            print(*row, sep=",", file=record)
        return said

    def position(self):
        """The journal's next position by an ordered read, so it waits for the cluster to serve."""
        return self.json("balance", 0, "--gateway", self.shape.spare_gateway(0), "--timeout", PATIENCE_S)["position"]

    def wait_for_progress(self, entries=50):
        """Waits until the running load has added this many entries to the journal."""
        target = self.position() + entries
        wait_until("transfers settle", lambda: self.position() >= target, interval_s=0.5)

    def wait_until_logged_by(self, *seats):
        """A confirmed request may be missing from f seats. Afterwards these seats' disks have all that was confirmed."""
        height = self.json("audit")["height"]
        self.position()
        wait_until("they have executed a later block", lambda: all(self.seat(seat).get("executed", 0) > height for seat in seats))

    def wait_until_whole(self):
        wait_until("every seat votes",
                   lambda: all(seat["voting"] and Process.of(seat["pid"]) for seat in self.seats()))

    def see_the_wait(self, absent):
        """After a power cut from which `absent` have not returned, no other seat votes, and each names them. Returns those seats."""
        def all_ask():
            seats = [seat for seat in self.json("status", check=False).get("seats", []) if seat["seat"] in waiting]
            assert not any(seat["voting"] for seat in seats), "a seat votes without the operators' word"
            return seats and all(any(asks(seat["seat"], alarm) for alarm in seat["alarms"]) for seat in seats)

        def asks(seat, alarm):
            words = [f"confirm-disks --seat {seat}", *(f" seat {other}" for other in absent)]
            return alarm["name"] == "seats_awaited" and all(word in alarm["detail"] for word in words)

        waiting = [seat for seat in range(self.replicas) if seat not in absent]
        wait_until("every other seat asks for the operators' word", all_ask)
        return waiting

    def confirm_disks_when_asked(self, absent):
        self.run("confirm-disks", *(word for seat in self.see_the_wait(absent) for word in ("--seat", seat)))

    def prove_that_it_votes(self, seat):
        """Takes no seat's word for it: with f others stopped, nothing settles without this one."""
        self.wait_until_whole()
        others = [other for other in range(self.replicas) if other != seat]
        with paused(self.seat_processes(*others[:self.f])):
            self.wait_for_progress()

    def verify(self, auditor=KEELHOLD, last_read_s=0):
        """The end of every test: no money made or lost, `audit` clean, and every record true to the journal.
        Its reads have 30 s from when the last is due."""
        accounts = range(self.shape.accounts)
        balances = self.ask([Row(last_read_s * 10**6 if a == accounts[-1] else 0, self.shape.spare_gateway(a), "balance", a)
                             for a in accounts])
        # An unanswered transfer may still settle among these reads. The checker judges each of them anyway.
        if len({row.position for row in balances}) == 1:
            assert sum(int(row.value) for row in balances) == len(accounts) * self.shape.opening_balance
        journal = self.home / "journal"
        run(auditor, ["audit", "--dir", self.dir, "--export", journal, *(["--timeout", last_read_s + 30] if last_read_s else [])],
            check=True)
        flags = [] if "history" in self._flags else ["--whole-journal"]
        check_records(journal, sorted(self.home.glob("*.record")), *flags)

    def destroy(self):
        for load in self._loads:
            load.abandon()
        self.kill_everything()


def _as_arguments(flags):
    arguments = []
    for name, value in flags.items():
        arguments += ["--" + name.replace("_", "-")] + ([] if value is True else [value])
    return arguments
