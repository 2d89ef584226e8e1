"""Holds rebuilds to their promises, by what the operating system shows."""

from collections import Counter

from .disks import is_empty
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
    return {p for p in cluster.processes() if p.program() in ("keelhold-replica", "keelhold-vault")}


class RebuildWatch:
    """Each look() fails if a process has outlived its lease, or a successor resembles its predecessor."""

    def __init__(self, cluster, ignored_processes=frozenset()):
        self._cluster = cluster
        self._ignored = ignored_processes
        self._lease_s = lease_s(cluster)
        self._current = {}
        self._retiring = []
        # By (seat, "replica") and (seat, shard number): predecessors seen dead, with an empty disk.
        self.completed = Counter()

    def look(self):
        running = leased_processes(self._cluster)
        assert running
        for process in running - self._ignored:
            assert process.age_s() < self._lease_s + KILL_SLACK_S, f"{process} outlived its lease"
        seats = self._cluster.seats()
        for seat in seats:
            self._follow((seat["seat"], "replica"), seat)
            for shard in seat["shards"]:
                self._follow((seat["seat"], shard["shard"]), shard)
        for retired in list(self._retiring):
            place, old, process = retired
            if not process.alive() and is_empty(old["data_dir"]):
                self._retiring.remove(retired)
                self.completed[place] += 1
        return seats

    def _follow(self, place, now):
        if not (process := Process.of(now["pid"])):
            return
        old, old_process = self._current.get(place, (now, process))
        if now["incarnation"] != old["incarnation"]:
            assert now["incarnation"] > old["incarnation"]
            assert now["variant"] != old["variant"] and now["host"] != old["host"], (old, now)
            self._retiring.append((place, old, old_process))
        self._current[place] = (now, process)

    def wait_for(self, seats, times, parts=("replica", 0)):
        """Until these parts of these seats have been rebuilt so many times, with no predecessor left over."""

        def done():
            self.look()
            return not self._retiring and all(self.completed[s, part] >= times for s in seats for part in parts)

        wait_until(f"{parts} of seats {seats} were rebuilt {times} times", done, PATIENCE_S * times)
