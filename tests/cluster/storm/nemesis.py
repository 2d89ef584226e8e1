"""Rounds of overlapping faults. Only f seats at a time lose data or lie; any number may stop."""

import re
import shutil
import subprocess
import time
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress

from harness import KEELHOLD, Process, disks, keelhold, paused, wait_until
from harness.rebuilds import KILL_SLACK_S, lease_s, leased_processes

from . import network
from .members import now_us

PARTS = ("oldest replica", "newest replica", "warden", "agent", "vault", "door", "seat")
# The last outlasts a warden's patience with a silent replica.
FAULT_LENGTHS_S = (0.3, 1, 2, 4, 7)
FLURRY_FAULTS = 20


class Nemesis:
    def __init__(self, cluster, members, chance, stolen_from=None):
        """With `stolen_from`, the cluster is a drill, and f seats and the gateways from there on are hostile."""
        self._cluster, self._members, self._chance, self._stolen_from = cluster, members, chance, stolen_from
        self._decks = {}
        self._lease_s = lease_s(cluster)
        self._supervisor = Process.of(cluster.status()["supervisor_pid"])
        self.suspects = self._pick_seats(cluster.f)
        self.ever_suspect = set()
        self.counts = Counter()

    def play_round(self):
        # A stolen key outlives its replica, so an attacker who moved on would soon hold more than f seats.
        if self._stolen_from is None:
            self.suspects = self._pick_seats(self._cluster.f)
        self.ever_suspect.update(self.suspects)
        with ExitStack() as self._faults:
            if self._stolen_from is not None:
                self._attack()
            for seat in self.suspects * 2:
                self._draw("narrow", [self._kill, self._kill, self._pause, self._cut_off, self._spoil_running])(seat)
                time.sleep(self._chance.random())
            self._linger()
            self._see_progress()
            self._draw("wide", [self._blackout, self._blackout, self._stop_too_many, self._cut_off_too_many,
                                self._kill_many, self._flurry, self._lose_packets, self._kill_gateway])()
        self._see_progress()
        self._wait_until_healed()
        for process in leased_processes(self._cluster):
            assert not process.alive() or process.age_s() < self._lease_s + KILL_SLACK_S, f"{process} outlived its lease"

    def _draw(self, deck, cards):
        """Every card comes up before any comes up again."""
        if not self._decks.get(deck):
            self._decks[deck] = self._chance.sample(cards, len(cards))
        return self._decks[deck].pop()

    def _note(self, what, where=""):
        self.counts[what] += 1
        print(time.strftime("%T", time.gmtime()), what, where, flush=True)

    def _pick_seats(self, count):
        seats = self._chance.sample(range(self._cluster.replicas), self._cluster.replicas)
        if self._chance.random() < 0.5:
            seats.sort(key=self._cluster.leader().__ne__)
        return seats[:count]

    def _linger(self):
        time.sleep(self._chance.choice(FAULT_LENGTHS_S))

    def _see_progress(self):
        began_us = now_us()
        wait_until("a new transfer has its verdict", lambda: self._members.newest_sent_us > began_us)
        if (waited_s := (now_us() - began_us) / 1e6) > 5:
            self._note("waits above 5 s for progress", f"{waited_s:.0f} s")

    def _wait_until_healed(self):
        """The next suspects must not make it more than f that are faulty or recovering."""
        before = {seat["seat"]: seat["rebuilds"] for seat in self._cluster.seats()}

        def is_healed(seat):
            has_new_disk = seat["seat"] not in self.suspects or seat["rebuilds"] > before[seat["seat"]]
            return seat["voting"] and seat["history_complete"] and has_new_disk

        if self._stolen_from is None:
            wait_until("every seat is healed", lambda: all(map(is_healed, self._cluster.seats())))
        self._cluster.wait_until_whole()
        self._note("rounds")

    def _processes(self, seat, part="seat"):
        """Found without `status`, which an earlier fault may have silenced."""
        roots = [root for root in self._supervisor.children() if re.search(rf"/seat{seat}\b", root.command())]
        everything = roots + [process for root in roots for process in root.descendants()]
        if part == "seat":
            return everything
        mark = {"warden": "warden.toml", "agent": "\0agent\0", "vault": "keelhold-vault",
                "door": "keelhold-door"}.get(part, "keelhold-replica")
        found = sorted((process for process in everything
                        if mark in process.command() and process.program() != "bwrap" and not process.is_watchdog()),
                       key=lambda process: process.start_ticks)
        if part == "agent":
            return self._chance.sample(found, len(found) // 2)
        return found[-1:] if part == "newest replica" else found[:1]

    def _targets(self, verb, seat, part):
        if found := self._processes(seat, part):
            self._note(f"{verb} {part}", seat)
        return found

    def _kill(self, seat):
        part = self._draw("kill", PARTS)
        for process in self._targets("kill", seat, part):
            process.kill()

    def _pause(self, seat):
        part = self._draw("pause", PARTS)
        self._faults.enter_context(paused(self._targets("pause", seat, part)))

    def _isolated(self, seats):
        files = [file for seat in seats for pattern in (f"wardens/seat{seat}/*.toml", f"hosts/seat{seat}-*/*.toml")
                 for file in self._cluster.dir.glob(pattern)]
        addresses = {file.read_text().split('listen = "')[1].split(":")[0] for file in files}
        return network.cut_off(addresses, lambda: [process for seat in seats for process in self._processes(seat)])

    def _cut_off(self, seat):
        self._note("cut off one seat", seat)
        self._faults.enter_context(self._isolated([seat]))

    def _disks(self, seat):
        bays = self._cluster.dir.glob(f"hosts/seat{seat}-*/disks/*")
        return [disk for disk in (*bays, *self._cluster.dir.glob(f"stores/seat{seat}/*/*/*/*")) if disk.is_dir()]

    def _spoil_running(self, seat):
        harm = self._draw("harm to a running seat", ["wipe", "damage"])
        self._note(f"{harm} disks in use", seat)
        self._spoil(seat, harm)

    def _spoil(self, seat, harm):
        for disk in self._disks(seat):
            for name in disks.names_in(disk):
                # A running seat deletes files meanwhile, and an empty one cannot be damaged.
                with suppress(OSError, AssertionError):
                    (disk / name).unlink() if harm == "wipe" else disks.damage(disk, name)

    def _blackout(self):
        harm = self._draw("harm in a blackout", ["roll back", "wipe", "damage", "spare"])
        old = self._cluster.home / "old-disks"
        copies = {disk: old / disk.relative_to(self._cluster.dir)
                  for seat in self.suspects for disk in self._disks(seat) if harm == "roll back"}
        for disk, copy in copies.items():
            with suppress(OSError):
                shutil.copytree(disk, copy)
        time.sleep(1)
        self._note(f"kill everything and {harm} disks", self.suspects)
        self._cluster.kill_everything()
        self._faults.close()
        for seat in self.suspects if harm != "spare" else ():
            self._spoil(seat, "damage" if harm == "damage" else "wipe")
        for disk, copy in copies.items():
            if copy.exists():
                shutil.copytree(copy, disk, dirs_exist_ok=True)
        shutil.rmtree(old, ignore_errors=True)
        self._cluster.up()
        self._supervisor = Process.of(self._cluster.status()["supervisor_pid"])

    def _stop_too_many(self):
        seats = self._chance.sample(range(self._cluster.replicas), self._cluster.f + 1)
        self._note("stop more than f", seats)
        stopped = set()
        while fresh := {process for seat in seats for process in self._processes(seat)} - stopped:
            self._faults.enter_context(paused(fresh))
            stopped |= fresh
        began_us = now_us()
        time.sleep(2)
        self._linger()
        assert not self._members.ordered_within(began_us, now_us()), "something was answered without a quorum"

    def _cut_off_too_many(self):
        seats = self._chance.sample(range(self._cluster.replicas), self._cluster.f + 1)
        self._note("cut off more than f", seats)
        with self._isolated(seats):
            self._linger()

    def _kill_many(self):
        part = self._draw("kill many", PARTS[:-1])
        self._note(f"kill {part} in every seat")
        for process in [process for seat in range(self._cluster.replicas) for process in self._processes(seat, part)]:
            process.kill()

    def _flurry(self):
        """In any seat, and faster than they heal."""
        for _ in range(FLURRY_FAULTS):
            seat = self._chance.randrange(self._cluster.replicas)
            self._kill(seat) if self._chance.random() < 0.8 else self._pause(seat)
            time.sleep(self._chance.random())

    def _lose_packets(self):
        self._note("lose 10% of packets")
        with network.lossy(10):
            self._linger()

    def _kill_gateway(self):
        for gateway in self._members.gateways.values():
            self._note("kill HTTP gateway")
            gateway.kill()
            gateway.start()

    def _attack(self):
        kind = self._draw("seat attack", keelhold("attack", "--list").stdout.split())
        for seat in self.suspects:
            self._faults.enter_context(self._attacker(f"seat {kind}", "--seat", seat, "--persist", kind))
        kind = self._draw("gateway attack", keelhold("attack", "--list-gateways").stdout.split())
        self._faults.enter_context(self._attacker(f"gateways {kind}", "--from-gateway", self._stolen_from, kind))
        time.sleep(4)

    @contextmanager
    def _attacker(self, name, *arguments):
        """Unlike harness.Attacker, it may lose its cluster. It counts only if it was seen to begin."""
        log = self._cluster.home / f"attack-{now_us()}.log"
        print("attack:", name)
        with log.open("w") as output:
            process = subprocess.Popen([KEELHOLD, "attack", "--dir", self._cluster.dir, *map(str, arguments)],
                                       stdout=output, stderr=output)
        try:
            yield
        finally:
            process.kill()
            process.wait()
            if len(log.read_text().splitlines()) > 1:
                self._note(f"attack by {name}")
