"""Holds rebuilds to their promises, by what the operating system shows."""

import re
import time
from collections import Counter
from itertools import pairwise

from .disks import holds_nothing_from_before, is_empty
from .processes import Process
from .waiting import PATIENCE_S, wait_until

# The shortest period that must work.
SHORT_PERIOD = "20s"
# For the start of a process before its lease is signed, and for a busy machine to deliver the kill.
KILL_SLACK_S = 5


def lease_s(cluster):
    seat = cluster.seat(0)
    return seat["age_s"] + seat["lease_left_s"]


def leased_processes(cluster):
    return {p for p in cluster.processes() if p.program() in ("keelhold-replica", "keelhold-vault", "keelhold-door")}


def served_between(log, part, first, last):
    """By the warden's log: the incarnations that came and went between these two, but for successors that failed."""
    of = {"replica": "", "vault": " of the vault"}.get(part, f" of {part}")
    took_over = rf"incarnation (\d+){of} has replaced (\d+)" if of else r"incarnation (\d+) fills the seat"
    served = {int(number) for match in re.finditer(took_over, log) for number in match.groups()}
    started = {int(number): {"incarnation": int(number), "variant": variant, "host": host}
               for number, variant, host in re.findall(rf'starting incarnation (\d+){of}: (\S+) on ([^\s"]+)', log)}
    return [started[number] for number in sorted(served & started.keys()) if first < number < last]


class RebuildWatch:
    """Each look() fails if a process has outlived its lease, or a successor resembles its predecessor."""

    def __init__(self, cluster, ignored_processes=frozenset()):
        self._cluster = cluster
        self._ignored = ignored_processes
        self._lease_s = lease_s(cluster)
        self._current = {}
        self._retiring = []
        # By (seat, "replica"), (seat, "vault") and (seat, "door N"): predecessors seen dead, with an empty disk.
        self.completed = Counter()

    def look(self):
        running = leased_processes(self._cluster)
        assert running
        for process in running - self._ignored:
            assert process.age_s() < self._lease_s + KILL_SLACK_S, f"{process} outlived its lease"
        looked_at = time.time()
        seats = self._cluster.seats()
        in_use = {one["data_dir"] for seat in seats for one in seat["vaults"] + seat["doors"]}
        for seat in seats:
            self._follow((seat["seat"], "replica"), seat, looked_at)
            # While it is being rebuilt the vault is listed twice. The older is the one that serves.
            for vault in sorted(seat["vaults"], key=lambda vault: vault["incarnation"])[:1]:
                self._follow((seat["seat"], "vault"), vault, looked_at)
            for number, door in {door["door"]: door for door in reversed(seat["doors"])}.items():
                self._follow((seat["seat"], f"door {number}"), door, looked_at)
        for retired in list(self._retiring):
            place, disk, process, last_seen = retired
            # When rebuilds are overdue, the next process starts in the old bay the moment that it is wiped.
            wiped = is_empty(disk) or (disk in in_use and holds_nothing_from_before(disk, last_seen))
            if wiped and not process.alive():
                self._retiring.remove(retired)
                self.completed[place] += 1
        return seats

    def _follow(self, place, now, looked_at):
        if not (process := Process.of(now["pid"])):
            return
        old, old_process, last_seen = self._current.get(place, (now, process, looked_at))
        if now["incarnation"] != old["incarnation"]:
            assert now["incarnation"] > old["incarnation"]
            seat, part = place
            missed = served_between(self._cluster.log(seat), part, old["incarnation"], now["incarnation"])
            for before, after in pairwise([old, *missed, now]):
                assert after["variant"] != before["variant"] and after["host"] != before["host"], (before, after)
            self._retiring.append((place, old["data_dir"], old_process, last_seen))
        self._current[place] = (now, process, looked_at)

    def wait_for(self, seats, times, parts=("replica", "vault", "door 0")):
        """Until these parts of these seats have been rebuilt so many times, with no predecessor left over."""

        def done():
            self.look()
            return not self._retiring and all(self.completed[s, part] >= times for s in seats for part in parts)

        try:
            wait_until(f"{parts} of seats {seats} were rebuilt {times} times", done, PATIENCE_S * times)
        except AssertionError:
            print("completed:", dict(self.completed))
            print("left over:", [(place, disk, process, process.command()) for place, disk, process, _ in self._retiring])
            raise
